// Gathers the chains of all of a client's operations into one message for each node, and gives each
// operation its answers, or word that there will be none.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstring>
#include <memory>
#include <span>
#include <vector>

#include "base/prefetch.h"
#include "base/ring.h"
#include "mirror/fence_key.h"
#include "mirror/geometry.h"
#include "mirror/rtt_estimator.h"
#include "runtime/scheduler.h"

namespace farlist {

// Messages cost and verbs hardly do, so work that nobody waits for rides with work that somebody
// does. It leaves by itself only after some round trips' time (kSoon), or after many (kLater).
enum class Urgency : uint8_t { kNow, kSoon, kLater };

// What became of one chain.
struct Completion {
  enum Status : uint8_t {
    kServed,
    kWrongKey,    // Did not run.
    kExpired,     // Did not run: its era is below the floor.
    kUnsent,      // Did not run: the node is suspected, or there is no such copy.
    kUnanswered,  // May have run, or may yet.
  };

  Status status = kUnsent;
  HomeId home = 0;
  Site site;
  uint64_t detail = 0;

  bool served() const { return status == kServed; }
  bool answered() const { return status <= kExpired; }
  FenceKey key() const { return FenceKey(detail); }  // After kWrongKey.
  Era floor() const { return detail; }               // After kServed or kExpired.
};

// Where the one result of a chain is stored if its reply arrives after it was given up.
using LateResult = std::shared_ptr<uint64_t>;

class Batch;
class Chain;

class Batcher final : private fabric::Receiver {
 public:
  // A chain takes at most this many reads, or half as many writes, or a quarter as many CASes.
  static constexpr uint32_t kMaxReads = 2048;

  Batcher(fabric::Transport& transport, Scheduler& scheduler)
      : transport_(transport), scheduler_(scheduler) {}

  void introduce(const NodeInfo& node);

  // A chain whose answer nobody wants.
  Chain post(Copy copy, Era era, Urgency urgency);

  // Whether `node` has failed to answer, and not been heard from since.
  bool suspected(NodeId node) const { return node >= peers_.size() || peers_[node].silent; }
  // Asks a silent node, at a bounded rate, whether it is back.
  void inquire(NodeId node);

  // The two halves of a turn. Each returns whether it did anything.
  bool receive();
  bool send_due();
  void send_all();
  Nanos idle_for();
  // For a thread whose caches others have emptied: fetches the messages in flight, and the tasks
  // that wait for them.
  void rewarm();
  size_t in_flight() const { return departures_.size(); }

  const RttEstimator& rtt() const { return rtt_; }
  Scheduler& scheduler() { return scheduler_; }

 private:
  friend class Batch;
  friend class Chain;

  static constexpr Nanos kNever = INT64_MAX;
  // A full message leaves at once: a node serves one at a time, and others are waiting. Where round
  // trips are long that wait is of no account, and a transport carries more in fewer messages.
  static constexpr size_t kFullBytesWhenFast = 2000;
  static constexpr size_t kFullBytesWhenSlow = 8000;
  static constexpr Nanos kSlowRoundTrip = kMillisecond;
  bool is_full(size_t bytes) const {
    return bytes >= kFullBytesWhenFast &&
           (bytes >= kFullBytesWhenSlow || rtt_.round_trip() < kSlowRoundTrip);
  }

  struct Expected {
    Batch* batch;  // Null: nobody is waiting.
    void* results;
    uint32_t completion;
    uint32_t words;
  };
  struct Buffer {
    std::unique_ptr<std::byte[]> bytes;
    uint32_t capacity = 0;
  };
  // With hundreds of nodes, whatever is kept for each is never in the cache. So all that a small
  // message needs is in an object of its own, and the one freed last is used next.
  struct alignas(kLineBytes) Message {
    static constexpr uint32_t kFewChains = 4;
    static constexpr uint32_t kFewBytes = 128;

    Message* next = nullptr;
    Expected* chains = nullptr;  // Those of `few`, or of `many` once they have outgrown it.
    uint32_t chain_count = 0;
    uint32_t chain_capacity = 0;
    uint32_t used = 0;
    uint32_t capacity = 0;
    std::array<Expected, kFewChains> few{};
    // The rest is needed only until the message has left.
    std::byte* bytes = nullptr;  // Those of `small`, or of `large` likewise.
    uint32_t reply_words = 0;
    Buffer large;
    std::vector<Expected> many;
    std::array<std::byte, kFewBytes> small{};

    std::span<const Expected> expected() const { return {chains, chain_count}; }
    void grow_chains();
  };
  struct alignas(64) Peer {
    Message* open = nullptr;    // Still taking chains.
    Message* oldest = nullptr;  // In flight, and linked from here to the newest.
    Message* newest = nullptr;
    Nanos due = kNever;  // When the open one must leave.
    Nanos heard_at = 0;
    uint32_t next_id = 0;
    uint32_t oldest_id = 0;
    bool known = false;
    bool silent = false;
    bool listed_lazy = false;

    bool awaits(uint32_t id) const { return id - oldest_id < next_id - oldest_id; }
  };
  static_assert(sizeof(Peer) == 64);
  struct Silence {
    Nanos shunned_until = 0;
    Nanos asked_at = 0;
  };
  struct Departure {
    NodeId node;
    uint32_t id;
    Nanos at;
    const Message* message;  // Good for prefetching only: it may have been used again.
  };

  // A message that was given up, and whose reply somebody would still like to see.
  struct Overdue {
    NodeId node;
    uint32_t id;
    Message* message;
    std::vector<LateResult> results;
  };

  Chain open(Copy copy, Era era, Urgency urgency, Batch* batch, void* results);
  Chain open_anyway(Copy copy, Era era, Urgency urgency, Batch* batch, void* results);
  Chain open_nowhere(Copy copy, Era era);
  std::byte* extend(Message& message, size_t size) {
    if (message.used + size > message.capacity) grow(message, message.used + size);
    return message.bytes + std::exchange(message.used, message.used + size);
  }
  void grow(Message& message, size_t size);
  bool admits(NodeId node);
  void start_message(NodeId node);
  void hasten(NodeId node, Urgency urgency);
  void send(NodeId node);
  void on_reply(NodeId node, std::span<const uint64_t> reply) override;
  void on_broken(NodeId node) override;
  void on_lost(NodeId node) override;
  static Message* take_oldest(Peer& peer);
  void deliver(Message* message, std::span<const uint64_t> answers);
  void give_up(NodeId node, uint32_t id, Message* message);
  void deliver_late(NodeId node, uint32_t id, std::span<const uint64_t> answers);
  void close(Message* message, Completion::Status fate, size_t from = 0);
  void conclude(const Expected& expected, Completion::Status fate, uint64_t detail);
  void suspect(NodeId node);
  void date_departures();
  void watch_departures();

  fabric::Transport& transport_;
  Scheduler& scheduler_;
  RttEstimator rtt_;
  std::vector<Peer> peers_;
  std::vector<Silence> silences_;  // By node, like the peers.
  std::vector<std::unique_ptr<Message>> messages_;
  std::vector<Message*> spare_;
  std::vector<Buffer> spare_buffers_;
  std::vector<NodeId> urgent_;
  std::vector<NodeId> lazy_;
  Nanos lazy_due_ = kNever;
  std::vector<NodeId> broken_;
  std::vector<Overdue> overdue_;
  Ring<Departure> departures_;
  uint32_t undated_ = 0;  // The newest departures, which get their time at the next turn.
  std::vector<const detail::PromiseBase*> to_rewarm_;
  bool heard_ = false;
  Message nowhere_;  // Takes the verbs of chains that will not be sent.
};

// Appends verbs to one chain, which ends when this object does. Only one may be open at a time.
class Chain {
 public:
  Chain(const Chain&) = delete;
  Chain& operator=(const Chain&) = delete;
  ~Chain() {
    const auto verbs = static_cast<uint16_t>(verbs_);
    std::memcpy(message_.bytes + header_at_ + offsetof(fabric::ChainHeader, verbs), &verbs, 2);
    message_.reply_words += words_;
    if (expected_ != nullptr) expected_->words = words_;
    batcher_.scheduler_.stats().verbs += verbs_;
  }

  // One read for each of `words` consecutive words.
  Chain& read(uint32_t offset, uint32_t words = 1) { return read_each(offset, words, kWordBytes); }
  Chain& read_each(uint32_t offset, uint32_t count, uint32_t stride) {
    std::byte* at = batcher_.extend(message_, count * sizeof(fabric::Verb));
    for (uint32_t i = 0; i < count; ++i) {
      at = put(at, fabric::Verb(fabric::Verb::kRead, offset + i * stride));
    }
    return counted(count, count);
  }

  Chain& write(uint32_t offset, uint64_t value) { return write(offset, std::span(&value, 1)); }
  Chain& write(uint32_t offset, std::span<const uint64_t> values) {
    std::byte* at = batcher_.extend(message_, values.size() * (sizeof(fabric::Verb) + kWordBytes));
    for (const uint64_t value : values) {
      at = put(put(at, fabric::Verb(fabric::Verb::kWrite, offset)), value);
      offset += kWordBytes;
    }
    return counted(values.size(), 0);
  }

  Chain& cas(uint32_t offset, uint64_t expected, uint64_t desired) {
    std::byte* at =
        batcher_.extend(message_, sizeof(fabric::Verb) + sizeof expected + sizeof desired);
    put(put(put(at, fabric::Verb(fabric::Verb::kCas, offset)), expected), desired);
    return counted(1, 1);
  }

 private:
  friend class Batcher;

  Chain(Batcher& batcher, Batcher::Message& message, Copy copy, Era era,
        Batcher::Expected* expected)
      : batcher_(batcher), message_(message), expected_(expected), header_at_(message.used) {
    std::byte* const header = batcher.extend(message, sizeof(fabric::ChainHeader));
    put(put(put(header, copy.key), era), copy.site.region);
  }

  template <typename T>
  static std::byte* put(std::byte* at, const T& value) {
    std::memcpy(at, &value, sizeof value);
    return at + sizeof value;
  }
  Chain& counted(uint32_t verbs, uint32_t words) {
    verbs_ += verbs;
    words_ += words;
    return *this;
  }

  Batcher& batcher_;
  Batcher::Message& message_;
  Batcher::Expected* expected_;
  uint32_t header_at_;
  uint32_t verbs_ = 0;
  uint32_t words_ = 0;
};

// HarrisList that leave together and are awaited together: one round trip. Once it has a chain, a
// batch must be awaited. The wait is bounded by RttEstimator::timeout.
class [[nodiscard]] Batch {
 public:
  explicit Batch(Batcher& batcher, Urgency urgency = Urgency::kNow)
      : batcher_(batcher), urgency_(urgency) {}
  Batch(const Batch&) = delete;
  Batch& operator=(const Batch&) = delete;

  // If the chain is served, what its reads and CASes found is stored from `results` on.
  Chain add(Copy copy, Era era, void* results = nullptr) {
    Completion& completion = completions_.emplace_back();
    completion.home = copy.key.home();
    completion.site = copy.site;
    return batcher_.open(copy, era, urgency_, this, results);
  }

  // Requires that it has been awaited.
  void clear() {
    served_ = 0;
    completions_.clear();
    late_ = nullptr;
  }

  // If the first chain ends unanswered, `*late` is set to where its one result is stored should the
  // reply still come. Until then that holds what the chain's `results` held.
  void listen_late(LateResult* late) { late_ = late; }

  // In the order of the chains.
  std::span<const Completion> completions() const { return completions_; }
  const Completion& operator[](size_t chain) const { return completions_[chain]; }

  struct Wait {
    Batch& batch;
    bool await_ready() const { return batch.open_ == 0; }
    template <typename Promise>
    void await_suspend(std::coroutine_handle<Promise> waiter) const {
      batch.waiter_ = waiter;
      batch.stack_ = &waiter.promise();
    }
    // Whether every chain was served.
    bool await_resume() const {
      ++batch.batcher_.scheduler_.stats().round_trips;
      return batch.served_ == batch.completions_.size();
    }
  };
  Wait run() { return {*this}; }

 private:
  friend class Batcher;

  Batcher& batcher_;
  Urgency urgency_;
  uint32_t open_ = 0;
  uint32_t served_ = 0;
  std::coroutine_handle<> waiter_;
  const detail::PromiseBase* stack_ = nullptr;
  LateResult* late_ = nullptr;
  absl::InlinedVector<Completion, 8> completions_;
};

// A dozen chains make an update, so these are inline.

inline Chain Batcher::post(Copy copy, Era era, Urgency urgency) {
  return open(copy, era, urgency, nullptr, nullptr);
}

[[gnu::always_inline]] inline Chain Batcher::open(Copy copy, Era era, Urgency urgency, Batch* batch,
                                                  void* results) {
  const NodeId node = copy.site.node;
  if ((suspected(node) || !peers_[node].known) && !admits(node)) [[unlikely]] {
    return open_nowhere(copy, era);
  }
  return open_anyway(copy, era, urgency, batch, results);
}

[[gnu::always_inline]] inline Chain Batcher::open_anyway(Copy copy, Era era, Urgency urgency,
                                                         Batch* batch, void* results) {
  Peer& peer = peers_[copy.site.node];
  if (peer.open == nullptr || is_full(peer.open->used)) start_message(copy.site.node);
  if (peer.due != 0) hasten(copy.site.node, urgency);
  Message& message = *peer.open;
  if (message.chain_count == message.chain_capacity) message.grow_chains();
  // A field at a time. To copy a struct that was just built, the processor waits for every store
  // before it, and those may be cache misses.
  Expected& expected = message.chains[message.chain_count++];
  expected.batch = batch;
  expected.results = results;
  if (batch != nullptr) {
    expected.completion = batch->completions_.size() - 1;
    ++batch->open_;
  }
  return {*this, message, copy, era, &expected};
}

}  // namespace farlist
