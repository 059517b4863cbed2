// Harris's search: finds the two neighbours of a key, passing over marked entries. It starts from
// whatever the hints offer, and from the head only if they offer nothing.
//
// I1: `pred` is the head, or was unmarked and in the list at some time during this attempt.
// I2: `pred.key < key <= next.key`, and only marked entries lay between the two.
// I3: A marked link never changes. So while pred's link is the same, I2 still holds, and a CAS or a
//     `confirm` on that one word validates the whole position.
#pragma once

#include "list/hints.h"

namespace farlist {

class Search {
 public:
  Search(Memory& memory, Hints& hints, Op& op, List list, const Key& key)
      : memory_(memory), hints_(hints), op_(op), list_(list), key_(key) {}

  // Finds the position, or after `saw`, finds it again from where it was. False if interrupted.
  Task<bool> run();
  // Records what a CAS found in a link.
  void saw(Pointer slot, Link link);
  // Records an entry that was read during this attempt, and was linked.
  void know(const Slot& slot) { put_in(window_, slot); }
  const Slot* known(Pointer slot) const;
  // Drops every pointer, as a new attempt must, but for a hint of how far this one came.
  void reset();

  // A hint, of an entry that may be just before the key.
  void resume_from(Pointer slot) { resume_ = slot; }
  // The search is for the place of `draft`, which it may write on the way.
  void carry(Draft& draft) { wish_ = {true, &draft}; }
  // The search is only to get past this marked entry. `next` is then its target, which is not read.
  void stop_after(const Slot& marked);

  const Slot& pred() const { return pred_; }
  // The first unmarked entry at or after the key, or null.
  Pointer next() const { return next_.self; }
  const Slot& next_slot() const { return next_; }
  // That entry, if it has the key.
  const Slot* found() const { return next() && next_.key == key_ ? &next_ : nullptr; }
  bool passed_marked() const { return pred_.link.target() != next(); }
  // Whether others are at work at this very place, and the key is the last of its price so far.
  bool at_busy_end() const {
    return (hops_ != 0 || op_.cost.failed_cas != 0) && (!next() || next_.key.price != key_.price);
  }
  // The entry whose link says whether the key is present.
  const Slot& decider() const { return found() != nullptr ? next_ : pred_; }

  List list() const { return list_; }
  const Leaf& leaf() const { return leaf_; }
  Op& op() const { return op_; }

 private:
  static constexpr uint32_t kFirstHops = 4;

  bool choose_start();
  Task<bool> approach();
  Task<bool> ask_again();
  Task<bool> read_head();
  Task<bool> hop(Pointer to);
  bool arrive();

  Memory& memory_;
  Hints& hints_;
  Op& op_;
  List list_;
  Key key_;
  Hints::Wish wish_;
  Pointer stop_after_;
  Slot pred_;
  Slot next_;
  Pointer resume_;
  uint32_t hops_ = 0;
  uint32_t hops_allowed_ = kFirstHops;  // Before the hints are asked again.
  Leaf leaf_;
  Window window_;
  std::vector<Slot> unhinted_;
  Era unhinted_in_ = 0;  // By the time of a `reset`, the operation has a newer era.
};

}  // namespace farlist
