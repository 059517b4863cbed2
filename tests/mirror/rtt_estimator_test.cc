#include "mirror/rtt_estimator.h"

#include <gtest/gtest.h>

namespace farlist {
namespace {

constexpr Nanos kOften = 250 * kMicrosecond;

// An estimator that by default hears a reply every millisecond.
class RttEstimatorTest : public testing::Test {
 protected:
  void hear(Nanos round_trip, Nanos duration = 10 * kSecond, Nanos spacing = kMillisecond) {
    for (const Nanos until = now_ + duration; now_ < until; now_ += spacing) {
      rtt_.replied(round_trip);
      rtt_.age(now_);
    }
  }

  RttEstimator rtt_;
  Nanos now_ = 0;
};

TEST_F(RttEstimatorTest, FollowsTheNetworkUpAndDown) {
  for (const Nanos round_trip : {5 * kMicrosecond, 100 * kMillisecond, 200 * kMicrosecond}) {
    hear(round_trip);
    EXPECT_NEAR(rtt_.round_trip(), round_trip, round_trip / 100.0);
    EXPECT_GT(rtt_.timeout(), 4 * round_trip);
  }
}

TEST_F(RttEstimatorTest, AFewSlowNodesDoNotSetTheRoundTripButASlowNetworkDoes) {
  constexpr Nanos kUsual = 12 * kMillisecond;
  constexpr Nanos kSlow = 120 * kMillisecond;
  for (int i = 0; i < 32; ++i) rtt_.sampled(i % 8 == 0 ? kSlow : kUsual);
  hear(kSlow);
  EXPECT_LT(rtt_.round_trip(), 2 * kUsual);
  EXPECT_GE(rtt_.timeout(), 4 * kSlow);

  for (int i = 0; i < 4; ++i) rtt_.sampled(kSlow);
  hear(kSlow);
  EXPECT_NEAR(rtt_.round_trip(), kSlow, kSlow / 100.0);
}

TEST_F(RttEstimatorTest, OneStallLengthensTheTimeoutForAWhileAndHardlyTheRoundTrip) {
  hear(10 * kMicrosecond);
  const Nanos usual_timeout = rtt_.timeout();
  rtt_.replied(50 * kMillisecond);
  EXPECT_LT(rtt_.round_trip(), 13 * kMicrosecond);
  hear(10 * kMicrosecond, 200 * kMillisecond);
  EXPECT_GT(rtt_.timeout(), 100 * kMillisecond);
  hear(10 * kMicrosecond);
  EXPECT_EQ(rtt_.timeout(), usual_timeout);
}

TEST_F(RttEstimatorTest, FalseSuspicionDoublesTheTimeout) {
  hear(10 * kMicrosecond);
  const Nanos before = rtt_.timeout();
  rtt_.suspected_wrongly();
  EXPECT_EQ(rtt_.timeout(), 2 * before);
}

TEST_F(RttEstimatorTest, HiccupsOfAQuickLinkLeaveTimeToFailOverWithin50Ms) {
  hear(400 * kMicrosecond, 10 * kSecond, kOften);
  rtt_.replied(12 * kMillisecond);
  EXPECT_LE(rtt_.timeout(), 20 * kMillisecond);
  EXPECT_EQ(rtt_.patience(), 48 * kMillisecond);
  rtt_.replied(100 * kMillisecond, /*silence=*/kMillisecond);  // The client itself was away.
  EXPECT_LE(rtt_.timeout(), 20 * kMillisecond);
}

TEST_F(RttEstimatorTest, SlimMarginsAreNotForJanitorsOrFewRepliesAndDoubleToo) {
  hear(400 * kMicrosecond);
  rtt_.replied(12 * kMillisecond);
  EXPECT_EQ(rtt_.timeout(), rtt_.patience());
  hear(400 * kMicrosecond, 10 * kSecond, kOften);
  rtt_.replied(12 * kMillisecond);
  ASSERT_LT(rtt_.timeout(), rtt_.patience());
  RttEstimator janitors = rtt_;
  janitors.never_be_hasty();
  EXPECT_EQ(janitors.timeout(), janitors.patience());
  const Nanos before = rtt_.timeout();
  rtt_.suspected_wrongly();
  EXPECT_EQ(rtt_.timeout(), 2 * before);
  hear(3 * kMillisecond, 10 * kSecond, kOften);
  EXPECT_EQ(rtt_.timeout(), rtt_.patience() - 30 * kMillisecond);
}

TEST_F(RttEstimatorTest, OnlyManyQuickRepliesShortenTheTimeoutBelowThePatience) {
  hear(10 * kMicrosecond);
  EXPECT_EQ(rtt_.timeout(), rtt_.patience());
  for (const Nanos until = now_ + kSecond; now_ < until; now_ += 10 * kMicrosecond) {
    rtt_.replied(10 * kMicrosecond);
    rtt_.age(now_);
  }
  EXPECT_LT(rtt_.timeout(), rtt_.patience());
  rtt_.never_be_hasty();
  EXPECT_EQ(rtt_.timeout(), rtt_.patience());
}

TEST_F(RttEstimatorTest, NoMeasurementMakesTheTimeoutUseless) {
  hear(0);
  EXPECT_GT(rtt_.round_trip(), 0);
  EXPECT_GE(rtt_.timeout(), 10 * kMillisecond);
  hear(60 * kSecond);
  rtt_.suspected_wrongly();
  EXPECT_LT(rtt_.timeout(), kSecond);
}

}  // namespace
}  // namespace farlist
