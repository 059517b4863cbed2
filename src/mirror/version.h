// A *versioned word* is one whose low bits count its changes. Links are versioned words. Their two
// copies may differ for a moment, and the versions tell which of the two is the newer.
#pragma once

#include <cstdint>

#include "base/bits.h"

// The simulator narrows the version, so that it is always about to wrap.
#ifndef FARLIST_VERSION_BITS
#define FARLIST_VERSION_BITS 21
#endif

namespace farlist {

using Version = Field<0, FARLIST_VERSION_BITS>;

// The same word with the next version.
constexpr uint64_t next_version(uint64_t word) {
  return (word & ~Version::kMax) | Version::put(Version::of(word) + 1);
}

// Whether `a` is ahead of `b` by less than half of all versions. slots/eras.h sees to it that no
// attempt holds two values of one link that are farther apart than that.
constexpr bool is_later(uint64_t a, uint64_t b) {
  const uint64_t ahead = Version::of(a - b);
  return ahead != 0 && ahead <= Version::kMax / 2;
}

// A block is read whole from the mirror, and its first two words from the primary too. Those are
// its *witness*: a word that identifies this use of the block, and the versioned word.
struct Witness {
  static constexpr uint32_t kWords = 2;

  uint64_t identity = 0;
  uint64_t word = 0;

  // Whether `seen` has taken effect, so that no failover can undo it (M1).
  constexpr bool decides(uint64_t seen) const { return word == seen || is_later(word, seen); }
  // Whether, moreover, no change of it was half done (M6).
  constexpr bool settles(uint64_t seen) const { return word == seen; }
};

}  // namespace farlist
