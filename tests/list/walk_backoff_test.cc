#include "list/walk/walk_backoff.h"

#include <gtest/gtest.h>

namespace farlist {
namespace {

constexpr Nanos kLong = 3 * kMillisecond;
constexpr Nanos kLongestWait = 500 * kMillisecond;

// Waits from `now` on, while every look takes `look`. Gives how long it has slept.
Nanos slept(WalkBackoff& backoff, Nanos now, Nanos look) {
  Random random(1);
  const WalkBackoff::Wait wait{.began = now, .until = now + kLongestWait};
  while (const std::optional<Nanos> sleep = backoff.after_look(wait, now, look, random)) {
    now += *sleep;
  }
  return now - wait.began;
}

TEST(WalkBackoff, LooksOnlyAfterSlowRoundTripsOnACrowdedCore) {
  WalkBackoff backoff;
  EXPECT_FALSE(backoff.should_look());
  backoff.note_attempt(4 * kLong, 4, /*crowded=*/false);
  EXPECT_FALSE(backoff.should_look());
  backoff.note_attempt(kLong, 40, /*crowded=*/true);
  EXPECT_FALSE(backoff.should_look());
  backoff.note_attempt(4 * kLong, 4, /*crowded=*/true);
  EXPECT_TRUE(backoff.should_look());
}

TEST(WalkBackoff, SleepsOnlyOnABusyCoreAndNoLongerThanItMay) {
  WalkBackoff backoff;
  EXPECT_EQ(slept(backoff, 0, 2 * WalkBackoff::kLook), 0);
  EXPECT_EQ(slept(backoff, 0, kLong), kLongestWait);
}

TEST(WalkBackoff, WalkersThatGaveUpAtDifferentTimesTryAgainTogether) {
  for (const Nanos start : {Nanos{0}, 2 * kSecond}) {
    WalkBackoff backoff;
    for (Nanos i = 0; i < 3; ++i) {
      EXPECT_EQ(slept(backoff, start + i * kLongestWait, kLong), kLongestWait);
    }
    EXPECT_EQ(slept(backoff, 4 * kSecond - 1, kLong), 0);
    EXPECT_EQ(slept(backoff, 4 * kSecond, kLong), kLongestWait);
  }
}

}  // namespace
}  // namespace farlist
