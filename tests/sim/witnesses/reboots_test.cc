// What becomes of the council when ledgers are lost (membership/vouchers.h and testimony.h).
#include "sim/witnesses/story.h"

namespace farlist::witnesses {
namespace {

// A successor serves the ledger that it has found only once the witnesses have confirmed the end,
// and those are waiting for the same.
TEST(Reboots, ThreeOfFourMachinesThatCrashTogetherComeBack) {
  const auto gets_on_after_crashes = [](NodeId nodes) {
    Story story({.machines = 4});
    for (NodeId id = 0; id < nodes; ++id) story.set_state(id, Is::kEnded);
    for (NodeId id = 0; id < nodes; ++id) story.start(id);
    story.run_for(10 * kSecond);
    return story.node(0).has_joined() || story.retires(0);
  };
  ASSERT_TRUE(gets_on_after_crashes(1));
  EXPECT_TRUE(gets_on_after_crashes(3)) << "the node can be neither started nor retired";
}

// A reboot leaves no proof that the last process has ended.
TEST(Reboots, TwoOfThreeMachinesThatRebootTogetherComeBack) {
  const auto answers_after_reboots = [](NodeId nodes) {
    Story story({.machines = 3});
    for (NodeId id = 0; id < nodes; ++id) story.reboot(id);
    story.run_for(20 * kSecond);
    return story.answers(2);
  };
  ASSERT_TRUE(answers_after_reboots(1));
  EXPECT_TRUE(answers_after_reboots(2)) << "a healthy node does not answer";
}

// Node 2 has slept through the write, and the two that know of it lose their memory.
TEST(Reboots, OldEtcdIsRefusedThoughAllWhoKnewBetterAreGone) {
  const auto is_believed = [](bool knowers_vanish) {
    Story story({.machines = 3});
    const uint32_t old_epoch = story.raised_epoch();
    story.run_for(kSecond);
    story.set_state(2, Is::kPaused);
    const State& old = story.etcd.state();
    story.network.cut({only(2), only(0) | only(1)});  // Or their last messages would tell it.
    EXPECT_GT(story.raised_epoch(), old_epoch);
    story.run_for(2 * Lease::kLength);
    for (const NodeId id : {0, 1})
      story.set_state(id, knowers_vanish ? Is::kVanished : Is::kRunning);
    story.etcd.put_back(old);
    story.run_for(2 * kSecond);
    story.set_state(2, Is::kRunning);
    for (const NodeId id : {0, 1}) story.retires(id);
    story.run_for(2 * kSecond);
    return story.epoch() == old_epoch;
  };
  ASSERT_FALSE(is_believed(false));
  EXPECT_FALSE(is_believed(true)) << "a client believes the old etcd";
}

TEST(Reboots, AllButOneOfFourOrFiveMachinesComeBack) {
  for (const NodeId last : {3, 4}) {
    Story story({.machines = last + 1U});
    for (NodeId id = 0; id < last; ++id) story.reboot(id);
    story.run_for(30 * kSecond);
    for (NodeId id = 0; id <= last; ++id) EXPECT_TRUE(story.answers(id));
  }
}

// That one may be serving beside the original of a copied disk.
TEST(Reboots, V3_HeirRetiresNobodyWhileAnotherSeatIsOnlySilent) {
  Story story({.machines = 3});
  story.set_state(1, Is::kPaused);
  story.reboot(0);
  story.run_for(60 * kSecond);
  EXPECT_FALSE(story.node(0).has_joined());
}

// Node 2 sleeps while the epoch is raised to 2. The others then lose their power, and etcd goes
// back. Gives what their disks held at the time of the backup.
std::array<std::optional<Memento>, 2> leave_a_stale_node(Story& story, Is sleep) {
  EXPECT_EQ(story.raised_epoch(), 1);
  story.run_for(2 * kSecond);
  story.set_state(2, sleep);
  const State& old = story.etcd.state();
  const std::array disks{story.node(0).memento(), story.node(1).memento()};
  const Cut cut = story.isolate(2, 0);
  EXPECT_EQ(story.raised_epoch(), 2);
  story.run_for(4 * Lease::kLength);
  for (const NodeId id : {0, 1}) story.set_state(id, Is::kVanished);
  story.run_for(4 * Lease::kLength);
  story.etcd.put_back(old);
  story.network.mend(cut);
  story.set_state(2, Is::kRunning);
  return disks;
}

TEST(Reboots, V1_WaitingHeirKeepsEvenAnOperatorFromMakingAnOldEtcdCount) {
  for (const bool has_heir : {false, true}) {
    Story story({.machines = 3});
    leave_a_stale_node(story, Is::kPaused);
    if (has_heir) story.start(0);
    story.run_for(10 * kSecond);
    for (const NodeId id : {0, 1}) EXPECT_EQ(story.retires(id, /*gives_up_data=*/true), !has_heir);
    EXPECT_EQ(story.epoch(), has_heir ? 0 : 1);
  }
}

TEST(Reboots, V2_NodeThatWasFrozenWithItsClocksDoesNotVouchForOldDisks) {
  for (const bool is_set_right : {false, true}) {
    Story story({.machines = 3});
    const auto disks = leave_a_stale_node(story, Is::kFrozen);
    if (is_set_right) story.node(2).set_time_of_day_right();
    for (const NodeId id : {0, 1}) {
      story.start(id);
      story.node(id).find_on_disk(disks.at(id));
    }
    story.run_for(60 * kSecond);
    EXPECT_FALSE(story.retires(0));
    EXPECT_EQ(story.epoch(), 0);
  }
}

}  // namespace
}  // namespace farlist::witnesses
