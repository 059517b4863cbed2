// These are plain loops, written so that compilers turn them into vector code. After a change,
// bench/cost.py shows whether they still do.
#include "index/survey.h"

#include <algorithm>

// Compiles a function for wider vectors too, of which the loader chooses the widest that it can.
// The loader does that before the thread sanitizer has started, which then crashes.
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__)
#define FARLIST_FOR_EACH_VECTOR_WIDTH __attribute__((target_clones("avx512f", "avx2", "default")))
#else
#define FARLIST_FOR_EACH_VECTOR_WIDTH
#endif

namespace farlist {
namespace {

constexpr size_t kCells = Page::capacity(0);
constexpr size_t kWidestVector = 8;  // In words.
constexpr size_t kWhole = kCells / kWidestVector * kWidestVector;
// The last cells are taken twice, so that the lanes fill whole vectors.
constexpr size_t kLanes = kWhole == kCells ? kCells : kWhole + kWidestVector;
constexpr size_t cell_of(size_t lane) { return lane < kWhole ? lane : lane - (kLanes - kCells); }

// A loop becomes vector code if it takes its bits from a table, and not from a shift.
constexpr auto kBitOfLane = [] {
  std::array<uint64_t, kLanes> bits{};
  for (size_t lane = 0; lane < kLanes; ++lane) bits[lane] = uint64_t{1} << cell_of(lane);
  return bits;
}();
constexpr uint64_t kAllCells = (uint64_t{1} << kCells) - 1;

// Calls `visit` with each lane and its cell.
template <typename Visit>
[[gnu::always_inline]] inline void for_each_lane(const Visit& visit) {
#pragma GCC unroll 14
  for (size_t lane = 0; lane < kWhole; ++lane) visit(lane, lane);
#pragma GCC unroll 1
  for (size_t lane = kWhole; lane < kLanes; ++lane) visit(lane, lane - (kLanes - kCells));
}

constexpr uint64_t bit_if(bool condition, size_t lane) {
  return kBitOfLane[lane] & -static_cast<uint64_t>(condition);
}

// AVX2 can compare only signed words. Ranks are signed, and in the same order as their words.
constexpr uint64_t kSign = uint64_t{1} << 63;
constexpr int64_t rank_of(uint64_t word) { return static_cast<int64_t>(word + kSign); }
constexpr uint64_t word_of(int64_t rank) { return static_cast<uint64_t>(rank) - kSign; }

constexpr bool is_outside(uint64_t word, uint64_t least, uint64_t greatest) {
  return rank_of(word - least) > rank_of(greatest - least);
}

using Lanes = std::array<uint64_t, kLanes>;

// The greatest of `words` that is less than `bound`, or zero. Distances are unsigned, so that of a
// word on the wrong side wraps round, and is never the least.
[[gnu::always_inline]] inline uint64_t greatest_below(const Lanes& words, uint64_t bound) {
  int64_t least = INT64_MAX;
  for (const uint64_t word : words) least = std::min(least, rank_of(bound - 1 - word));
  return word_of(least) < bound ? bound - 1 - word_of(least) : 0;
}

// The least that is greater than `bound`, or all ones.
[[gnu::always_inline]] inline uint64_t least_above(const Lanes& words, uint64_t bound) {
  int64_t least = INT64_MAX;
  for (const uint64_t word : words) least = std::min(least, rank_of(word - bound - 1));
  return word_of(least) < ~bound ? bound + 1 + word_of(least) : ~uint64_t{0};
}

FARLIST_FOR_EACH_VECTOR_WIDTH
Survey survey_lanes(const PageWords& leaf, uint64_t high) {
  constexpr uint64_t kStoneBits = Pointer::to_stone(Pointer(), 0).bits();
  alignas(kWidestVector * kWordBytes) Lanes highs;
  uint64_t empty = 0;
  uint64_t fans = 0;
  for_each_lane([&](size_t lane, size_t cell) {
    const uint64_t first = leaf.cells[2 * cell];
    highs[lane] = leaf.high_word_at(cell);
    empty |= bit_if(first == 0, lane);
    fans |= bit_if((first & kStoneBits) == kStoneBits, lane);
  });

  const uint64_t least = greatest_below(highs, greatest_below(highs, high));
  const uint64_t greatest = least_above(highs, high);
  uint64_t far = 0;
  uint64_t below = 0;
  for (size_t lane = 0; lane < kLanes; ++lane) {
    far |= bit_if(is_outside(highs[lane], least, greatest), lane);
    below |= bit_if(rank_of(highs[lane]) < rank_of(high), lane);
  }
  const uint64_t filled = kAllCells & ~empty;
  return {filled, fans, below & filled, ~far & filled};
}

FARLIST_FOR_EACH_VECTOR_WIDTH
uint64_t lanes_outside(const PageWords& leaf, uint64_t least, uint64_t greatest) {
  uint64_t cells = 0;
  for_each_lane([&](size_t lane, size_t cell) {
    cells |= bit_if(is_outside(leaf.high_word_at(cell), least, greatest), lane);
  });
  return cells;
}

FARLIST_FOR_EACH_VECTOR_WIDTH
uint64_t vacant_lanes(const PageWords& leaf) {
  uint64_t cells = 0;
  for_each_lane([&](size_t lane, size_t cell) {
    cells |= bit_if((leaf.cells[2 * cell] | leaf.cells[2 * cell + 1]) == 0, lane);
  });
  return cells;
}

}  // namespace

// Other files cannot call a cloned function directly under clang, which gives it another name.

Survey survey(const PageWords& leaf, uint64_t high) { return survey_lanes(leaf, high); }

uint64_t PageWords::cells_within(uint64_t least, uint64_t greatest) const {
  return kAllCells & ~lanes_outside(*this, least, greatest);
}

uint64_t PageWords::vacant_cells() const { return vacant_lanes(*this); }

}  // namespace farlist
