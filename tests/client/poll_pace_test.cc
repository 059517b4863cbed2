#include "client/poll_pace.h"

#include <gtest/gtest.h>

namespace farlist {
namespace {

constexpr Nanos kAbsence = 150 * kMillisecond;

class PollPaceTest : public testing::Test {
 public:
  Nanos now() const { return now_; }

 protected:
  // Returns how long the poll may stay.
  Nanos poll_after(Nanos away, Nanos lasting = kMicrosecond) {
    const Nanos stay = pace_.arrive(now_ += away);
    now_ += lasting;
    pace_.leave(*this);
    return stay;
  }
  void open_a_call() {
    pace_.call_begins();
    poll_after(0);
  }

  PollPace pace_;
  Nanos now_ = kSecond;
};

TEST_F(PollPaceTest, TheSecondAbsenceInARowIsAHabit) {
  open_a_call();
  EXPECT_EQ(poll_after(3600 * kSecond), 0);
  EXPECT_EQ(pace_.usual_absence(), 0);
  EXPECT_EQ(poll_after(kAbsence, /*lasting=*/kSecond), kAbsence / 10);
  EXPECT_EQ(pace_.usual_absence(), kAbsence);
  EXPECT_EQ(poll_after(3600 * kSecond), 20 * kMillisecond);
}

// Otherwise an attempt would have fewer round trips than a `create` needs.
TEST_F(PollPaceTest, ALoopOfThirtyTicksASecondGetsLongerTurnsToo) {
  open_a_call();
  poll_after(33 * kMillisecond);
  for (int i = 0; i < 10; ++i) EXPECT_EQ(poll_after(30 * kMillisecond), 3 * kMillisecond);
}

// A known issue. With a tick between its read and its CAS, an insert loses to any busy rival.
TEST_F(PollPaceTest, DISABLED_ALoopOfAHundredTicksASecondGetsLongerTurnsToo) {
  open_a_call();
  for (int i = 0; i < 100; ++i) poll_after(10 * kMillisecond);
  EXPECT_GT(poll_after(10 * kMillisecond), 0) << "each round trip takes a tick";
}

TEST_F(PollPaceTest, PollingForAWhileEndsTheHabit) {
  open_a_call();
  for (int i = 0; i < 3; ++i) poll_after(kAbsence);
  for (int i = 0; i < 100; ++i) EXPECT_EQ(poll_after(kMillisecond), 0);
  EXPECT_EQ(pace_.usual_absence(), 0);
  EXPECT_EQ(poll_after(kAbsence), 0);
}

TEST_F(PollPaceTest, AProcessThatKeepsBeingStoppedWithinItsPollsIsNotAbsent) {
  open_a_call();
  for (int i = 0; i < 10; ++i) {
    EXPECT_EQ(poll_after(kMicrosecond, kAbsence), 0);
    EXPECT_EQ(pace_.usual_absence(), 0);
  }
}

TEST_F(PollPaceTest, NorIsOneThatRestsBetweenItsCalls) {
  for (int i = 0; i < 10; ++i) {
    pace_.call_begins();
    EXPECT_EQ(poll_after(kAbsence), 0);
    EXPECT_EQ(pace_.usual_absence(), 0);
    pace_.call_ends();
    poll_after(kMicrosecond);
  }
}

}  // namespace
}  // namespace farlist
