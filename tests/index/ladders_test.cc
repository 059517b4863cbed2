#include "index/ladders.h"

#include <gtest/gtest.h>

namespace farlist {
namespace {

constexpr List kBids{5};

Pointer stone(uint32_t fan, uint32_t index) { return Pointer::to_stone({1, fan, 0}, index); }

// Its stone 100 is the first, at that price, and its tick is 10.
Ladders::Ladder from_price(uint32_t fan, int64_t price) {
  return {stone(fan, 100), {.base = {price - 1000, 0, 0}, .scale = 10, .is_ladder = true}};
}

TEST(Ladders, GiveTheNearestLinkedStonesOnEitherSide) {
  Ladders ladders;
  ladders.note(kBids, from_price(1, 500), 0);
  ladders.note(kBids, from_price(2, 100), 0);
  const auto around = [&](int64_t price) {
    const auto [below, above] = ladders.around(kBids, {price, 7, 7}, 0);
    return std::pair(below.self, above.self);
  };
  EXPECT_EQ(around(99), std::pair(Pointer(), stone(2, 100)));
  EXPECT_EQ(around(120), std::pair(stone(2, 102), stone(2, 103)));
  EXPECT_EQ(around(400), std::pair(stone(2, 119), stone(1, 100)));
  EXPECT_EQ(around(9000), std::pair(stone(1, 119), Pointer()));
  ladders.forget(kBids, stone(2, 0));
  EXPECT_EQ(around(120), std::pair(Pointer(), stone(1, 100)));
  EXPECT_FALSE(ladders.around(List{6}, {120, 7, 7}, 0).above.self);
}

TEST(Ladders, AreForgottenWithoutBeingRead) {
  Ladders ladders;
  ladders.note(kBids, from_price(1, 500), 0);
  ladders.note(kBids, from_price(2, 100), kSecond / 2);
  EXPECT_EQ(ladders.around(kBids, {500, 7, 7}, kSecond - 1).below.self, stone(1, 100));
  EXPECT_EQ(ladders.around(kBids, {500, 7, 7}, kSecond).below.self, stone(2, 119));
  EXPECT_FALSE(ladders.around(kBids, {500, 7, 7}, 2 * kSecond).below.self);
  EXPECT_TRUE(ladders.empty());
}

TEST(Ladders, TakeTheLeastDistanceForTheTickWhileAContestLasts) {
  Ladders ladders;
  for (const uint64_t distance : {300, 100, 700}) ladders.note_contest(kBids, distance, 50);
  EXPECT_EQ(ladders.contested_tick(kBids, 49), 100);
  ladders.note_contest(kBids, 64'000, 50);
  EXPECT_EQ(ladders.contested_tick(kBids, 49), 1000);
  EXPECT_EQ(ladders.contested_tick(kBids, 50), 0);
  EXPECT_TRUE(ladders.empty());
}

}  // namespace
}  // namespace farlist
