// The simulator's own instruments: that a seed replays, and that the checker can say no.
#include <gtest/gtest.h>

#include "sim/linearizability.h"
#include "sim/schedule.h"

namespace farlist::sim {
namespace {

Step inserts(Moment began, Moment ended, uint64_t value) { return {began, ended, kNothing, value}; }
Step cancels(Moment began, Moment ended) { return {began, ended, kAnyValue, kNothing}; }
Step finds(Moment began, Moment ended, uint64_t value) { return {began, ended, value}; }
Step walks(Moment began, Moment ended, uint64_t value) {
  return {.began = began, .ended = ended, .before = value, .settles = false};
}
Step perhaps(Step step) {
  step.certain = false;
  return step;
}
bool explained(std::initializer_list<Step> steps) { return !find_unexplained(steps); }

TEST(Schedule, ReplaysExactly) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    EXPECT_TRUE(run_schedule(seed) == run_schedule(seed)) << "seed " << seed;
  }
}

TEST(Linearizability, OverlappingCallsTakeEffectInEitherOrder) {
  EXPECT_TRUE(explained({inserts(1, 4, 7), finds(2, 3, kNothing)}));
  EXPECT_TRUE(explained({inserts(1, 4, 7), finds(2, 3, 7)}));
  EXPECT_TRUE(explained({cancels(1, 6), inserts(2, 3, 7), inserts(4, 5, 8), finds(7, 8, 8)}));
}

TEST(Linearizability, JudgesHundredsOfOpenCalls) {
  std::vector<Step> steps;
  for (Moment began = 1; began <= 300; ++began)
    steps.push_back(finds(began, 400 + began, kNothing));
  steps.push_back(inserts(310, 320, 7));
  EXPECT_FALSE(find_unexplained(steps));
  steps.push_back(finds(330, 340, kNothing));
  EXPECT_TRUE(find_unexplained(steps));
}

// If each were tried at every place, this would not end.
TEST(Linearizability, TakesManyUpdatesThatChangeNothing) {
  std::vector<Step> steps;
  for (Moment began = 1; began <= 60; ++began)
    steps.push_back({.began = began, .ended = 100 + began, .before = kNothing, .after = kNothing});
  steps.push_back(inserts(70, 80, 7));
  EXPECT_FALSE(find_unexplained(steps));
  steps.push_back({.began = 81, .ended = 82, .before = kNothing, .after = kNothing});
  EXPECT_TRUE(find_unexplained(steps));
}

TEST(Linearizability, ObjectsToWrongAnswers) {
  EXPECT_FALSE(explained({inserts(1, 2, 7), walks(3, 4, kNothing)}));
  EXPECT_FALSE(explained({inserts(1, 2, 7), finds(3, 4, 8)}));
  EXPECT_FALSE(explained({inserts(1, 3, 7), inserts(2, 4, 8)}));
  EXPECT_FALSE(explained({inserts(1, 2, 7), cancels(3, 5), cancels(4, 6)}));
  EXPECT_FALSE(explained({inserts(1, 6, 7), walks(2, 3, 7), walks(4, 5, kNothing)}));
}

TEST(Linearizability, CallInDoubtTakesEffectLateOrNeverButOnce) {
  const Step doubt = perhaps(inserts(1, 2, 7));
  EXPECT_TRUE(explained({doubt, finds(3, 4, kNothing)}));
  EXPECT_TRUE(explained({doubt, walks(3, 4, kNothing), walks(5, 6, 7)}));
  EXPECT_FALSE(explained({doubt, walks(3, 4, 7), cancels(5, 6), walks(7, 8, 7)}));
}

TEST(Linearizability, AbsentIsFinalOnceTheDoubtfulCallsMessagesHaveLanded) {
  EXPECT_FALSE(explained({perhaps(inserts(1, 2, 7)), finds(3, 4, kNothing), walks(6, 7, 7)}));
  EXPECT_TRUE(explained({perhaps(inserts(1, 5, 7)), finds(3, 4, kNothing), walks(6, 7, 7)}));
}

}  // namespace
}  // namespace farlist::sim
