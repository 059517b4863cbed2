// Finds out what lies between the runs of marked entries that a sweep has left at a list's front.
//
// Young orders have no hints, and a few stones or cancelled orders split them into dozens of runs.
// A search for each would pass all the earlier ones, a round trip for each entry, and so would
// everybody else meanwhile. This follows the few links of all the gaps side by side.
#pragma once

#include "list/core/unlinker.h"

namespace farlist {

// `runs` are of one list, by rising key, and were marked in the attempt's era. It joins those with
// only marked nodes between them, and gives a predecessor to each that has one close by.
Task<std::vector<Unlinker::Stretch>> bridge(Attempt attempt, std::span<const Unlinker::Run> runs);

}  // namespace farlist
