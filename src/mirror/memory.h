// Far memory as the list sees it: words in homes, each on two machines.
//
// Reads go to the primary, and a value exists once the primary has it. A word changes from E to N
// by a CAS on the mirror, which picks the winner, and then one on the primary, which takes effect.
//
// I1: The mirror is level with the primary or one change ahead, so what anyone has seen is on both.
// I2: A loser completes the winner's change before it does anything else, so nobody waits for one.
// I3: A word never holds the same value twice while an operation that saw it is still admitted.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "mirror/repair.h"

namespace farlist {

// One call, over all its attempts. An attempt is *interrupted* when memory refuses it or is out of
// reach; the functions below then return false or nothing, and Memory::recover knows what to do.
struct Op {
  Era era = 0;  // Sent with every chain. All that this attempt has reached is safe from reuse.
  Nanos deadline = 0;
  Urgency urgency = Urgency::kNow;
  Cost cost;
  std::optional<Error> hopeless;  // Why another attempt would be in vain.
  absl::InlinedVector<HomeId, 4> troubled;
  uint32_t expiries = 0;

  // An index can be so tangled that an era ends before a lookup does. Following links always makes
  // headway, so after a few such attempts every other one does without hints.
  bool shuns_hints() const { return expiries >= 3 && expiries % 2 == 1; }
};

class Round;

struct Swap {
  enum Outcome : uint8_t {
    kWon,
    kLost,         // Not done, and never will be. `found` is the word's value now.
    kInterrupted,  // Not done, and never will be.
    kOvertaken,    // In doubt, but over: the word has changed since, by this swap or not.
    kUnknown,      // In doubt: it may have been done, or may yet be.
  };

  Outcome outcome;
  uint64_t found = 0;

  bool decided() const { return outcome == kWon || outcome == kLost; }
};

// A loser helps the winner, which takes a second round trip. A swap that expects a value from
// memory loses mostly to changes that were finished long ago, and can do without.
enum class OnLoss : uint8_t {
  kHelp,
  kLook,   // The first round trip reads the primary too. Helps only if that is behind.
  kLeave,  // Says kInterrupted. The caller has another way, and needs nothing of this word.
};

// Whether a swap that lost its answer may take the desired value for its own when it finds it.
enum class Authorship : uint8_t {
  kByValue,  // Nobody else would write that value, or it does not matter who did.
  kByReply,  // A rival might write it too, so only the mirror's reply to this swap proves a win.
};

// One of many swaps that share two round trips.
struct Change {
  Address address;
  uint64_t expected = 0;
  uint64_t desired = 0;
  bool won = false;  // False also if in doubt.
};

class Memory {
 public:
  // Adds chains to the second round trip of a swap, knowing what the first left on the mirror.
  using Rider = absl::FunctionRef<void(Round*, uint64_t)>;

  Memory(Batcher& batcher, DirectoryRunner& directory, const Geometry& geometry, Nanos deadline)
      : batcher_(batcher),
        scheduler_(batcher.scheduler()),
        geometry_(geometry),
        deadline_(deadline),
        homes_(batcher, directory),
        regions_(batcher, homes_, geometry),
        repair_(batcher, homes_, regions_) {}

  Op begin(Urgency urgency = Urgency::kNow) {
    return {homes_.era(), scheduler_.active_time() + deadline_, urgency};
  }
  bool late(const Op& op) { return scheduler_.active_time() > op.deadline; }
  // After an interruption: waits until another attempt makes sense, and gives it a fresh era. The
  // caller must drop every pointer that it holds. Fails once the deadline has passed, or hope has.
  Task<Result<void>> recover(Op& op);

  // One round trip.
  Task<std::optional<uint64_t>> read(Op& op, Address address);
  // Two round trips, won or lost.
  Task<Swap> swap(Op& op, Address address, uint64_t expected, uint64_t desired,
                  std::optional<Rider> rider = std::nullopt, OnLoss on_loss = OnLoss::kHelp,
                  Authorship authorship = Authorship::kByValue);
  // Two round trips. Changes to one home should be adjacent. Settles no doubts.
  Task<bool> swap_all(Op& op, std::span<Change> changes);
  // Returns `seen` if the word still holds it and no change is under way (M6), in one round trip.
  // Otherwise completes that change, and returns the word's value now.
  Task<std::optional<uint64_t>> confirm(Op& op, Address address, uint64_t seen);

  // Writes a word that is only advice to both copies, without waiting.
  void advise(const Op& op, Address address, std::span<const uint64_t> words);

  Scheduler& scheduler() { return scheduler_; }
  Batcher& batcher() { return batcher_; }
  Homes& homes() { return homes_; }
  Regions& regions() { return regions_; }
  Repair& repair() { return repair_; }
  const Geometry& geometry() const { return geometry_; }
  const RttEstimator& rtt() const { return batcher_.rtt(); }
  Random& random() { return scheduler_.random(); }
  Stats& stats() { return scheduler_.stats(); }

 private:
  friend class Round;

  Task<Result<void>> await_repairs(Op& op);
  void touch(Chain& chain, const Op& op);
  uint64_t after_help(uint64_t expected, uint64_t on_mirror, uint64_t on_primary);

  Batcher& batcher_;
  Scheduler& scheduler_;
  Geometry geometry_;
  Nanos deadline_;
  Homes homes_;
  Regions regions_;
  Repair repair_;
  uint64_t rounds_ = 0;
};

// One round trip of one operation, to any number of homes.
class [[nodiscard]] Round {
 public:
  Round(Memory& memory, Op& op)
      : memory_(memory), op_(op), batch_(memory.batcher_, op.urgency), serial_(++memory.rounds_) {}

  Chain primary(const Route& route, void* results = nullptr) {
    return batch_.add(route.primary(), op_.era, results);
  }
  Chain mirror(const Route& route, void* results = nullptr) {
    return batch_.add(route.mirror(), op_.era, results);
  }
  // A chain on the primary whose results can be believed. A deposed primary may still answer, so
  // the mirror is probed to see that the epoch stands (R1).
  Chain probed(HomeId home, void* results) {
    const Route route = memory_.homes_.route(home);
    if (route.mirrored() && memory_.homes_.first_probe(home, serial_)) mirror(route);
    return primary(route, results);
  }
  // The same words to both copies.
  void write(Address address, std::span<const uint64_t> words) {
    const Route route = memory_.homes_.route(address.home);
    mirror(route).write(address.offset, words);
    primary(route).write(address.offset, words);
  }

  // Makes this the operation's next round trip. Cheaper than another, which would be cold memory.
  void begin_next() {
    batch_.clear();
    serial_ = ++memory_.rounds_;
    news_ = memory_.homes_.news();
  }

  void listen_late(LateResult* late) { batch_.listen_late(late); }

  Era era() const { return op_.era; }
  std::span<const Completion> completions() const { return batch_.completions(); }

  struct Wait : Batch::Wait {
    Round& round;
    bool await_resume() const { return round.conclude(Batch::Wait::await_resume()); }
  };
  // Gives whether every chain was served. If not, the attempt is interrupted.
  Wait run() { return {batch_.run(), *this}; }

 private:
  bool conclude(bool served);

  Memory& memory_;
  Op& op_;
  Batch batch_;
  uint64_t serial_;
  uint32_t news_ = memory_.homes_.news();
};

}  // namespace farlist
