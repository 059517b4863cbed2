#include "mirror/fence_key.h"

#include <gtest/gtest.h>

#include <set>

namespace farlist {
namespace {

constexpr Placement kAt{7, {1, 2}, {3, 4}};

TEST(FenceKey, NodeThatHasJustStartedIsSpare) {
  EXPECT_EQ(FenceKey(0).state(), FenceKey::kPristine);
  EXPECT_TRUE(FenceKey(0).spare());
  EXPECT_TRUE(FenceKey::free().spare());
  EXPECT_FALSE(FenceKey::reserved(0, 1, 0).spare());
}

TEST(FenceKey, EitherOpenKeyTellsThePlacement) {
  constexpr Placement kLargest{
      (1 << 22) - 1, {fabric::kMaxNodes - 1, fabric::kMaxRegions - 1}, {0, 0}};
  for (const Placement& at : {kAt, kLargest, Placement{2, {5, 6}}}) {
    const FenceKey key = FenceKey::primary(kMaxHomes - 1, at);
    EXPECT_EQ(key.home(), kMaxHomes - 1);
    EXPECT_EQ(key.placement(at.primary), at);
    EXPECT_EQ(FenceKey::mirror(0, at).placement(at.mirror), at);
  }
}

TEST(FenceKey, OpenKeyTellsTheStageAndASealRemembersAFillingPartner) {
  const Route record{9, {7, {1, 2}, {3, 4}, 5, {6, 7}}};
  for (const Route& route : {record, record.staying(), record.failed_over(record.at.primary)}) {
    for (const Copy& copy : {route.primary(), route.mirror()}) {
      EXPECT_EQ(Route::of(copy)->serial(), route.serial());
      EXPECT_EQ(Route::of(copy)->primary().key, route.primary().key);
      EXPECT_EQ(copy.key.as_sealed() == FenceKey::sealed(9, 7), !route.filling());
      EXPECT_EQ(copy.key.as_sealed().as_sealed(), copy.key.as_sealed());
    }
  }
  const FenceKey taken = record.failed_over(record.at.mirror).primary().key;
  EXPECT_EQ(taken.as_sealed().partner(), record.at.mirror);
  EXPECT_FALSE(record.standby().key.is_copy_of(9, 7));
}

TEST(FenceKey, ShortEpochIsCompletedFromANearOne) {
  constexpr uint32_t kCycle = ShortEpoch::kCycle;
  for (const uint32_t known : {7U, kCycle - 1, kCycle, 600 * kCycle + 1, UINT32_MAX - 3}) {
    for (const uint32_t epoch : {known - 3, known, known + 3}) {
      EXPECT_EQ(ShortEpoch(epoch).near(known), epoch);
    }
  }
  EXPECT_EQ(ShortEpoch(5).near(kCycle * 3 / 4), 5U);  // Nearly a whole cycle counts as the past.
  EXPECT_LT((Route{0, {(1 << 30) - 1}}.serial()), (Route{0, {1 << 30}}.serial()));
}

TEST(FenceKey, OtherKeysTellNone) {
  EXPECT_FALSE(FenceKey::sealed(1, 7).placement(kAt.primary));
  EXPECT_FALSE(FenceKey::reserved(1, 7, 9).placement(kAt.primary));
  EXPECT_FALSE(FenceKey::free().placement(kAt.primary));
}

TEST(FenceKey, NeverRepeatsAcrossStatesHomesEpochsAndNonces) {
  std::set<uint64_t> words{FenceKey().word(), FenceKey::free().word()};
  for (const HomeId home : {0, 1}) {
    for (Placement at = kAt; at.epoch < kAt.epoch + 2; ++at.epoch) {
      for (const FenceKey key :
           {FenceKey::primary(home, at), FenceKey::mirror(home, at),
            FenceKey::sealed(home, at.epoch), FenceKey::reserved(home, at.epoch, 0),
            FenceKey::reserved(home, at.epoch, FenceKey::kNonces - 1)}) {
        EXPECT_TRUE(words.insert(key.word()).second);
      }
    }
  }
}

}  // namespace
}  // namespace farlist
