#include "index/fan_hint.h"

#include <gtest/gtest.h>

namespace farlist {
namespace {

constexpr Pointer kBlock(5, 9, 3);
// Times in nanoseconds since 1970, and slices of about a microsecond.
constexpr Slices kSlices{{10050, uint64_t{1'800'000'000'000'000'000} >> 10 << 10, 0}, 64 + 10};

TEST(FanHint, NamesItsFirstStoneAndIsToldFromAnEntrysHint) {
  const FanHint hint(kBlock, kSlices, 17);
  EXPECT_EQ(FanHint(hint.hint()).first(), Pointer::to_stone(kBlock, 17));
  EXPECT_TRUE(FanHint::is_one(hint.hint()));
  EXPECT_FALSE(FanHint::is_one(Hint{prefix_of(kSlices.base) | kBlock.bits()}));
}

std::optional<uint32_t> stone_for(const FanHint& hint, const Key& key) {
  return hint.stone_for(key, prefix_of(key));
}

// However little of the time is left in the prefix behind a long price.
TEST(FanHint, GivesTheStoneOfEveryKeyInItsSlices) {
  for (const int64_t price : {int64_t{10050}, int64_t{-6'000'000'000'000}, int64_t{1} << 61}) {
    const Slices slices{{price, kSlices.base.time, 0}, kSlices.shift};
    for (const uint32_t first : {0U, 17U, Slices::kLast}) {
      const FanHint hint(kBlock, slices, first);
      for (uint32_t i = first; i < Slices::kCount; ++i) {
        const Key stone = slices.key_of(i);
        EXPECT_EQ(stone_for(hint, stone), i);
        EXPECT_EQ(stone_for(hint, {price, stone.time + 1023, 123456}), i);
      }
      EXPECT_FALSE(stone_for(hint, {price, slices.key_of(first).time - 1, 0}));
      EXPECT_FALSE(stone_for(hint, slices.end()));
      EXPECT_FALSE(stone_for(hint, {price + 1, slices.key_of(first).time, 0}));
    }
  }
}

TEST(FanHint, IsNotMistakenWhenThePhaseComesRoundIfThePrefixCanTell) {
  EXPECT_FALSE(stone_for(FanHint(kBlock, kSlices, 0), kSlices.key_of(65536 + 5)));
}

TEST(FanHint, OfAnyBitsGivesNoIndexBeyondTheFan) {
  Random random(1);
  for (int i = 0; i < 100000; ++i) {
    const Key key{static_cast<int64_t>(random.next()), random.next() >> i % 64, random.next()};
    const FanHint hint(Hint{coarse(prefix_of(key)) | random.next() % kCoarseStep});
    EXPECT_LT(stone_for(hint, key).value_or(0), Slices::kCount);
  }
}

TEST(FanHint, StandsOnlyForAHeldFanOfItsListWithItsSlices) {
  constexpr List kList{77};
  constexpr Claim kClaim = Claim().taken_in(9);
  const uint64_t owner = Owner(kList, Owner::kFan, kClaim).word();
  Fan fan(Pointer::to_stone(kBlock, 0));
  fan.header = {owner, 0, 10050, kSlices.base.time, 0, kSlices.shift, 0, kClaim.word()};
  fan.witnessed_ends = {owner, kClaim.word()};

  const FanHint hint(kBlock, kSlices, 17);
  EXPECT_TRUE(hint.stands_for(fan, kList));
  EXPECT_FALSE(hint.stands_for(fan, List{78}));
  EXPECT_FALSE(FanHint(kBlock, {kSlices.end(), kSlices.shift}, 17).stands_for(fan, kList));
  fan.header[Slot::kClaimWord] = kClaim.retired_in(10).word();
  EXPECT_FALSE(hint.stands_for(fan, kList));
}

}  // namespace
}  // namespace farlist
