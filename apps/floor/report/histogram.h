#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>

namespace farlist::floor {

// A log-linear histogram, with 2^kPrecision buckets for each power of two. Unlike those of
// libraries it is plain data, so it can live in shared memory and survive its process.
template <int kPrecision, typename Count>
struct BasicHistogram {
  static constexpr int kValueBits = 40;
  static constexpr size_t kBuckets = size_t{kValueBits - kPrecision + 1} << kPrecision;

  static constexpr size_t bucket_of(uint64_t value) {
    value = std::min(value, (uint64_t{1} << kValueBits) - 1);
    const int shift = std::max(static_cast<int>(std::bit_width(value)) - kPrecision - 1, 0);
    return (static_cast<size_t>(shift) << kPrecision) + (value >> shift);
  }

  static constexpr uint64_t top_of(size_t bucket) {
    const size_t shift = std::max<size_t>(bucket >> kPrecision, 1) - 1;
    return ((bucket - (shift << kPrecision) + 1) << shift) - 1;
  }

  void add(uint64_t value) {
    ++buckets[bucket_of(value)];
    ++count;
    sum += value;
    max = std::max(max, value);
  }

  void merge(const BasicHistogram& other) {
    for (size_t i = 0; i < kBuckets; ++i) buckets[i] += other.buckets[i];
    count += other.count;
    sum += other.sum;
    max = std::max(max, other.max);
  }

  double mean() const {
    return count == 0 ? 0 : static_cast<double>(sum) / static_cast<double>(count);
  }

  // The result is too high by at most one bucket's width, and never too low.
  uint64_t quantile(double share) const {
    const auto wanted = static_cast<uint64_t>(std::ceil(share * static_cast<double>(count)));
    uint64_t seen = 0;
    for (size_t i = 0; i < kBuckets; ++i) {
      seen += buckets[i];
      if (seen >= wanted) return std::min(top_of(i), max);
    }
    return max;
  }

  uint64_t count = 0;
  uint64_t sum = 0;
  uint64_t max = 0;
  std::array<Count, kBuckets> buckets{};
};

using Histogram = BasicHistogram<6, uint64_t>;       // Within 1.6%.
using RoughHistogram = BasicHistogram<2, uint32_t>;  // Within 25%, for a chart.

}  // namespace farlist::floor
