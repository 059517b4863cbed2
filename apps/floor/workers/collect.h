#pragma once

#include "directory/directory.h"
#include "floor/report/results.h"
#include "floor/workers/shared_state.h"

namespace farlist::floor {

// Adds what the gateways and checkers left in shared memory. Requires: they have all ended.
void collect(const SharedState& shared, Nanos start, Results& results);

// Moves the wrong answers that a worker has itself detected to `result`.
void take_violations(const std::string& name, WorkerState& state, Nanos start, CheckResult& result);
// Such as " (at 1.500000 s)", to follow what happened then. It is empty for kNever.
std::string when(Nanos time, Nanos start);

// On how many nodes this part's orders of the deepest list have their primary copies.
uint32_t nodes_of_deepest_list(const SharedState& shared, const std::vector<Placement>& placements);

}  // namespace farlist::floor
