#include "client/alarm.h"

#include <gtest/gtest.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include "client/poll_pace.h"

namespace farlist {
namespace {

constexpr Nanos kHour = 3600 * kSecond;
constexpr int kPatienceMs = 120'000;

// The parameter is how the alarm is watched.
class AlarmTest : public testing::TestWithParam<uint32_t> {
 protected:
  void SetUp() override {
    epoll_event event{.events = GetParam()};
    ASSERT_EQ(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, alarm_->descriptor(), &event), 0);
  }
  bool wakes(int timeout_ms = 0) const {
    epoll_event event{};
    return epoll_wait(epoll_.get(), &event, 1, timeout_ms) == 1;
  }

  const Descriptor source_{eventfd(0, 0)};
  const Descriptor epoll_{epoll_create1(0)};
  const std::unique_ptr<Alarm> alarm_ = Alarm::create(source_.get()).value();
};

TEST_P(AlarmTest, RingsAtFirstAndIsQuietOnceSet) {
  EXPECT_TRUE(wakes());
  alarm_->set(kHour);
  EXPECT_FALSE(wakes());
  alarm_->ring();
  EXPECT_TRUE(wakes());
}

TEST_P(AlarmTest, I1_EachSettingWakesAnew) {
  for (const Nanos span : {Nanos{0}, Nanos{0}, Nanos{-1}, kMillisecond, kMillisecond, Nanos{0}}) {
    alarm_->set(span);
    EXPECT_TRUE(wakes(span <= 0 ? 0 : kPatienceMs));
  }
}

TEST_P(AlarmTest, ASoonerTimeReplacesALaterAndIsClearedOnceItHasPassed) {
  alarm_->set(kHour);
  alarm_->set(kMillisecond);
  EXPECT_TRUE(wakes(kPatienceMs));
  alarm_->set(kHour);
  EXPECT_FALSE(wakes());
}

TEST_P(AlarmTest, WakesForItsSource) {
  alarm_->set(kHour);
  eventfd_write(source_.get(), 1);
  EXPECT_TRUE(wakes());
}

INSTANTIATE_TEST_SUITE_P(ByLevelAndByEdge, AlarmTest, testing::Values(EPOLLIN, EPOLLIN | EPOLLET));

TEST(LongestSleep, IsNeverTakenForAnAbsence) {
  struct {
    Nanos now() const { return time; }
    Nanos time = kSecond;
  } clock;
  PollPace pace;
  pace.call_begins();
  for (int polls = 0; polls < 10; ++polls, clock.time += pace.longest_sleep()) {
    EXPECT_EQ(pace.arrive(clock.time), 0);
    pace.leave(clock);
  }
}

}  // namespace
}  // namespace farlist
