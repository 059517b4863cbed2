#include "slots/fan.h"

#include <gtest/gtest.h>

namespace farlist {
namespace {

// Stone i has the time 100 + 4 * i.
constexpr Slices kByTime{{7, 100, 0}, 64 + 2};

TEST(Slices, CountTheStonesUpToAKeyAndTheOneWithIt) {
  EXPECT_EQ(kByTime.key_of(2), (Key{7, 108, 0}));
  EXPECT_EQ(kByTime.count_up_to({7, 99, UINT64_MAX}), 0U);
  EXPECT_EQ(kByTime.count_up_to({7, 100, 0}), 1U);
  EXPECT_EQ(kByTime.count_up_to({7, 107, UINT64_MAX}), 2U);
  EXPECT_EQ(kByTime.count_up_to({7, 108, 0}), 3U);
  EXPECT_EQ(kByTime.count_up_to(kByTime.key_of(Slices::kLast)), Slices::kCount);
  EXPECT_EQ(kByTime.count_up_to(kByTime.end()), Slices::kCount);
  EXPECT_FALSE(kByTime.covers(kByTime.end()));
}

TEST(Slices, CoverNoKeyOfAnotherPrice) {
  EXPECT_EQ(kByTime.count_up_to({6, 108, 0}), 0U);
  EXPECT_EQ(kByTime.count_up_to({8, 0, 0}), Slices::kCount);
  EXPECT_FALSE(kByTime.covers({6, 108, 0}));
  EXPECT_FALSE(kByTime.covers({8, 108, 0}));
}

TEST(Slices, OfIdsCarryIntoTheTime) {
  constexpr Slices kById{{-1, 5, UINT64_MAX - 1}, 0};
  EXPECT_EQ(kById.key_of(1), (Key{-1, 5, UINT64_MAX}));
  EXPECT_EQ(kById.key_of(2), (Key{-1, 6, 0}));
  EXPECT_EQ(kById.count_up_to({-1, 6, 1}), 4U);
}

TEST(Slices, SurviveBeingAShape) {
  constexpr Slices kWidest{{7, 1, 0}, Slices::kGreatestShift, Slices::kGreatestScale, true};
  for (const Slices& slices : {kByTime, kWidest}) {
    EXPECT_EQ(Slices::of(slices.base, slices.shape()), slices);
  }
}

TEST(Slices, OfARibFillTheSliceOfItsSpine) {
  const Slices rib = kByTime.filling({7, 109, 5}, 0).value();
  EXPECT_EQ(rib, kByTime.filling({7, 111, 0}, 0));
  EXPECT_EQ(rib.end(), kByTime.key_of(3));
  EXPECT_GE(rib.base, kByTime.key_of(2));
  EXPECT_LT(offset_of(rib.base) - offset_of(kByTime.key_of(2)), rib.width());
  for (uint32_t i = 0; i < Slices::kCount; ++i) {
    EXPECT_EQ(rib.count_up_to(rib.key_of(i)), i + 1);
    EXPECT_EQ(rib.count_up_to(key_at(7, offset_of(rib.key_of(i)) - 1)), i);
  }
}

TEST(Slices, ThatFillASliceFollowFromTheirFirstStone) {
  constexpr Slices kLate{{7, 1'000'000, 0}, 64 + 10};
  const Key key = kLate.key_of(2);
  for (const uint32_t count : {4U, 16U, 64U, Slices::kCount}) {
    const Slices inner = Slices::between(key, offset_of(kLate.key_of(3)), count).value();
    const uint32_t first = inner.count_up_to(key);
    EXPECT_EQ(first, Slices::kCount - count);
    EXPECT_EQ(kLate.filling(key, first), inner);
  }
}

TEST(Pointer, ToAStoneNamesItsFanWithoutAGeneration) {
  const Pointer stone = Pointer::to_stone(Pointer(5, 9, 3), Slices::kLast);
  EXPECT_TRUE(stone.is_stone());
  EXPECT_EQ(stone.fan(), Pointer(5, 9, 0));
  EXPECT_EQ(stone.stone(), Slices::kLast);
  EXPECT_EQ(Pointer::to_stone(stone, 0), Pointer::to_stone(Pointer(5, 9, 4), 0));
  EXPECT_EQ(link_of(stone).offset + kWordBytes, 10 * Geometry::kPageBytes);
}

TEST(Geometry, S4_FansShareNoBlockWithSlotsOrPagesAndNoSlotPassesForAStone) {
  for (uint32_t bytes = 256 << 10; bytes <= 4096 << 10; bytes *= 2) {
    const Geometry geometry(bytes);
    EXPECT_GT(geometry.fans().size(), 0U);
    EXPECT_LE(geometry.slots().end * Geometry::kSlotBytes,
              geometry.fans().first * Geometry::kPageBytes);
    EXPECT_LE(geometry.fans().end, geometry.pages().first);
    EXPECT_FALSE(Pointer(0, geometry.slots().end - 1, 0).is_stone());
  }
}

// A fan that was linked from stone 10 on, as both copies show it.
class FanCopy : public testing::Test {
 protected:
  static constexpr List kList{77};
  static constexpr Claim kClaim = Claim().taken_in(9);
  static constexpr Owner kOwner{kList, Owner::kFan, kClaim};

  FanCopy() {
    fan.header[Slot::kOwnerWord] = kOwner.as_linked(10).word();
    fan.header[Slot::kClaimWord] = kClaim.word();
    fan.witnessed_ends = {kOwner.word(), kClaim.word()};
    fan.words.fill(0);
  }

  Fan fan{Pointer::to_stone(Pointer(5, 9, 0), 0)};
};

TEST_F(FanCopy, IsInItsListWhileALinkedStoneIsUnmarked) {
  EXPECT_FALSE(fan.is_linked_in(List{78}));
  for (uint32_t i = 10; i < Slices::kCount; ++i) {
    EXPECT_TRUE(fan.is_linked_in(kList));
    fan.words[i] = Link().pointing_to(Pointer(), Link::kAnonymous).word();
  }
  EXPECT_FALSE(fan.is_linked_in(kList));
}

TEST_F(FanCopy, V6_IsNotIntactIfAnyEndOfEitherCopyIsOfAnotherUse) {
  const Claim next = kClaim.taken_in(20);
  const Owner next_owner(kList, Owner::kFan, next);
  const std::array<std::pair<uint64_t*, uint64_t>, 4> ends{
      {{&fan.header[Slot::kOwnerWord], next_owner.word()},
       {&fan.header[Slot::kClaimWord], next.word()},
       {&fan.witnessed_ends[0], next_owner.word()},
       {&fan.witnessed_ends[1], next.word()}}};
  for (const auto& [word, of_next_use] : ends) {
    EXPECT_TRUE(fan.intact());
    const uint64_t before = std::exchange(*word, of_next_use);
    EXPECT_FALSE(fan.intact());
    *word = before;
  }
}

}  // namespace
}  // namespace farlist
