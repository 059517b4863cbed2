#include "disk/restart.h"

#include <gtest/gtest.h>

#include "disk/desk.h"

namespace farlist::disk {
namespace {

using Change = std::function<void(Applicant&, Evidence&)>;

Restart decide_after(const Change& change, Standing standing = Standing::kCurrent) {
  Applicant applicant{11, 2, "rack 1", Desk::kShape};
  Evidence evidence{true, Anchor{.shape = Desk::kShape, .label = Desk::label()}, false, standing};
  change(applicant, evidence);
  return decide_restart(applicant, evidence);
}

TEST(Restart, SoundLogOfTheSameNodeGoesByItsStanding) {
  const Change none = [](auto&, auto&) {};
  EXPECT_EQ(decide_after(none), Restart::kResume);
  EXPECT_EQ(decide_after([](auto& applicant, auto&) { applicant.node.reset(); }), Restart::kResume);
  EXPECT_EQ(decide_after(none, Standing::kUnknown), Restart::kWait);
  EXPECT_EQ(decide_after(none, Standing::kOutrun), Restart::kEmptyForAge);
  EXPECT_EQ(decide_after(none, Standing::kSuperseded), Restart::kEmptyForASuccessor);
  EXPECT_EQ(decide_after(none, Standing::kRetired), Restart::kEmptyForRetirement);
}

TEST(Restart, W17_OptionsThatContradictTheLabelAreRefusedUntilTheLogIsLetGo) {
  const std::vector<std::tuple<Change, Restart, Restart>> cases{
      {[](auto& self, auto&) { self.cluster = 12; }, Restart::kRefuseAnotherCluster,
       Restart::kRefuseAnotherCluster},
      {[](auto& self, auto&) { self.node = 3; }, Restart::kRefuseAnotherNode,
       Restart::kEmptyForAnotherNode},
      {[](auto& self, auto&) { self.machine = "rack"; }, Restart::kRefuseAnotherNode,
       Restart::kEmptyForAnotherNode},
      {[](auto& self, auto&) { --self.shape.regions; }, Restart::kRefuseLessMemory,
       Restart::kEmptyForOtherMemory}};
  for (const auto& one : cases) {
    const Change& change = std::get<0>(one);
    const auto and_let_go = [&](Applicant& self, Evidence& found) {
      change(self, found);
      found.is_let_go = true;
    };
    EXPECT_EQ(decide_after(change), std::get<1>(one));
    EXPECT_EQ(decide_after(change, Standing::kUnknown), std::get<1>(one));
    EXPECT_EQ(decide_after(and_let_go), std::get<2>(one));
  }
}

TEST(Restart, AnyOtherStartsEmptyWithoutAWait) {
  const std::vector<std::pair<Change, Restart>> cases{
      {[](auto&, auto& found) { found = {}; }, Restart::kEmptyForNoLog},
      {[](auto&, auto& found) { found.anchor.reset(); }, Restart::kEmptyForDamage},
      {[](auto&, auto& found) { found.has_bad_group = true; }, Restart::kEmptyForDamage},
      {[](auto& self, auto&) { ++self.shape.regions; }, Restart::kEmptyForOtherMemory}};
  for (const auto& [change, restart] : cases) {
    EXPECT_EQ(decide_after(change), restart);
    EXPECT_EQ(decide_after(change, Standing::kUnknown), restart);
  }
}

}  // namespace
}  // namespace farlist::disk
