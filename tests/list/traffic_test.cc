#include "list/traffic.h"

#include <gtest/gtest.h>

#include <cmath>

#include "list/tuning.h"

namespace farlist {
namespace {

constexpr Nanos kRoundTrip = kMillisecond;
constexpr double kTimeInNanoseconds = 0x1p64;  // The speed of keys whose times count them.
constexpr Tempo kTempo{kTimeInNanoseconds, kRoundTrip, true};
// Slices of 65 microseconds, from time zero.
constexpr Slices kSlices{{7, 0, 0}, 64 + 16};
const Pointer kFan = Pointer::to_stone(Pointer(1, 2, 0), 0);

// Of a fan in which every so many stones, up to `end`, have been changed.
StoneUse usage_of(uint32_t every, uint32_t end) {
  std::array<uint64_t, Slices::kCount> links{};
  for (uint32_t i = 0; i < end; i += every) links[i] = Link().pointing_to(Pointer(3, 4, 0)).word();
  return {kFan, links};
}

Traffic traffic_after(const Slices& slices, const StoneUse& usage, Tempo tempo = kTempo) {
  Traffic traffic(slices, 0, 0);
  traffic.note(slices, {}, usage, 0);
  traffic.judge(0, tempo);
  return traffic;
}

TEST(StoneUse, TellsOfAFullRowAndOfOtherFans) {
  EXPECT_TRUE(usage_of(1, 20).is_saturated);
  EXPECT_FALSE(usage_of(2, 100).is_saturated);
  std::array<uint64_t, Slices::kCount> links{};
  const Pointer rib = Pointer::to_stone(Pointer(1, 3, 0), 0);
  links[4] = Link().pointing_to(rib).word();
  links[5] = Link().pointing_to(Pointer::to_stone(kFan, 6)).word();
  EXPECT_EQ(StoneUse(kFan, links).later, std::vector{rib});
}

TEST(Traffic, CrowdedSlicesAreFollowedByNarrowerOnesAndSparseByWider) {
  constexpr Slices kWide{{7, 0, 0}, 64 + 20};
  const auto plan = [&](uint32_t every) {
    return traffic_after(kWide, usage_of(every, 119)).plan(kWide, kTempo, nullptr).value();
  };
  EXPECT_LT(plan(2).shift, kWide.shift);
  EXPECT_GT(plan(10).shift, kWide.shift);
  EXPECT_EQ(plan(2).grain, Grain::kFine);
}

TEST(Traffic, LevelWhoseFineFansWouldBeShortGetsASpineOfBoundedLength) {
  constexpr Slices kLate{{7, uint64_t{1} << 40, 0}, kSlices.shift};
  const Slices spine = traffic_after(kLate, usage_of(2, 100)).plan(kLate, kTempo, nullptr).value();
  EXPECT_EQ(spine.grain, Grain::kSpine);
  EXPECT_TRUE(spine.covers(kLate.end()));
  EXPECT_LE(spine.end().time, kLate.end().time + tuning::longest_spine(kRoundTrip));
}

TEST(Traffic, SpineIsShortThoughKeysHaveJustBegunFromZero) {
  const Slices spine =
      traffic_after(kSlices, usage_of(2, 100)).plan(kSlices, kTempo, nullptr).value();
  EXPECT_EQ(spine.grain, Grain::kSpine);
  EXPECT_TRUE(spine.covers(kSlices.end()));
  EXPECT_LE(spine.end().time, kSlices.end().time + tuning::longest_spine(kRoundTrip));
}

TEST(Traffic, PriceThatMaySoonBeTheBestIsPavedNearlyAsFinely) {
  constexpr Slices kWide{{7, 0, 0}, 64 + 20};
  const Traffic quiet = traffic_after(kWide, usage_of(10, 119));
  constexpr Slices kBetter{{6, 0, 0}, 64 + 17, 1, Grain::kSpine};
  constexpr Slices kWorse{{8, 0, 0}, 64 + 17, 1, Grain::kSpine};
  EXPECT_EQ(quiet.plan(kWide, kTempo, &kBetter)->grain, Grain::kFine);
  EXPECT_EQ(quiet.plan(kWide, kTempo, &kWorse)->grain, Grain::kSpine);
  EXPECT_LE(quiet.plan(kWide, kTempo, &kWorse)->shift, kWorse.shift + 1);
}

TEST(Traffic, SlicesTooNarrowForARibGrowOnlyIfTheirFirstInsertsWereSparse) {
  constexpr Slices kFirst{.base = {7, 1, 1000}, .shift = 2, .grain = Grain::kUntried};
  constexpr Tempo kCounting{1e-4, 50 * kMicrosecond};
  const auto width_after_four_inserts = [&](uint32_t last_used) {
    StoneUse usage;
    usage.used = 4;
    usage.last_used = last_used;
    return traffic_after(kFirst, usage, kCounting).plan(kFirst, kCounting, nullptr).value().width();
  };
  EXPECT_LT(width_after_four_inserts(4), kFirst.width());
  EXPECT_GT(width_after_four_inserts(60), kFirst.width());
}

TEST(Traffic, SlicesAreOfIdsOnlyWhileTheTimeStandsStill) {
  constexpr Slices kOfIds{{7, 0, 0}, 10};
  const Traffic traffic(kOfIds, 0, 0);
  EXPECT_EQ(traffic.plan(kOfIds, {kTimeInNanoseconds / kRoundTrip, kRoundTrip}, nullptr)->shift,
            64);
  EXPECT_LT(traffic.plan(kOfIds, {1e-3, kRoundTrip}, nullptr)->shift, 16);
}

TEST(Traffic, FrontNeverGoesBack) {
  Traffic traffic(kSlices, 60, 0);
  traffic.note(kSlices, {}, usage_of(1, 20), 1);
  EXPECT_TRUE(traffic.front() == offset_of(kSlices.key_of(60)));
}

TEST(Traffic, EbbsUnlessInsertsKeepComing) {
  Traffic traffic(kSlices, 0, 0);
  EXPECT_FALSE(traffic.has_ebbed(kRoundTrip, kRoundTrip));
  EXPECT_TRUE(traffic.has_ebbed(kSecond, kRoundTrip));
  traffic.note(kSlices, {}, usage_of(1, 1), kSecond);
  EXPECT_TRUE(traffic.has_ebbed(kSecond, kRoundTrip));
  traffic.note(kSlices, usage_of(1, 1), usage_of(1, 1 + tuning::kFewestInsertsWhileBusy), kSecond);
  EXPECT_FALSE(traffic.has_ebbed(kSecond, kRoundTrip));
}

TEST(Traffic, HasTimeToSpareOnlyWhileTheEndIsFar) {
  constexpr Slices kLong{{7, 0, 0}, 64 + 22};  // Half a second.
  const Traffic traffic(kLong, 0, 0);
  EXPECT_GT(traffic.time_to_spare(kLong, 0, kTempo), 0);
  EXPECT_LT(traffic.time_to_spare(kLong, kSecond / 2, kTempo), 0);
  EXPECT_LT(traffic.time_to_spare(kSlices, 0, kTempo), 0);
}

// Users choose the keys, so the speed may be anything.
TEST(Traffic, PlansStayInBoundsAtAnySpeed) {
  for (int log = -40; log <= 128; ++log) {
    for (const uint8_t shift : {0, 64, int{Slices::kGreatestShift}}) {
      const Tempo tempo{std::ldexp(1, log), kRoundTrip};
      const Slices last{{7, 0, 0}, shift};
      for (const uint32_t every : {1, 4, 100}) {
        const Traffic traffic = traffic_after(last, usage_of(every, 119), tempo);
        EXPECT_LT(std::abs(traffic.time_to_spare(last, 0, tempo)), 100 * kSecond);
        const Slices next = traffic.plan(last, tempo, nullptr).value();
        EXPECT_LE(next.shift, Slices::kGreatestShift);
        EXPECT_TRUE(next.covers(last.end()));
      }
    }
  }
}

}  // namespace
}  // namespace farlist
