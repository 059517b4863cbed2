// How many homes a cluster may have, and how many it should.
//
// Homes are never removed, since links lead into them. A machine that joins may only be there to
// replace another, so it takes its share of the homes that there are. More are made only once those
// fill up, or on an operator's word.
#pragma once

#include <functional>
#include <span>

#include "directory/directory.h"

namespace farlist::placement {

// How many homes would have a standby each, and still two copies after the loss of any machine.
size_t homes_that_fit(std::span<const NodeInfo> nodes, const std::function<bool(NodeId)>& answers);

// How many regions `homes` homes could have on the nodes that are neither draining nor have ended.
size_t places_for(size_t homes, std::span<const NodeInfo> nodes);

// How many homes there should be in place of `homes`, of whose slots the share `used` is taken.
size_t homes_needed(size_t homes, double used);

}  // namespace farlist::placement
