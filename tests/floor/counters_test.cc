#include "floor/report/counters.h"

#include <memory>

#include <gtest/gtest.h>

namespace farlist::floor {
namespace {

TEST(Histogram, AQuantileErrsUpwardsByOneBucketAtMost) {
  for (uint64_t value = 1; value < (1ULL << 39); value = value * 9 / 8 + 1) {
    Histogram histogram;
    histogram.add(value);
    histogram.add(1ULL << 39);
    EXPECT_GE(histogram.quantile(0.5), value);
    EXPECT_LE(histogram.quantile(0.5), value + value / 64);
  }
}

class Accounting : public testing::Test {
 protected:
  void count(Nanos due, Nanos done, bool acked = true) {
    counters_->count({Update::kInsert, due, done, acked}, schedule_, fault_window_);
  }

  Schedule schedule_ = Schedule::of(0, 100, 900);
  FaultWindow fault_window_;
  std::unique_ptr<UpdateCounters> counters_ = std::make_unique<UpdateCounters>();
};

TEST_F(Accounting, AWaitCountsByWhenItWasDueAndAnAcknowledgementByWhenItCame) {
  count(50, 150);
  EXPECT_EQ(counters_->acked, 1U);
  EXPECT_EQ(counters_->waits().count, 0U);
  count(950, 5000);
  EXPECT_EQ(counters_->acked, 1U);
  EXPECT_EQ(counters_->waits().max, 4050U);
}

TEST_F(Accounting, AnErrorWaitedTheWholeDeadline) {
  count(200, 201, false);
  EXPECT_EQ(counters_->errors, 1U);
  EXPECT_EQ(counters_->waits().max, kDeadline);
}

TEST_F(Accounting, FailuresAreToldApartByPhaseAndKind) {
  count(50, 150, false);
  count(60, 70);
  counters_->count({Update::kTake, 200, 201, false}, schedule_, fault_window_);
  count(1000, 1001, false);
  const auto both = std::make_unique<UpdateCounters>();
  both->count_failure(Phase::kFilling, Update::kInsert);
  both->merge(*counters_);
  using ByKind = std::array<uint64_t, kUpdateNames.size()>;
  EXPECT_EQ(both->failures, (std::array{ByKind{1}, ByKind{1}, ByKind{0, 1, 0, 1, 0, 1}}));
  EXPECT_EQ(both->errors, 1U);
}

TEST_F(Accounting, AnErrorThatTookLongerThanTheDeadlineCountsItsOwnTime) {
  count(200, 200 + 3 * kDeadline, false);
  EXPECT_EQ(counters_->waits().max, 3 * kDeadline);
}

TEST_F(Accounting, AWalkWaitsFromWhenItWasDueAndLastsFromWhenItBegan) {
  WalkCounters walks;
  walks.count({.due = 50, .began = 60, .done = 800, .succeeded = true}, schedule_, fault_window_);
  EXPECT_EQ(walks.waits.count, 0U);
  walks.count({.due = 200, .began = 250, .done = 280, .succeeded = true}, schedule_, fault_window_);
  EXPECT_EQ(walks.waits.max, 80U);
  EXPECT_EQ(walks.durations.max, 30U);
  walks.count({.due = 300, .began = 300, .done = 301, .succeeded = false}, schedule_,
              fault_window_);
  EXPECT_EQ(walks.waits.max, kDeadline);
}

TEST_F(Accounting, AFaultWindowLeavesOutWhatWasOpenOrDueAndAsLongAgain) {
  fault_window_.begin(300);
  fault_window_.end(400);
  count(290, 410);
  count(500, 510);
  EXPECT_EQ(counters_->waits().count, 0U);
  count(290, 299);
  count(501, 510);
  EXPECT_EQ(counters_->waits().count, 2U);
}

TEST_F(Accounting, AShortFaultInTheAftermathOfALongOneDoesNotCutItShort) {
  fault_window_.begin(300);
  fault_window_.end(500);
  fault_window_.begin(510);
  fault_window_.end(520);
  count(690, 695);
  EXPECT_EQ(counters_->waits().count, 0U);
  count(701, 705);
  EXPECT_EQ(counters_->waits().count, 1U);
}

}  // namespace
}  // namespace farlist::floor
