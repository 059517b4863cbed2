// The hint of a fan (slots/fan.h). One stands for all the entries among its stones, and tells a
// search which stone to read without a look at the fan.
//
//   High to low: | prefix of its first linked stone 81 | that stone 7 | fan 33 | slice width 7 |
//
// The width is a power of two, in units of prefixes. Those are spaced evenly only while times keep
// their number of bits, so the search may read the wrong stone, and then has to follow links.
#pragma once

#include <bit>

#include "index/page.h"
#include "slots/fan.h"

namespace farlist {

class FanHint {
 public:
  explicit FanHint(Hint hint) : hint_(hint) {}
  FanHint(Pointer fan, const Slices& slices, uint32_t first) {
    const KeyPrefix prefix = prefix_of(slices.key_of(first));
    const KeyPrefix width = prefix_of(slices.key_of(first + 1)) - prefix;
    const auto low_word = static_cast<uint64_t>(width);
    const uint32_t log = high_word(width) != 0 ? 63 + std::bit_width(high_word(width))
                                               : std::bit_width(low_word | 1) - 1;
    hint_.bits = (prefix & kPrefixBits) | first * kPrefixStep | Pointer::to_stone(fan, log).bits();
  }

  static bool is_one(Hint hint) { return hint.slot().is_stone(); }
  Hint hint() const { return hint_; }
  Pointer first() const { return stone(first_index()); }
  Pointer stone(uint32_t index) const { return Pointer::to_stone(hint_.slot(), index); }
  // The stone in whose slice `key` seems to lie, or Slices::kCount if it lies beyond the fan.
  // Requires that its prefix is not below the hint's.
  uint32_t index_for(const Key& key) const {
    const KeyPrefix slices = (prefix_of(key) - (hint_.bits & kPrefixBits)) >> hint_.slot().stone();
    return std::min<KeyPrefix>(Slices::kCount,
                               first_index() + std::min<KeyPrefix>(slices, Slices::kCount));
  }
  // Whether `fan`, to which this hint led, is still the fan that it was made for.
  bool stands_for(const Fan& fan, List list) const {
    return fan.intact() && fan.claim().held() && fan.owner().list() == list &&
           FanHint(hint_.slot(), fan.slices(), first_index()).hint_.bits == hint_.bits;
  }

 private:
  static constexpr KeyPrefix kPrefixBits = ~(128 * kPrefixStep - 1);

  uint32_t first_index() const { return (hint_.bits & ~kPrefixBits) >> Pointer::kBits; }

  Hint hint_;
};

}  // namespace farlist
