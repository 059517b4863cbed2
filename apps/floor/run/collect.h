#pragma once

#include "directory/directory.h"
#include "floor/report/findings.h"
#include "floor/workers/stage.h"

namespace farlist::floor {

// Adds what the gateways and checkers have left in their seats. Requires: they have all ended.
void collect(const Stage& stage, Nanos start, Findings& findings);

// On how many nodes this part's orders of the deepest list have their primary copies.
uint32_t nodes_of_deepest_list(const Stage& stage, const std::vector<Placement>& placements);

}  // namespace farlist::floor
