// Reads the blocks that are in use in one copy of a home, whatever its partner holds.
#pragma once

#include <optional>
#include <vector>

#include "list/names/name.h"
#include "slots/fan.h"

namespace farlist {

// Some or all of one copy's slots: how many are free or wait for reuse, and those in use.
struct SlotSample {
  uint32_t free = 0;
  uint32_t retired = 0;
  std::vector<Slot> held;     // With the head of the catalogue's part, if the home has one.
  std::vector<Claim> claims;  // Of all that were sampled.
};

constexpr bool is_catalogue_head(Pointer slot) {
  return slot.index() == Geometry::kCatalogueSlot && slot.home() < Name::kParts;
}

// Reads every `step`-th slot from `first` on, in two round trips: the claims, then the slots in
// use.
Task<std::optional<SlotSample>> read_slots(Memory& memory, Copy copy, uint32_t first,
                                           uint32_t step);
// Reads the fans that are in use, in two round trips likewise. Each is its own witness.
Task<std::optional<std::vector<Fan>>> read_fans(Memory& memory, Copy copy);

}  // namespace farlist
