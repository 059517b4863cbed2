#include "mirror/batcher.h"

#include <algorithm>
#include <bit>

#include "base/check.h"

namespace farlist {
namespace {

using fabric::Verdict;

constexpr Nanos kRoundTripsSoon = 3;
constexpr Nanos kRoundTripsLater = 64;
constexpr Nanos kLongestRideWait = 20 * kMillisecond;

Nanos ride_wait(Urgency urgency, const RttEstimator& pace) {
  const Nanos round_trips = urgency == Urgency::kSoon ? kRoundTripsSoon : kRoundTripsLater;
  return std::min(kLongestRideWait, round_trips * pace.round_trip());
}

}  // namespace

void Batcher::Message::grow_chains() {
  if (many.size() <= chain_count) many.resize(4 * chain_count);
  if (chains == few.data()) std::ranges::copy(few, many.begin());
  chains = many.data();
  chain_capacity = many.size();
}

void Batcher::grow(Message& message, size_t size) {
  FARLIST_CHECK(size <= fabric::kMaxMessageBytes);
  Buffer larger;
  if (message.large.capacity == 0 && !spare_buffers_.empty()) {
    larger = std::move(spare_buffers_.back());
    spare_buffers_.pop_back();
  }
  if (larger.capacity < size) {
    larger.capacity = std::bit_ceil(size);
    larger.bytes = std::make_unique_for_overwrite<std::byte[]>(larger.capacity);
  }
  if (message.bytes != nullptr) std::copy_n(message.bytes, message.used, larger.bytes.get());
  message.bytes = larger.bytes.get();
  message.capacity = larger.capacity;
  message.large = std::move(larger);
}

Chain Batcher::open_nowhere(Copy copy, Era era) {
  nowhere_.used = 0;
  return {*this, nowhere_, copy, era, nullptr};
}

void Batcher::introduce(const NodeInfo& node) {
  if (node.id >= peers_.size()) peers_.resize(node.id + 1);
  silences_.resize(peers_.size());
  peers_[node.id].known = true;
  peers_[node.id].silent = false;  // That was said of another process.
  transport_.set_endpoint(node.id, node.peer());
}

// Whether chains may be sent to a node that is unknown or has been silent.
bool Batcher::admits(NodeId node) {
  if (node >= peers_.size() || !peers_[node].known) return false;
  if (scheduler_.now() >= silences_[node].shunned_until) return true;
  inquire(node);
  return false;
}

void Batcher::start_message(NodeId node) {
  send(node);
  if (spare_.empty()) spare_.push_back(messages_.emplace_back(std::make_unique<Message>()).get());
  Message* message = spare_.back();
  spare_.pop_back();
  if (!spare_.empty()) prefetch_to_write(spare_.back(), sizeof(Message));
  message->next = nullptr;
  message->chains = message->few.data();
  message->chain_capacity = Message::kFewChains;
  message->bytes = message->small.data();
  message->capacity = Message::kFewBytes;
  message->used = sizeof(fabric::MessageHeader);
  message->reply_words = 0;
  peers_[node].open = message;
}

void Batcher::hasten(NodeId node, Urgency urgency) {
  Peer& peer = peers_[node];
  if (urgency == Urgency::kNow) {
    peer.due = 0;
    urgent_.push_back(node);
    return;
  }
  peer.due = std::min(peer.due, scheduler_.now() + ride_wait(urgency, rtt_));
  lazy_due_ = std::min(lazy_due_, peer.due);
  if (!std::exchange(peer.listed_lazy, true)) lazy_.push_back(node);
}

void Batcher::send(NodeId node) {
  Peer& peer = peers_[node];
  Message* message = std::exchange(peer.open, nullptr);
  if (message == nullptr) return;
  // The id, and for each chain a verdict and either its results or a key.
  const size_t reply_words = 1 + 2 * message->chain_count + message->reply_words;
  const fabric::MessageHeader header{peer.next_id++,
                                     static_cast<uint32_t>(reply_words * kWordBytes)};
  std::memcpy(message->bytes, &header, sizeof header);
  transport_.send(node, {message->bytes, message->used});
  if (message->large.capacity != 0) spare_buffers_.push_back(std::exchange(message->large, {}));
  (peer.oldest == nullptr ? peer.oldest : peer.newest->next) = message;
  peer.newest = message;
  peer.due = kNever;
  departures_.push({node, header.id, 0, message});
  ++undated_;
  ++scheduler_.stats().messages;
}

bool Batcher::send_due() {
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

void Batcher::send_all() {
  for (const NodeId node : lazy_) send(node);
}

// Dated after the flush, a message is never taken for overdue because this process was paused
// before it left.
void Batcher::date_departures() {
  if (undated_ == 0) return;
  transport_.flush();
  const Nanos now = scheduler_.now();
  for (; undated_ != 0; --undated_) departures_[departures_.size() - undated_].at = now;
}

bool Batcher::receive() {
  date_departures();
  heard_ = false;
  transport_.poll(*this);
  for (const NodeId node : broken_) suspect(node);
  broken_.clear();
  watch_departures();
  return heard_;
}

void Batcher::on_reply(NodeId node, std::span<const uint64_t> reply) {
  if (node >= peers_.size() || reply.empty()) return;
  Peer& peer = peers_[node];
  heard_ = true;
  peer.heard_at = scheduler_.now();
  if (std::exchange(peer.silent, false)) rtt_.misjudged();
  const auto id = static_cast<uint32_t>(reply[0]);
  if (!peer.awaits(id)) return deliver_late(node, id, reply.subspan(1));
  while (peer.oldest_id != id) close(take_oldest(peer), Completion::kUnanswered);
  deliver(take_oldest(peer), reply.subspan(1));
}

// The transport may report on a ping that it sent before any node was introduced.
void Batcher::on_broken(NodeId node) {
  if (node < peers_.size() && peers_[node].known) broken_.push_back(node);
}

void Batcher::on_lost(NodeId node) {
  if (node >= peers_.size()) return;
  Peer& peer = peers_[node];
  while (peer.oldest != nullptr) {
    const uint32_t id = peer.oldest_id;
    give_up(node, id, take_oldest(peer));
  }
}

// Tells the message's chains that there is no answer. If one of them listens for a late reply, the
// message is kept, since a reply can be read only with the list of its chains.
void Batcher::give_up(NodeId node, uint32_t id, Message* message) {
  std::erase_if(overdue_, [&](const Overdue& old) {
    const auto wanted = [](const LateResult& result) { return result.use_count() > 1; };
    if (std::ranges::any_of(old.results, wanted)) return false;
    close(old.message, Completion::kUnanswered);
    return true;
  });
  std::vector<LateResult> results;
  for (Expected& chain : std::span(message->chains, message->chain_count)) {
    conclude(chain, Completion::kUnanswered, 0);
    const Batch* batch = std::exchange(chain.batch, nullptr);
    const auto* before = static_cast<const uint64_t*>(std::exchange(chain.results, nullptr));
    if (batch == nullptr || batch->late_ == nullptr || chain.completion != 0) continue;
    *batch->late_ = results.emplace_back(std::make_shared<uint64_t>(*before));
    chain.results = results.back().get();
  }
  if (results.empty()) return close(message, Completion::kUnanswered);
  overdue_.push_back({node, id, message, std::move(results)});
}

void Batcher::deliver_late(NodeId node, uint32_t id, std::span<const uint64_t> answers) {
  const auto found = std::ranges::find_if(
      overdue_, [&](const Overdue& overdue) { return overdue.node == node && overdue.id == id; });
  if (found == overdue_.end()) return;
  deliver(found->message, answers);
  overdue_.erase(found);
}

Batcher::Message* Batcher::take_oldest(Peer& peer) {
  ++peer.oldest_id;
  return std::exchange(peer.oldest, peer.oldest->next);
}

void Batcher::deliver(Message* message, std::span<const uint64_t> answers) {
  size_t done = 0;
  for (; done < message->chain_count && !answers.empty(); ++done) {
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
      conclude(expected, Completion::kServed, verdict.floor());
    } else if (verdict.status() == Verdict::kWrongKey) {
      conclude(expected, Completion::kWrongKey, answers[1]);
    } else {
      const bool expired = verdict.status() == Verdict::kExpired;
      conclude(expected, expired ? Completion::kExpired : Completion::kUnsent, verdict.floor());
    }
    answers = answers.subspan(1 + words);
  }
  close(message, Completion::kUnanswered, done);  // None is left, unless the reply was cut short.
}

// Gives the chains from `from` on their fate, and frees the message.
void Batcher::close(Message* message, Completion::Status fate, size_t from) {
  for (const Expected& chain : message->expected().subspan(from)) conclude(chain, fate, 0);
  message->chain_count = 0;
  spare_.push_back(message);
}

void Batcher::conclude(const Expected& expected, Completion::Status fate, uint64_t detail) {
  Batch* batch = expected.batch;
  if (batch == nullptr) return;
  Completion& completion = batch->completions_[expected.completion];
  completion.status = fate;
  completion.detail = detail;
  batch->served_ += static_cast<uint32_t>(fate == Completion::kServed);
  if (--batch->open_ == 0) scheduler_.wake(batch->waiter_);
}

// Only the oldest open message needs watching, so a turn costs the same with a thousand nodes.
void Batcher::watch_departures() {
  const Nanos now = scheduler_.now();
  bool timely = true;  // The age of those that stood behind an unanswered one says nothing.
  for (; !departures_.empty(); departures_.pop()) {
    const Departure& oldest = departures_.front();
    const Peer& peer = peers_[oldest.node];
    if (peer.awaits(oldest.id)) {
      if (now - std::max(oldest.at, peer.heard_at) < rtt_.timeout()) return;
      if (now - transport_.shook_hands_at(oldest.node) < rtt_.timeout()) return;
      timely = false;
      if (transport_.try_another_way(oldest.node)) {
        on_lost(oldest.node);
      } else {
        suspect(oldest.node);
      }
    } else if (timely && !peer.silent && peer.heard_at == now) {
      rtt_.replied(now - oldest.at);
      rtt_.age(now);
    }
  }
}

void Batcher::suspect(NodeId node) {
  Peer& peer = peers_[node];
  on_lost(node);
  if (peer.open != nullptr) close(std::exchange(peer.open, nullptr), Completion::kUnsent);
  peer.due = kNever;
  // HarrisList for a shunned node fail at once. The verdict lapses unless inquiries keep renewing
  // it, so that a client that was idle does not act on old news.
  const Nanos now = scheduler_.now();
  silences_[node].shunned_until = now + 4 * rtt_.timeout();
  if (std::exchange(peer.silent, true)) return;
  ++scheduler_.stats().suspicions;
}

void Batcher::inquire(NodeId node) {
  if (node >= peers_.size() || !peers_[node].known || peers_[node].oldest != nullptr) return;
  const Nanos now = scheduler_.now();
  if (now - silences_[node].asked_at < rtt_.timeout() / 2) return;
  silences_[node].asked_at = now;
  open_anyway({{node, 0}, FenceKey()}, 0, Urgency::kNow, nullptr, nullptr);
}

// Each pass reads only what the one before it has asked for.
void Batcher::rewarm() {
  static constexpr uint32_t kMostMessages = 512;  // More would push each other out again.
  constexpr size_t kMostOfAFrame = 320;  // The rest is mostly buffers, which are written in order.
  const auto each_message = [this](auto&& visit) {
    for (uint32_t i = 0; i < std::min(departures_.size(), kMostMessages); ++i) {
      visit(*departures_[i].message);
    }
  };
  prefetch_table(peers_, departures_.size());
  each_message([](const Message& message) { prefetch(&message, 2 * kLineBytes); });
  each_message([](const Message& message) {
    for (const Expected& chain : message.expected()) {
      if (chain.batch != nullptr && chain.completion == 0) prefetch(chain.batch, kLineBytes);
    }
  });
  each_message([this](const Message& message) {
    for (const Expected& chain : message.expected()) {
      if (chain.batch == nullptr || chain.completion != 0 || chain.batch->stack_ == nullptr)
        continue;
      __builtin_prefetch(to_rewarm_.emplace_back(chain.batch->stack_));
    }
  });
  for (size_t i = 0; i < to_rewarm_.size(); ++i) {
    const detail::PromiseBase& task = *to_rewarm_[i];
    if (task.caller != nullptr) __builtin_prefetch(to_rewarm_.emplace_back(task.caller));
    prefetch(&task, std::min(kMostOfAFrame, task.frame_bytes));
  }
  to_rewarm_.clear();
}

Nanos Batcher::idle_for() {
  if (!urgent_.empty()) return 0;
  date_departures();
  const Nanos lazy = lazy_due_ == kNever ? kNever : lazy_due_ - scheduler_.now();
  return departures_.empty() ? lazy : std::min(lazy, rtt_.timeout() / 8);
}

}  // namespace farlist
