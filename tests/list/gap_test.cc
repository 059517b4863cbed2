#include "list/gap.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace farlist {
namespace {

constexpr Key at_time(uint64_t time) { return {7, time, 0}; }
constexpr Offset ticks(uint64_t count) { return Offset{count} << 64; }

TEST(Contest, AtTheEndOfALevelNeedsToKnowHowFastKeysAdvance) {
  const Gap gap{at_time(100), Key{8, 0, 0}};
  EXPECT_FALSE(Contest::around(at_time(200), gap, std::nullopt));
  const Contest contest = Contest::around(at_time(200), gap, {{ticks(50), ticks(1150)}}).value();
  EXPECT_TRUE(contest.open);
  const Slices slices = contest.cut_open(0).value();
  EXPECT_EQ(slices.grain, Grain::kUntried);
  EXPECT_LE(slices.base, at_time(200));
  EXPECT_GT(slices.key_of(Slices::kLast), at_time(200 + 1150 * 9 / 10));
  EXPECT_LT(slices.end(), at_time(200 + 1150 * 2));
}

// With slices narrower than 16, the inserts would run off it before its paver had laid the next.
TEST(Contest, AtAHotPriceGetsASpineThatHasItsKeyAndReachesItsEnd) {
  const Gap gap{at_time(100), Key{8, 0, 0}};
  const Contest contest =
      Contest::around(at_time(900'000), gap, {{ticks(300), ticks(1200)}}).value();
  for (const uint64_t rib : {1, 8, 512}) {
    const Slices spine = contest.cut_open(ticks(rib)).value();
    EXPECT_EQ(spine.grain, Grain::kSpine);
    EXPECT_TRUE(spine.width() == ticks(std::max<uint64_t>(rib, 16)));
    EXPECT_TRUE(spine.covers(at_time(900'000)));
    EXPECT_LE(spine.end(), at_time(900'000 + 1200));
    EXPECT_TRUE(offset_of(spine.end()) + spine.width() > contest.high);
  }
}

TEST(Contest, WithinALevelIsCutToEndWithItsGap) {
  const Gap gap{at_time(5000), at_time(6000)};
  const Contest contest = Contest::around(at_time(5500), gap, std::nullopt).value();
  EXPECT_FALSE(contest.open);
  const Slices slices = contest.cut(Grain::kFine).value();
  EXPECT_EQ(slices.end(), at_time(6000));
  EXPECT_LE(gap.first_stone(slices), 1U);
  EXPECT_LT(offset_of(slices.base) - offset_of(gap.after), slices.width());
  EXPECT_TRUE(gap.admits(slices));
}

TEST(Gap, AdmitsOnlyFansWhoseLastStoneLiesStrictlyWithinIt) {
  const Slices slices{at_time(1000), 64};
  const Key last = slices.key_of(Slices::kLast);
  EXPECT_TRUE((Gap{at_time(1), last.successor()}.admits(slices)));
  EXPECT_FALSE((Gap{at_time(1), last}.admits(slices)));
  EXPECT_FALSE((Gap{last, std::nullopt}.admits(slices)));
}

// Users choose the keys, so they may be anything.
TEST(Contest, OfAnyKeysIsCutIntoStonesThatRise) {
  Random random(1);
  const auto any_offset = [&] {
    const Offset offset = (Offset{random.next()} << 64 | random.next()) >> random.below(128);
    return random.one_in(2) ? offset : ~offset;
  };
  for (int i = 0; i < 100'000; ++i) {
    std::array offsets{any_offset(), any_offset(), any_offset()};
    std::ranges::sort(offsets);
    Gap gap{key_at(7, offsets[0])};
    if (random.one_in(2)) gap.before = key_at(7, offsets[2]);
    std::optional<Contest::Reach> reach;
    if (random.one_in(2)) reach = {any_offset() >> 8, any_offset() >> 8};
    const std::optional<Contest> contest = Contest::around(key_at(7, offsets[1]), gap, reach);
    if (!contest) continue;
    const std::optional<Slices> slices =
        contest->open ? contest->cut_open(random.one_in(2) ? 0 : any_offset())
                      : contest->cut(Grain::kFine);
    if (!slices) continue;
    ASSERT_LT(slices->base, slices->key_of(Slices::kLast));
    ASSERT_LT(slices->key_of(Slices::kLast), slices->end());
  }
}

}  // namespace
}  // namespace farlist
