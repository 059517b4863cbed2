// R23, as a decision on what a node has seen. tests/system/test_restart.py has real signals.
#include "node/departure_rule.h"

#include <gtest/gtest.h>

namespace farlist {
namespace {

using Step = DepartureStep;
constexpr NodeId kNone = Site::kNowhere;

Placement home_on(NodeId primary, NodeId mirror, NodeId standby = kNone) {
  return {.epoch = 2, .primary = {primary}, .mirror = {mirror}, .standby = {standby}};
}

// What node 1 sees after it has announced itself, if each machine has one node and all is well.
DepartureView view_of(NodeId machines, const std::vector<Placement>& homes) {
  DepartureView view{.has_announced = true};
  for (NodeId id = 0; id < machines; ++id) {
    const NodeInfo record{
        .id = id, .machine = fmt::format("m{}", id), .regions = 8, .leaving = id == 1 ? 1U : 0U};
    view.nodes.push_back({record, true});
  }
  view.self = view.nodes[1].record;
  for (const Placement& at : homes) view.homes.push_back({at, true});
  return view;
}

Step patiently(const DepartureView& view) { return next_departure_step(view, Patience::kLeft); }
Step at_last(const DepartureView& view) { return next_departure_step(view, Patience::kUsedUp); }

TEST(Departure, R23_NobodyEndsBeforeItHasAnnouncedItself) {
  for (DepartureView view : {view_of(3, {home_on(0, 2)}), view_of(2, {home_on(0, 1)})}) {
    EXPECT_EQ(patiently(view).kind, Step::kEnd);
    view.has_announced = false;
    EXPECT_EQ(patiently(view).kind, Step::kAnnounce);
    EXPECT_EQ(at_last(view).kind, Step::kAnnounce);
  }
}

TEST(Departure, UnfoundedAndLostHomesNeedNobody) {
  DepartureView view = view_of(3, {home_on(1, kNone)});
  view.is_founded = false;
  EXPECT_EQ(patiently(view).kind, Step::kEnd);
  EXPECT_EQ(patiently(view_of(3, {home_on(kNone, kNone)})).kind, Step::kEnd);
}

TEST(Departure, KeepsTwoCopiesForAsLongAsItHopesForRoom) {
  DepartureView view = view_of(3, {home_on(0, 1), home_on(1, 2), home_on(0, 2)});
  EXPECT_EQ(patiently(view), (Step{Step::kAwaitMoves, 2}));
  EXPECT_EQ(at_last(view).kind, Step::kEnd);

  view = view_of(3, {home_on(0, 1)});
  view.nodes[2].record.ended = true;  // It may be restarting.
  EXPECT_EQ(patiently(view).kind, Step::kAwaitMoves);
  view.nodes[2].record.given_up = true;
  EXPECT_EQ(patiently(view).kind, Step::kEnd);
}

TEST(Departure, ANodeWithoutRegionsIsNoRoom) {
  DepartureView view = view_of(3, {home_on(0, 1)});
  view.nodes[2].record.regions = 0;
  EXPECT_EQ(patiently(view).kind, Step::kEnd);
}

TEST(Departure, LendsItsRoomToHomesThatLackACopy) {
  DepartureView view = view_of(3, {home_on(0, 1), home_on(0, 2), home_on(0, kNone)});
  view.nodes[2].answers = false;
  EXPECT_EQ(patiently(view), (Step{Step::kAwaitMirrors, 2}));
  EXPECT_TRUE(patiently(view).gives_way());
}

TEST(Departure, R23_NeverLeavesAHomeThatMightNotOutliveIt) {
  for (const Placement& at : {home_on(1, kNone), home_on(0, 2, 1)}) {
    EXPECT_EQ(at_last(view_of(3, {at})), (Step{Step::kAwaitPartners, 1}));
  }
  DepartureView view = view_of(3, {home_on(0, 1, 2)});
  view.homes[0].is_settled = false;
  EXPECT_EQ(at_last(view), (Step{Step::kAwaitPartners, 1}));

  view = view_of(3, {home_on(1, kNone)});
  view.homes[0].at.unproven = true;
  EXPECT_EQ(at_last(view), (Step{Step::kAwaitVerdict, 1}));
}

TEST(Departure, AFallbackMayGoButTheCopyThatServesMayNot) {
  Placement alone = home_on(0, kNone);
  alone.fallback.site = {1};
  EXPECT_EQ(at_last(view_of(2, {alone})).kind, Step::kEnd);
  std::swap(alone.primary, alone.fallback.site);
  EXPECT_EQ(at_last(view_of(2, {alone})).kind, Step::kAwaitPartners);
}

// Node 2 is to give way, but may have looked before this one announced itself.
TEST(Departure, R23_APartnerThatIsLeavingCountsForNothing) {
  DepartureView view = view_of(3, {home_on(1, 2)});
  view.nodes[2].record.leaving = 1;
  EXPECT_EQ(at_last(view), (Step{Step::kAwaitPartners, 1}));
}

TEST(Departure, MachinesTakeTurns) {
  const Step behind_first{.kind = Step::kAwaitTurn, .rival = 0};
  DepartureView view = view_of(4, {home_on(0, 2), home_on(1, 3)});
  view.nodes[0].record.leaving = 1;
  EXPECT_EQ(patiently(view), behind_first);

  view.nodes[0].record.machine = "m9";
  EXPECT_EQ(patiently(view).kind, Step::kAwaitMoves);
  view.has_announced = false;
  EXPECT_EQ(patiently(view), behind_first);
  view.nodes[0].record.machine = view.self.machine;
  EXPECT_EQ(patiently(view).kind, Step::kAnnounce);
}

TEST(Departure, ARivalThatIsSilentOrEmptyHasNoTurn) {
  DepartureView view = view_of(4, {home_on(1, 2, 0)});
  view.nodes[0].record.leaving = 1;
  view.nodes[0].answers = false;
  EXPECT_EQ(patiently(view).kind, Step::kAwaitMoves);
  view.nodes[0].answers = true;
  view.homes[0].at.standby = {};
  EXPECT_EQ(patiently(view).kind, Step::kAwaitMoves);
}

}  // namespace
}  // namespace farlist
