// Rule R25: a home in which nothing was ever claimed is not lost with its machines.
#include "sim/story.h"

namespace farlist::sim {
namespace {

// Two machines join, get a home that the era's word does not count yet, and die for good.
class UnusedHome : public testing::Test {
 protected:
  UnusedHome() {
    for (const size_t machine : {4, 5}) world_.add_node(machine);
    Caller& maker = story_.new_puppet();
    story_.run(maker, maker.process().engine().balancer().grow(/*needs_every_node=*/true));
    const Placement at = world_.record(home_).at;
    EXPECT_GE(std::min(story_.machine(at.primary), story_.machine(at.mirror)), 4U);
    for (const Site site : {at.primary, at.mirror}) story_.kill(site);
  }

  void repair_for_a_while() {
    for (int tries = 0; tries < 500; ++tries) {
      mender_.process().engine().memory().repair().start(home_);
      world_.timeline().wake(mender_.process(), 0);
      world_.timeline().run_for(10 * kMillisecond);
    }
  }

  Story story_{{10}, {.machines = 4, .pages_per_home = 0, .standbys = true}};
  World& world_ = story_.world();
  const HomeId home_ = world_.homes();
  Caller& mender_ = story_.new_puppet();
};

TEST_F(UnusedHome, R25_WaitsForRoom) {
  story_.take_spares([] { return FenceKey::reserved(99, 2, 0); });
  repair_for_a_while();
  ASSERT_FALSE(world_.record(home_).at.lost());
  const NodeId first = world_.add_node(6).info.id;
  repair_for_a_while();
  EXPECT_EQ(world_.record(home_).at.primary.node, first);
  world_.add_node(7);
  repair_for_a_while();
  EXPECT_TRUE(world_.sound(home_));
}

TEST_F(UnusedHome, R25_TakesARegionThatAFailedTryHasReservedForIt) {
  story_.take_spares([this] { return FenceKey::reserved(home_, 2, 0); });
  repair_for_a_while();
  EXPECT_TRUE(world_.sound(home_));
}

TEST_F(UnusedHome, R25_WaitsForTheErasHome) {
  const Placement at = world_.record(0).at;
  const auto set_state = [&](Node::State state) {
    for (const Site site : {at.primary, at.mirror}) world_.set_state(story_.machine(site), state);
  };
  set_state(Node::kFrozen);
  repair_for_a_while();
  EXPECT_FALSE(world_.record(home_).at.lost());
  set_state(Node::kUp);
  for (const size_t machine : {4, 5}) world_.set_state(machine, Node::kUp);
  repair_for_a_while();
  EXPECT_TRUE(world_.sound(home_));
}

}  // namespace
}  // namespace farlist::sim
