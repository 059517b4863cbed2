#include "list/traffic.h"

#include <gtest/gtest.h>

#include <cmath>

#include "list/tuning.h"

namespace farlist {
namespace {

constexpr Nanos kRoundTrip = kMillisecond;
constexpr double kTimeInNanoseconds = 0x1p64;  // The speed of keys whose times count them.
constexpr Tempo kTempo{kTimeInNanoseconds, kRoundTrip};
constexpr uint64_t kAnyShift = Slices::kGreatestShift;
// Slices of 65 microseconds, from time zero.
constexpr Slices kSlices{{7, 0, 0}, 64 + 16};

Traffic fresh_traffic() { return {0, kSlices.shift, 0}; }

// Plans after the front has passed 100 slices, of which `used` were.
Plan plan_after(uint32_t used) {
  Traffic traffic = fresh_traffic();
  const auto now = static_cast<Nanos>(kSlices.key_of(100).time);
  traffic.note(used, kSlices, 100, now);
  return traffic.plan({kTimeInNanoseconds, kRoundTrip / 10}, kAnyShift);
}

TEST(Traffic, SlicesAreNoWiderThanTheCallerAllows) {
  EXPECT_EQ(fresh_traffic().plan(kTempo, kSlices.shift - 2).shift, kSlices.shift - 2);
}

TEST(Traffic, SlicesAreOfIdsOnlyWhileTheTimeStandsStill) {
  Traffic traffic(0, 10, 0);
  EXPECT_EQ(traffic.plan({kTimeInNanoseconds / kRoundTrip, kRoundTrip}, kAnyShift).shift, 64U);
  EXPECT_LT(traffic.plan({1e-3, kRoundTrip}, kAnyShift).shift, 16U);
}

TEST(Traffic, CrowdedSlicesAreFollowedByNarrowerOnesAndSparseByWider) {
  EXPECT_LT(plan_after(95).shift, kSlices.shift);
  EXPECT_GT(plan_after(10).shift, kSlices.shift);
}

TEST(Traffic, FrontNeverGoesBack) {
  Traffic traffic = fresh_traffic();
  traffic.note(1, kSlices, 50, 1);
  traffic.note(1, kSlices, 20, 2);
  EXPECT_TRUE(traffic.front() == offset_of(kSlices.key_of(50)));
}

TEST(Traffic, EbbsUnlessInsertsKeepComing) {
  Traffic traffic = fresh_traffic();
  EXPECT_FALSE(traffic.has_ebbed(kRoundTrip, kRoundTrip));
  EXPECT_TRUE(traffic.has_ebbed(kSecond, kRoundTrip));
  traffic.note(1, kSlices, 1, kSecond);
  EXPECT_TRUE(traffic.has_ebbed(kSecond, kRoundTrip));
  traffic.note(tuning::kFewestInsertsWhileBusy, kSlices, 9, kSecond);
  EXPECT_FALSE(traffic.has_ebbed(kSecond, kRoundTrip));
}

TEST(Traffic, HasTimeToSpareOnlyWhileTheEndIsFar) {
  EXPECT_GT(fresh_traffic().time_to_spare(offset_of({7, kSecond / 2, 0}), kTempo), 0);
  EXPECT_LT(fresh_traffic().time_to_spare(offset_of({7, kRoundTrip, 0}), kTempo), 0);
}

// Users choose the keys, so the speed may be anything.
TEST(Traffic, PlansStayInBoundsAtAnySpeed) {
  for (int log = -40; log <= 128; ++log) {
    for (const uint64_t shift : {uint64_t{0}, uint64_t{64}, Slices::kGreatestShift}) {
      const Tempo tempo{std::ldexp(1, log), kRoundTrip};
      Traffic traffic(0, shift, 0);
      const Nanos spare = traffic.time_to_spare(1, tempo);
      EXPECT_LE(spare, kSecond);
      EXPECT_GE(spare, -2 * kSecond);
      const Plan plan = traffic.plan(tempo, kAnyShift);
      EXPECT_LE(plan.shift, Slices::kGreatestShift);
      EXPECT_GE(plan.fans, 1U);
      EXPECT_LE(plan.fans, tuning::kMostFansAtOnce);
    }
  }
}

}  // namespace
}  // namespace farlist
