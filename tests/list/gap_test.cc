#include "list/crowd/gap.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace farlist {
namespace {

constexpr Key at_time(uint64_t time) { return {7, time, 0}; }
constexpr Offset ticks(uint64_t count) { return Offset{count} << 64; }

constexpr double kTick = 0x1p64;
constexpr Thrift kThrift{0.25, 0.1, 5};

// Keys advance by 1,000 in a beat.
constexpr Crowd of_inserts_in_a_beat(double inserts) {
  return {.inserts = inserts, .density = inserts / 1000 / kTick, .stride = 1000 * kTick};
}

TEST(Cut, AtTheEndOfAQuietLevelIsFineAndLastsLong) {
  const Gap gap{at_time(100), Key{8, 0, 0}};
  const Cut cut = Cut::plan(at_time(900'000), gap, of_inserts_in_a_beat(0.25), kThrift).value();
  EXPECT_EQ(cut.kind, Cut::kOpen);
  EXPECT_FALSE(cut.slices.is_spine);
  EXPECT_TRUE(cut.slices.width() == ticks(1024));
  EXPECT_LE(cut.slices.base, at_time(897'000));
  EXPECT_GT(cut.slices.end(), at_time(1'000'000));
}

TEST(Cut, AtAHotPriceIsASpineThatHasItsRivalsAndEndsSoon) {
  const Gap gap{at_time(100), Key{8, 0, 0}};
  for (const double inserts : {10, 100, 1000, 100'000}) {
    const Cut cut =
        Cut::plan(at_time(900'000), gap, of_inserts_in_a_beat(inserts), kThrift).value();
    EXPECT_TRUE(cut.slices.is_spine);
    EXPECT_EQ(cut.slices.scale, 1);
    EXPECT_LE(cut.slices.base, at_time(897'000));
    EXPECT_GE(cut.slices.end(), at_time(909'000));
    EXPECT_LE(cut.slices.end(), at_time(950'000));
  }
}

TEST(Cut, ReachesBackOverABacklog) {
  Crowd crowd = of_inserts_in_a_beat(100);
  crowd.behind = crowd.ahead = 50'000 * kTick;
  const Cut cut = Cut::plan(at_time(900'000), {at_time(100)}, crowd, kThrift).value();
  EXPECT_TRUE(cut.slices.covers(at_time(850'000)) && cut.slices.covers(at_time(950'000)));
}

TEST(Cut, WithinALevelEndsWithItsGapUnlessFewComeThere) {
  const Gap gap{at_time(905'000), at_time(906'000)};
  EXPECT_FALSE(Cut::plan(at_time(905'500), gap, of_inserts_in_a_beat(4), kThrift));
  for (const double inserts : {30, 1000}) {
    const Cut cut =
        Cut::plan(at_time(905'500), gap, of_inserts_in_a_beat(inserts), kThrift).value();
    EXPECT_EQ(cut.kind, Cut::kClosed);
    EXPECT_EQ(cut.slices.is_spine, inserts == 1000);
    EXPECT_EQ(cut.slices.end(), at_time(906'000));
    const Offset first = offset_of(cut.slices.key_of(gap.first_stone(cut.slices)));
    EXPECT_LT(first - offset_of(gap.after), cut.slices.width());
    EXPECT_TRUE(gap.admits(cut.slices));
  }
}

TEST(Cut, JustBeforeTheEndOfAWideGapLeavesOutWhereNobodyComes) {
  const Gap gap{at_time(100), at_time(900'100)};
  const Cut cut = Cut::plan(at_time(900'000), gap, of_inserts_in_a_beat(10), kThrift).value();
  EXPECT_GE(cut.slices.base, at_time(896'000));
  EXPECT_LT(cut.slices.key_of(Slices::kLast), at_time(900'100));
  EXPECT_GE(cut.slices.end(), at_time(900'100));
}

TEST(Cut, HasAHintUnlessAFanAroundItLeadsThere) {
  for (const bool is_in_a_fan : {false, true}) {
    const Gap gap{at_time(905'000), at_time(906'000), is_in_a_fan};
    const Cut cut = Cut::plan(at_time(905'500), gap, of_inserts_in_a_beat(30), kThrift).value();
    EXPECT_EQ(cut.slices.has_hint, !is_in_a_fan);
    EXPECT_TRUE(is_in_a_fan || cut.slices.scale == 1);
  }
}

// There is no room before the gap for the stones that a spine of four slices would leave out.
TEST(Cut, NearTheLeastKeysIsNoSpineIfItsSlicesAreFine) {
  const Gap gap{at_time(2000), at_time(3000), /*is_in_a_fan=*/true};
  const Cut cut = Cut::plan(at_time(2500), gap, of_inserts_in_a_beat(250), kThrift).value();
  EXPECT_TRUE(cut.slices.width() < ticks(10));
  EXPECT_FALSE(cut.slices.is_spine);
}

TEST(Gap, AdmitsOnlyFansWhoseLastStoneLiesStrictlyWithinIt) {
  const Slices slices{at_time(1000), 64};
  const Key last = slices.key_of(Slices::kLast);
  EXPECT_TRUE((Gap{at_time(1), last.successor()}.admits(slices)));
  EXPECT_FALSE((Gap{at_time(1), last}.admits(slices)));
  EXPECT_FALSE((Gap{last, std::nullopt}.admits(slices)));
}

// Users choose the keys, so they may be anything.
TEST(Cut, OfAnyKeysIsCutIntoStonesThatRise) {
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
    const auto any_length = [&] { return static_cast<double>(any_offset() >> 8) + 1; };
    const Crowd crowd{1, 1 / any_length(), any_length(), any_length(), any_length()};
    const std::optional<Cut> cut = Cut::plan(key_at(7, offsets[1]), gap, crowd, kThrift);
    if (!cut) continue;
    const Slices* const slices = &cut->slices;
    ASSERT_LT(slices->base, slices->key_of(Slices::kLast));
    ASSERT_LT(slices->key_of(Slices::kLast), slices->end());
  }
}

TEST(Ladder, HasAStoneForEachPriceOfItsGap) {
  const Gap gap{{-300, 5, 5}, Key{400, 9, 9}};
  const Slices slices = Cut::plan_ladder({100, 8, 8}, gap, 100, 2).value().slices;
  EXPECT_EQ(slices.key_of(gap.first_stone(slices)), (Key{-200, 0, 0}));
  EXPECT_EQ(slices.key_of(Slices::kLast), (Key{400, 0, 0}));
  EXPECT_EQ(slices.key_of(slices.count_up_to({199, 8, 8}) - 1), (Key{100, 0, 0}));
  EXPECT_EQ(Slices::of(slices.base, slices.shape()), slices);
  EXPECT_FALSE(Cut::plan_ladder({100, 8, 8}, gap, 100, 8));
}

TEST(Ladder, S1_OfAnyPricesLiesStrictlyWithinItsGap) {
  Random random(1);
  const auto any_key = [&] {
    const auto price = static_cast<int64_t>(random.next()) >> random.below(64);
    const int64_t edge = price < 0 ? INT64_MIN - price : INT64_MAX - price;
    return Key{random.one_in(4) ? edge : price, random.below(2), random.below(2)};
  };
  int ladders = 0;
  for (int i = 0; i < 100'000; ++i) {
    std::array keys{any_key(), any_key(), any_key()};
    std::ranges::sort(keys);
    if (keys[1] == keys[2]) continue;
    Gap gap{keys[0]};
    if (random.one_in(2)) gap.before = keys[2];
    const uint64_t tick = std::max<uint64_t>(random.next() >> random.below(64), 1);
    const std::optional<Cut> cut = Cut::plan_ladder(keys[1], gap, tick, 1);
    if (!cut) continue;
    ++ladders;
    const Slices& slices = cut->slices;
    ASSERT_GT(slices.key_of(gap.first_stone(slices)), gap.after);
    ASSERT_TRUE(gap.reaches_beyond(slices.key_of(Slices::kLast)));
    for (uint32_t stone = 0; stone < Slices::kCount; ++stone) {
      ASSERT_EQ(slices.count_up_to(slices.key_of(stone)), stone + 1);
    }
  }
  EXPECT_GT(ladders, 10'000);
}

}  // namespace
}  // namespace farlist
