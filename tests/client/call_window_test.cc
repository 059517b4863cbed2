#include "client/call_window.h"

#include <gtest/gtest.h>

namespace farlist {
namespace {

constexpr Nanos kQuick = 100 * kMicrosecond;

TEST(CallWindow, CrowdedCoreKeepsEnoughCallsForATurnButNotThousands) {
  CallWindow window(2 * kSecond, false);
  window.adjust(kQuick, 1);
  for (int i = 0; i < 100; ++i) window.adjust_on_crowded_core(75 * kMillisecond, window.size(), 0);
  EXPECT_EQ(window.size(), 64);
  for (int i = 0; i < 10; ++i) window.adjust(kQuick, window.size());
  EXPECT_GE(window.size(), 2048);
}

TEST(CallWindow, StaysLowAfterAttemptsHaveExpiredOnACrowdedCore) {
  CallWindow window(2 * kSecond, false);
  for (int i = 0; i < 10; ++i) window.adjust_on_crowded_core(kQuick, window.size(), window.size());
  for (int i = 0; i < 10; ++i) window.adjust(kQuick, window.size());
  EXPECT_LT(window.size(), 100);
}

// No attempt could end in time with such round trips, however long its call may go on trying.
TEST(CallWindow, ALongDeadlineDoesNotLetRoundTripsGrowWithoutLimit) {
  for (const bool between_machines : {false, true}) {
    CallWindow window(86'400 * kSecond, between_machines);
    window.adjust(kQuick, 1);
    for (int i = 0; i < 3; ++i) window.adjust(200 * kMillisecond, window.size());
    EXPECT_LT(window.size(), 2048);
  }
}

TEST(CallWindow, StaysAtItsFirstSizeAfterThousandsOfAttemptsHaveExpired) {
  CallWindow window(2 * kSecond, false);
  for (int i = 0; i < 4; ++i) window.adjust(kQuick, window.size());
  ASSERT_GT(window.size(), 30'000);
  for (int i = 0; i < 10; ++i) window.adjust(kQuick, window.size(), window.size() / 4);
  for (int i = 0; i < 10; ++i) window.adjust(kQuick, window.size());
  EXPECT_GE(window.size(), 2048);
  EXPECT_LT(window.size(), 2100);
}

// As happens to every client that has been idle.
TEST(CallWindow, IsNotCutForAFewCallsThatExpire) {
  CallWindow window(2 * kSecond, false);
  window.adjust_on_crowded_core(kQuick, 8, 8);
  EXPECT_GE(window.size(), 2048);
}

}  // namespace
}  // namespace farlist
