// Gathers the chains of all of a client's operations into one message for each node, and gives each
// operation its answers, or word that there will be none. fabric/wire.h defines chains and
// messages.
#pragma once

#include <array>
#include <cstring>
#include <memory>
#include <span>
#include <vector>

#include "base/check.h"
#include "base/prefetch.h"
#include "base/ring.h"
#include "mirror/failure_detector.h"
#include "mirror/fence_key.h"
#include "mirror/geometry.h"
#include "mirror/tuning.h"
#include "runtime/scheduler.h"

namespace farlist {

// When a chain must leave. A message costs far more than a verb, so work that nobody waits for is
// held back to share a message with work that somebody does wait for. It leaves by itself only
// after a few round trips' time (kSoon), or after many (kLater).
enum class Urgency : uint8_t { kNow, kSoon, kLater };

// What became of one chain.
struct Completion {
  enum Status : uint8_t {
    kServed,
    kWrongKey,    // Did not run.
    kExpired,     // Did not run: its era is below the region's minimum.
    kUnsent,      // Did not run: the node is suspected, or there is no such copy.
    kUnanswered,  // May have run, or may yet.
  };

  Status status = kServed;
  // The rest is set only for a chain that was not served.
  HomeId home = 0;
  Site site;
  uint32_t chain = 0;  // Its place in its batch.
  uint64_t detail = 0;

  bool served() const { return status == kServed; }
  bool answered() const { return status <= kExpired; }
  FenceKey key() const { return FenceKey(detail); }  // After kWrongKey.
  Era min_era() const { return detail; }             // After kExpired.
};

// Where the words go that a chain's reads and CASes found, if it is served.
struct Results {
  // Reads the words where they lie in the reply. It must not send anything.
  using Scanner = void (*)(void* target, std::span<const uint64_t> words);

  // NOLINTNEXTLINE(google-explicit-constructor): nearly all results are just copied somewhere.
  Results(void* target = nullptr, Scanner scanner = nullptr) : target(target), scanner(scanner) {}

  void* target;
  Scanner scanner;  // Null: the words are copied to `target`.
};

// Where the one result of a chain is stored if its reply arrives after it was given up.
using LateResult = std::shared_ptr<uint64_t>;

class Batch;
class Chain;
struct HeldChain;

class Batcher final : private fabric::Receiver {
 public:
  // A chain reads at most this many words, or writes half as many, or CASes a quarter as many.
  static constexpr uint32_t kMaxReads = 2048;

  Batcher(fabric::Transport& transport, Scheduler& scheduler);

  void introduce(const NodeInfo& node);

  // Opens a chain whose answer nobody wants.
  Chain post(Copy copy, Era era, Urgency urgency);

  // Whether `node` has failed to answer, and has not been heard from since.
  bool suspected(NodeId node) const { return detector_.suspects(node); }
  // Whether, moreover, it has been silent for RttEstimator::patience.
  bool long_suspected(NodeId node) const {
    return detector_.silent_for(node, rtt().patience(), scheduler_.now());
  }
  // Asks a suspected node, at a bounded rate, whether it is back.
  void probe(NodeId node);

  // Chains for a filling copy are not sent, but held for the Filler, which must release or refuse
  // each one.
  Signal& chain_was_held() { return chain_was_held_; }
  std::vector<HeldChain> take_held();
  void release(const HeldChain& chain);
  void refuse(const HeldChain& chain, Completion::Status status, uint64_t detail);

  // The two halves of a turn of the event loop. Each returns whether it did anything.
  bool receive();
  bool send_due();
  void send_all();
  // How long the caller may sleep before either has something to do.
  Nanos idle_for();

  const RttEstimator& rtt() const { return detector_.rtt(); }
  RttEstimator& rtt() { return detector_.rtt(); }
  Scheduler& scheduler() { return scheduler_; }

 private:
  friend class Batch;
  friend class Chain;
  friend struct HeldChain;

  static constexpr Nanos kNever = INT64_MAX;

  // A chain that awaits its answer.
  struct Pending {
    Batch* batch;  // Null if nobody is waiting.
    Results results;
    uint32_t chain;  // Its place in the batch.
    uint32_t words;  // Of its results.
    HomeId home;
    RegionId region;
  };
  struct Buffer {
    std::unique_ptr<std::byte[]> bytes;
    uint32_t capacity = 0;
  };
  // With hundreds of nodes, whatever is kept for each node is never in the cache. So all that a
  // small message needs is in an object of its own, and the one that was freed last is used next.
  struct alignas(kLineBytes) Message {
    static constexpr uint32_t kFewChains = 4;
    static constexpr uint32_t kFewBytes = 256;

    Message* next = nullptr;
    Pending* chains = nullptr;  // Those of `few`, or of `many` once they have outgrown it.
    uint32_t chain_count = 0;
    uint32_t chain_capacity = 0;
    std::array<Pending, kFewChains> few{};
    // The rest is needed only until the message has left.
    std::byte* bytes = nullptr;  // Those of `small`, or of `large` likewise.
    uint32_t used = 0;
    uint32_t capacity = 0;
    uint32_t reply_words = 0;
    Buffer large;
    std::array<std::byte, kFewBytes> small{};
    std::vector<Pending> many;

    std::span<Pending> pending() const { return {chains, chain_count}; }
    void grow_chains();
  };
  struct alignas(kLineBytes) Peer {
    Message* open = nullptr;    // Still taking chains.
    Message* oldest = nullptr;  // In flight, and linked from here to the newest.
    Message* newest = nullptr;
    Nanos due = kNever;  // When the open one must leave.
    Nanos heard_at = 0;
    uint32_t next_id = 0;
    uint32_t oldest_id = 0;
    bool listed_lazy = false;

    bool awaits(uint32_t id) const { return id - oldest_id < next_id - oldest_id; }
  };
  struct InFlight {
    NodeId node;
    uint32_t id;
    Nanos sent_at;
  };
  // A message that was given up, and whose reply somebody would still like to see.
  struct Overdue {
    NodeId node;
    uint32_t id;
    Message* message;
    std::vector<LateResult> results;
  };

  Chain open(Copy copy, Era era, Urgency urgency, Batch* batch, Results results);

  Chain open_nowhere(Copy copy, Era era, Batch* batch);
  Chain open_held(Copy copy, Era era, Urgency urgency, Batch* batch, Results results);
  Chain open_in(Message& message, Copy copy, Era era, Batch* batch, Results results);
  Message& message_for(NodeId node, Urgency urgency);
  Message* new_message();
  std::byte* extend(Message& message, size_t size) {
    if (message.used + size > message.capacity) grow(message, message.used + size);
    return message.bytes + std::exchange(message.used, message.used + size);
  }
  void grow(Message& message, size_t size);
  bool is_full(const Message& message) const {
    const size_t bytes = std::max(message.used, message.reply_words * kWordBytes / 2);
    return bytes >= tuning::kFullBytesWhenFast &&
           (bytes >= tuning::kFullBytesWhenSlow || rtt().round_trip() < tuning::kSlowRoundTrip);
  }
  bool admits(NodeId node);
  void start_message(NodeId node);
  void set_due(NodeId node, Urgency urgency);
  void send(NodeId node);
  void on_reply(NodeId node, std::span<const uint64_t> reply) override;
  void on_broken(NodeId node) override;
  void on_lost(NodeId node) override;
  static Message* take_oldest(Peer& peer);
  void deliver(NodeId node, Message* message, std::span<const uint64_t> answers);
  void give_up(NodeId node, uint32_t id, Message* message);
  void deliver_late(NodeId node, uint32_t id, std::span<const uint64_t> answers);
  void close(NodeId node, Message* message, Completion::Status status, size_t from = 0);
  void fail(NodeId node, const Pending& chain, Completion::Status status, uint64_t detail);
  void count_down(Batch& batch);
  void suspect(NodeId node, Nanos silence, std::string_view why);
  void date_sent_messages();
  void watch_timeouts();

  fabric::Transport& transport_;
  Scheduler& scheduler_;
  FailureDetector detector_;
  std::vector<Peer> peers_;  // By node.
  std::vector<Message*> spare_;
  std::vector<NodeId> urgent_;
  std::vector<NodeId> lazy_;
  Nanos lazy_due_ = kNever;
  Ring<InFlight> in_flight_;
  uint32_t undated_ = 0;  // The newest of those, which get their time at the next turn.
  bool heard_ = false;
  bool chain_open_ = false;
  std::vector<NodeId> broken_;
  std::vector<std::unique_ptr<Message>> messages_;
  std::vector<Buffer> spare_buffers_;
  std::vector<Overdue> overdue_;
  Message nowhere_;  // Takes the verbs of chains that will not be sent.
  std::vector<HeldChain> held_;
  Signal chain_was_held_;
};

// A chain that waits in a message of its own.
struct HeldChain {
  Copy copy;
  Urgency urgency;
  Batcher::Message* message;

  std::span<const std::byte> verbs() const {
    return std::span(message->bytes, message->used)
        .subspan(sizeof(fabric::MessageHeader) + sizeof(fabric::ChainHeader));
  }
};

// Appends verbs to one chain, which ends when this object does. Only one may be open at a time.
class Chain {
 public:
  Chain(const Chain&) = delete;
  Chain& operator=(const Chain&) = delete;
  ~Chain() {
    const auto encoded = static_cast<uint16_t>(encoded_);
    std::memcpy(message_.bytes + header_at_ + offsetof(fabric::ChainHeader, verbs), &encoded, 2);
    message_.reply_words += words_;
    if (pending_ != nullptr) pending_->words = words_;
    batcher_.scheduler_.stats().verbs += words_ + written_;
    batcher_.chain_open_ = false;
  }

  // One read for each of `words` adjacent words.
  Chain& read(uint32_t offset, uint32_t words = 1) {
    for (words_ += words; words != 0; ++encoded_) {
      const uint32_t run = std::min(words, fabric::Verb::kLongestRun);
      put(batcher_.extend(message_, sizeof(fabric::Verb)), fabric::Verb::run(offset, run));
      offset += run * kWordBytes;
      words -= run;
    }
    return *this;
  }
  Chain& read_each(uint32_t offset, uint32_t count, uint32_t stride) {
    std::byte* at = batcher_.extend(message_, count * sizeof(fabric::Verb));
    for (uint32_t i = 0; i < count; ++i) {
      at = put(at, fabric::Verb(fabric::Verb::kRead, offset + i * stride));
    }
    encoded_ += count;
    words_ += count;
    return *this;
  }

  Chain& write(uint32_t offset, uint64_t value) { return write(offset, std::span(&value, 1)); }
  Chain& write(uint32_t offset, std::span<const uint64_t> values) {
    std::byte* at = batcher_.extend(message_, values.size() * (sizeof(fabric::Verb) + kWordBytes));
    for (const uint64_t value : values) {
      at = put(put(at, fabric::Verb(fabric::Verb::kWrite, offset)), value);
      offset += kWordBytes;
    }
    encoded_ += values.size();
    written_ += values.size();
    return *this;
  }

  Chain& cas(uint32_t offset, uint64_t expected, uint64_t desired) {
    std::byte* at = batcher_.extend(message_, sizeof(fabric::Verb) + 2 * size_t{kWordBytes});
    put(put(put(at, fabric::Verb(fabric::Verb::kCas, offset)), expected), desired);
    ++encoded_;
    ++words_;
    return *this;
  }
  // One CAS for each of some adjacent words, which are all expected to be the same.
  Chain& cas_each(uint32_t offset, uint64_t expected, std::span<const uint64_t> desired) {
    constexpr size_t kBytes = sizeof(fabric::Verb) + 2 * size_t{kWordBytes};
    std::byte* at = batcher_.extend(message_, desired.size() * kBytes);
    for (const uint64_t value : desired) {
      at = put(put(put(at, fabric::Verb(fabric::Verb::kCas, offset)), expected), value);
      offset += kWordBytes;
    }
    encoded_ += desired.size();
    words_ += desired.size();
    return *this;
  }

 private:
  friend class Batcher;

  Chain(Batcher& batcher, Batcher::Message& message, Copy copy, Era era, Batcher::Pending* pending)
      : batcher_(batcher), message_(message), pending_(pending), header_at_(message.used) {
    FARLIST_CHECK(!std::exchange(batcher.chain_open_, true));
    std::byte* const header = batcher.extend(message, sizeof(fabric::ChainHeader));
    put(put(put(header, copy.key), era), copy.site.region);
  }

  template <typename T>
  static std::byte* put(std::byte* at, const T& value) {
    std::memcpy(at, &value, sizeof value);
    return at + sizeof value;
  }

  Batcher& batcher_;
  Batcher::Message& message_;
  Batcher::Pending* pending_;
  uint32_t header_at_;
  uint32_t encoded_ = 0;  // Verbs on the wire, where a run is one.
  uint32_t words_ = 0;    // That come back.
  uint32_t written_ = 0;
};

// Chains that leave together and are awaited together: one round trip. Once it has a chain, a batch
// must be awaited. The wait is bounded by RttEstimator::timeout.
class [[nodiscard]] Batch {
 public:
  explicit Batch(Batcher& batcher, Urgency urgency = Urgency::kNow)
      : batcher_(batcher), urgency_(urgency) {}
  Batch(const Batch&) = delete;
  Batch& operator=(const Batch&) = delete;
  ~Batch() { FARLIST_DEBUG_CHECK(open_ == 0 || Scheduler::may_abandon_waits()); }

  Chain add(Copy copy, Era era, Results results = {}) {
    return batcher_.open(copy, era, urgency_, this, results);
  }
  // If the chain that is added next ends unanswered, `*late` is set to where its one result is
  // stored should the reply still come. Until then that holds what the chain's target held.
  void listen_late(LateResult* late) {
    late_ = late;
    late_chain_ = size_;
  }

  struct Wait {
    Batch& batch;
    bool await_ready() const { return batch.open_ == 0; }
    void await_suspend(std::coroutine_handle<> waiter) const { batch.wake(waiter, waiter); }
    // Whether every chain was served.
    bool await_resume() const { return batch.conclude(); }
  };
  Wait run() { return {*this}; }
  // The parts of `run`, for awaiters that go elsewhere after a failure.
  bool done() const { return open_ == 0; }
  void wake(std::coroutine_handle<> if_served, std::coroutine_handle<> otherwise) {
    if_served_ = if_served;
    otherwise_ = otherwise;
    if (open_ == 0) batcher_.scheduler_.wake(failures_ ? otherwise : if_served);
  }
  bool conclude() {
    ++batcher_.scheduler_.stats().round_trips;
    return !failures_;
  }

  // Makes the batch ready for another round trip. Requires that it has been awaited.
  void clear() {
    FARLIST_CHECK(open_ == 0);
    size_ = 0;
    min_era_ = kTimeless;
    failures_.reset();
    late_ = nullptr;
  }

  size_t size() const { return size_; }
  // The least minimum era of the regions that served a chain.
  Era min_era() const { return min_era_; }
  // The chains that were not served, in no order.
  std::span<const Completion> failures() const {
    return failures_ ? std::span(*failures_) : std::span<const Completion>();
  }
  // Of one chain, or of each, in the order in which they were added.
  Completion operator[](size_t chain) const;
  std::vector<Completion> completions() const;

 private:
  friend class Batcher;

  void note_failure(const Completion& failure);

  Batcher& batcher_;
  uint32_t open_ = 0;
  uint32_t size_ = 0;
  Era min_era_ = kTimeless;
  std::coroutine_handle<> if_served_;
  std::coroutine_handle<> otherwise_;
  std::unique_ptr<std::vector<Completion>> failures_;
  LateResult* late_ = nullptr;
  uint32_t late_chain_ = 0;
  Urgency urgency_;
};

// A dozen chains make an update, so these are inline.

inline Chain Batcher::post(Copy copy, Era era, Urgency urgency) {
  return open(copy, era, urgency, nullptr, {});
}

inline Chain Batcher::open(Copy copy, Era era, Urgency urgency, Batch* batch, Results results) {
  if (suspected(copy.site.node) && !admits(copy.site.node)) [[unlikely]] {
    return open_nowhere(copy, era, batch);
  }
  if (copy.filling) [[unlikely]] {
    return open_held(copy, era, urgency, batch, results);
  }
  return open_in(message_for(copy.site.node, urgency), copy, era, batch, results);
}

inline Batcher::Message& Batcher::message_for(NodeId node, Urgency urgency) {
  Peer& peer = peers_[node];
  if (peer.open == nullptr || is_full(*peer.open)) start_message(node);
  if (peer.due != 0) set_due(node, urgency);
  return *peer.open;
}

inline Chain Batcher::open_in(Message& message, Copy copy, Era era, Batch* batch, Results results) {
  if (message.chain_count == message.chain_capacity) message.grow_chains();
  // A field at a time. To copy a struct that was just built, the processor waits for every store
  // before it, and those may be cache misses.
  Pending& pending = message.chains[message.chain_count++];
  pending.batch = batch;
  pending.results.target = results.target;
  pending.results.scanner = results.scanner;
  if (batch != nullptr) {
    pending.chain = batch->size_++;
    pending.home = copy.key.home();
    pending.region = copy.site.region;
    ++batch->open_;
  }
  return {*this, message, copy, era, &pending};
}

}  // namespace farlist
