#pragma once

#include <cstdint>

namespace farlist {

// `kWidth` bits of a word, from bit `kShift` up.
template <unsigned kShift, unsigned kWidth>
struct Field {
  static constexpr uint64_t kMax = (uint64_t{1} << kWidth) - 1;

  static constexpr uint64_t of(uint64_t word) { return (word >> kShift) & kMax; }
  static constexpr uint64_t put(uint64_t value) { return (value & kMax) << kShift; }
};

}  // namespace farlist
