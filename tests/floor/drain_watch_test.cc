#include "floor/run/drain_watch.h"

#include <gtest/gtest.h>

namespace farlist::floor {
namespace {

constexpr uint32_t kHomes = 600;

TEST(DrainWatch, WaitsWhileSlotsComeBackAndThenCountsTheRest) {
  DrainWatch drain(2 * kMicrosecond);
  for (int i = 0; i <= 10; ++i) EXPECT_FALSE(drain.is_final(11 - i, kHomes, 9 * kSecond * i));
  EXPECT_FALSE(drain.is_final(1, kHomes, 99 * kSecond));
  EXPECT_TRUE(drain.is_final(1, kHomes, 100 * kSecond));
}

TEST(DrainWatch, EndsAtOnceWhenNothingIsLeft) {
  EXPECT_TRUE(DrainWatch(kMillisecond).is_final(0, kHomes, kSecond));
}

// A janitor holds a few slots now and then.
TEST(DrainWatch, ACountThatRisesAndFallsAgainIsNoProgress) {
  DrainWatch drain(2 * kMicrosecond);
  for (int i = 0; i < 10; ++i) EXPECT_FALSE(drain.is_final(7 + i % 2, kHomes, i * kSecond));
  EXPECT_TRUE(drain.is_final(7, kHomes, 10 * kSecond));
}

TEST(DrainWatch, IsMorePatientWithASlowNetworkAndWithManyHomes) {
  DrainWatch drain(10 * kMillisecond);
  EXPECT_FALSE(drain.is_final(7, kHomes, 0));
  EXPECT_FALSE(drain.is_final(7, kHomes, 49 * kSecond));
  EXPECT_FALSE(drain.is_final(7, 4096, 99 * kSecond));
  EXPECT_TRUE(drain.is_final(7, 4096, 100 * kSecond));
}

}  // namespace
}  // namespace farlist::floor
