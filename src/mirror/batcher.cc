#include "mirror/batcher.h"

#include <algorithm>
#include <bit>

#include "base/log.h"

namespace farlist {
namespace {

using fabric::AccessResult;

Nanos longest_hold(Urgency urgency, const RttEstimator& rtt) {
  const Nanos round_trips =
      urgency == Urgency::kSoon ? tuning::kRoundTripsSoon : tuning::kRoundTripsLater;
  return std::min(tuning::kLongestHold, round_trips * rtt.round_trip());
}

}  // namespace

Completion Batch::operator[](size_t chain) const {
  const auto found = std::ranges::find(failures(), chain, &Completion::chain);
  return found == failures().end() ? Completion() : *found;
}

std::vector<Completion> Batch::completions() const {
  std::vector<Completion> all(size_);
  for (const Completion& failure : failures()) all[failure.chain] = failure;
  return all;
}

void Batch::note_failure(const Completion& failure) {
  if (!failures_) failures_ = std::make_unique<std::vector<Completion>>();
  failures_->push_back(failure);
}

Batcher::Batcher(fabric::Transport& transport, Scheduler& scheduler)
    : transport_(transport), scheduler_(scheduler) {}

void Batcher::Message::grow_chains() {
  if (many.size() <= chain_count) many.resize(4 * size_t{chain_count});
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

Chain Batcher::open_nowhere(Copy copy, Era era, Batch* batch) {
  if (batch != nullptr) {
    batch->note_failure({Completion::kUnsent, copy.key.home(), copy.site, batch->size_++});
  }
  nowhere_.used = 0;
  return {*this, nowhere_, copy, era, nullptr};
}

Chain Batcher::open_held(Copy copy, Era era, Urgency urgency, Batch* batch, Results results) {
  held_.push_back({copy, urgency, new_message()});
  chain_was_held_.notify_all(scheduler_);
  return open_in(*held_.back().message, copy, era, batch, results);
}

std::vector<HeldChain> Batcher::take_held() { return std::exchange(held_, {}); }

void Batcher::release(const HeldChain& chain) {
  const NodeId node = chain.copy.site.node;
  if (suspected(node) && !admits(node)) return refuse(chain, Completion::kUnsent, 0);
  Message& held = *chain.message;
  Message& message = message_for(node, chain.urgency);
  if (message.chain_count == message.chain_capacity) message.grow_chains();
  message.chains[message.chain_count++] = held.chains[0];
  message.reply_words += held.reply_words;
  const size_t bytes = held.used - sizeof(fabric::MessageHeader);
  std::memcpy(extend(message, bytes), held.bytes + sizeof(fabric::MessageHeader), bytes);
  held.chains[0].batch = nullptr;
  refuse(chain, Completion::kUnsent, 0);  // Which now tells nobody, and only frees the message.
}

void Batcher::refuse(const HeldChain& chain, Completion::Status status, uint64_t detail) {
  Message& held = *chain.message;
  fail(chain.copy.site.node, held.chains[0], status, detail);
  if (held.large.capacity != 0) spare_buffers_.push_back(std::exchange(held.large, {}));
  close(chain.copy.site.node, &held, status, 1);
}

void Batcher::introduce(const NodeInfo& node) {
  if (node.id >= peers_.size()) peers_.resize(node.id + 1);
  detector_.introduce(node.id);
  transport_.set_endpoint(node.id, node.peer());
}

// Whether chains may be sent to a node that is suspected.
bool Batcher::admits(NodeId node) {
  if (!detector_.avoids(node, scheduler_.now())) return true;
  probe(node);
  return false;
}

void Batcher::probe(NodeId node) {
  if (node >= peers_.size() || peers_[node].oldest != nullptr) return;
  if (!detector_.take_probe(node, scheduler_.now())) return;
  open_in(message_for(node, Urgency::kNow), {{node, 0}, FenceKey()}, 0, nullptr, {});
}

void Batcher::start_message(NodeId node) {
  send(node);
  peers_[node].open = new_message();
}

Batcher::Message* Batcher::new_message() {
  if (spare_.empty()) spare_.push_back(messages_.emplace_back(std::make_unique<Message>()).get());
  Message* message = spare_.back();
  spare_.pop_back();
  if (!spare_.empty()) prefetch_to_write(spare_.back(), offsetof(Message, small) + kLineBytes);
  message->next = nullptr;
  message->chains = message->few.data();
  message->chain_capacity = Message::kFewChains;
  message->bytes = message->small.data();
  message->capacity = Message::kFewBytes;
  message->used = sizeof(fabric::MessageHeader);
  message->reply_words = 0;
  return message;
}

void Batcher::set_due(NodeId node, Urgency urgency) {
  Peer& peer = peers_[node];
  if (urgency == Urgency::kNow) {
    peer.due = 0;
    urgent_.push_back(node);
    return;
  }
  peer.due = std::min(peer.due, scheduler_.now() + longest_hold(urgency, rtt()));
  lazy_due_ = std::min(lazy_due_, peer.due);
  if (!std::exchange(peer.listed_lazy, true)) lazy_.push_back(node);
}

void Batcher::send(NodeId node) {
  Peer& peer = peers_[node];
  Message* message = std::exchange(peer.open, nullptr);
  if (message == nullptr) return;
  // The id, and for each chain an access result and either its results or a fence key.
  const size_t reply_words = 1 + 2 * message->chain_count + message->reply_words;
  const fabric::MessageHeader header{peer.next_id++,
                                     static_cast<uint32_t>(reply_words * kWordBytes)};
  std::memcpy(message->bytes, &header, sizeof header);
  transport_.send(node, {message->bytes, message->used});
  if (message->large.capacity != 0) spare_buffers_.push_back(std::exchange(message->large, {}));
  (peer.oldest == nullptr ? peer.oldest : peer.newest->next) = message;
  peer.newest = message;
  peer.due = kNever;
  in_flight_.push({node, header.id, 0});
  ++undated_;
  ++scheduler_.stats().messages;
  scheduler_.stats().bytes += message->used;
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

// A message is dated after it has been flushed. Otherwise a pause of this process, before the
// message left, would count against the node.
void Batcher::date_sent_messages() {
  if (undated_ == 0) return;
  transport_.flush();
  const Nanos now = scheduler_.now();
  for (; undated_ != 0; --undated_) in_flight_[in_flight_.size() - undated_].sent_at = now;
}

bool Batcher::receive() {
  date_sent_messages();
  heard_ = false;
  transport_.poll(*this);
  for (const NodeId node : broken_) suspect(node, rtt().patience(), "its connection broke");
  broken_.clear();
  watch_timeouts();
  return heard_;
}

void Batcher::on_reply(NodeId node, std::span<const uint64_t> reply) {
  if (!detector_.knows(node) || reply.empty()) return;
  Peer& peer = peers_[node];
  heard_ = true;
  peer.heard_at = scheduler_.now();
  if (detector_.heard_from(node)) log::info("Node {} answers again.", node);
  scheduler_.stats().bytes += reply.size_bytes();
  const auto id = static_cast<uint32_t>(reply[0]);
  if (!peer.awaits(id)) return deliver_late(node, id, reply.subspan(1));
  while (peer.oldest_id != id) close(node, take_oldest(peer), Completion::kUnanswered);
  deliver(node, take_oldest(peer), reply.subspan(1));
}

// The transport may report on a ping that it sent before any node was introduced.
void Batcher::on_broken(NodeId node) {
  if (detector_.knows(node)) broken_.push_back(node);
}

void Batcher::on_lost(NodeId node) {
  if (!detector_.knows(node)) return;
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
    close(old.node, old.message, Completion::kUnanswered);
    return true;
  });
  std::vector<LateResult> results;
  for (Pending& chain : message->pending()) {
    fail(node, chain, Completion::kUnanswered, 0);
    const Batch* batch = std::exchange(chain.batch, nullptr);
    const auto* before = static_cast<const uint64_t*>(std::exchange(chain.results, {}).target);
    if (batch == nullptr || batch->late_ == nullptr || chain.chain != batch->late_chain_) continue;
    *batch->late_ = results.emplace_back(std::make_shared<uint64_t>(*before));
    chain.results = results.back().get();
  }
  if (results.empty()) return close(node, message, Completion::kUnanswered);
  overdue_.push_back({node, id, message, std::move(results)});
}

void Batcher::deliver_late(NodeId node, uint32_t id, std::span<const uint64_t> answers) {
  const auto found = std::ranges::find_if(
      overdue_, [&](const Overdue& overdue) { return overdue.node == node && overdue.id == id; });
  if (found == overdue_.end()) return;
  deliver(node, found->message, answers);
  overdue_.erase(found);
}

Batcher::Message* Batcher::take_oldest(Peer& peer) {
  ++peer.oldest_id;
  return std::exchange(peer.oldest, peer.oldest->next);
}

void Batcher::deliver(NodeId node, Message* message, std::span<const uint64_t> answers) {
  // Each chain's batch and results lie in another task's frame, so their cache misses are
  // overlapped.
  for (const Pending& chain : message->pending()) {
    if (chain.batch != nullptr) prefetch(chain.batch, sizeof(Batch));
    if (chain.results.target == nullptr) continue;
    prefetch(chain.results.target,
             std::min<size_t>(chain.words * kWordBytes, tuning::kResultBytesPrefetched));
  }
  size_t done = 0;
  for (; done < message->chain_count && !answers.empty(); ++done) {
    const Pending& chain = message->chains[done];
    const AccessResult access(answers[0]);
    const bool served = access.status() == AccessResult::kServed;
    const size_t words =
        served ? chain.words : static_cast<size_t>(access.status() == AccessResult::kWrongFenceKey);
    if (answers.size() <= words) break;
    const std::span<const uint64_t> found = answers.subspan(1, words);
    answers = answers.subspan(1 + words);

    if (access.status() == AccessResult::kWrongFenceKey) {
      fail(node, chain, Completion::kWrongKey, found[0]);
    } else if (!served) {
      const bool expired = access.status() == AccessResult::kExpired;
      fail(node, chain, expired ? Completion::kExpired : Completion::kUnsent, access.min_era());
    } else {
      if (chain.results.scanner != nullptr) {
        chain.results.scanner(chain.results.target, found);
      } else if (chain.results.target != nullptr) {
        std::memcpy(chain.results.target, found.data(), found.size_bytes());
      }
      if (chain.batch == nullptr) continue;
      chain.batch->min_era_ = std::min(chain.batch->min_era_, access.min_era());
      count_down(*chain.batch);
    }
  }
  close(node, message, Completion::kUnanswered, done);  // None is left, unless the reply was cut.
}

// Fails the chains from `from` on, and frees the message.
void Batcher::close(NodeId node, Message* message, Completion::Status status, size_t from) {
  for (const Pending& chain : message->pending().subspan(from)) fail(node, chain, status, 0);
  message->chain_count = 0;
  spare_.push_back(message);
}

void Batcher::fail(NodeId node, const Pending& chain, Completion::Status status, uint64_t detail) {
  if (chain.batch == nullptr) return;
  chain.batch->note_failure({status, chain.home, {node, chain.region}, chain.chain, detail});
  count_down(*chain.batch);
}

void Batcher::count_down(Batch& batch) {
  if (--batch.open_ == 0) scheduler_.wake(batch.failures_ ? batch.otherwise_ : batch.if_served_);
}

// Only the oldest open message needs watching, so a turn costs the same with a thousand nodes.
void Batcher::watch_timeouts() {
  const Nanos now = scheduler_.now();
  bool timely = true;  // A reply that queued here behind an unanswered message says nothing of RTT.
  for (; !in_flight_.empty(); in_flight_.pop()) {
    const InFlight& oldest = in_flight_.front();
    const Peer& peer = peers_[oldest.node];
    if (peer.awaits(oldest.id)) {
      if (now - std::max(oldest.sent_at, peer.heard_at) < rtt().timeout()) return;
      if (now - transport_.held_back_until(oldest.node) < rtt().timeout()) return;
      timely = false;
      if (transport_.try_another_path(oldest.node)) {
        on_lost(oldest.node);
      } else {
        suspect(oldest.node, rtt().timeout(), "it does not answer");
      }
    } else if (timely && peer.heard_at == now && !suspected(oldest.node)) {
      detector_.rtt().replied(now - oldest.sent_at);
      detector_.rtt().age(now);
    }
  }
}

// The node counts as having been silent for `silence`.
void Batcher::suspect(NodeId node, Nanos silence, std::string_view why) {
  Peer& peer = peers_[node];
  on_lost(node);
  if (peer.open != nullptr) close(node, std::exchange(peer.open, nullptr), Completion::kUnsent);
  peer.due = kNever;
  if (!detector_.suspect(node, scheduler_.now() - silence, scheduler_.now())) return;
  ++scheduler_.stats().suspicions;
  log::warn("Node {} is suspected: {}. The timeout is {}.", node, why,
            log::Duration{rtt().timeout()});
}

Nanos Batcher::idle_for() {
  if (!urgent_.empty()) return 0;
  date_sent_messages();
  const Nanos lazy = lazy_due_ == kNever ? kNever : lazy_due_ - scheduler_.now();
  return in_flight_.empty() ? lazy : std::min(lazy, rtt().timeout() / 8);
}

}  // namespace farlist
