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

void Messenger::Message::grow(size_t size) {
  FARLIST_CHECK(size <= fabric::kMaxMessageBytes);
  capacity = std::bit_ceil(size);
  auto larger = std::make_unique_for_overwrite<std::byte[]>(capacity);
  std::copy_n(bytes, used, larger.get());
  large = std::move(larger);
  bytes = large.get();
}

void Messenger::introduce(const NodeInfo& node) {
  if (node.id >= peers_.size()) peers_.resize(node.id + 1);
  silences_.resize(peers_.size());
  peers_[node.id].known = true;
  transport_.set_endpoint(node.id, node.endpoint);
}

// Whether chains may be sent to a node that is unknown or has been silent.
bool Messenger::admits(NodeId node) {
  if (node >= peers_.size() || !peers_[node].known) return false;
  if (scheduler_.now() >= silences_[node].shunned_until) return true;
  inquire(node);
  return false;
}

void Messenger::start_message(NodeId node) {
  send(node);
  if (spare_ == nullptr) spare_ = messages_.emplace_back(std::make_unique<Message>()).get();
  Message* message = std::exchange(spare_, spare_->next);
  message->next = nullptr;
  message->used = sizeof(fabric::MessageHeader);
  message->reply_words = 0;
  peers_[node].open = message;
}

void Messenger::hasten(NodeId node, Urgency urgency) {
  Peer& peer = peers_[node];
  if (urgency == Urgency::kNow) {
    peer.due = 0;
    urgent_.push_back(node);
    return;
  }
  peer.due = std::min(peer.due, scheduler_.now() + ride_wait(urgency, pace_));
  lazy_due_ = std::min(lazy_due_, peer.due);
  if (!std::exchange(peer.listed_lazy, true)) lazy_.push_back(node);
}

void Messenger::send(NodeId node) {
  Peer& peer = peers_[node];
  Message* message = std::exchange(peer.open, nullptr);
  if (message == nullptr) return;
  // The id, and for each chain a verdict and either its results or a key.
  const size_t reply_words = 1 + 2 * message->chains.size() + message->reply_words;
  const fabric::MessageHeader header{peer.next_id++,
                                     static_cast<uint32_t>(reply_words * kWordBytes)};
  std::memcpy(message->bytes, &header, sizeof header);
  transport_.send(node, {message->bytes, message->used});
  (peer.oldest == nullptr ? peer.oldest : peer.newest->next) = message;
  peer.newest = message;
  peer.due = kNever;
  departures_.push({node, header.id, 0});
  ++undated_;
  ++scheduler_.stats().messages;
}

bool Messenger::send_due() {
  for (const NodeId node : urgent_) send(node);
  urgent_.clear();
  if (const Nanos now = scheduler_.now(); lazy_due_ <= now) {
    lazy_due_ = kNever;
    std::erase_if(lazy_, [&](NodeId node) {
      Peer& peer = peers_[node];
      if (peer.due <= now) send(node);
      lazy_due_ = std::min(lazy_due_, peer.due);
      peer.listed_lazy = peer.due != kNever;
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
  for (; undated_ != 0; --undated_) {
    departures_[departures_.size() - undated_].at = scheduler_.now();
  }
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
  if (std::exchange(peer.silent, false)) pace_.misjudged();
  const auto id = static_cast<uint32_t>(reply[0]);
  if (!peer.awaits(id)) return;  // Given up already.
  while (peer.oldest_id != id) close(take_oldest(peer), Receipt::kUnanswered);
  deliver(take_oldest(peer), reply.subspan(1));
}

void Messenger::on_broken(NodeId node) { broken_.push_back(node); }

void Messenger::on_lost(NodeId node) {
  Peer& peer = peers_[node];
  while (peer.oldest != nullptr) close(take_oldest(peer), Receipt::kUnanswered);
}

Messenger::Message* Messenger::take_oldest(Peer& peer) {
  ++peer.oldest_id;
  return std::exchange(peer.oldest, peer.oldest->next);
}

void Messenger::deliver(Message* message, std::span<const uint64_t> answers) {
  size_t done = 0;
  for (; done < message->chains.size() && !answers.empty(); ++done) {
    const Expected& expected = message->chains[done];
    const Verdict verdict(answers[0]);
    const bool served = verdict.status() == Verdict::kServed;
    const size_t words =
        served ? expected.words : static_cast<size_t>(verdict.status() == Verdict::kWrongKey);
    if (answers.size() <= words) break;
    if (served) {
      if (expected.results != nullptr) {
        std::memcpy(expected.results, answers.data() + 1, words * kWordBytes);
      }
      conclude(expected, Receipt::kServed, verdict.floor());
    } else if (verdict.status() == Verdict::kWrongKey) {
      conclude(expected, Receipt::kWrongKey, answers[1]);
    } else {
      const bool expired = verdict.status() == Verdict::kExpired;
      conclude(expected, expired ? Receipt::kExpired : Receipt::kUnsent, verdict.floor());
    }
    answers = answers.subspan(1 + words);
  }
  close(message, Receipt::kUnanswered, done);  // None is left, unless the reply was cut short.
}

// Gives the chains from `from` on their fate, and frees the message.
void Messenger::close(Message* message, Receipt::Fate fate, size_t from) {
  auto& chains = message->chains;
  for (; from < chains.size(); ++from) conclude(chains[from], fate, 0);
  chains.erase(chains.begin(), chains.end());  // Unlike clear, keeps its room.
  message->next = std::exchange(spare_, message);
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
  bool timely = true;  // The age of those that stood behind an unanswered one says nothing.
  for (; !departures_.empty(); departures_.pop()) {
    const Departure& oldest = departures_.front();
    const Peer& peer = peers_[oldest.node];
    if (peer.awaits(oldest.id)) {
      if (now - std::max(oldest.at, peer.heard_at) < pace_.patience()) return;
      timely = false;
      if (transport_.try_another_way(oldest.node)) {
        on_lost(oldest.node);
      } else {
        suspect(oldest.node);
      }
    } else if (timely && !peer.silent && peer.heard_at == now) {
      pace_.replied(now - oldest.at);
      pace_.age(now);
    }
  }
}

void Messenger::suspect(NodeId node) {
  Peer& peer = peers_[node];
  on_lost(node);
  if (peer.open != nullptr) close(std::exchange(peer.open, nullptr), Receipt::kUnsent);
  peer.due = kNever;
  // Chains for a shunned node fail at once. The verdict lapses unless inquiries keep renewing it,
  // so that a client that was idle does not act on old news.
  const Nanos now = scheduler_.now();
  silences_[node].shunned_until = now + 4 * pace_.patience();
  if (std::exchange(peer.silent, true)) return;
  silences_[node].since = now;
  ++scheduler_.stats().suspicions;
}

void Messenger::inquire(NodeId node) {
  if (node >= peers_.size() || !peers_[node].known || peers_[node].oldest != nullptr) return;
  const Nanos now = scheduler_.now();
  if (now - silences_[node].asked_at < pace_.patience() / 2) return;
  silences_[node].asked_at = now;
  open_anyway({{node, 0}, RegionKey()}, 0, Urgency::kNow, {});
}

Nanos Messenger::silent_for(NodeId node) {
  if (node >= peers_.size() || !peers_[node].silent) return 0;
  return scheduler_.now() - silences_[node].since;
}

Nanos Messenger::idle_for() {
  if (!urgent_.empty() || undated_ != 0) return 0;
  const Nanos lazy = lazy_due_ == kNever ? kNever : lazy_due_ - scheduler_.now();
  return departures_.empty() ? lazy : std::min(lazy, pace_.patience() / 8);
}

}  // namespace farlist
