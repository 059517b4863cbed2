#include "list/walk/batch_sizer.h"

#include <gtest/gtest.h>

namespace farlist {
namespace {

constexpr Nanos kFast = 20 * kMicrosecond;
constexpr Nanos kSlow = 30 * kMillisecond;

size_t attempt(BatchSizer& sizer, Nanos round_trip, bool interrupted = false) {
  const size_t size = sizer.begin(round_trip);
  interrupted ? sizer.interrupted(4) : sizer.succeeded(4 * round_trip, 4);
  return size;
}

TEST(BatchSizer, FollowsTheRoundTripWithinItsBounds) {
  EXPECT_EQ(BatchSizer().begin(kFast), BatchSizer::kOnFastLink);
  EXPECT_GT(BatchSizer().begin(2 * kMillisecond), BatchSizer::kOnFastLink);
  EXPECT_LT(BatchSizer().begin(2 * kMillisecond), BatchSizer::kMost);
  EXPECT_EQ(BatchSizer().begin(kSecond), BatchSizer::kMost);
}

TEST(BatchSizer, TakesALinkForSlowOnlyIfNoRecentAttemptWasQuick) {
  BatchSizer sizer;
  for (int i = 0; i < 100; ++i) {
    EXPECT_EQ(attempt(sizer, i % 20 == 0 ? kFast : kSlow), BatchSizer::kOnFastLink);
  }
  for (int i = 0; i < 70; ++i) attempt(sizer, kSlow);
  EXPECT_EQ(attempt(sizer, kSlow), BatchSizer::kMost);
}

TEST(BatchSizer, DoesNotTakeWaitsForTheCoreForASlowLink) {
  BatchSizer sizer;
  sizer.begin(kSlow);
  sizer.succeeded(4 * kSlow, 4, /*wait_for_core=*/kSlow / 2);
  EXPECT_EQ(sizer.begin(kSlow), BatchSizer::kOnFastLink);
}

TEST(BatchSizer, TakesTheLongestWindowOnAnySlowNetwork) {
  EXPECT_EQ(BatchSizer(/*crosses_a_network=*/true).begin(4 * kMillisecond), BatchSizer::kMost);
  EXPECT_EQ(BatchSizer(/*crosses_a_network=*/true).begin(kFast), BatchSizer::kOnFastLink);
}

TEST(BatchSizer, OneLongWaitForTheCoreDoesNotMakeANetworkFast) {
  BatchSizer sizer(/*crosses_a_network=*/true);
  for (int i = 0; i < 100; ++i) {
    EXPECT_EQ(sizer.begin(kSlow), BatchSizer::kMost);
    sizer.succeeded(4 * kSlow, 4, /*wait_for_core=*/i % 4 == 3 ? kSlow : 0);
  }
}

TEST(BatchSizer, CrowdedMachineOnAFastNetworkKeepsShortWindows) {
  BatchSizer sizer(/*crosses_a_network=*/true);
  for (int i = 0; i < 100; ++i) {
    const size_t size = attempt(sizer, i % 2 == 0 ? kFast : kSlow);
    EXPECT_TRUE(i < 5 || size == BatchSizer::kOnFastLink) << i;
  }
}

TEST(BatchSizer, DoesNotShrinkBecauseAnIdleClientWasRefusedAtOnce) {
  BatchSizer sizer;
  sizer.begin(kSlow);
  sizer.interrupted(1);
  EXPECT_EQ(attempt(sizer, kSlow), BatchSizer::kMost);
}

TEST(BatchSizer, ShrinksWhileAttemptsAreInterruptedAndThenRecovers) {
  BatchSizer sizer;
  attempt(sizer, kSlow, true);
  EXPECT_EQ(attempt(sizer, kSlow, true), BatchSizer::kMost / 4);
  for (int i = 0; i < 100; ++i) attempt(sizer, kSlow, true);
  EXPECT_EQ(attempt(sizer, kSlow), BatchSizer::kLeast);
  for (int i = 0; i < 10; ++i) attempt(sizer, kSlow);
  EXPECT_EQ(attempt(sizer, kSlow), BatchSizer::kMost);
}

TEST(BatchSizer, BatchesThatAreOpenTogetherShareOneBound) {
  BatchSizer sizer;
  for (int i = 0; i < 15; ++i) sizer.begin(kSlow);
  EXPECT_EQ(attempt(sizer, kSlow), BatchSizer::kMostInAll / 16);
}

}  // namespace
}  // namespace farlist
