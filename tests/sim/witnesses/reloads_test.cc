// Machines that go back together, and what etcd's log or their hypervisors can then tell them.
#include "sim/witnesses/story.h"

namespace farlist::witnesses {
namespace {

std::vector<const Node*> snapshots_of_all(Story& story) {
  std::vector<const Node*> snapshots(story.nodes());
  for (NodeId id = 0; id < story.nodes(); ++id) snapshots[id] = &story.snapshot(id);
  return snapshots;
}

// By then the copies have made more beats than were undone.
TEST(LoggedBeat, L9_OutlastsAnOutageOfEtcdThatIsLongerThanWhatWasUndone) {
  Story story({.machines = 5});
  const std::vector<const Node*> snapshots = snapshots_of_all(story);
  ASSERT_TRUE(story.answers(0));
  story.run_for(6 * kSecond);
  story.etcd.health = Etcd::Health::kSilent;
  for (const Node* snapshot : snapshots) story.restore(*snapshot);
  story.run_for(20 * kSecond);
  story.etcd.health = Etcd::Health::kSound;
  story.run_for(20 * kSecond);
  for (NodeId id = 0; id < story.nodes(); ++id) EXPECT_TRUE(story.node(id).lease().is_outrun());
}

TEST(LoggedBeat, L9_YoungCloneDoesNotStopItsOriginal) {
  Story story({.machines = 3});
  story.trade_busily(0);  // Or the clone's first notch would outrun it.
  for (int turn = 0; turn < 20; ++turn) {
    const Node& snapshot = story.snapshot(0);
    story.run_for(3 * Lease::kBeatPeriod);
    story.clone(snapshot, 0);
    story.run_for(kSecond + turn * 10 * kMillisecond);
  }
  EXPECT_TRUE(story.answers(0));
}

TEST(LoggedBeat, L9_OnlyWhatTheProcessHasNotWrittenIsForeign) {
  const auto beat = [](uint64_t count, uint64_t noise = 1) {
    return Beat{Beat::Serial::put(count) | noise};
  };
  BeatLog log;
  EXPECT_FALSE(log.is_foreign(Beat()));
  EXPECT_TRUE(log.is_foreign(beat(3)));
  log.offer_if_due(beat(10));
  log.hear(beat(10));
  log.offer_if_due(beat(20));
  log.offer_if_due(beat(40));  // The write of the last may yet land.
  for (const Beat own : {Beat(), beat(10), beat(20)}) EXPECT_FALSE(log.is_foreign(own));
  for (const Beat other : {beat(10, 2), beat(15), beat(20, 2), beat(40)}) {
    EXPECT_TRUE(log.is_foreign(other));
  }
  log.hear(beat(20));
  EXPECT_FALSE(log.is_foreign(beat(10)));  // etcd has gone back.
}

// Neither the log nor the witnesses could tell of so young a snapshot.
TEST(Reload, G9_NodesThatAreRestoredTogetherByAMomentAnswerNobody) {
  for (const size_t machines : {2, 3, 5}) {
    Story story({.machines = machines});
    story.has_vmclocks = true;
    story.trade_busily(0);
    const std::vector<const Node*> snapshots = snapshots_of_all(story);
    ASSERT_TRUE(story.answers(0));
    for (const Node* snapshot : snapshots) story.restore(*snapshot);
    story.run_for(10 * kMillisecond);  // For the replies that had left.
    EXPECT_FALSE(story.trades_within(3 * Lease::kLength));
    EXPECT_FALSE(story.answers(0));
    for (NodeId id = 0; id < story.nodes(); ++id) EXPECT_FALSE(story.node(id).is_dead());
  }
}

TEST(Reload, L12_WitnessesVouchForAHarmlessOneWithoutEtcd) {
  Story story({.machines = 5});
  story.has_vmclocks = true;
  story.trade_busily(0);
  story.etcd.health = Etcd::Health::kSilent;
  for (const NodeId id : {0, 1}) story.restore(story.snapshot(id));
  story.run_for(10 * kMillisecond);
  EXPECT_TRUE(story.trades_within(3 * kSecond));
  EXPECT_FALSE(story.node(1).gate().is_reloaded());
}

TEST(Reload, L12_OperatorsWordForAMajorityLetsAllGoOn) {
  Story story({.machines = 3});
  story.has_vmclocks = true;
  for (const Node* snapshot : snapshots_of_all(story)) story.restore(*snapshot);
  story.run_for(3 * Lease::kLength);
  ASSERT_FALSE(story.answers(2));
  for (const NodeId id : {0, 1})
    story.node(id).gate().vouch_for(story.node(id).gate().generation());
  story.run_for(2 * kSecond);
  for (const NodeId id : {0, 1, 2}) EXPECT_TRUE(story.answers(id));
}

// A node trades beside half of its witnesses, is restored, and then reaches only the other half and
// etcd. It has no seat in the council, or its own silent ledger would keep it from the record.
TEST(Reload, L12_RestoreAsTheDeputiesFallSilentUndoesNoWrite) {
  Story story({.machines = 6});
  story.has_vmclocks = true;
  NodeId id = 0;
  while ((story.hosts_of(story.council().seats) & only(id)) != 0) ++id;
  const Seats seats = story.node(id).lease().witnesses();
  ASSERT_EQ(seats.size(), 4U);
  const Cut first{only(id), story.hosts_of({seats[0], seats[1]})};
  story.network.cut(first);
  ASSERT_TRUE(story.answers(id));
  story.run_until_a_beat_is_sent(id);
  story.run_for(50 * kMillisecond);
  ASSERT_TRUE(story.node(id).lease().has_deputies());
  const Node& snapshot = story.snapshot(id);
  ASSERT_TRUE(story.answers(id));
  story.network.cut({only(id), story.hosts_of({seats[2], seats[3]})});
  story.restore(snapshot);
  story.network.mend(first);
  story.run_for(Lease::kLength);
  EXPECT_FALSE(story.answers(id));
}

// The snapshot has a round that lacks one vote. A witness that has heard of nothing since gives it.
TEST(Reload, L12_VotesFromBeforeItDoNotVouch) {
  Story story({.machines = 3});
  story.has_vmclocks = true;
  const Cut first{only(0), only(2)};
  story.network.cut(first);
  story.run_for(5 * kSecond);
  story.etcd.slowness = 40 * kMillisecond;
  story.run_until_a_beat_is_sent(0);
  story.run_for(20 * kMillisecond);
  const Node& snapshot = story.snapshot(0);
  ASSERT_TRUE(story.answers(0));
  story.network.cut({only(0), only(1)});
  story.restore(snapshot);
  story.network.mend(first);
  story.run_for(Lease::kLength);
  EXPECT_TRUE(story.node(0).gate().is_reloaded());
}

}  // namespace
}  // namespace farlist::witnesses
