// Random draws that are the same on every platform, which the standard library's are not.
#pragma once

#include <cmath>
#include <utility>
#include <vector>

#include "base/random.h"

namespace farlist::floor {

// Above 0, and at most 1.
inline double uniform(Random& random) {
  return static_cast<double>(static_cast<int64_t>(random.next() >> 11) + 1) * 0x1p-53;
}

inline bool chance(Random& random, double share) { return uniform(random) <= share; }

inline double exponential(Random& random, double mean) { return -mean * std::log(uniform(random)); }

template <typename T>
void shuffle(std::vector<T>& items, Random& random) {
  for (size_t left = items.size(); left > 1; --left) {
    std::swap(items[left - 1], items[random.below(left)]);
  }
}

}  // namespace farlist::floor
