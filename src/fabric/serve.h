// The one way in which a node runs a message and holds its reply, on every transport.
//
// A transport takes a message, has the `Service` check and run it, and sends the reply once its
// `Hold` has ended. Until then the reply may wait among `HeldReplies`. Whether a connection's
// messages may run at all is said by its pass (pass.h).
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>

#include "fabric/frames.h"
#include "fabric/gate.h"
#include "fabric/memory.h"

namespace farlist::fabric {

// Only a thread that has the turn adds to these. They may lie in a mapped file, for others to read.
struct alignas(kLineBytes) ServerCounters {
  std::atomic<uint64_t> messages{0};
  std::atomic<uint64_t> verbs{0};

  void add(uint64_t more_messages, uint64_t more_verbs) {
    constexpr auto kRelaxed = std::memory_order_relaxed;
    messages.store(messages.load(kRelaxed) + more_messages, kRelaxed);
    verbs.store(verbs.load(kRelaxed) + more_verbs, kRelaxed);
  }
};

// What a message is for. In a node without a gate, that is always the regions.
enum class Target : uint8_t {
  kRegions,
  kLedger,  // G4
  kProbes,  // G5
};

// What a reply waits for. By default, that is nothing.
struct Hold {
  Gate::Ticket batch = 0;   // G7
  Disk::Group synced = 0;   // G10
  Disk::Group stamped = 0;  // G11
};

// It only refers to a node's parts, which must outlive it and its copies.
class Service {
 public:
  struct Outcome {
    size_t reply_words = 0;
    Hold hold;
  };

  // Several threads may each use a copy if there is a `turn`, which they then take for the regions.
  Service(NodeMemory& regions, ServerCounters& counters, Gate* gate = nullptr,
          std::mutex* turn = nullptr)
      : regions_(&regions), counters_(&counters), gate_(gate), turn_(turn) {}

  Gate* gate() const { return gate_; }  // May be null.

  Target target_of(std::span<const std::byte> message) const;
  // G12. The connection of a message that it does not take is closed.
  bool takes(std::span<const std::byte> message) const;
  // Nothing for a malformed message.
  std::optional<CheckedMessage> check(Target target, std::span<const std::byte> message) const;
  // Fills `reply`, which has room for `message.reply_words`.
  Outcome run(Target target, const CheckedMessage& message, uint64_t* reply);
  // For a reply that comes of no message, and still shows that this process is the node.
  Hold hold_without_message();
  // Once true it stays so. The gate wakes the server when that happens.
  bool may_leave(Hold hold) const {
    return gate_ == nullptr ||
           (gate_->has_released(hold.batch) && gate_->has_released_stamp(hold.stamped) &&
            (hold.synced == 0 || gate_->disk()->synced() >= hold.synced));
  }

 private:
  std::unique_lock<std::mutex> take_turn(Target target);
  Hold hold() { return {gate_ != nullptr ? gate_->hold() : 0}; }  // Requires the turn.
  Outcome run_through(Disk& disk, Target target, const CheckedMessage& message, uint64_t* reply);

  NodeMemory& memory_of(Target target) const {
    return target == Target::kLedger ? gate_->ledger() : *regions_;
  }

  NodeMemory* regions_;
  ServerCounters* counters_;
  Gate* gate_;
  std::mutex* turn_;
};

// Replies that leave in the order in which they came, each once its hold has ended.
class HeldReplies {
 public:
  bool empty() const { return frames_.empty(); }
  size_t bytes() const { return frames_.bytes().size(); }

  // As in a FrameQueue.
  std::byte* reserve(size_t count) {
    last_ = frames_.reserve_frame(sizeof(Hold) + count);
    return last_ + sizeof(Hold);
  }
  void commit(Hold hold, size_t count) {
    std::memcpy(last_, &hold, sizeof hold);
    frames_.commit_frame(sizeof hold + count);
  }

  // Calls `send` with each reply that may leave.
  void release(const Service& service, auto send) {
    for (; !empty(); frames_.pop()) {
      const std::span<const std::byte> frame = frames_.front().value();
      Hold hold;
      std::memcpy(&hold, frame.data(), sizeof hold);
      if (!service.may_leave(hold)) return;
      send(frame.subspan(sizeof hold));
    }
  }

 private:
  FrameQueue frames_;  // Each is a hold and a reply.
  std::byte* last_ = nullptr;
};

}  // namespace farlist::fabric
