// Harris's search: finds the two neighbours of a key, passing over marked entries. It starts from
// whatever the hints offer, and from the head only if they offer nothing.
//
// I1: `pred` is the head, or was unmarked and in the list at some time during this attempt.
// I2: `pred.key < key <= next.key`, and only marked entries lay between the two.
// I3: A marked link never changes. So while pred's link is the same, I2 still holds, and a CAS or a
//     `confirm` on that one word validates the whole position.
#pragma once

#include "index/index.h"

namespace farlist {

class Search {
 public:
  Search(Memory& memory, Index& hints, Op& op, List list, const Key& key)
      : memory_(memory), index_(hints), op_(op), list_(list), key_(key) {}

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
  void carry(NewEntry& draft) {
    wish_.next = true;
    wish_.draft = &draft;
  }
  // The search is only to get past this marked entry. `next` is then its target, which is not read.
  // If the entry is no longer linked, `next` is the first with a greater key, marked or not.
  void stop_after(const Slot& marked);
  // The search is only for an entry with the key. If it finds one, there may be no `pred`.
  void stop_at_key() { wish_.key_alone = true; }

  const Slot& pred() const { return pred_; }
  // The first unmarked entry at or after the key, or null.
  Pointer next() const { return next_.self; }
  const Slot& next_slot() const { return next_; }
  // That entry, if it has the key.
  const Slot* found() const { return next() && next_.key == key_ ? &next_ : nullptr; }
  bool passed_marked() const { return pred_.link.target() != next(); }
  // After an insert here: how busy the place is.
  Bustle bustle() const;
  // The entry whose link says whether the key is present.
  const Slot& decider() const { return found() != nullptr ? next_ : pred_; }

  List list() const { return list_; }
  const Leaf& leaf() const { return leaf_; }
  Op& op() const { return op_; }

 private:
  friend class Rival;

  static constexpr uint32_t kFirstHops = 4;

  bool choose_start();
  bool knows_key();
  bool may_use_hints() const;
  Task<bool> approach();
  Task<bool> ask_again();
  Task<bool> overtake();
  Task<bool> read_head();
  Task<bool> hop(Pointer to);
  void restore_hints();

  Memory& memory_;
  Index& index_;
  Op& op_;
  List list_;
  Key key_;
  Index::Wish wish_;
  Pointer stop_after_;
  bool only_unlinks_ = false;  // Set by `stop_after`, and kept by `reset`.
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

// Rides on a swap of the predecessor's link. If that loses, the round trip that helps the winner
// also reads the winner's entry, from which the search goes on.
class Rival {
 public:
  Rival(Search& search, Link own) : search_(search), link_(own) {}

  void operator()(Round* round, uint64_t on_mirror) const;
  void won_with(Link found) const;

 private:
  Search& search_;
  mutable Link link_;
  mutable Slot entry_;
};

}  // namespace farlist
