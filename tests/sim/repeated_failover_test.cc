// A first wrong suspicion cannot be avoided, but its repetition can (R9, B14).

#include "sim/story.h"

namespace farlist::sim {
namespace {

// A janitor, and a gateway that keeps looking at every home.
class RepeatedFailover : public testing::Test {
 protected:
  RepeatedFailover() {
    story_.new_client().process().engine().become_janitor();
    gateway_.process().spawn(keep_reading(gateway_.process().engine().memory()));
    timeline_.run_for(4 * kSecond);
  }

  static Task<> keep_reading(Memory& memory) {
    for (;;) {
      const Address word{static_cast<HomeId>(memory.random().below(memory.homes().count())),
                         header::kEra};
      const auto read = [&memory, word](Attempt attempt) { return memory.read(attempt, word); };
      std::ignore = co_await memory.try_once(Urgency::kNow, kTimeless, read);
      co_await memory.scheduler().sleep(5 * kMillisecond);
    }
  }

  uint64_t sum_of_epochs() {
    uint64_t sum = 0;
    for (const Placement& at : world_.registry().placements()) sum += at.epoch;
    return sum;
  }
  void expect_calm_for(Nanos time) {
    const uint64_t before = sum_of_epochs();
    timeline_.run_for(time);
    EXPECT_EQ(sum_of_epochs(), before);
    EXPECT_TRUE(world_.shows_all_mirrored());
  }
  // As if a neighbour took its core.
  void stall(size_t machine, Nanos time) {
    world_.set_state(machine, Node::kFrozen);
    timeline_.run_for(time);
    world_.set_state(machine, Node::kUp);
    timeline_.run_for(4 * kSecond);
  }
  Nanos time_until_suspected(size_t machine) {
    const uint64_t before = stats(gateway_).suspicions;
    const Nanos began = timeline_.now();
    world_.set_state(machine, Node::kFrozen);
    story_.run_until([&] { return stats(gateway_).suspicions != before; });
    return timeline_.now() - began;
  }

  Story story_{{10}, {.pages_per_home = 0, .standbys = true}};
  World& world_ = story_.world();
  Timeline& timeline_ = world_.timeline();
  Caller& gateway_ = story_.new_puppet();
};

TEST_F(RepeatedFailover, R9_GatewayThatIsCutOffFailsHomesOverOnlyAtFirst) {
  gateway_.process().mute = world_.nodes_of(0);
  timeline_.run_for(5 * kSecond);
  EXPECT_GT(stats(gateway_).repairs, 0U);
  expect_calm_for(50 * kSecond);
}

TEST_F(RepeatedFailover, R9_NorDoesOneThatIsCutOffFromTheDirectoryToo) {
  gateway_.process().mute = world_.nodes_of(0);
  gateway_.process().cut_from_directory = true;
  timeline_.run_for(5 * kSecond);
  expect_calm_for(50 * kSecond);
}

// A known issue.
TEST_F(RepeatedFailover, DISABLED_GatewayThatIsCutOffFailsNoHomeOver) {
  const uint64_t before = sum_of_epochs();
  timeline_.run_for(5 * kSecond);
  ASSERT_EQ(sum_of_epochs(), before);
  gateway_.process().mute = world_.nodes_of(0);
  timeline_.run_for(5 * kSecond);
  EXPECT_EQ(sum_of_epochs(), before) << "homes were failed over";
}

// The machine answers the roll call all along.
TEST_F(RepeatedFailover, R9_GatewayThatIsLeftAloneHelpsItselfInTheEnd) {
  gateway_.process().mute = world_.nodes_of(0);
  timeline_.run_for(5 * kSecond);
  for (Process& process : world_.processes()) {
    if (&process != &gateway_.process()) process.crash();
  }
  timeline_.run_for(65 * kSecond);
  for (HomeId home = 0; home < world_.homes(); ++home) {
    const Placement at = world_.route(home).at;
    EXPECT_TRUE(story_.machine(at.primary) != 0 && story_.machine(at.mirror) != 0);
  }
}

TEST_F(RepeatedFailover, B14_NodeThatStallsInBurstsIsFailedOverOnlyAtFirst) {
  for (int burst = 0; burst < 2; ++burst) stall(0, 300 * kMillisecond);
  const uint64_t before = sum_of_epochs();
  for (int burst = 0; burst < 20; ++burst) stall(0, 300 * kMillisecond);
  EXPECT_EQ(sum_of_epochs(), before);
}

// A known issue. The simulator, like TCP, cannot see that a silent node only lacks a core.
TEST_F(RepeatedFailover, DISABLED_FirstStallOfANodeFailsNoHomeOver) {
  const uint64_t before = stats(gateway_).repairs;
  stall(0, 300 * kMillisecond);
  EXPECT_EQ(stats(gateway_).repairs, before) << "homes were failed over";
}

TEST_F(RepeatedFailover, B14_StallOfOneNodeDoesNotExcuseAnother) {
  stall(0, 300 * kMillisecond);
  EXPECT_LT(time_until_suspected(1), 100 * kMillisecond);
}

TEST_F(RepeatedFailover, B14_StallsAreForgotten) {
  stall(0, 300 * kMillisecond);
  timeline_.run_for(60 * kSecond);
  EXPECT_LT(time_until_suspected(0), 100 * kMillisecond);
}

TEST_F(RepeatedFailover, B14_LongFreezeIsNoStall) {
  stall(0, 2 * kSecond);
  EXPECT_LT(time_until_suspected(0), 100 * kMillisecond);
}

}  // namespace
}  // namespace farlist::sim
