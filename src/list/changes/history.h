// A node cannot know whether its disk was copied, or put back from a backup along with all others.
// The eras and routes that follow may then have been used before, for other updates. So memory that
// is read from a disk begins a new *history*, in which no earlier token of `changed` holds (CH6).
#pragma once

#include "fabric/memory.h"
#include "mirror/geometry.h"

namespace farlist {

// Requires that no client can reach the memory yet. The log need not have these words, since the
// next process draws its own.
inline void begin_history(fabric::NodeMemory& memory, uint64_t seed) {
  const Geometry geometry(static_cast<uint32_t>(memory.region_bytes()));
  Random random(seed);
  for (size_t id = 0; id < memory.regions(); ++id) {
    const std::span<uint64_t> words = memory.region(id);
    const bool is_in_use = words[header::kFenceKey / kWordBytes] != 0;
    if (is_in_use) words[geometry.history() / kWordBytes] = random.next();
  }
}

}  // namespace farlist
