// Nodes that resume from their disks: G10 to G12, L13, L14 and the rules W.
#include "sim/witnesses/story.h"

namespace farlist::witnesses {
namespace {

class Durable : public Story {
 public:
  explicit Durable(size_t machines) : Story({.machines = machines, .is_durable = true}) {
    for (NodeId id = 0; id < nodes(); ++id) first_.push_back(node(id).info().incarnation);
  }

  void cut_all() {
    for (NodeId id = 0; id < nodes(); ++id) set_state(id, Is::kVanished);
  }
  void start_all() {
    for (NodeId id = 0; id < nodes(); ++id) start(id);
  }
  void await_service(NodeId id) {
    run_until([&] { return node(id).gate().is_open(); });
  }
  bool is_as_at_first(NodeId id) { return node(id).info().incarnation == first_[id]; }
  bool is_in_doubt(NodeId id) { return node(id).gate().is_in_doubt(); }

  // Leaves the node's disk without a write that has been acknowledged, but with its latest beat.
  void lose_a_write_and_the_power(NodeId id) {
    run_until_a_beat_is_sent(id);
    const Beat beat = node(id).lease().beat();
    const std::shared_ptr<Platter> backup = platter(id)->copy();
    EXPECT_TRUE(answers(id));
    run_for(3 * disk::Log::kLongestLag);
    EXPECT_EQ(node(id).lease().beat(), beat);
    set_state(id, Is::kVanished);
    platter(id) = backup;
  }

 private:
  std::vector<fabric::Incarnation> first_;
};

TEST(Disks, G10_PowerCutOnAllMachinesAtAnyInstantLosesNoAcknowledgedWrite) {
  for (const size_t machines : {2, 3, 5}) {
    Durable story(machines);
    for (NodeId id = 0; id < machines; ++id) story.platter(id)->most_sync_time = 8 * kMillisecond;
    story.trade(story.node(0).info(), Cluster::kClientHost, [] { return 0; });
    for (int cut = 0; cut < 12; ++cut) {
      ASSERT_TRUE(story.trades_within(20 * kSecond));
      if (cut % 2 == 0) story.run_for(story.timeline.dice().between(0, 20 * kMillisecond));
      story.cut_all();
      story.start_all();
      for (NodeId id = 0; id < machines; ++id) story.await_service(id);
    }
    for (NodeId id = 0; id < machines; ++id) EXPECT_TRUE(story.is_as_at_first(id));
    EXPECT_NE(story.raised_epoch(), 0U);
  }
}

TEST(Disks, G10_CouncilRemembersAWriteThroughAPowerCutThatPutsEtcdBack) {
  Durable story(3);
  for (NodeId id = 0; id < 3; ++id) story.platter(id)->most_sync_time = 50 * kMillisecond;
  const State& old = story.etcd.state();
  ASSERT_NE(story.raised_epoch(), 0U);
  story.cut_all();
  story.etcd.put_back(old);
  story.start_all();
  story.run_for(5 * kSecond);
  EXPECT_EQ(story.epoch(), 0U);
}

TEST(Disks, G11_DiskThatLacksOneAcknowledgedWriteIsRefused) {
  for (const bool is_cut_everywhere : {false, true}) {
    Durable story(5);
    story.lose_a_write_and_the_power(1);
    if (is_cut_everywhere) story.cut_all();
    story.start_all();
    story.await_service(1);
    EXPECT_FALSE(story.is_as_at_first(1));
  }
}

TEST(Disks, G11_NoReplyLeavesBeforeTheWitnessesHaveItsStamp) {
  Durable story(5);
  story.trade_busily(0);
  story.platter(0)->stalls = true;
  story.run_for(50 * kMillisecond);
  story.isolate(0, kClients | kEtcd);
  const uint64_t answered = story.swaps_answered();
  story.platter(0)->stalls = false;
  story.run_for(100 * kMillisecond);
  story.swap(story.node(0).info());  // A new client has the server look at what it holds.
  story.run_for(500 * kMillisecond);
  EXPECT_EQ(story.swaps_answered(), answered);
}

TEST(Disks, G12_NodeInDoubtIsNoWitness) {
  Durable story(4);
  const Cut from_etcd{only(1), kEtcd};
  story.set_state(1, Is::kVanished);
  story.set_state(3, Is::kVanished);
  story.network.cut(from_etcd);
  story.start(1);
  story.run_until([&] { return story.is_in_doubt(1); });
  story.run_for(8 * kSecond);
  EXPECT_FALSE(story.node(0).gate().is_open());

  story.network.mend(from_etcd);
  story.await_service(0);
}

// Node 0 learns from node 1 that its log is current, while node 1 cannot learn the same.
TEST(Disks, G12_NodeInDoubtGivesNoVote) {
  Durable story(3);
  story.cut_all();
  const Cut from_etcd{only(1), kEtcd};
  story.start(1);
  story.run_until([&] { return story.is_in_doubt(1); });
  story.network.cut(from_etcd);
  story.start(0);
  story.run_until([&] { return story.node(0).has_joined(); });
  story.run_for(8 * kSecond);
  EXPECT_TRUE(story.is_in_doubt(1));
  EXPECT_FALSE(story.node(0).gate().is_open());
  EXPECT_EQ(story.epoch(), 0U);

  story.network.mend(from_etcd);
  story.await_service(0);
}

TEST(Disks, W10_NodeWaitsForAQuorumOfItsWitnesses) {
  Durable story(5);
  story.cut_all();
  story.start(0);
  story.start(1);
  story.run_for(10 * kSecond);
  EXPECT_TRUE(story.is_in_doubt(0) && story.is_in_doubt(1));
  story.start(2);
  story.await_service(0);
  EXPECT_TRUE(story.answers(0));
}

TEST(Disks, W10_DiskThatLacksOnlyABeatIsRefused) {
  Durable story(3);
  story.run_until_a_beat_is_sent(1);
  const std::shared_ptr<Platter> backup = story.platter(1)->copy();
  story.run_for(2 * Lease::kBeatPeriod);
  story.set_state(1, Is::kVanished);
  story.platter(1) = backup;
  story.start(1);
  story.await_service(1);
  EXPECT_FALSE(story.is_as_at_first(1));
}

TEST(Disks, W10_RetiredNodeDoesNotResume) {
  Durable story(5);
  story.set_state(1, Is::kVanished);
  ASSERT_TRUE(story.retires(1));
  story.start(1);
  story.await_service(1);
  EXPECT_FALSE(story.is_as_at_first(1));
}

TEST(Disks, W10_OldEtcdCostsNoGoodLog) {
  Durable story(5);
  const State& old = story.etcd.state();
  story.set_state(1, Is::kVanished);
  story.platter(1) = std::make_shared<Platter>();
  story.start(1);
  story.await_service(1);
  ASSERT_NE(story.raised_epoch(), 0U);
  const fabric::Incarnation heir = story.node(1).info().incarnation;
  story.cut_all();
  const State& latest = story.etcd.state();
  story.etcd.put_back(old);
  story.start(1);
  story.run_for(5 * kSecond);
  story.etcd.put_back(latest);
  story.start_all();
  story.await_service(1);
  EXPECT_EQ(story.node(1).info().incarnation, heir);
}

// The old record names witnesses that were switched off before the disk was copied.
TEST(Disks, W20_OldDiskIsNotBorneOutByTheWitnessesOfAnOlderRecord) {
  Durable story(5);
  const State& old = story.etcd.state();
  story.set_state(3, Is::kVanished);
  story.set_state(4, Is::kVanished);
  story.run_until([&] { return story.node(0).lease().witnesses().size() == 2; });
  story.run_for(kSecond);
  story.lose_a_write_and_the_power(0);
  story.cut_all();
  story.etcd.put_back(old);
  for (const NodeId id : {0, 3, 4}) story.start(id);
  story.run_for(10 * kSecond);
  EXPECT_TRUE(story.is_in_doubt(0));
}

TEST(Disks, L13_PowerCutJustAfterABeatCostsNoLog) {
  Durable story(3);
  for (int cut = 0; cut < 5; ++cut) {
    story.platter(0)->most_sync_time = 100 * kMillisecond;
    story.run_until_a_beat_is_sent(0);
    story.run_for(kMillisecond);
    story.set_state(0, Is::kVanished);
    story.start(0);
    story.await_service(0);
  }
  EXPECT_TRUE(story.is_as_at_first(0));
}

// The original wakes, and takes a write, after the twin has been told that its disk is current.
TEST(Disks, L13_TwinWhoseDiskFallsBehindBeforeItHasALeaseAnswersNobody) {
  Durable story(5);
  story.run_until_a_beat_is_sent(0);
  story.run_for(10 * kMillisecond);
  story.set_state(0, Is::kFrozen);
  Node& twin = story.start_twin(0, story.platter(0)->copy(), only(Cluster::kClientHost + 1));
  story.run_until([&] { return twin.has_joined(); });
  twin.become(Is::kPaused);
  story.set_state(0, Is::kRunning);
  ASSERT_TRUE(story.answers(0));
  story.set_state(0, Is::kVanished);
  twin.become(Is::kRunning);
  story.run_for(2 * kSecond);
  EXPECT_FALSE(story.answers(0, Cluster::kClientHost + 1));
}

// So the last process, if it has only been paused, can no longer record a change of its witnesses.
TEST(Disks, L14_RecordHasALaterBeatThanTheDiskBeforeTheNodeServes) {
  Durable story(5);
  story.run_until_a_beat_is_sent(0);
  const Beat last = story.node(0).lease().beat();
  story.set_state(0, Is::kVanished);
  story.start(0);
  story.await_service(0);
  EXPECT_TRUE(last.is_outrun_by(story.node(0).lease().recorded_beat().word));
}

// Each reaches only half of the witnesses, and the record.
TEST(Disks, L14_OfTwoProcessesOnCopiesOfADiskAtMostOneServes) {
  Durable story(5);
  story.set_state(0, Is::kVanished);
  const Host twins_host = Cluster::kCloneHosts;
  story.network.cut({only(0), only(1) | only(2)});
  story.network.cut({only(twins_host), only(3) | only(4)});
  Node& twin = story.start_twin(0, story.platter(0)->copy(), only(Cluster::kClientHost + 1));
  story.run_until([&] { return twin.has_joined(); });
  twin.become(Is::kPaused);
  story.start(0);
  story.await_service(0);
  ASSERT_TRUE(story.answers(0));
  twin.become(Is::kRunning);
  story.run_for(3 * kSecond);
  EXPECT_FALSE(story.answers(0, Cluster::kClientHost + 1));
  EXPECT_TRUE(story.answers(0));
}

TEST(Disks, W7_NodeWhoseDiskStallsHoldsUpNobodyElseAndComesBack) {
  Durable story(5);
  story.platter(2)->stalls = true;
  demand_service(story, only(2), 8 * kSecond);
  EXPECT_FALSE(story.answers(2));
  story.platter(2)->stalls = false;
  story.await_service(2);
  EXPECT_TRUE(story.answers(2));
  EXPECT_TRUE(story.is_as_at_first(2));
}

}  // namespace
}  // namespace farlist::witnesses
