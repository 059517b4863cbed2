#include "mirror/region_key.h"

#include <gtest/gtest.h>

#include <set>

namespace farlist {
namespace {

constexpr Placement kAt{7, {1, 2}, {3, 4}};

TEST(RegionKey, NodeThatHasJustStartedIsSpare) {
  EXPECT_EQ(RegionKey(0).state(), RegionKey::kPristine);
  EXPECT_TRUE(RegionKey(0).spare());
  EXPECT_TRUE(RegionKey::free().spare());
  EXPECT_FALSE(RegionKey::claimed(0, 1, 0).spare());
}

TEST(RegionKey, EitherOpenKeyTellsThePlacement) {
  constexpr Placement kLargest{
      (1 << 23) - 1, {fabric::kMaxNodes - 1, fabric::kMaxRegions - 1}, {0, 0}};
  for (const Placement& at : {kAt, kLargest, Placement{2, {5, 6}}}) {
    const RegionKey key = RegionKey::primary(kMaxHomes - 1, at);
    EXPECT_EQ(key.home(), kMaxHomes - 1);
    EXPECT_EQ(key.placement(at.primary), at);
    EXPECT_EQ(RegionKey::mirror(0, at).placement(at.mirror), at);
  }
}

TEST(RegionKey, OtherKeysTellNone) {
  EXPECT_FALSE(RegionKey::sealed(1, 7).placement(kAt.primary));
  EXPECT_FALSE(RegionKey::claimed(1, 7, 9).placement(kAt.primary));
  EXPECT_FALSE(RegionKey::free().placement(kAt.primary));
}

TEST(RegionKey, NeverRepeatsAcrossStatesHomesEpochsAndNonces) {
  std::set<uint64_t> words{RegionKey().word(), RegionKey::free().word()};
  for (const HomeId home : {0, 1}) {
    for (Placement at = kAt; at.epoch < kAt.epoch + 2; ++at.epoch) {
      for (const RegionKey key :
           {RegionKey::primary(home, at), RegionKey::mirror(home, at),
            RegionKey::sealed(home, at.epoch), RegionKey::claimed(home, at.epoch, 0),
            RegionKey::claimed(home, at.epoch, RegionKey::kNonces - 1)}) {
        EXPECT_TRUE(words.insert(key.word()).second);
      }
    }
  }
}

}  // namespace
}  // namespace farlist
