// Makes a young cluster look old, so that its counters are about to wrap or to carry. Each function
// requires that no client is at work.
#pragma once

#include "sim/world.h"

namespace farlist::sim {

// Sets the era just below 2^32, or just below the end of the first home's range. Gives every block
// a generation just below one at which it is parked, or at which its claim's generation wraps.
// Requires that no block has been claimed yet.
void age_eras_and_generations(World& world);
// Sets the version of each link that can still change just below its wrap.
void age_links(World& world);

}  // namespace farlist::sim
