// Whether the homes are as well protected as the cluster has room for. This knows nothing of how
// the janitors place things. It asks only whether some placement would do.
#pragma once

#include "sim/world.h"

namespace farlist::sim {

// Whether the nodes that run, and are not draining, could hold all homes on so many machines each.
// For three, every node keeps a sixteenth of its regions for repairs.
bool has_room(World& world, size_t machines_per_home);

// Names a home that lacks a copy or a standby for which there is room, if there is such a home.
std::optional<std::string> find_unprotected(World& world);

}  // namespace farlist::sim
