#include "client/call_window.h"

#include <gtest/gtest.h>

namespace farlist {
namespace {

constexpr Nanos kQuick = 100 * kMicrosecond;

CallWindow::Sample full(const CallWindow& window, Nanos round_trip) {
  return {round_trip, window.size()};
}

TEST(CallWindow, CrowdedCoreKeepsEnoughCallsForATurnButNotThousands) {
  CallWindow window(2 * kSecond, false);
  window.adjust({kQuick, 1});
  for (int i = 0; i < 100; ++i) window.adjust({75 * kMillisecond, window.size(), 0, true});
  EXPECT_EQ(window.size(), 64);
  for (int i = 0; i < 10; ++i) window.adjust(full(window, kQuick));
  EXPECT_GE(window.size(), 2048);
}

TEST(CallWindow, StaysLowAfterAttemptsHaveExpiredOnACrowdedCore) {
  CallWindow window(2 * kSecond, false);
  for (int i = 0; i < 10; ++i) window.adjust({kQuick, window.size(), window.size(), true});
  for (int i = 0; i < 10; ++i) window.adjust(full(window, kQuick));
  EXPECT_LT(window.size(), 100);
}

// No attempt could end in time with such round trips, however long its call may go on trying.
TEST(CallWindow, ALongDeadlineDoesNotLetRoundTripsGrowWithoutLimit) {
  for (const bool between_machines : {false, true}) {
    CallWindow window(86'400 * kSecond, between_machines);
    window.adjust({kQuick, 1});
    for (int i = 0; i < 3; ++i) window.adjust(full(window, 200 * kMillisecond));
    EXPECT_LT(window.size(), 2048);
  }
}

TEST(CallWindow, StaysAtItsFirstSizeAfterThousandsOfAttemptsHaveExpired) {
  CallWindow window(2 * kSecond, false);
  for (int i = 0; i < 4; ++i) window.adjust(full(window, kQuick));
  ASSERT_GT(window.size(), 30'000);
  for (int i = 0; i < 10; ++i) window.adjust({kQuick, window.size(), window.size() / 4});
  for (int i = 0; i < 10; ++i) window.adjust(full(window, kQuick));
  EXPECT_GE(window.size(), 2048);
  EXPECT_LT(window.size(), 2100);
}

// As happens to every client that has been idle.
TEST(CallWindow, IsNotCutForAFewCallsThatExpire) {
  CallWindow window(2 * kSecond, false);
  window.adjust({kQuick, 8, 8, true});
  EXPECT_GE(window.size(), 2048);
}

TEST(CallWindow, SoonLearnsASlowerLinkHoweverFewCallsHaveBegun) {
  for (const size_t wanted : {1, 3, 50, 2000}) {
    CallWindow window(2 * kSecond, true);
    window.adjust({kQuick, 1});
    const auto adjust = [&] {
      window.adjust({150 * kMillisecond, std::min(wanted, window.size())});
    };
    for (int i = 0; i < 4; ++i) adjust();
    for (int i = 0; i < 100; ++i, adjust()) ASSERT_GE(window.size(), wanted);
  }
}

// Under jitter, round trips do become shorter as the window shrinks, so no cut would show it.
TEST(CallWindow, LearnsASlowerLinkAtRest) {
  CallWindow window(2 * kSecond, true);
  window.adjust({kQuick, 1});
  window.note_idle_link(20 * kMillisecond);
  window.adjust(full(window, 80 * kMillisecond));
  EXPECT_GE(window.size(), 2048);
}

// As on a virtual machine whose host takes half of its cores. Cuts would not make it any quicker.
TEST(CallWindow, IsNotCutOnASlowMachineOfASlowNetworkWhileCallsCanEndInTime) {
  CallWindow window(2 * kSecond, true);
  window.adjust({2 * kMillisecond, 1});
  for (int i = 0; i < 100; ++i) {
    window.adjust({(i % 2 == 0 ? 70 : 150) * kMillisecond, 1000});
    ASSERT_GE(window.size(), 2048);
  }
  window.adjust({400 * kMillisecond, 1000});
  EXPECT_LT(window.size(), 1000);
}

// A narrow link takes a millisecond for each call.
TEST(CallWindow, DoesNotTakeItsOwnQueueForASlowerLink) {
  CallWindow window(2 * kSecond, false);
  window.adjust({kQuick, 1});
  const auto adjust = [&] { window.adjust(full(window, window.size() * kMillisecond)); };
  for (int i = 0; i < 10; ++i) adjust();
  for (int i = 0; i < 1000; ++i, adjust()) ASSERT_LE(window.size(), 16);
}

}  // namespace
}  // namespace farlist
