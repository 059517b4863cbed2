// The rules of the gate (fabric/gate.h) and of the lease (membership/lease.h).
#include "membership/fate.h"
#include "sim/witnesses/story.h"

namespace farlist::witnesses {
namespace {

constexpr Host kClone = Cluster::kCloneHosts;  // Of machine 0.
constexpr Host kOtherClient = Cluster::kClientHost + 1;

// Gives a snapshot of node 0 that lacks a write.
const Node& outdated_snapshot(Story& story) {
  const Node& snapshot = story.snapshot(0);
  EXPECT_TRUE(story.answers(0));
  story.run_for(2 * Lease::kBeatPeriod);
  return snapshot;
}

// Node 0 then needs nobody for its replies (L8), so only the lease and the challenges stop it.
void leave_one_machine(Story& story) {
  for (const NodeId id : {2, 1}) {
    story.set_state(id, Is::kVanished);
    ASSERT_TRUE(story.retires(id, EtcdIs::kTrusted));
    story.run_for(2 * kSecond);
  }
}

// Runs the story with three machines, and with the last of them.
void with_and_without_witnesses(const std::function<void(Story&)>& tell) {
  for (const bool is_alone : {false, true}) {
    SCOPED_TRACE(is_alone ? "the last machine" : "three machines");
    Story story({.machines = 3});
    if (is_alone) leave_one_machine(story);
    tell(story);
  }
}

TEST(Gate, G1_NodeWithOnlyItsDeputyStopsAnsweringABusyClient) {
  Story story({.machines = 3});
  story.trade_busily(0);
  story.set_state(2, Is::kPaused);
  story.run_for(kSecond);
  story.network.cut({only(0), kEtcd});
  story.run_for(Lease::kLength - kSecond);
  EXPECT_TRUE(story.trades_within(100 * kMillisecond));
  story.run_for(kSecond);
  EXPECT_FALSE(story.trades_within(3 * kSecond));
}

TEST(Gate, G2_RestoredNodeAnswersNoNewClient) {
  with_and_without_witnesses([](Story& story) {
    const Node& snapshot = outdated_snapshot(story);
    story.isolate(0, kClients);
    EXPECT_TRUE(story.restore(snapshot).gate().is_open());
    EXPECT_FALSE(story.answers(0));
  });
}

TEST(Gate, G2_RestoredNodeAnswersNoClientWhoseConnectionWasIdle) {
  with_and_without_witnesses([](Story& story) {
    story.trade(story.node(0).info(), kOtherClient, [] { return 700 * kMillisecond; });
    ASSERT_TRUE(story.trades_within(kSecond));
    const Node& snapshot = outdated_snapshot(story);
    story.isolate(0, kClients);
    story.restore(snapshot);
    EXPECT_FALSE(story.trades_within(500 * kMillisecond));
    EXPECT_GT(story.tally[Rare::kStaleCopyAsked], 0);
  });
}

TEST(Gate, G2_VotesFromBeforeAChallengeDoNotAnswerIt) {
  with_and_without_witnesses([](Story& story) {
    story.run_until_a_beat_is_sent(0);
    if (story.node(0).lease().has_deputies()) {
      story.run_until([&] { return story.node(0).has_an_answered_visit(); });
    }
    story.set_state(0, Is::kFrozen);
    ASSERT_TRUE(story.retires(0, EtcdIs::kTrusted));
    const auto swapped = story.swap(story.node(0).info());
    story.run_for(100 * kMillisecond);
    story.isolate(0, kClients);
    story.set_state(0, Is::kRunning);
    EXPECT_EQ(story.await(swapped), false);
  });
}

TEST(Gate, G2_WaitForOneChallengeDoesNotLeadToTheNext) {
  // Only one that comes late is sure to wait for a first challenge.
  for (const bool comes_late : {false, true}) {
    Story story({.machines = 3});
    if (!comes_late) story.trade_busily(0);
    story.etcd.slowness = 80 * kMillisecond;
    story.set_state(2, Is::kPaused);
    if (comes_late) {
      story.run_for(kSecond);
      story.trade_busily(0);
    }
    story.run_for(5 * kSecond);
    const uint64_t before = story.swaps_answered();
    story.run_for(kSecond);
    EXPECT_GT(story.swaps_answered() - before, 30U);
  }
}

TEST(Gate, G3_MessageWaitsUntilTheWitnessesAreBack) {
  Story story({.machines = 3});
  const Cut cut = story.isolate(0, kClients);
  const auto swapped = story.swap(story.node(0).info());
  EXPECT_EQ(story.await(swapped, 500 * kMillisecond), std::nullopt);
  story.network.mend(cut);
  EXPECT_EQ(story.await(swapped), true);
}

TEST(Gate, G4_NodesWhoseLeasesHaveAllRunOutVoteForEachOther) {
  Story story({.machines = 3});
  for (NodeId id = 0; id < 3; ++id) story.set_state(id, Is::kPaused);
  story.run_for(2 * Lease::kLength);
  for (NodeId id = 0; id < 3; ++id) story.set_state(id, Is::kRunning);
  demand_recovery(story, 2 * kSecond);
}

// Node 0 cannot reach the old disk, so only the fences in its ledger tell.
TEST(Gate, G6_RetiredNodesMeetTheirFencesInTheHeirOfTheirWitness) {
  Story story({.machines = 3});
  for (const NodeId id : {1, 2}) story.set_state(id, Is::kPaused);
  const State& old = story.etcd.state();
  for (const NodeId id : {1, 2}) ASSERT_TRUE(story.retires(id, EtcdIs::kTrusted));
  for (int restarts = 0; restarts < 2; ++restarts) {
    story.stop(0);
    story.start(0);
    story.run_for(3 * kSecond);
  }
  story.network.cut({only(0), kEtcd});
  story.etcd.put_back(old);
  for (const NodeId id : {1, 2}) story.set_state(id, Is::kRunning);
  story.run_for(3 * kSecond);
  EXPECT_FALSE(story.answers(1));
  EXPECT_TRUE(story.node(1).lease().is_outrun());
}

TEST(Lease, L1_SoundClusterOnlyLogsBeatsInEtcdAndNeedsNone) {
  Story story({.machines = 4, .extra_nodes = 3});
  const size_t writes = story.etcd.states().size();
  const size_t logged = story.etcd.logged_beats();
  story.trade(story.node(0).info(), kOtherClient, [] { return 300 * kMillisecond; });
  story.run_for(10 * kSecond);
  EXPECT_EQ(story.etcd.states().size(), writes);
  EXPECT_LE(story.etcd.logged_beats() - logged, 6 * story.nodes());
  story.etcd.health = Etcd::Health::kSilent;
  story.run_for(2 * Lease::kLength);
  EXPECT_TRUE(story.answers(1));
}

TEST(Lease, L1_HalfOfTheWitnessesAreAQuorumOnlyWithTheRecord) {
  Story story({.machines = 3});
  story.set_state(2, Is::kPaused);
  EXPECT_TRUE(story.answers(0));
  story.etcd.health = Etcd::Health::kRefusesWrites;
  story.run_for(2 * Lease::kBeatPeriod);
  EXPECT_FALSE(story.answers(0));
}

TEST(Lease, L1_TwinsThatHaveAWitnessEachMeetInTheRecord) {
  Story story({.machines = 5});
  const Node& snapshot = story.snapshot(0);
  story.network.cut({only(0), only(3) | only(4)});
  story.run_for(kSecond);
  EXPECT_TRUE(story.answers(0));
  story.network.cut({only(kClone), only(1) | only(2)});
  // The clone's own ledger is its third seat on the council.
  story.clone(snapshot, only(kOtherClient));
  story.set_state(0, Is::kPaused);
  story.run_for(300 * kMillisecond);
  EXPECT_FALSE(story.answers(0, kOtherClient));
  EXPECT_TRUE(story.clone_of(0)->lease().is_outrun());
}

TEST(Lease, L2_CloneStopsForGoodAndTheOriginalGoesOn) {
  Story story({.machines = 3});
  const Node& clone = story.clone(outdated_snapshot(story), only(kOtherClient));
  EXPECT_FALSE(story.answers(0, kOtherClient));
  EXPECT_TRUE(clone.lease().is_outrun());
  EXPECT_TRUE(story.answers(0));
}

TEST(Lease, L2_RestoredNodeDoesNotCatchUpWhileItIsCutOff) {
  Story story({.machines = 3});
  const Node& snapshot = outdated_snapshot(story);
  const Cut cut = story.isolate(0, 0);
  const Node& restored = story.restore(snapshot);
  story.run_for(3 * kSecond);
  story.network.mend(cut);
  EXPECT_FALSE(story.answers(0));
  EXPECT_TRUE(restored.lease().is_outrun());
}

// Nobody trades, so no notch can tell, and etcd is out of reach.
TEST(Lease, L2_BeatsAloneStopACopyThatWasCutOffForAWhile) {
  Story story({.machines = 3});
  const Node& snapshot = story.snapshot(0);
  story.run_for(kSecond);
  story.network.cut({only(0), kEtcd});
  const Cut cut = story.isolate(0, 0);
  const Node& restored = story.restore(snapshot);
  story.run_for(3 * kSecond);
  story.network.mend(cut);
  story.run_for(2 * kSecond);
  EXPECT_TRUE(restored.lease().is_outrun());
}

TEST(Lease, L2_CopyDoesNotMakeTheSameBeatAgain) {
  // Only one that is cut off is sure to make its beat before it sees the original's.
  for (const bool is_cut_off : {false, true}) {
    Story story({.machines = 3});
    story.run_until_a_beat_is_sent(0);
    story.run_for(10 * kMillisecond);
    const Node& snapshot = story.snapshot(0);
    story.run_for(Lease::kBeatPeriod);
    const Node& restored = story.restore(snapshot);
    if (is_cut_off) {
      const Cut cut = story.isolate(0, 0);
      story.run_for(Lease::kBeatPeriod);
      story.network.mend(cut);
      story.run_for(kSecond);
    }
    story.run_for(kSecond);
    EXPECT_TRUE(restored.lease().is_outrun());
  }
}

TEST(Lease, L2_OnlyOneOfTwoTwinsWithTheSameCountGoesOn) {
  Story story({.machines = 4});
  story.run_until_a_beat_is_sent(0);
  story.run_for(10 * kMillisecond);
  const Node& clone = story.clone(story.snapshot(0), 0);
  story.run_for(kSecond);
  EXPECT_TRUE(clone.lease().is_outrun() || story.node(0).lease().is_outrun());
}

TEST(Lease, L3_LateVotesDoNotLengthenTheLease) {
  Story story({.machines = 3});
  story.trade_busily(0);
  const Cut replies{kMachines | kEtcd, only(0), Cut::kPackets};
  story.run_until_a_beat_is_sent(0);
  story.network.cut(replies);
  story.run_for(kMillisecond);
  story.network.cut({only(0), kMachines | kEtcd, Cut::kPackets});
  const auto retired = story.retire(0);
  story.run_for(750 * kMillisecond);
  story.network.mend(replies);
  ASSERT_TRUE(story.await(retired)->has_value());
  EXPECT_FALSE(story.trades_within(kSecond));
}

TEST(Lease, L3_LateVoteOfTheRecordDoesNotLengthenTheLease) {
  Story story({.machines = 3});
  leave_one_machine(story);
  story.run_until([&] { return story.node(0).has_an_answered_visit(); });
  story.set_state(0, Is::kPaused);
  story.run_for(Lease::kLength);
  story.isolate(0, kClients);
  story.set_state(0, Is::kRunning);
  story.run_for(kSecond);
  EXPECT_FALSE(story.node(0).gate().is_open());
}

TEST(Lease, L4_FenceOutlastsTheLeaseOfANodeWithASlowClock) {
  with_and_without_witnesses([](Story& story) {
    story.node(0).set_clock_rate(92);
    story.trade_busily(0);
    story.isolate(0, kClients);
    ASSERT_TRUE(story.retires(0, EtcdIs::kTrusted));
    EXPECT_FALSE(story.trades_within(kSecond));
  });
}

// The steps of `retire` before the fence would hide a wait that is too short.
TEST(Lease, L4_FenceOutlastsALeaseThatWasJustRenewedByASlowClock) {
  Story story({.machines = 3});
  story.node(0).set_clock_rate(92);
  story.network.cut({only(0), kEtcd});
  const auto cut_off = [&]() -> Answer<void> {
    story.isolate(0, kClients);
    return {};
  };
  const auto fenced = story.run_once(Cluster::kOperatorHost, [&](Process& process) {
    return fence(*story.open_directory(process, Heed::kObjections), *story.open_ledgers(process),
                 story.node(0).info(), cut_off, EtcdIs::kTrusted)
        .has_value();
  });
  ASSERT_EQ(story.await(fenced), true);
  EXPECT_FALSE(story.node(0).gate().is_open());
}

// Node 0 is paused. Its retirement has found it so, and now stalls for ten seconds.
auto stalled_retirement(Story& story) {
  story.set_state(0, Is::kPaused);
  story.run_for(kSecond);
  const auto has_judged = std::make_shared<bool>();
  story.check_grounds = [has_judged] {
    *has_judged = true;
    Fiber::sleep(10 * kSecond);
    return Answer<void>();
  };
  auto retired = story.retire(0);
  story.run_until([&] { return *has_judged; });
  return retired;
}

TEST(Lease, L10_NodeThatHasWokenFoilsAStalledFence) {
  Story story({.machines = 5});
  const auto retired = stalled_retirement(story);
  story.set_state(0, Is::kRunning);
  story.run_for(kSecond);
  EXPECT_TRUE(story.answers(0));
  EXPECT_FALSE(story.await(retired)->has_value());
  EXPECT_TRUE(story.answers(0));
}

TEST(Lease, L10_NodeThatCannotFoilAStalledFenceDoesNotServe) {
  Story story({.machines = 5});
  const auto retired = stalled_retirement(story);
  story.network.cut({only(0), kEtcd});
  story.set_state(0, Is::kRunning);
  story.run_for(kSecond);
  EXPECT_FALSE(story.answers(0));
  EXPECT_TRUE(story.await(retired)->has_value());
}

TEST(Lease, L4_FenceStopsANodeThatHasAllItsWitnessesButNoEtcd) {
  Story story({.machines = 3});
  story.network.cut({only(0), kEtcd});
  ASSERT_TRUE(story.retires(0));
  EXPECT_FALSE(story.answers(0));
}

TEST(Lease, L4_FenceStopsANodeThatHasTheOtherWitnessAndEtcd) {
  Story story({.machines = 3});
  story.network.cut({only(0) | only(2), only(1) | kOperator});
  story.run_for(kSecond);
  ASSERT_TRUE(story.answers(0));
  story.set_state(0, Is::kPaused);  // Or it would keep renewing its record.
  ASSERT_TRUE(story.retires(0, EtcdIs::kTrusted));
  story.set_state(0, Is::kRunning);
  EXPECT_FALSE(story.answers(0));
}

TEST(Lease, L4_FenceThatReachesTooFewWitnessesChangesNothing) {
  Story story({.machines = 4});
  story.isolate(Cluster::kOperatorHost, only(1) | kEtcd);
  EXPECT_FALSE(story.retires(0, EtcdIs::kTrusted));
  story.set_state(2, Is::kPaused);
  EXPECT_TRUE(story.answers(0));
}

// Node 0 cannot call node 1, and so never meets its fence there.
TEST(Lease, L4_FenceDoesNotCountOnARetiredPartner) {
  Story story({.machines = 2});
  story.network.cut({kMachines, kEtcd});
  story.network.cut({only(0), kOperator});
  story.network.cut({only(0), only(1), Cut::kCalls});
  ASSERT_TRUE(story.retires(0, EtcdIs::kTrusted));
  EXPECT_FALSE(story.retires(1, EtcdIs::kTrusted));
  EXPECT_TRUE(story.answers(1));
}

// The three have their own witnesses outside the island, so their fences never reach it.
TEST(Lease, L4_FenceDoesNotCountOnRetiredWitnessesOnAnIsland) {
  Story story({.machines = 8});
  story.seat(0, 0x1E);
  for (const NodeId id : {1, 2, 3}) story.seat(id, 0xF0);
  story.network.cut({0x0F, ~(0x0F | kClients)});
  for (const NodeId id : {1, 2, 3}) ASSERT_TRUE(story.retires(id, EtcdIs::kTrusted));
  EXPECT_FALSE(story.retires(0, EtcdIs::kTrusted));
  EXPECT_TRUE(story.answers(0));
}

TEST(Lease, L4_FenceDoesWithoutWitnessesOnlyIfTheProcessIsSaidToHaveEnded) {
  Story story({.machines = 4});
  story.set_state(3, Is::kPaused);
  for (const NodeId id : {0, 1}) {
    story.run_for(5 * kSecond);
    story.reboot(id);
  }
  story.run_for(5 * kSecond);
  EXPECT_FALSE(story.retires(3, EtcdIs::kTrusted));
  ASSERT_TRUE(story.retires(3, EtcdIs::kInDoubt, ProcessIs::kEnded));
  story.set_state(3, Is::kRunning);
  EXPECT_FALSE(story.answers(3));
}

TEST(Lease, L4_LastMachineServesOnceAllOthersAreSaidToHaveEnded) {
  for (const NodeId machines : {4, 5, 8}) {
    Story story({.machines = machines});
    for (NodeId id = 1; id < machines; ++id) story.set_state(id, Is::kVanished);
    for (NodeId id = 1; id < machines; ++id) {
      EXPECT_TRUE(story.retires(id, EtcdIs::kTrusted, ProcessIs::kEnded));
    }
    story.run_for(10 * kSecond);
    EXPECT_TRUE(story.answers(0));
  }
}

TEST(Lease, L4_FenceWaitsForWitnessesWhoseHeirsWouldVote) {
  Story story({.machines = 4});
  story.set_state(3, Is::kPaused);
  story.network.cut({only(3), kEtcd | only(2)});
  story.run_for(5 * kSecond);
  for (const NodeId id : {0, 1}) story.stop(id);
  EXPECT_FALSE(story.retires(3, EtcdIs::kTrusted));
  for (const NodeId id : {0, 1}) story.start(id);
  story.run_for(3 * kSecond);
  ASSERT_TRUE(story.retires(3));
  story.set_state(3, Is::kRunning);
  story.run_for(2 * kSecond);
  EXPECT_FALSE(story.answers(3));
}

TEST(Lease, L5_NewWitnessesAloneAreNoQuorum) {
  Story story({.machines = 7});
  const Hosts old = story.hosts_of(story.node(0).lease().witnesses());
  story.network.cut({only(0), old});
  story.node(0).wish_for(story.seats_on(0x7E & ~old));
  story.run_for(kSecond);
  EXPECT_FALSE(story.answers(0));
}

TEST(Lease, L5_OldWitnessesAloneAreNoQuorumOnceTheRecordMayNameTheNew) {
  Story story({.machines = 7});
  const Hosts next = 0x7E & ~story.hosts_of(story.node(0).lease().witnesses());
  story.node(0).wish_for(story.seats_on(next));
  story.run_until([&, before = &story.etcd.state()] { return &story.etcd.state() != before; });
  story.network.cut({only(0), next | kEtcd});
  ASSERT_TRUE(story.retires(0));
  EXPECT_FALSE(story.answers(0));
}

// A fence would otherwise go to witnesses that the node no longer asks.
TEST(Lease, L5_CopyFromTheMidstOfAChangeDoesNotPutTheOldWitnessesBack) {
  Story story({.machines = 7});
  const auto recorded = [&] {
    const auto read = [&](Process& process) {
      return Term::of(*story.open_directory(process), story.node(0).info()).value().witnesses;
    };
    return story.hosts_of(story.await(story.run_once(Cluster::kOperatorHost, read)).value());
  };
  const Hosts next = 0x7E & ~recorded();
  const Seats old = story.node(0).lease().witnesses();
  const Cut cut{only(0), story.hosts_of({old[0], old[1]})};
  story.run_until_a_beat_is_sent(0);
  story.run_for(10 * kMillisecond);
  story.network.cut(cut);  // So that the change's beat needs the record.
  story.node(0).wish_for(story.seats_on(next));
  story.swap(story.node(0).info());  // A client that waits has the record asked within the beat.
  story.run_until([&] { return story.node(0).is_visiting(); });
  const Node& snapshot = story.snapshot(0);
  story.run_until([&] { return story.hosts_of(story.node(0).lease().witnesses()) == next; });
  story.set_state(0, Is::kPaused);
  story.clone(snapshot, 0);
  story.run_until([&] { return !story.clone_of(0)->is_visiting(); });
  story.clone_of(0)->become(Is::kPaused);
  EXPECT_EQ(recorded(), next);
}

TEST(Lease, L6_LastOfTwoMachinesServesOnlyOnceTheOtherHasEnded) {
  Story story({.machines = 2});
  story.set_state(1, Is::kVanished);
  EXPECT_FALSE(story.answers(0));
  EXPECT_FALSE(story.quorums().are_whole());
  ASSERT_TRUE(story.retires(1, EtcdIs::kTrusted));
  story.run_for(2 * kSecond);
  EXPECT_TRUE(story.answers(0));
}

TEST(Fate, EndOfATwinDoesNotPassForTheNodes) {
  Story story({.machines = 3});
  Node& clone = story.clone(outdated_snapshot(story), 0);
  clone.become(Is::kEnded);
  EXPECT_EQ(story.await(story.record_end(clone)), false);
  story.set_state(0, Is::kEnded);
  EXPECT_EQ(story.await(story.record_end(story.node(0))), true);
}

TEST(Fate, EndOfATwinIsRefusedByTheRecordIfItsWitnessIsBehind) {
  Story story({.machines = 3});
  const Node& snapshot = story.snapshot(0);
  story.network.cut({only(0), only(2)});
  story.run_for(kSecond);
  story.network.cut({only(kClone), only(1)});
  Node& clone = story.clone(snapshot, 0);
  clone.become(Is::kEnded);
  EXPECT_EQ(story.await(story.record_end(clone)), false);
}

TEST(Fate, FenceOfAnHeirThatDiedStopsTheOriginalAndLeavesTheProofToTheNext) {
  Story story({.machines = 3});
  Node& outdated = story.clone(outdated_snapshot(story), 0);
  outdated.become(Is::kEnded);
  story.set_state(0, Is::kPaused);
  Node& twin = story.clone(story.snapshot(0), 0);
  twin.become(Is::kEnded);
  const auto confirm = [&](Process& heir) { return Node::confirm_end(story, heir, twin); };
  ASSERT_EQ(story.await(story.run_once(kClone, confirm)), true);
  story.network.cut({only(0), kEtcd});
  story.set_state(0, Is::kRunning);
  EXPECT_FALSE(story.answers(0));
  EXPECT_EQ(story.await(story.record_end(outdated)), false);
  EXPECT_EQ(story.await(story.record_end(twin)), true);
}

}  // namespace
}  // namespace farlist::witnesses
