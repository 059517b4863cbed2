#pragma once

#include <array>

#include "mirror/geometry.h"
#include "mirror/version.h"

namespace farlist {

// A copy of a block that is a header and then an array of versioned words. Only the header and the
// words from `first` up to `end` are read.
//
// The header's first word is read before the others and its last word after them, on both copies.
// So the caller can tell from those two whether the block was reused in the meantime.
struct WordArray {
  static constexpr uint32_t kHeaderWords = 8;
  static constexpr uint32_t kMostWords = Geometry::kPageBytes / kWordBytes - kHeaderWords;

  Address block;
  uint32_t first = 0;
  uint32_t end = 0;
  std::array<uint64_t, kHeaderWords> header{};
  std::array<uint64_t, 2> witnessed_ends{};  // The header's first and last word on the other copy.
  std::array<uint64_t, kMostWords> words;
  std::array<uint64_t, kMostWords> witnesses;

  Address address(uint32_t index) const { return block.word(kHeaderWords + index); }
  Witness witness(uint32_t index) const { return {witnessed_ends[0], witnesses[index]}; }
  bool decided(uint32_t index) const { return witness(index).decides(words[index]); }
  bool decided() const {
    bool all = true;
    for (uint32_t i = first; i < end; ++i) all &= decided(i);
    return all;
  }
};

}  // namespace farlist
