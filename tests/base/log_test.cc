#include "base/log.h"

#include <gmock/gmock.h>

#include <latch>
#include <string>
#include <vector>

namespace farlist {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class LogTest : public testing::Test {
 protected:
  ~LogTest() override { set_log_sink(nullptr); }

  void listen(LogLevel least) {
    set_log_sink([this](const LogLine& line) { lines_.push_back(line.text); }, least);
  }

  const std::vector<std::string>& lines() {
    flush_log(1h);
    return lines_;
  }

  std::vector<std::string> lines_;
};

TEST_F(LogTest, TheSinkGetsTheLinesOfItsLevelAndAboveInOrder) {
  log::error("Before any sink.");
  listen(LogLevel::kWarning);
  log::info("Too low.");
  log::warn("{} {} {}", log::Duration{250'000}, log::Duration{12'340'000}, log::Duration{kSecond});
  log::error("Node {}.", 7);
  EXPECT_THAT(lines(), ElementsAre("250 us 12.3 ms 1.00 s", "Node 7."));
}

TEST_F(LogTest, ABlockedSinkDelaysNobodyAndLearnsHowManyLinesWereDropped) {
  std::latch entered(1);
  std::latch released(1);
  set_log_sink([&](const LogLine& line) {
    if (lines_.empty()) entered.count_down();
    released.wait();
    lines_.push_back(line.text);
  });
  log::info("The first.");
  entered.wait();
  for (int line = 0; line < 1024 + 5; ++line) log::info("{}", line);
  flush_log(1ms);
  released.count_down();
  ASSERT_EQ(lines().size(), 1 + 1024 + 1);
  EXPECT_EQ(lines().back(), "The log was too slow, and 5 lines were dropped.");
}

TEST_F(LogTest, ARateLimitLetsThroughOneLineInAPeriodAndCountsTheOthers) {
  listen(LogLevel::kInfo);
  log::RateLimit limit(3600 * kSecond);
  for (int line = 0; line < 3; ++line) log::warn(limit, "{}", line);
  EXPECT_THAT(lines(), ElementsAre("0"));
  uint64_t left_out = 0;
  EXPECT_TRUE(limit.admit(monotonic_now() + 3600 * kSecond, left_out));
  EXPECT_EQ(left_out, 2);
}

}  // namespace
}  // namespace farlist
