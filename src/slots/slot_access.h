// The verbs that read and write a slot.
#pragma once

#include <bit>

#include "mirror/memory.h"
#include "slots/slot.h"

namespace farlist {

constexpr Pointer head_of(List list) { return Pointer::to_block(list.id, 0); }
constexpr bool is_catalogue(List list) { return head_of(list).index() == Geometry::kCatalogueSlot; }
inline bool could_be_list(Memory& memory, List list) {
  return memory.homes().worth_trying(head_of(list).home()) &&
         (is_catalogue(list) || memory.geometry().slots().has(head_of(list).index()));
}

// Adds the reading of `slot.self` to a round.
inline void read_slot(Round& round, Slot& slot) {
  round.probed(slot.self.home(), &slot).read(slot_word(slot.self, 0).offset, Slot::kWords);
}

// The same for a pointer that may be anything. A blank `slot` stays blank if it points nowhere.
inline void read_hinted(Memory& memory, Round& round, Slot& slot) {
  if (!memory.geometry().slots().has(slot.self.index())) return;
  if (memory.homes().worth_trying(slot.self.home())) read_slot(round, slot);
}

// Adds the writing of all but the claim, on both copies.
inline void write_slot(Round& round, const Slot& slot) {
  const auto words = std::bit_cast<std::array<uint64_t, sizeof slot / kWordBytes>>(slot);
  round.write(slot_word(slot.self, 0), std::span(words).first(Slot::kClaimWord));
}

// Requires that the block was seen to be linked during this attempt.
inline void flag(Memory& memory, const Op& op, Address address, Owner owner) {
  const uint64_t flagged = owner.as_linked().word();
  memory.advise(op, address, std::span(&flagged, 1));
}

// A claimed slot on its way into a list.
struct NewEntry {
  Slot slot;
  bool written = false;

  bool leads_to(Pointer next) const { return written && slot.link.target() == next; }
  void write(Round& round, Pointer next) {
    slot.link = Link(next);
    write_slot(round, slot);
    written = true;
  }
};

}  // namespace farlist
