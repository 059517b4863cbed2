// Machines that are restored, cloned or frozen with their clocks. Most stories first run without
// their trigger.
#include "sim/witnesses/story.h"

namespace farlist::witnesses {
namespace {

constexpr Host kClientOfCopies = Cluster::kClientHost + 1;

// It is as good if the node does not answer.
uint64_t answers_that_lack_a_write(Story& story) {
  story.answers(0);
  return story.tally[Rare::kUnheardLoss];
}

// Snapshots of all nodes at one instant. That of node 0 lacks a write, and is ten seconds old.
std::vector<const Node*> old_snapshots(Story& story) {
  std::vector<const Node*> snapshots(story.nodes());
  for (NodeId id = 0; id < story.nodes(); ++id) snapshots[id] = &story.snapshot(id);
  EXPECT_TRUE(story.answers(0));
  story.run_for(10 * kSecond);
  return snapshots;
}

TEST(Copies, L7_RestoreWithinABeatUndoesNoWrite) {
  const auto restore_after = [](Nanos age) {
    Story story({.machines = 3});
    story.trade_busily(0);
    story.run_until_a_beat_is_sent(0);
    story.run_for(10 * kMillisecond);
    const Node& snapshot = story.snapshot(0);
    story.run_for(age);
    story.restore(snapshot);
    return answers_that_lack_a_write(story);
  };
  ASSERT_EQ(restore_after(2 * Lease::kBeatPeriod), 0U);
  EXPECT_EQ(restore_after(Lease::kBeatPeriod / 2), 0U) << "answers lack an acknowledged write";
}

// Its lease lasts for seconds, but it makes no beat that anybody hears of.
TEST(Copies, L7_RestoreOfANodeThatWasCutOffUndoesNoWrite) {
  const auto restore_after_reaching = [](Hosts reached) {
    Story story({.machines = 3});
    story.trade_busily(0);
    const Cut cut = story.isolate(0, reached);
    story.run_for(2 * Lease::kBeatPeriod);
    const Node& snapshot = story.snapshot(0);
    story.run_for(4 * kSecond);
    EXPECT_EQ(story.trades_within(100 * kMillisecond), reached == kAllHosts);
    story.restore(snapshot);
    story.network.mend(cut);
    return answers_that_lack_a_write(story);
  };
  ASSERT_EQ(restore_after_reaching(kAllHosts), 0U);
  EXPECT_EQ(restore_after_reaching(kClients), 0U) << "answers lack an acknowledged write";
}

// As when they share a host. etcd stays in the present.
TEST(Copies, L9_NodesThatAreRestoredTogetherGiveNoStaleAnswer) {
  const auto answers_after_restoring = [](NodeId nodes) {
    Story story({.machines = 3});
    const std::vector<const Node*> snapshots = old_snapshots(story);
    for (NodeId id = 0; id < nodes; ++id) story.restore(*snapshots[id]);
    story.run_for(2 * Lease::kLength);
    return story.answers(0);
  };
  ASSERT_FALSE(answers_after_restoring(1));
  EXPECT_FALSE(answers_after_restoring(3)) << "the node answers from its old memory";
}

// The clones find each other at the nodes' addresses, and the originals run on.
TEST(Copies, L9_NodeThatIsClonedWithItsWitnessesGivesNoStaleAnswer) {
  const auto answers_after_cloning = [](NodeId nodes) {
    Story story({.machines = 3});
    const std::vector<const Node*> snapshots = old_snapshots(story);
    const Hosts callers = (kMachines << Cluster::kCloneHosts) | only(kClientOfCopies);
    for (NodeId id = 0; id < nodes; ++id) story.clone(*snapshots[id], callers);
    story.run_for(2 * Lease::kLength);
    return story.answers(0, kClientOfCopies);
  };
  ASSERT_FALSE(answers_after_cloning(1));
  EXPECT_FALSE(answers_after_cloning(3)) << "the clone answers from its old memory";
}

// Two go back by less than etcd's log could tell, and the third reaches only one of them. That one
// has yet to exit, and its vote and the record would be a quorum for the other.
TEST(Copies, G13_NodeThatKnowsItselfOutrunVouchesForNoOther) {
  Story story({.machines = 3});
  const std::array snapshots{&story.snapshot(0), &story.snapshot(1)};
  ASSERT_TRUE(story.answers(0));
  story.run_for(3 * Lease::kBeatPeriod);
  story.set_state(0, Is::kVanished);
  story.isolate(0, ~only(2));
  story.run_for(10 * kMillisecond);
  const Node& witness = story.restore(*snapshots[1]);
  story.run_until([&] { return witness.lease().is_outrun(); });
  story.restore(*snapshots[0]);
  EXPECT_FALSE(story.answers(0));
}

// A copy's first routine look at the log comes too late for these clients.
TEST(Copies, L11_NodesThatAreRestoredTogetherAnswerNoNewConnection) {
  Story story({.machines = 3});
  story.trade_busily(0);
  const std::vector<const Node*> snapshots = old_snapshots(story);
  story.etcd.slowness = 50 * kMillisecond;
  for (const Node* snapshot : snapshots) story.restore(*snapshot);
  EXPECT_FALSE(story.answers(0));
  EXPECT_FALSE(story.trades_within(Lease::kLength));
}

TEST(Copies, L11_NewConnectionsSoonStopWaitingForASilentEtcd) {
  Story story({.machines = 3});
  const auto wait_for_an_answer = [&] {
    const Nanos began = story.timeline.now();
    EXPECT_TRUE(story.answers(0));
    return story.timeline.now() - began;
  };
  story.etcd.health = Etcd::Health::kSilent;
  EXPECT_LT(wait_for_an_answer(), 300 * kMillisecond);
  for (int second = 0; second < 60; ++second) {
    EXPECT_LT(wait_for_an_answer(), 50 * kMillisecond) << second;
    story.run_for(kSecond);
  }
}

TEST(Copies, L11_OnlyTheFirstConnectionWaitsForASlowEtcd) {
  Story story({.machines = 3});
  story.etcd.slowness = 400 * kMillisecond;
  EXPECT_TRUE(story.answers(0));
  for (int turn = 0; turn < 10; ++turn) {
    story.run_for(2 * kSecond);
    const Nanos began = story.timeline.now();
    EXPECT_TRUE(story.answers(0));
    EXPECT_LT(story.timeline.now() - began, 50 * kMillisecond) << turn;
  }
}

// Two nodes and a busy client stand still with their clocks, so the leases seem to last and the
// connection seems never to have been idle. Here it is the judge that complains.
TEST(Copies, L7_RetiredNodesOfAFrozenIslandAnswerNobody) {
  const auto retire_an_island = [](Is state) {
    Story story({.machines = 5, .has_witness = true});
    Process& client = story.trade(story.node(0).info(), 0, [] { return 20 * kMillisecond; });
    ASSERT_TRUE(story.trades_within(kSecond));
    const std::array<Process*, 3> island{&client, &story.node(0), &story.node(1)};
    for (Process* process : island) process->become(state);
    story.network.cut({only(0) | only(1), ~(only(0) | only(1))});
    for (const NodeId id : {0, 1}) ASSERT_TRUE(story.retires(id));
    for (Process* process : island) process->become(Is::kRunning);
    story.run_for(Lease::kLength);
  };
  retire_an_island(Is::kPaused);
  ASSERT_FALSE(HasFailure());
  retire_an_island(Is::kFrozen);
}

// The clone makes the next beat. The original is cut off from its witnesses, and never hears of it.
TEST(Copies, L7_OutrunTwinAnswersNoBusyClient) {
  const auto late_answers_if_cloned_after = [](Nanos age) {
    Story story({.machines = 3});
    story.trade_busily(0);
    story.run_until_a_beat_is_sent(0);
    story.run_for(10 * kMillisecond);
    const Node& snapshot = story.snapshot(0);
    story.run_for(age);
    story.isolate(0, kClients);
    story.clone(snapshot, only(kClientOfCopies));
    story.answers(0, kClientOfCopies);
    story.run_for(kSecond);
    return story.tally[Rare::kLateAnswerOfATwin];
  };
  ASSERT_EQ(late_answers_if_cloned_after(2 * Lease::kBeatPeriod), 0U);
  EXPECT_EQ(late_answers_if_cloned_after(0), 0U) << "both twins have answered";
}

TEST(Copies, L7_RestoreOfOneBatchUndoesNoWrite) {
  Story story({.machines = 3});
  story.run_until_a_beat_is_sent(0);
  story.run_for(10 * kMillisecond);
  const Node& snapshot = story.snapshot(0);
  ASSERT_TRUE(story.answers(0));
  story.restore(snapshot);
  EXPECT_FALSE(story.answers(0));
}

TEST(Copies, L7_CountOfNotchesWraps) {
  const Notch last{UINT64_MAX};
  const Notch next = last.next(7);
  EXPECT_TRUE(last.is_outrun_by(next.word));
  EXPECT_FALSE(next.is_outrun_by(last.word));
  EXPECT_FALSE(last.is_outrun_by(0));
}

TEST(Copies, L8_BatchesNeedNoEtcdWhileOneOfThreeIsSilent) {
  Story story({.machines = 3});
  story.set_state(2, Is::kPaused);
  story.trade(story.node(0).info(), Cluster::kClientHost, [] { return kMillisecond; });
  story.run_for(kSecond);
  const size_t writes = story.etcd.states().size();
  const uint64_t swaps = story.swaps_answered();
  story.run_for(kSecond);
  EXPECT_GT(story.swaps_answered() - swaps, 300U);
  EXPECT_LE(story.etcd.states().size() - writes, 12U);  // The beats of two nodes.
}

// Node 0 trades beside node 1 alone, is restored, and then reaches only node 2.
uint64_t losses_as_the_cut_moves(Nanos cut_before_the_snapshot) {
  Story story({.machines = 3});
  const Cut first{only(0), only(2)};
  if (cut_before_the_snapshot != 0) story.network.cut(first);
  story.run_for(cut_before_the_snapshot);
  story.run_until_a_beat_is_sent(0);
  story.run_for(50 * kMillisecond);
  const Node& snapshot = story.snapshot(0);
  story.network.cut(first);
  EXPECT_TRUE(story.answers(0));
  story.network.cut({only(0), only(1)});
  story.restore(snapshot);
  story.network.mend(first);
  return answers_that_lack_a_write(story);
}

TEST(Copies, L8_DeputiesTakeANewBeat) { EXPECT_EQ(losses_as_the_cut_moves(0), 0U); }

TEST(Copies, L8_CrashOfOneOfThreeNeedsNoEtcdWhileTheLeaseLasts) {
  Story story({.machines = 3});
  story.trade_busily(0);
  story.etcd.health = Etcd::Health::kSilent;
  story.set_state(2, Is::kEnded);
  story.run_for(10 * kMillisecond);
  EXPECT_TRUE(story.trades_within(300 * kMillisecond));
}

TEST(Copies, L8_DeputiesEndOnceTheWitnessIsBack) {
  Story story({.machines = 3});
  story.trade_busily(0);
  story.set_state(2, Is::kPaused);
  story.run_for(kSecond);
  ASSERT_TRUE(story.node(0).lease().has_deputies());
  story.set_state(2, Is::kRunning);
  story.run_for(kSecond);
  EXPECT_FALSE(story.node(0).lease().has_deputies());
}

TEST(Limits, DISABLED_RestoreAsTheDeputyFallsSilentUndoesNoWrite) {
  EXPECT_EQ(losses_as_the_cut_moves(5 * kSecond), 0U) << "answers lack an acknowledged write";
}

// As during an election, if etcd's leader was on the machine that has died.
TEST(Limits, DISABLED_OneOfThreeMachinesFailsWithoutAWaitForEtcd) {
  const auto trades_if_etcd_is = [](Etcd::Health health) {
    Story story({.machines = 3});
    story.trade_busily(0);
    story.etcd.health = health;
    story.set_state(2, Is::kVanished);
    story.run_for(10 * kMillisecond);
    return story.trades_within(kSecond);
  };
  ASSERT_TRUE(trades_if_etcd_is(Etcd::Health::kSound));
  EXPECT_TRUE(trades_if_etcd_is(Etcd::Health::kSilent)) << "a healthy node does not answer";
}

TEST(Limits, DISABLED_NodesThatAreRestoredTogetherAnswerNobodyBeforeTheyAskEtcd) {
  Story story({.machines = 3});
  const std::vector<const Node*> snapshots = old_snapshots(story);
  story.etcd.health = Etcd::Health::kSilent;
  for (const Node* snapshot : snapshots) story.restore(*snapshot);
  EXPECT_FALSE(story.answers(0)) << "the node answers from its old memory";
}

TEST(Limits, DISABLED_NodeThatIsClonedWithItsWitnessesAnswersNobodyBeforeItAsksEtcd) {
  Story story({.machines = 3});
  const std::vector<const Node*> snapshots = old_snapshots(story);
  const Hosts callers = (kMachines << Cluster::kCloneHosts) | only(kClientOfCopies);
  story.etcd.health = Etcd::Health::kSilent;
  for (const Node* snapshot : snapshots) story.clone(*snapshot, callers);
  EXPECT_FALSE(story.answers(0, kClientOfCopies)) << "the clone answers from its old memory";
}

TEST(Limits, DISABLED_NodesThatAreRestoredTogetherByAMomentNoticeIt) {
  Story story({.machines = 3});
  const std::array snapshots{&story.snapshot(0), &story.snapshot(1), &story.snapshot(2)};
  ASSERT_TRUE(story.answers(0));
  for (const Node* snapshot : snapshots) story.restore(*snapshot);
  story.run_for(2 * Lease::kLength);
  EXPECT_FALSE(story.answers(0)) << "the node answers from its old memory";
}

}  // namespace
}  // namespace farlist::witnesses
