#include "mirror/pulse.h"

#include <gtest/gtest.h>

namespace farlist {
namespace {

constexpr Nanos kNear = 20 * kMicrosecond;

// How long it takes to find that the word stands still, or a second if that never happens.
Nanos time_until_stopped(uint64_t word, Nanos gap, Nanos round_trip) {
  PulseWatch watch;
  Nanos time = 0;
  for (watch.saw(word, gap, round_trip); !watch.has_stopped(round_trip) && time < kSecond;) {
    time += gap;
    watch.saw(word, gap, round_trip);
  }
  return time;
}

TEST(Pulse, StopsAfterTenMillisecondsOrOneLookOnASlowLink) {
  EXPECT_EQ(time_until_stopped(7, kMillisecond, kNear), 10 * kMillisecond);
  EXPECT_EQ(time_until_stopped(7, 80 * kMillisecond, 20 * kMillisecond), 80 * kMillisecond);
}

TEST(Pulse, OfARepairerThatHasDoneIsNotMissed) {
  EXPECT_EQ(time_until_stopped(0, kMillisecond, kNear), kSecond);
}

TEST(Pulse, IsNotMissedForOneStallOfTheWaiter) {
  PulseWatch watch;
  watch.saw(7, kMillisecond, kNear);
  watch.saw(7, kSecond, kNear);
  EXPECT_FALSE(watch.has_stopped(kNear));
}

TEST(Pulse, EachBeatBeginsTheWaitAnew) {
  PulseWatch watch;
  for (Nanos now = 0; now < kSecond; now += kMillisecond) {
    watch.saw(PulseWatch::beat_at(now - now % (8 * kMillisecond)), kMillisecond, kNear);
    ASSERT_FALSE(watch.has_stopped(kNear));
  }
}

}  // namespace
}  // namespace farlist
