// The vector code against plain loops, on leaves of garbage with many ties and extreme words.
#include "index/survey.h"

#include <set>

#include <gtest/gtest.h>

#include "pages.h"

namespace farlist {
namespace {

constexpr int kLeaves = 20'000;

uint64_t draw_word(Random& random) {
  constexpr std::array<uint64_t, 3> kEdges{0, uint64_t{1} << 63, 0x4700'0000'0000'0000};
  if (random.one_in(4)) return random.next();
  return kEdges[random.below(kEdges.size())] + random.below(8) - 4;
}

Page draw_leaf(Random& random) {
  Page leaf = leaf_of({});
  const uint64_t odds = 1 + random.below(30);
  for (uint32_t i = 0; i < Page::capacity(0); ++i) {
    if (!random.one_in(odds)) continue;
    const uint64_t slot =
        random.one_in(4) ? Pointer::to_stone(block(i), 1).bits() : draw_word(random);
    leaf.set(i, Cell::of(Hint{static_cast<__uint128_t>(draw_word(random)) << 64 | slot}));
  }
  return leaf;
}

template <typename Condition>
uint64_t cells_where(const Condition& holds) {
  uint64_t cells = 0;
  for (uint32_t i = 0; i < Page::capacity(0); ++i) cells |= uint64_t{holds(i)} << i;
  return cells;
}

uint64_t plainly_within(const Page& leaf, uint64_t least, uint64_t greatest) {
  return cells_where([&](uint32_t i) {
    return leaf.high_word_at(i) >= least && leaf.high_word_at(i) <= greatest;
  });
}

TEST(Survey, AgreesWithPlainLoops) {
  Random random(1);
  for (int n = 0; n < kLeaves; ++n) {
    const Page leaf = draw_leaf(random);
    const uint64_t high = draw_word(random);
    std::set<uint64_t> highs;
    for (uint32_t i = 0; i < Page::capacity(0); ++i) highs.insert(leaf.high_word_at(i));
    const auto at = highs.lower_bound(high);
    const auto above = highs.upper_bound(high);
    const uint64_t least = std::distance(highs.begin(), at) < 2 ? 0 : *std::prev(at, 2);
    const uint64_t greatest = above == highs.end() ? ~uint64_t{0} : *above;
    const uint64_t filled = cells_where([&](uint32_t i) { return leaf.cell(i).words[0] != 0; });

    const Survey found = survey(leaf, high);
    ASSERT_EQ(found.filled, filled);
    ASSERT_EQ(found.fans, cells_where([&](uint32_t i) { return leaf.hint(i).slot().is_stone(); }));
    ASSERT_EQ(found.below,
              filled & cells_where([&](uint32_t i) { return leaf.high_word_at(i) < high; }));
    ASSERT_EQ(found.near, filled & plainly_within(leaf, least, greatest));
  }
}

TEST(Survey, FindsTheCellsWithinBoundsAndTheVacantOnes) {
  Random random(2);
  for (int n = 0; n < kLeaves; ++n) {
    const Page leaf = draw_leaf(random);
    const auto [least, greatest] = std::minmax({draw_word(random), draw_word(random)});
    ASSERT_EQ(leaf.cells_within(least, greatest), plainly_within(leaf, least, greatest));
    ASSERT_EQ(leaf.vacant_cells(), cells_where([&](uint32_t i) { return leaf.cell(i) == Cell(); }));
  }
}

// The times differ only beyond the high word, so cells at the ends of the range tie with them.
TEST(Survey, LeavesItToWholePrefixesWhichCellsAreOccupied) {
  Random random(3);
  const auto draw_key = [&] {
    return Key{static_cast<int64_t>(1000 + random.below(4)), (uint64_t{1} << 50) + random.below(8),
               0};
  };
  for (int n = 0; n < kLeaves; ++n) {
    const auto [low, high] = std::minmax({draw_key(), draw_key()});
    Page leaf = leaf_of({}, random.one_in(8) ? Key::max() : high);
    if (random.one_in(2)) set_low(leaf, low);
    for (uint32_t i = 0; i < Page::capacity(0); ++i) {
      if (random.one_in(2)) leaf.set(i, Cell::of(Hint{prefix_of(draw_key()) | block(i).bits()}));
    }
    ASSERT_EQ(leaf.occupied(), cells_where([&](uint32_t i) {
                const KeyPrefix prefix = leaf.hint(i).prefix();
                return prefix != 0 && prefix <= prefix_of(leaf.high) &&
                       (leaf.leftmost() || prefix >= prefix_of(low));
              }));
  }
}

}  // namespace
}  // namespace farlist
