// Harris's search: finds the two neighbours of a key, passing over marked entries.
//
// I1: `pred` is the head, or was unmarked and in the list at some time during this attempt.
// I2: `pred.key < key <= next.key`, and only marked entries lay between the two.
// I3: A marked link never changes. So while pred's link is the same, I2 still holds, and a CAS or a
//     `confirm` on that one word validates the whole position.
#pragma once

#include <absl/container/inlined_vector.h>

#include "mirror/memory.h"
#include "slots/slot.h"

namespace farlist {

// Adds the reading of `slot.self` to a round.
inline void read_slot(Round& round, Slot& slot) {
  round.probed(slot.self.home(), &slot).read(slot_word(slot.self, 0).offset, Slot::kWords);
}

// Adds the writing of all but the claim, on both copies.
inline void write_slot(Round& round, const Slot& slot) {
  const auto words = std::bit_cast<std::array<uint64_t, sizeof slot / kWordBytes>>(slot);
  round.write(slot_word(slot.self, 0), std::span(words).first(Slot::kClaimWord));
}

// Requires that the block was seen to be linked during this attempt.
inline void flag(Memory& memory, const Op& op, Address address, Owner owner) {
  const uint64_t flagged = owner.with_flag().word();
  memory.advise(op, address, std::span(&flagged, 1));
}

constexpr Pointer head_of(List list) { return Pointer::to_block(list.id, 0); }
constexpr bool is_catalogue(List list) { return head_of(list).index() == Geometry::kCatalogueSlot; }

class Search {
 public:
  Search(Memory& memory, Op& op, List list, const Key& key)
      : memory_(memory), op_(op), list_(list), key_(key) {}

  // Finds the position, or after `saw`, finds it again from where it was. False if interrupted.
  Task<bool> run();
  // Records what a CAS found in a link.
  void saw(Pointer slot, Link link);
  // Goes on to a greater key.
  void aim(const Key& key) { key_ = key; }
  // Drops every pointer, as a new attempt must, but for a hint of how far this one came.
  void reset();

  const Slot& pred() const { return pred_; }
  // The first unmarked entry at or after the key, or null.
  Pointer next() const { return next_.self; }
  const Slot& next_slot() const { return next_; }
  // That entry, if it has the key.
  const Slot* found() const { return next() && next_.key == key_ ? &next_ : nullptr; }
  bool passed_marked() const { return pred_.link.target() != next(); }
  // The entry whose link says whether the key is present.
  const Slot& decider() const { return found() != nullptr ? next_ : pred_; }

  List list() const { return list_; }
  const Key& key() const { return key_; }
  Op& op() const { return op_; }

 private:
  const Slot* known(Pointer slot) const;
  bool choose_start();
  Task<bool> approach();
  Task<bool> hop(Pointer to, Slot& slot);

  Memory& memory_;
  Op& op_;
  List list_;
  Key key_;
  Slot pred_;
  Slot next_;
  Pointer resume_;
  absl::InlinedVector<Slot, 6> window_;  // Entries read in this attempt, all at some time linked.
};

}  // namespace farlist
