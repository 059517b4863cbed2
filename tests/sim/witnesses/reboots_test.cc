// What becomes of the council when ledgers are lost (membership/vouchers.h and testimony.h).
#include "directory/records.h"
#include "membership/fate.h"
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

TEST(Reboots, AnyNumberOfMachinesComeBackUnaidedWithTheirVotes) {
  for (const NodeId machines : {2, 3, 4, 5}) {
    for (NodeId rebooted = 1; rebooted <= machines; ++rebooted) {
      SCOPED_TRACE(fmt::format("{} of {}", rebooted, machines));
      Story story({.machines = machines, .keeps_votes = true});
      for (NodeId id = 0; id < rebooted; ++id) story.reboot(id);
      story.run_for(20 * kSecond);
      for (NodeId id = 0; id < machines; ++id) EXPECT_TRUE(story.answers(id));
    }
  }
}

TEST(Reboots, OldDiskGivesNoVote) {
  Story story({.machines = 2, .keeps_votes = true});
  const Node& old_disk = story.snapshot(1);
  story.run_for(kSecond);
  story.reboot(1);
  story.give_old_votes(old_disk);
  story.run_for(30 * kSecond);
  EXPECT_FALSE(story.node(1).has_joined());
}

// If more lose them, too few witnesses are left for a fence (lease_test.cc).
TEST(Reboots, V2_MachinesComeBackWithoutVotesBesideAMajorityOrOnTheOperatorsWord) {
  for (const NodeId machines : {2, 3, 4, 5}) {
    for (NodeId rebooted = 1; 2 * rebooted <= machines + 1; ++rebooted) {
      SCOPED_TRACE(fmt::format("{} of {}", rebooted, machines));
      Story story({.machines = machines});
      for (NodeId id = 0; id < rebooted; ++id) story.reboot(id);
      story.run_for(30 * kSecond);
      if (2 * rebooted >= machines) {
        for (NodeId id = 0; id < rebooted; ++id) EXPECT_FALSE(story.node(id).has_joined());
        EXPECT_FALSE(story.retires(0));
        for (NodeId id = 0; id < rebooted; ++id) EXPECT_TRUE(story.retires(id, EtcdIs::kTrusted));
        story.run_for(10 * kSecond);
      }
      for (NodeId id = 0; id < machines; ++id) EXPECT_TRUE(story.answers(id));
    }
  }
}

TEST(Reboots, V2_EtcdThatGoesBackWithinSecondsIsRefused) {
  for (const Nanos gap : {Nanos{0}, 2 * kSecond, 6 * kSecond}) {
    Story story({.machines = 3});
    EXPECT_EQ(story.raised_epoch(), 1);
    story.set_state(2, Is::kPaused);
    story.network.cut({only(2), only(0) | only(1) | only(Cluster::kClientHost + 1)});
    const State& old = story.etcd.state();
    EXPECT_EQ(story.raised_epoch(Cluster::kClientHost + 1), 2);
    for (const NodeId id : {0, 1}) story.set_state(id, Is::kVanished);
    story.run_for(gap);
    story.etcd.put_back(old);
    story.set_state(2, Is::kRunning);
    for (const NodeId id : {0, 1}) EXPECT_FALSE(story.retires(id));
    EXPECT_EQ(story.epoch(), 0);
  }
}

// What the operator's word costs is the limit that journal/forgetting.md proves.
TEST(Reboots, V2_RetirementThatAnOldEtcdCouldUndoTakesTheOperatorsWord) {
  Story story({.machines = 3});
  story.network.cut({only(0) | only(2), only(1) | kOperator});
  story.run_for(kSecond);
  for (const NodeId id : {0, 2}) story.set_state(id, Is::kPaused);
  story.run_for(100 * kMillisecond);
  EXPECT_FALSE(story.retires(0));
  for (const NodeId id : {0, 2}) story.set_state(id, Is::kRunning);
  story.run_for(2 * kSecond);
  EXPECT_TRUE(story.answers(0));

  for (const NodeId id : {0, 2}) story.set_state(id, Is::kPaused);
  EXPECT_TRUE(story.retires(0, EtcdIs::kTrusted));
  for (const NodeId id : {0, 2}) story.set_state(id, Is::kRunning);
  story.run_for(2 * kSecond);
  EXPECT_FALSE(story.answers(0));
}

// Each would otherwise have a majority with the other's victim, and one machine would be left.
TEST(Reboots, V2_TwoRetirementsAtOnceDoNotAddUpToAMajority) {
  Story story({.machines = 3});
  const auto first = story.retire(0);
  const auto second = story.retire(1);
  const bool has_first = story.await(first)->has_value();
  EXPECT_FALSE(story.await(second)->has_value() && has_first);
}

// It may be given up at any moment, by somebody who has stalled after asking.
TEST(Reboots, V2_FencedSeatIsNoPartOfAMajority) {
  Story story({.machines = 3});
  story.await(story.run_once(Cluster::kOperatorHost, [&](Process& process) {
    const Stage::Directory directory = story.open_directory(process, Heed::kObjections);
    const std::unique_ptr<Ledgers> ledgers = story.open_ledgers(process);
    EXPECT_TRUE(check_majority_without(*directory, *ledgers, 0));
    const Term term = Term::of(*directory, story.node(1).info()).value();
    EXPECT_TRUE(stop_renewals(directory->store(), *ledgers, 1, term));
    EXPECT_FALSE(check_majority_without(*directory, *ledgers, 0));
    return true;
  }));
}

// The third goes on alone meanwhile, and is then lost.
TEST(Reboots, V4_HeirsOfAStoppedMajorityDoNotVouchForAnOldEtcd) {
  for (const NodeId ends_in_backup : {0, 1, 2}) {
    for (const bool third_reboots : {false, true}) {
      Story story({.machines = 3, .keeps_votes = true});
      EXPECT_EQ(story.raised_epoch(), 1);
      const State* old = &story.etcd.state();
      for (const NodeId id : {0, 1}) {
        story.stop(id);
        if (id < ends_in_backup) old = &story.etcd.state();
      }
      EXPECT_EQ(story.raised_epoch(), 2);
      story.set_state(2, Is::kVanished);
      story.etcd.put_back(*old);
      if (third_reboots) story.start(2);
      for (const NodeId id : {0, 1}) story.start(id);
      story.run_for(20 * kSecond);
      EXPECT_EQ(story.epoch(), 0);
    }
  }
}

TEST(Reboots, V4_HeirsOfAStoppedMajorityGoOnOnceTheThirdWakesOrIsRetired) {
  for (const bool wakes : {false, true}) {
    Story story({.machines = 3});
    for (const NodeId id : {0, 1}) story.stop(id);
    story.set_state(2, Is::kPaused);
    for (const NodeId id : {0, 1}) story.start(id);
    story.run_for(5 * kSecond);
    if (wakes) story.set_state(2, Is::kRunning);
    if (!wakes) {
      for (const NodeId id : {0, 1, 2}) EXPECT_TRUE(story.retires(id, EtcdIs::kTrusted));
    }
    story.run_for(10 * kSecond);
    for (const NodeId id : {0, 1}) EXPECT_TRUE(story.answers(id));
  }
}

// The third has made a council of its own. The heirs never see a write count, so they disown
// nothing.
TEST(Reboots, V5_HeirsThatHaveLostTheirSeatsDoNotVouchForTheirOldCouncil) {
  Story story({.machines = 3});
  EXPECT_EQ(story.raised_epoch(), 1);
  for (const NodeId id : {0, 1}) story.stop(id);
  const State& old = story.etcd.state();
  story.run_until([&] { return story.council().members().size() == 1; });
  EXPECT_EQ(story.raised_epoch(), 2);
  story.set_state(2, Is::kVanished);
  for (const NodeId id : {0, 1}) story.start(id);
  story.run_until([&] { return story.node(0).has_joined() && story.node(1).has_joined(); });
  story.etcd.put_back(old);
  story.run_for(5 * kSecond);
  EXPECT_EQ(story.epoch(), 0);
}

// The second node of the third machine has no seat. It comes back, and its testimony lets the
// others pass for crashed.
void stop_two_machines_and_put_etcd_back(size_t ends_in_backup,
                                         const std::function<void(Story&, NodeId)>& stop) {
  Story story({.machines = 3, .extra_nodes = 3, .keeps_votes = true});
  EXPECT_EQ(story.raised_epoch(), 1);
  const auto has_seat = [&](NodeId id) {
    return includes(story.council().seats, story.node(id).info().ledger);
  };
  std::vector<NodeId> stopped{0, 1, 3, 4};
  std::ranges::stable_partition(stopped, std::not_fn(has_seat));
  const NodeId without_seat = has_seat(2) ? 5 : 2;
  const std::array circle{stopped[2], stopped[3], without_seat};
  for (const NodeId id : circle) {
    Seats others;
    for (const NodeId other : circle) {
      if (other != id) others.push_back(Seat::of(story.node(other).info()));
    }
    story.node(id).wish_for(others);
    story.run_for(kSecond);
  }
  const State* old = nullptr;
  for (size_t i = 0; i < stopped.size(); ++i) {
    if (i == ends_in_backup) old = &story.etcd.state();
    stop(story, stopped[i]);
  }
  EXPECT_EQ(story.raised_epoch(), 2);
  for (const NodeId id : {2, 5}) story.set_state(id, Is::kVanished);
  story.etcd.put_back(*old);
  story.start(without_seat);
  for (const NodeId id : stopped) story.start(id);
  story.run_for(40 * kSecond);
  if (story.timeline.failure()) return;  // The story reports that as it ends.
  EXPECT_EQ(story.epoch(), 0);
}

TEST(Reboots, V6_HeirsOfAStoppedMajorityDoNotVouchForAnEtcdThatLacksTheirEnds) {
  for (const size_t ends_in_backup : {0, 1, 2, 3}) {
    stop_two_machines_and_put_etcd_back(ends_in_backup, &Story::stop);
  }
}

TEST(Reboots, DISABLED_NodeThatIsKilledAsItRecordsItsEndMakesNoOldEtcdCount) {
  stop_two_machines_and_put_etcd_back(3, [](Story& story, NodeId id) {
    const auto is_its_record = [&](const auto& put) {
      return put.first.ends_with(records::node_key(id));
    };
    const State* const before = &story.etcd.state();
    story.node(id).stop();
    story.run_until([&] {
      const State& state = story.etcd.state();
      return &state != before && std::ranges::any_of(state.puts, is_its_record);
    });
    story.set_state(id, Is::kEnded);
  });
}

// It then counts as one that has crashed, and that has lost its ledger.
TEST(Reboots, NodeThatCouldNotRecordItsEndComesBackFromAReboot) {
  Story story({.machines = 3});
  const Cut cut = story.isolate(Etcd::kHost, 0);
  story.stop(0);
  story.network.mend(cut);
  story.reboot(0);
  story.run_for(30 * kSecond);
  for (NodeId id = 0; id < 3; ++id) EXPECT_TRUE(story.answers(id));
}

// That one may be serving beside the original of a copied disk.
TEST(Reboots, V2_HeirRetiresNobodyWhileAnotherSeatIsOnlySilent) {
  Story story({.machines = 3});
  story.set_state(1, Is::kPaused);
  story.reboot(0);
  story.run_for(60 * kSecond);
  EXPECT_FALSE(story.node(0).has_joined());
}

// Node 2 sleeps while the epoch is raised to 2. The others then lose their power, and etcd goes
// back.
void leave_a_stale_node(Story& story, Is sleep) {
  EXPECT_EQ(story.raised_epoch(), 1);
  story.run_for(2 * kSecond);
  story.set_state(2, sleep);
  const State& old = story.etcd.state();
  const Cut cut = story.isolate(2, 0);
  EXPECT_EQ(story.raised_epoch(), 2);
  story.run_for(4 * Lease::kLength);
  for (const NodeId id : {0, 1}) story.set_state(id, Is::kVanished);
  story.run_for(4 * Lease::kLength);
  story.etcd.put_back(old);
  story.network.mend(cut);
  story.set_state(2, Is::kRunning);
}

TEST(Reboots, V1_WaitingHeirKeepsEvenAnOperatorFromMakingAnOldEtcdCount) {
  for (const bool has_heir : {false, true}) {
    Story story({.machines = 3, .keeps_votes = true});
    leave_a_stale_node(story, Is::kPaused);
    if (has_heir) story.start(0);
    story.run_for(10 * kSecond);
    for (const NodeId id : {0, 1}) EXPECT_EQ(story.retires(id, EtcdIs::kTrusted), !has_heir);
    EXPECT_EQ(story.epoch(), has_heir ? 0 : 1);
  }
}

TEST(Reboots, VotesFromDisksRefuseAnOldEtcdBesideAStaleNode) {
  for (const Is sleep : {Is::kPaused, Is::kFrozen}) {
    Story story({.machines = 3, .keeps_votes = true});
    leave_a_stale_node(story, sleep);
    for (const NodeId id : {0, 1}) story.start(id);
    story.run_for(60 * kSecond);
    EXPECT_EQ(story.epoch(), 0);
  }
}

}  // namespace
}  // namespace farlist::witnesses
