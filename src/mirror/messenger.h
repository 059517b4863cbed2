// Gathers the chains of all of a client's operations into one message for each node, and gives each
// operation its answers, or word that there will be none.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstring>
#include <memory>
#include <span>
#include <vector>

#include "base/ring.h"
#include "mirror/geometry.h"
#include "mirror/pace.h"
#include "mirror/region_key.h"
#include "mirror/scheduler.h"

namespace farlist {

// Messages cost and verbs hardly do, so work that nobody waits for rides with work that somebody
// does. It leaves by itself only after some round trips' time (kSoon), or after many (kLater).
enum class Urgency : uint8_t { kNow, kSoon, kLater };

// What became of one chain.
struct Receipt {
  enum Fate : uint8_t {
    kServed,
    kWrongKey,    // Did not run.
    kExpired,     // Did not run: its era is below the floor.
    kUnsent,      // Did not run: the node is suspected, or there is no such copy.
    kUnanswered,  // May have run, or may yet.
  };

  Fate fate = kUnsent;
  HomeId home = 0;
  Site site;
  uint64_t detail = 0;

  bool served() const { return fate == kServed; }
  bool answered() const { return fate <= kExpired; }
  RegionKey key() const { return RegionKey(detail); }  // After kWrongKey.
  Era floor() const { return detail; }                 // After kServed or kExpired.
};

class Batch;
class Chain;

class Messenger final : private fabric::Receiver {
 public:
  // A chain takes at most this many reads, or half as many writes, or a quarter as many CASes.
  static constexpr uint32_t kMaxReads = 2048;

  Messenger(fabric::Transport& transport, Scheduler& scheduler)
      : transport_(transport), scheduler_(scheduler) {}

  void introduce(const NodeInfo& node);

  // A chain whose answer nobody wants.
  Chain post(const Copy& copy, Era era, Urgency urgency);

  // Whether `node` has failed to answer, and not been heard from since.
  bool silent(NodeId node) const { return node >= peers_.size() || peers_[node].silent; }
  Nanos silent_for(NodeId node);
  // Asks a silent node, at a bounded rate, whether it is back.
  void inquire(NodeId node);

  // The two halves of a turn. Each returns whether it did anything.
  bool receive();
  bool send_due();
  void send_all();
  Nanos idle_for();

  const Pace& pace() const { return pace_; }
  Scheduler& scheduler() { return scheduler_; }

 private:
  friend class Batch;
  friend class Chain;

  static constexpr Nanos kNever = INT64_MAX;
  // A message of this size leaves at once: a node serves one at a time, and others are waiting.
  static constexpr size_t kFullMessageBytes = 8000;

  struct Expected {
    Batch* batch;  // Null: nobody is waiting.
    void* results;
    uint32_t receipt;
    uint32_t words;
  };
  // With hundreds of nodes, whatever is kept for each is never in the cache. So all that a message
  // needs is in an object of its own, and the one freed last is used next.
  struct Message {
    static constexpr uint32_t kInlineBytes = 160;

    Message* next = nullptr;
    std::byte* bytes;  // Those of `small`, or of `large` once they have outgrown it.
    uint32_t used = 0;
    uint32_t capacity = kInlineBytes;
    uint32_t reply_words = 0;
    absl::InlinedVector<Expected, 3> chains;
    std::array<std::byte, kInlineBytes> small{};
    std::unique_ptr<std::byte[]> large;

    Message() { bytes = small.data(); }

    std::byte* extend(size_t size) {
      if (used + size > capacity) grow(used + size);
      return bytes + std::exchange(used, used + size);
    }
    void grow(size_t size);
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
    Nanos since = 0;
    Nanos shunned_until = 0;
    Nanos asked_at = 0;
  };
  struct Departure {
    NodeId node;
    uint32_t id;
    Nanos at;
  };

  Chain open(const Copy& copy, Era era, Urgency urgency, const Expected& expected);
  Chain open_anyway(const Copy& copy, Era era, Urgency urgency, const Expected& expected);
  bool admits(NodeId node);
  void start_message(NodeId node);
  void hasten(NodeId node, Urgency urgency);
  void send(NodeId node);
  void on_reply(NodeId node, std::span<const uint64_t> reply) override;
  void on_broken(NodeId node) override;
  void on_lost(NodeId node) override;
  static Message* take_oldest(Peer& peer);
  void deliver(Message* message, std::span<const uint64_t> answers);
  void close(Message* message, Receipt::Fate fate, size_t from = 0);
  void conclude(const Expected& expected, Receipt::Fate fate, uint64_t detail);
  void suspect(NodeId node);
  void watch_departures();

  fabric::Transport& transport_;
  Scheduler& scheduler_;
  Pace pace_;
  std::vector<Peer> peers_;
  std::vector<Silence> silences_;  // By node, like the peers.
  std::vector<std::unique_ptr<Message>> messages_;
  Message* spare_ = nullptr;
  std::vector<NodeId> urgent_;
  std::vector<NodeId> lazy_;
  Nanos lazy_due_ = kNever;
  std::vector<NodeId> broken_;
  Ring<Departure> departures_;
  uint32_t undated_ = 0;  // The newest departures, which get their time at the next turn.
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
    stats_.verbs += verbs_;
  }

  // One read for each of `words` consecutive words.
  Chain& read(uint32_t offset, uint32_t words = 1) { return read_each(offset, words, kWordBytes); }
  Chain& read_each(uint32_t offset, uint32_t count, uint32_t stride) {
    std::byte* at = message_.extend(count * sizeof(fabric::Verb));
    for (uint32_t i = 0; i < count; ++i) {
      at = put(at, fabric::Verb(fabric::Verb::kRead, offset + i * stride));
    }
    return counted(count, count);
  }

  Chain& write(uint32_t offset, uint64_t value) { return write(offset, std::span(&value, 1)); }
  Chain& write(uint32_t offset, std::span<const uint64_t> values) {
    std::byte* at = message_.extend(values.size() * (sizeof(fabric::Verb) + kWordBytes));
    for (const uint64_t value : values) {
      at = put(put(at, fabric::Verb(fabric::Verb::kWrite, offset)), value);
      offset += kWordBytes;
    }
    return counted(values.size(), 0);
  }

  Chain& cas(uint32_t offset, uint64_t expected, uint64_t desired) {
    std::byte* at = message_.extend(sizeof(fabric::Verb) + sizeof expected + sizeof desired);
    put(put(put(at, fabric::Verb(fabric::Verb::kCas, offset)), expected), desired);
    return counted(1, 1);
  }

 private:
  friend class Messenger;

  Chain(Messenger::Message& message, const Copy& copy, Era era, Messenger::Expected* expected,
        Stats& stats)
      : message_(message), expected_(expected), stats_(stats), header_at_(message.used) {
    put(put(put(message.extend(sizeof(fabric::ChainHeader)), copy.key), era), copy.site.region);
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

  Messenger::Message& message_;
  Messenger::Expected* expected_;
  Stats& stats_;
  uint32_t header_at_;
  uint32_t verbs_ = 0;
  uint32_t words_ = 0;
};

// Chains that leave together and are awaited together: one round trip. Once it has a chain, a batch
// must be awaited. The wait is bounded by Pace::patience.
class [[nodiscard]] Batch {
 public:
  explicit Batch(Messenger& messenger, Urgency urgency = Urgency::kNow)
      : messenger_(messenger), urgency_(urgency) {}
  Batch(const Batch&) = delete;
  Batch& operator=(const Batch&) = delete;

  // If the chain is served, what its reads and CASes found is stored from `results` on.
  Chain add(const Copy& copy, Era era, void* results = nullptr) {
    const auto index = static_cast<uint32_t>(receipts_.size());
    Receipt& receipt = receipts_.emplace_back();
    receipt.home = copy.key.home();
    receipt.site = copy.site;
    return messenger_.open(copy, era, urgency_, {this, results, index, 0});
  }

  // In the order of the chains.
  std::span<const Receipt> receipts() const { return receipts_; }
  const Receipt& operator[](size_t chain) const { return receipts_[chain]; }

  struct Wait {
    Batch& batch;
    bool await_ready() const { return batch.open_ == 0; }
    void await_suspend(std::coroutine_handle<> waiter) const { batch.waiter_ = waiter; }
    // Whether every chain was served.
    bool await_resume() const {
      ++batch.messenger_.scheduler_.stats().round_trips;
      return batch.served_ == batch.receipts_.size();
    }
  };
  Wait run() { return {*this}; }

 private:
  friend class Messenger;

  Messenger& messenger_;
  Urgency urgency_;
  uint32_t open_ = 0;
  uint32_t served_ = 0;
  std::coroutine_handle<> waiter_;
  absl::InlinedVector<Receipt, 8> receipts_;
};

// A dozen chains make an update, so these are inline.

inline Chain Messenger::post(const Copy& copy, Era era, Urgency urgency) {
  return open(copy, era, urgency, {});
}

[[gnu::always_inline]] inline Chain Messenger::open(const Copy& copy, Era era, Urgency urgency,
                                                    const Expected& expected) {
  const NodeId node = copy.site.node;
  if ((silent(node) || !peers_[node].known) && !admits(node)) [[unlikely]] {
    nowhere_.used = 0;
    return {nowhere_, copy, era, nullptr, scheduler_.stats()};
  }
  return open_anyway(copy, era, urgency, expected);
}

[[gnu::always_inline]] inline Chain Messenger::open_anyway(const Copy& copy, Era era,
                                                           Urgency urgency,
                                                           const Expected& expected) {
  Peer& peer = peers_[copy.site.node];
  if (peer.open == nullptr || peer.open->used >= kFullMessageBytes) start_message(copy.site.node);
  if (peer.due != 0) hasten(copy.site.node, urgency);
  Expected& entered = peer.open->chains.emplace_back(expected);
  if (expected.batch != nullptr) ++expected.batch->open_;
  return {*peer.open, copy, era, &entered, scheduler_.stats()};
}

}  // namespace farlist
