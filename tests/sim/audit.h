// Reads all memory directly, without the code under test, and says what is wrong with it.
#pragma once

#include <optional>
#include <string>

#include "sim/world.h"

namespace farlist::sim {

struct Audit {
  // What must hold at every instant: each list is ascending, made of slots that are claimed for
  // it, and on both copies, with the mirror at most one change ahead.
  std::optional<std::string> damage;
  // What the janitors have yet to put right: a home without a mirror, a copy on a draining node, a
  // slot or a region that is held for nothing, a change left half done, any fan.
  std::optional<std::string> litter;
  size_t live_slots = 0;
  size_t usable_slots = 0;
  size_t fans = 0;  // That are held.
};

Audit audit(World& world);

}  // namespace farlist::sim
