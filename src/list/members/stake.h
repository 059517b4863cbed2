// One key of one try at a batch, from the search for it until its member is finished. A BatchTry
// (batch_try.h) takes all its stakes through each step side by side, so each is an operation of its
// own.
#pragma once

#include "list/core/calls.h"
#include "list/crowd/carrier.h"
#include "list/members/finisher.h"

namespace farlist {

// A key that a batch reads and may change.
struct BatchKey {
  List list;
  Key key;
  bool must_exist = false;  // Or else it must be absent, for the batch to be done.
  bool stays = false;       // It is present if the batch is done.
  Pointer walked_to{};      // Its entry, if a walk of this attempt has shown that.
};

// The parts of a client that a batch is made with.
struct BatchTools {
  Allocator& slots;
  Locality& locality;
  Index& index;
  Search& search;
  HarrisList& list;
  Paver& paver;
  Calls& calls;
  Finisher& finisher;
};

// For a part of a call that goes on beside the others.
Operation share_of(Attempt of_the_call);

class Stake {
 public:
  // With `claims_near`, its member takes a slot in its leaf's home during the search, as an insert
  // does. Otherwise it must be given one.
  Stake(const BatchTools& tools, Attempt of_the_call, const BatchKey& key, bool claims_near);
  Stake(const Stake&) = delete;

  // The steps, in their order. An attempt must be of `operation()`.
  Task<> look(Attempt attempt, Contender writer);
  Task<> write();
  Task<> link(Attempt attempt, Contender writer);
  Task<> finish(Attempt attempt, bool is_committed);

  // After `look`.
  const std::optional<Entry>& before() const { return before_; }
  // What tells its gap from others, if the key is absent.
  std::pair<uint64_t, uint64_t> gap() const { return {at_.pred().self.bits(), at_.next().bits()}; }
  // So many members of its batch want that gap.
  void expect_company(size_t members) {
    at_.has_company = true;
    at_.in_a_rush = members >= tuning::kShortestTrain;
  }
  // The entry that its member is to replace, or else the node that it is to follow.
  Pointer place() { return before_ ? at_.found()->self : at_.pred().self; }
  // Before `link`: the other's member has replaced the node that this one was to follow.
  void follow(const Stake& other);
  // Before `link`: the other's member has been linked in this one's gap.
  void note_neighbour(const Stake& other) { put_in(at_.seen, other.linked_); }
  bool has_slot() const { return member_.has_value(); }
  void give_slot(const Held& block, Era era);
  // Before `link`. Its member is to stand for `after` if the batch that `slip` is of commits.
  void plan(const std::optional<Entry>& after, Pointer slip);

  enum class State : uint8_t {
    kLooking,
    kWritten,
    kLackedASlot,
    kOvertaken,  // The key is no longer as it was.
    kInDoubt,    // Its member may be linked, or may yet be.
    kLinked,
    kFinished,
  };
  State state() const { return state_; }
  bool has_lost_its_entry() {
    return state_ == State::kOvertaken && before_ && at_.found() == nullptr;
  }
  Operation& operation() { return operation_; }
  bool was_walked_to() const { return static_cast<bool>(walked_to_); }
  List list() const { return at_.list; }
  const Key& key() const { return at_.key; }
  void note_interruption() { was_served_ = false; }

  // Gives back the blocks that are not linked. Only `finish` and `add_remains` may follow.
  void release();
  // Adds what it has left to be unlinked, and the node that it saw before that.
  void add_remains(Era era, std::vector<Unlinker::Victim>& victims, std::vector<Slot>& preds);
  // Its member as it was linked, if that stays.
  const Slot* survivor() const {
    return state_ == State::kFinished && !unlinks_member_ ? &linked_ : nullptr;
  }

 private:
  Task<> find(Attempt attempt, Contender writer);
  Task<> follow_versions(Attempt attempt, Pointer next, Contender writer);
  Task<Change> insert(Attempt attempt, Contender writer);
  Task<Change> replace(Attempt attempt, Contender writer);

  const BatchTools& tools_;
  Operation operation_;
  Position at_;
  const Pointer walked_to_;
  std::optional<NewEntry> member_;
  std::optional<Carrier> carrier_;
  std::optional<Entry> before_;
  std::optional<Slot> victim_;  // That its member has replaced.
  Slot linked_;                 // The member, once it is.
  State state_ = State::kLooking;
  bool was_served_ = true;
  bool unlinks_member_ = false;
};

}  // namespace farlist
