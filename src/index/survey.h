// The first look at all the cells of a leaf, which every search takes. It heeds only the high words
// of the prefixes, and leaves a few cells to be compared in full.
#pragma once

#include "index/page.h"

namespace farlist {

// How the cells of a leaf lie around a key. In each set, bit i stands for cell i.
struct Survey {
  uint64_t filled = 0;  // Their first word is not zero. The other sets are parts of this one.
  uint64_t fans = 0;    // They lead to a stone.
  uint64_t below = 0;   // Their high word is less than the key's.
  // Their high word lies from the second that is below the key's to the first that is above it.
  uint64_t near = 0;
};

// `high` is the high word of the key's prefix.
Survey survey(const PageWords& leaf, uint64_t high);

}  // namespace farlist
