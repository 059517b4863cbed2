// Homes that are filling hold up neither each other nor the rest of the upkeep (U4).
#include "sim/story.h"

namespace farlist::sim {
namespace {

// Five machines have all the homes, and no janitor has come yet.
class ManyFills : public testing::Test {
 protected:
  static constexpr uint32_t kRegions = 192;

  // Fails over from `dropped` each home that has its other copy on `kept`.
  std::set<HomeId> fail_over(NodeId dropped, NodeId kept) {
    Caller& client = story_.new_puppet();
    Memory& memory = client.process().engine().memory();
    std::set<HomeId> homes;
    for (HomeId home = 0; home < world_.homes(); ++home) {
      const Route record = memory.homes().record(home);
      if (std::set{record.at.primary.node, record.at.mirror.node} != std::set{dropped, kept}) {
        continue;
      }
      const Copy copy = record.at.primary.node == kept ? record.primary() : record.mirror();
      EXPECT_TRUE(story_.run(client, memory.failover().fail_over(record, copy)));
      homes.insert(home);
    }
    client.process().crash();
    return homes;
  }
  // It knows of every failover, as if it had been there.
  void add_janitor() {
    Engine& janitor = story_.new_client().process().engine();
    janitor.become_janitor();
    for (HomeId home = 0; home < world_.homes(); ++home) {
      janitor.memory().homes().learn(world_.route(home));
    }
  }
  void wait(Nanos time) { world_.timeline().run_for(time); }
  // Of homes that can do without one of the first two machines.
  size_t copies_on(NodeId node) {
    return std::ranges::count_if(world_.registry().placements(), [&](const Placement& at) {
      return (at.primary.node == node || at.mirror.node == node) && !(at.needs(0) && at.needs(1));
    });
  }

  const std::array<NodeShape, 5> nodes_{
      {{0, kRegions}, {1, kRegions}, {2, kRegions}, {3, kRegions}, {4, kRegions}}};
  Story story_{{10}, {.pages_per_home = 0, .standbys = true, .nodes = nodes_}};
  World& world_ = story_.world();
};

// Two machines hang while the homes that they share are filling.
class StuckFills : public ManyFills {
 protected:
  StuckFills() {
    for (HomeId home = 0; home < world_.homes(); ++home) {
      const Placement at = world_.record(home).at;
      if (at.needs(0) && at.needs(1)) waiting_.insert(home);
    }
    for (size_t machine = 5; machine < 9; ++machine) world_.add_node(machine, kRegions);
    add_janitor();
    for (const size_t machine : {0, 1}) world_.set_state(machine, Node::kFrozen);
    wait(20 * kSecond);
  }
  ~StuckFills() override {
    for (const size_t machine : {0, 1}) world_.set_state(machine, Node::kUp);
    wait(5 * kSecond);
  }

  const std::set<HomeId> stuck_ = fail_over(0, 1);
  std::set<HomeId> waiting_;  // Those, and the homes that are unproven.
};

TEST_F(StuckFills, U4_OtherHomesGetStandbys) {
  ASSERT_GT(stuck_.size(), 16U);  // As many as once stopped the upkeep.
  for (HomeId home = 0; home < world_.homes(); ++home) {
    EXPECT_EQ(world_.safe(home) && world_.has_standby(home), !waiting_.contains(home)) << home;
  }
}

TEST_F(StuckFills, U4_NodeIsDrained) {
  NodeInfo& drained = world_.network().nodes()[3].info;
  ASSERT_NE(copies_on(drained.id), 0U);
  drained.draining = true;
  ++drained.revision;
  wait(10 * kSecond);
  EXPECT_EQ(copies_on(drained.id), 0U);
}

TEST_F(StuckFills, U4_NewMachineGetsItsShare) {
  const NodeId added = world_.add_node(9, kRegions).info.id;
  wait(20 * kSecond);
  EXPECT_GT(copies_on(added), copies_on(3) / 2);
}

TEST_F(ManyFills, U4_NoFillWaitsForTheDirectory) {
  const std::set<HomeId> filling = fail_over(0, 1);
  add_janitor();
  world_.registry().refuses_proposals = true;
  wait(3 * kSecond);
  for (const HomeId home : filling) {
    EXPECT_NE(world_.words(world_.record(home).at.standby).back(), kBlank) << home;
  }
  world_.registry().refuses_proposals = false;
  wait(3 * kSecond);
  EXPECT_TRUE(world_.shows_all_mirrored());
}

// A janitor plans a move, and meanwhile fills the standby for the copy that was to leave.
TEST_F(ManyFills, B9_MoveIsNotRecordedOnTheStrengthOfARivalsFill) {
  Caller& janitor = story_.new_puppet();
  Memory& memory = janitor.process().engine().memory();
  const HomeId home = *fail_over(0, 1).begin();
  const Route planned = memory.homes().record(home);
  memory.homes().learn(world_.route(home));
  ASSERT_TRUE(story_.run(janitor, memory.failover().fill(home)));

  const Site leaving = planned.at.primary.node == 1 ? planned.at.primary : planned.at.mirror;
  EXPECT_FALSE(story_.run(janitor, memory.failover().move_to_standby(planned, leaving, {})));
  EXPECT_EQ(world_.record(home).at.epoch, planned.at.epoch);
  story_.await_tidiness();
}

}  // namespace
}  // namespace farlist::sim
