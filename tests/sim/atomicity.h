// Whether each batch could have taken effect on all its keys at one moment, or on none.
//
// The calls on each key are put in order by themselves (linearizability.h). That leaves a batch a
// span of time on each of its keys, and those must have a moment in common. What is learned of one
// batch narrows the spans of others. This never convicts a sound history. It may pass a wrong one
// that only a joint choice for several batches would show.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "sim/linearizability.h"

namespace farlist::sim {

// `keys` has the steps of each key, for which there is an order. Gives a `batch` that is torn.
std::optional<Moment> find_torn_batch(std::vector<std::vector<Step>> keys);

}  // namespace farlist::sim
