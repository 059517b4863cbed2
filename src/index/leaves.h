// Reads many leaves of an index at once, in one round trip for each level above them. A page that
// its parent does not name is missed, which costs only hints.
#pragma once

#include <vector>

#include "index/tree.h"

namespace farlist {

// The first `count` leaves that have keys from `from` to `to`, by rising key.
Task<std::vector<Page>> read_leaves(Attempt attempt, Tree& tree, List list, Key from, Key to,
                                    size_t count);

struct LeafSample {
  struct Leaf {
    Page page;
    uint8_t stands_for = 0;  // It is the last leaf below a page of this level.
  };
  std::vector<Leaf> leaves;  // By rising key.
  std::optional<Key> below;  // Where the sample ends, unless it reaches to the list's front.
};

// Goes down to the key's leaf from the page of `level`, and takes the last leaf below each page
// that it leaves on its left. So the sample thins out with the distance. From level 1 it is
// complete.
Task<LeafSample> sample_leaves(Attempt attempt, Tree& tree, List list, uint8_t level, Key key);

}  // namespace farlist
