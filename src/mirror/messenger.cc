#include "mirror/messenger.h"

#include <algorithm>
#include <bit>

#include "base/check.h"

namespace farlist {
namespace {

using fabric::Verdict;

constexpr Nanos kLongestRideWait = 20 * kMillisecond;

Nanos ride_wait(Urgency urgency, const Pace& pace) {
  return std::min(kLongestRideWait, pace.round_trip() * (urgency == Urgency::kSoon ? 3 : 64));
}

}  // namespace

void Messenger::Outbox::grow(size_t size) {
  FARLIST_CHECK(size <= fabric::kMaxMessageBytes);
  capacity = std::bit_ceil(std::max<size_t>(size, 128));
  auto larger = std::make_unique_for_overwrite<std::byte[]>(capacity);
  std::copy_n(bytes.get(), used, larger.get());
  bytes = std::move(larger);
}

void Messenger::introduce(const NodeInfo& node) {
  if (node.id >= peers_.size()) peers_.resize(node.id + 1);
  peers_[node.id].known = true;
  transport_.set_endpoint(node.id, node.endpoint);
}

// Whether chains may be sent to a node that is unknown or has been silent.
bool Messenger::admits(NodeId node) {
  if (node >= peers_.size() || !peers_[node].known) return false;
  if (scheduler_.now() >= peers_[node].shunned_until) return true;
  inquire(node);
  return false;
}

void Messenger::start_message(NodeId node) {
  send(node);
  peers_[node].outbox.extend(sizeof(fabric::MessageHeader));
}

void Messenger::hasten(NodeId node, Urgency urgency) {
  Peer& peer = peers_[node];
  if (urgency == Urgency::kNow) {
    peer.outbox.due = 0;
    urgent_.push_back(node);
    return;
  }
  peer.outbox.due = std::min(peer.outbox.due, scheduler_.now() + ride_wait(urgency, pace_));
  lazy_due_ = std::min(lazy_due_, peer.outbox.due);
  if (!std::exchange(peer.listed_lazy, true)) lazy_.push_back(node);
}

void Messenger::send(NodeId node) {
  Peer& peer = peers_[node];
  Outbox& outbox = peer.outbox;
  if (outbox.chains == 0) return;
  // The id, and for each chain a verdict and either its results or a key.
  const uint32_t reply_words = 1 + 2 * outbox.chains + outbox.reply_words;
  const fabric::MessageHeader header{peer.next_id++, reply_words * kWordBytes};
  std::memcpy(outbox.bytes.get(), &header, sizeof header);
  transport_.send(node, {outbox.bytes.get(), outbox.used});
  peer.in_flight.push(outbox.chains);
  departures_.push({node, header.id, 0});
  ++undated_;
  ++scheduler_.stats().messages;
  outbox.used = outbox.chains = outbox.reply_words = 0;
  outbox.due = kNever;
}

bool Messenger::send_due() {
  for (const NodeId node : urgent_) send(node);
  urgent_.clear();
  if (const Nanos now = scheduler_.now(); lazy_due_ <= now) {
    lazy_due_ = kNever;
    std::erase_if(lazy_, [&](NodeId node) {
      Peer& peer = peers_[node];
      if (peer.outbox.due <= now) send(node);
      lazy_due_ = std::min(lazy_due_, peer.outbox.due);
      peer.listed_lazy = peer.outbox.due != kNever;
      return !peer.listed_lazy;
    });
  }
  if (undated_ == 0) return false;
  transport_.flush();
  return true;
}

void Messenger::send_all() {
  for (const NodeId node : lazy_) send(node);
}

bool Messenger::receive() {
  // Dated after the flush, a message is never taken for overdue because this process was paused
  // before it left.
  if (undated_ != 0) transport_.flush();
  for (; undated_ != 0; --undated_)
    departures_[departures_.size() - undated_].at = scheduler_.now();
  heard_ = false;
  transport_.poll(*this);
  for (const NodeId node : broken_) suspect(node);
  broken_.clear();
  watch_departures();
  return heard_;
}

void Messenger::on_reply(NodeId node, std::span<const uint64_t> reply) {
  if (node >= peers_.size() || reply.empty()) return;
  Peer& peer = peers_[node];
  heard_ = true;
  peer.heard_at = scheduler_.now();
  if (std::exchange(peer.silent_since, 0) != 0) pace_.misjudged();
  uint32_t skipped = static_cast<uint32_t>(reply[0]) - peer.oldest_id();
  if (skipped >= peer.in_flight.size()) return;  // Given up already.
  for (; skipped != 0; --skipped) fail(peer, peer.in_flight.pop(), Receipt::kUnanswered);
  deliver(peer, peer.in_flight.pop(), reply.subspan(1));
}

void Messenger::on_broken(NodeId node) { broken_.push_back(node); }

void Messenger::on_lost(NodeId node) {
  Peer& peer = peers_[node];
  while (!peer.in_flight.empty()) fail(peer, peer.in_flight.pop(), Receipt::kUnanswered);
}

void Messenger::deliver(Peer& peer, uint32_t chains, std::span<const uint64_t> answers) {
  for (; chains != 0 && !answers.empty(); --chains) {
    const Verdict verdict(answers[0]);
    const bool served = verdict.status() == Verdict::kServed;
    const size_t words = served ? peer.expected.front().words
                                : static_cast<size_t>(verdict.status() == Verdict::kWrongKey);
    if (answers.size() <= words) break;
    const Expected expected = peer.expected.pop();
    if (served) {
      if (expected.results != nullptr)
        std::memcpy(expected.results, answers.data() + 1, words * kWordBytes);
      conclude(expected, Receipt::kServed, verdict.floor());
    } else if (verdict.status() == Verdict::kWrongKey) {
      conclude(expected, Receipt::kWrongKey, answers[1]);
    } else {
      const bool expired = verdict.status() == Verdict::kExpired;
      conclude(expected, expired ? Receipt::kExpired : Receipt::kUnsent, verdict.floor());
    }
    answers = answers.subspan(1 + words);
  }
  fail(peer, chains, Receipt::kUnanswered);  // None, unless the reply was cut short.
}

void Messenger::fail(Peer& peer, uint32_t chains, Receipt::Fate fate) {
  for (; chains != 0; --chains) conclude(peer.expected.pop(), fate, 0);
}

void Messenger::conclude(const Expected& expected, Receipt::Fate fate, uint64_t detail) {
  Batch* batch = expected.batch;
  if (batch == nullptr) return;
  Receipt& receipt = batch->receipts_[expected.receipt];
  receipt.fate = fate;
  receipt.detail = detail;
  batch->served_ += static_cast<uint32_t>(fate == Receipt::kServed);
  if (--batch->open_ == 0) scheduler_.wake(batch->waiter_);
}

// Only the oldest open message needs watching, so a turn costs the same with a thousand nodes.
void Messenger::watch_departures() {
  const Nanos now = scheduler_.now();
  for (; !departures_.empty(); departures_.pop()) {
    const Departure& oldest = departures_.front();
    const Peer& peer = peers_[oldest.node];
    if (oldest.id - peer.oldest_id() < peer.in_flight.size()) {
      if (now - std::max(oldest.at, peer.heard_at) < pace_.patience()) return;
      if (transport_.try_another_way(oldest.node)) {
        on_lost(oldest.node);
      } else {
        suspect(oldest.node);
      }
    } else if (peer.silent_since == 0 && peer.heard_at == now) {
      pace_.replied(now - oldest.at);
      pace_.age(now);
    }
  }
}

void Messenger::suspect(NodeId node) {
  Peer& peer = peers_[node];
  on_lost(node);
  fail(peer, peer.outbox.chains, Receipt::kUnsent);
  peer.outbox.used = peer.outbox.chains = peer.outbox.reply_words = 0;
  peer.outbox.due = kNever;
  // Chains for a shunned node fail at once. The verdict lapses unless inquiries keep renewing it,
  // so that a client that was idle does not act on old news.
  const Nanos now = scheduler_.now();
  peer.shunned_until = now + 4 * pace_.patience();
  if (peer.silent_since != 0) return;
  peer.silent_since = std::max<Nanos>(now, 1);
  ++scheduler_.stats().suspicions;
}

void Messenger::inquire(NodeId node) {
  if (node >= peers_.size()) return;
  Peer& peer = peers_[node];
  const Nanos now = scheduler_.now();
  if (!peer.known || !peer.in_flight.empty() || now - peer.asked_at < pace_.patience() / 2) return;
  peer.asked_at = now;
  open_anyway({{node, 0}, RegionKey()}, 0, Urgency::kNow, {});
}

Nanos Messenger::silent_for(NodeId node) {
  if (node >= peers_.size() || peers_[node].silent_since == 0) return 0;
  return scheduler_.now() - peers_[node].silent_since;
}

Nanos Messenger::idle_for() {
  if (!urgent_.empty() || undated_ != 0) return 0;
  const Nanos lazy = lazy_due_ == kNever ? kNever : lazy_due_ - scheduler_.now();
  return departures_.empty() ? lazy : std::min(lazy, pace_.patience() / 8);
}

}  // namespace farlist
