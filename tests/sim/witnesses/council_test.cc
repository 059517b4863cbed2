// The rules of the council (directory/council.h), and those of etcd's history that it rests on.
#include "sim/witnesses/story.h"

namespace farlist::witnesses {
namespace {

using testing::HasSubstr;

constexpr Host kOtherClient = Cluster::kClientHost + 1;

// Gives a state in which the home's epoch is 1, and leaves it at 2.
const State& outdated_state(Story& story) {
  EXPECT_EQ(story.raised_epoch(), 1);
  const State& old = story.etcd.state();
  EXPECT_EQ(story.raised_epoch(), 2);
  return old;
}

// The nodes' records need no hearing, so a new process can write them to any state.
void write_unheard(Story& story) {
  story.await(story.run_once(kOtherClient, [&](Process& process) {
    const Stage::Directory directory = story.open_directory(process);
    for (int i = 0; i < 10; ++i) EXPECT_TRUE(directory->set_leaving(story.node(0).info(), i + 1));
    return true;
  }));
}

TEST(Council, C1_NewClientRefusesAnOldDiskAndTakesTheTrueOne) {
  Story story({.machines = 3});
  const State& old = outdated_state(story);
  const State& latest = story.etcd.state();
  story.etcd.put_back(old);
  const Answer<uint32_t> refused = story.await(story.read_epoch()).value();
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error(), HasSubstr("gone back in time"));
  story.run_for(2 * Lease::kLength);
  EXPECT_TRUE(story.answers(0));
  story.etcd.put_back(latest);
  EXPECT_EQ(story.epoch(), 2);
}

TEST(Council, C1_HalfOfTheSeatsAreNotEnough) {
  Story story({.machines = 4});
  story.network.cut({kClients, only(2) | only(3)});
  EXPECT_EQ(story.raised_epoch(), 0);
}

TEST(Council, C1_CloneBelievesNoOldRecordOfItsLease) {
  Story story({.machines = 3});
  const Node& snapshot = story.snapshot(0);
  const State& old = story.etcd.state();
  story.network.cut({only(0), only(2)});
  story.run_for(kSecond);
  ASSERT_TRUE(story.answers(0));
  story.run_for(kSecond);
  story.set_state(0, Is::kPaused);
  story.network.cut({only(Cluster::kCloneHosts), only(1)});
  // Seat 2 has heard of the later records, though not of the later beats.
  story.etcd.put_back(old);
  story.clone(snapshot, kClients);
  story.run_for(kSecond);
  EXPECT_FALSE(story.answers(0));
}

TEST(Council, C2_OldDiskIsRefusedThoughItsCountsHaveOvertakenTheMarks) {
  Story story({.machines = 3});
  story.etcd.put_back(outdated_state(story));
  write_unheard(story);
  EXPECT_EQ(story.epoch(), 0);
}

TEST(Council, C3_NewClientTurnsAwayFromAnOldMemberThatHasTheHighestRevision) {
  Story story({.machines = 3, .etcd_members = 3});
  story.network.cut({kMachines, kEtcd});
  const State& old = outdated_state(story);
  const State& latest = story.etcd.state();
  story.etcd.put_back(old);
  write_unheard(story);
  const State& parted = story.etcd.state();
  story.etcd.put_back(latest);
  story.etcd.put_back_one(1, parted);
  for (int client = 0; client < 6; ++client) EXPECT_EQ(story.epoch(), 2);
}

TEST(Council, C4_MajorityOfTheNewSeatsAloneIsNotEnough) {
  Story story({.machines = 7});
  const Council old = story.council();
  const Council joint{old.cluster, story.seats_on(0x7F & ~story.hosts_of(old.seats)), old.seats};
  story.network.cut({kMachines, kEtcd});
  story.await(story.run_once(kOtherClient, [&](Process& process) {
    const Stage::Directory directory = story.open_directory(process);
    Store& store = directory->store();
    return store.put(kCouncilKey, joint.encode(), store.get(kCouncilKey)->version);
  }));
  ASSERT_EQ(story.raised_epoch(), 1);
  story.network.cut({kClients, story.hosts_of(old.seats)});
  EXPECT_EQ(story.epoch(), 0);
}

TEST(Council, C4_DiskFromBeforeAChangeIsRefusedByTheSeatsThatItNames) {
  Story story({.machines = 7});
  ASSERT_EQ(story.raised_epoch(), 1);
  const State& old = story.etcd.state();
  const Seats first = story.council().seats;
  for (const Seat& seat : {first[0], first[1]}) {
    story.set_state(seat.node, Is::kPaused);
    story.run_for(4 * kSecond);
    EXPECT_FALSE(includes(story.council().members(), seat.ledger));
  }
  ASSERT_EQ(story.raised_epoch(), 2);
  story.etcd.put_back(old);
  for (const Seat& seat : first) story.set_state(seat.node, Is::kRunning);
  EXPECT_EQ(story.epoch(), 0);
}

TEST(Council, C5_LastSeatCarriesItOnlyOnceTheOthersHaveEnded) {
  Story story({.machines = 3});
  ASSERT_EQ(story.raised_epoch(), 1);
  story.set_state(1, Is::kVanished);
  story.set_state(2, Is::kVanished);
  ASSERT_TRUE(story.retires(1, EtcdIs::kTrusted));
  EXPECT_EQ(story.epoch(), 0);
  ASSERT_TRUE(story.retires(2, EtcdIs::kTrusted));
  EXPECT_EQ(story.epoch(), 1);
}

TEST(Council, C5_NobodyVouchesOnceAllSeatsHaveEndedUntilThereAreNewOnes) {
  Story story({.machines = 3});
  ASSERT_EQ(story.raised_epoch(), 1);
  for (NodeId id = 0; id < 3; ++id) story.stop(id);
  EXPECT_EQ(story.epoch(), 0);
  story.reboot(0);
  story.run_for(3 * kSecond);
  EXPECT_EQ(story.epoch(), 1);
}

TEST(Council, C5_ProcessThatHasFollowedTheHistoryOutlastsAllSeats) {
  Story story({.machines = 3});
  const auto is_answered = story.run_once(kOtherClient, [&](Process& process) {
    const Stage::Directory directory = story.open_directory(process);
    EXPECT_TRUE(directory->placement(0));
    Fiber::sleep(10 * kSecond);
    return directory->placement(0).has_value();
  });
  story.run_for(kSecond);
  for (NodeId id = 0; id < 3; ++id) story.stop(id);
  EXPECT_EQ(story.await(is_answered), true);
}

// Node 0 sleeps from the backup on, and the two others that knew more are retired in the old state.
TEST(Council, C7_NodeThatTheOldDiskGivesNoSeatDisownsIt) {
  Story story({.machines = 4});
  story.stop(3);
  story.run_for(3 * kSecond);
  ASSERT_EQ(story.raised_epoch(), 1);
  const State& old = story.etcd.state();
  const Cut cut = story.isolate(0, 0);
  story.reboot(3);
  story.run_for(10 * kSecond);
  ASSERT_EQ(story.raised_epoch(), 2);
  story.run_for(3 * kSecond);
  const State& latest = story.etcd.state();

  for (const NodeId id : {1, 2}) story.set_state(id, Is::kPaused);
  story.etcd.put_back(old);
  story.network.mend(cut);
  story.run_for(3 * kSecond);
  for (const NodeId id : {1, 2}) EXPECT_FALSE(story.retires(id, EtcdIs::kTrusted));
  EXPECT_EQ(story.epoch(), 0);

  story.etcd.put_back(latest);
  for (const NodeId id : {1, 2}) story.set_state(id, Is::kRunning);
  demand_recovery(story, 30 * kSecond);
  EXPECT_EQ(story.epoch(), 2);
}

TEST(Council, C6_TrueDiskProvesNothingOfTheOldDisksAnswer) {
  Story story({.machines = 3});
  story.network.cut({kMachines, kEtcd});
  const State& old = outdated_state(story);
  const State& latest = story.etcd.state();
  story.etcd.put_back(old);
  const auto epoch = story.read_epoch();
  const uint64_t answered = story.etcd.transactions() + 2;  // The first only reads the head.
  story.run_until([&] { return story.etcd.transactions() == answered; });
  story.etcd.put_back(latest);
  EXPECT_EQ(story.await(epoch), 2);
}

TEST(Council, J2_ProcessThatHasSeenAWriteNeedsNobodyToRefuseAnOldDisk) {
  Story story({.machines = 3});
  const State& old = outdated_state(story);
  const auto is_believed = story.run_once(kOtherClient, [&](Process& process) {
    EXPECT_TRUE(story.open_directory(process)->node(0));
    story.etcd.put_back(old);
    return story.open_directory(process)->node(0).has_value();
  });
  EXPECT_EQ(story.await(is_believed), false);
}

// Node 0 sleeps from the backup on, so nothing warns it. Its mark, too, comes to be of the fork.
TEST(Council, J6_NodeThatHasReadAForkVotesForTheTrueDiskAgain) {
  Story story({.machines = 3});
  const Cut cut = story.isolate(0, only(0) | kEtcd);  // Or late messages would warn it.
  const State& old = story.etcd.state();
  story.set_state(0, Is::kPaused);
  ASSERT_EQ(story.raised_epoch(), 1);
  story.run_for(2 * kSecond);
  const State& latest = story.etcd.state();
  const Cut from_etcd{only(1) | only(2), kEtcd};  // Or they would disown the fork.
  story.network.cut(from_etcd);
  story.run_for(30 * kSecond);
  story.etcd.put_back(old);
  write_unheard(story);
  story.set_state(0, Is::kRunning);
  story.run_for(10 * kSecond);
  ASSERT_FALSE(latest.has(story.etcd.state_of(story.node(0).mark())));

  story.etcd.put_back(latest);
  story.network.mend(cut);
  story.network.mend(from_etcd);
  story.run_for(20 * kSecond);
  story.set_state(1, Is::kPaused);
  story.run_for(2 * Lease::kLength);
  EXPECT_TRUE(story.answers(0));
  EXPECT_EQ(story.epoch(), 1);
}

// The slow call's answer is of the other history, and has the highest revision that the process
// has seen. The first store must not go by that alone, and then replace the marks that it has left.
TEST(Council, J2_StoreKeepsToItsOwnWriteThoughAnotherOfItsProcessHasMetAnOldDisk) {
  Story story({.machines = 3});
  story.network.cut({kMachines, kEtcd});
  const State& old = story.etcd.state();
  const auto is_believed = story.run_once(kOtherClient, [&](Process& process) {
    const Stage::Directory own = story.open_directory(process);
    EXPECT_TRUE(own->placement(0));
    const Cut cut = story.isolate(kOtherClient, 0);
    story.spawn(process, [&] { EXPECT_TRUE(story.open_directory(process)->node(0)); });
    Fiber::sleep(kMillisecond);
    story.network.mend(cut);
    EXPECT_TRUE(own->advance(0, {1, {0, 0}, {1, 0}}));
    story.etcd.put_back(old);
    story.run_once(Cluster::kOperatorHost, [&](Process& other) {
      return story.open_directory(other)->set_leaving(story.node(0).info(), 1);
    });
    Fiber::sleep(2 * kSecond);
    return own->placement(0).has_value();
  });
  EXPECT_EQ(story.await(is_believed), false);
}

TEST(Council, NodeThatHasStartedOnAnOldEtcdTakesTheTrueOne) {
  const auto joins = [](bool etcd_goes_back) {
    Story story({.machines = 3});
    story.stop(0);
    const State& old = story.etcd.state();
    EXPECT_EQ(story.raised_epoch(), 1);
    for (const NodeId id : {1, 2}) story.set_state(id, Is::kPaused);
    story.run_for(kSecond);
    const State& latest = story.etcd.state();
    if (etcd_goes_back) story.etcd.put_back(old);
    story.start(0);
    story.run_for(10 * kSecond);
    if (etcd_goes_back) story.etcd.put_back(latest);
    for (const NodeId id : {1, 2}) story.set_state(id, Is::kRunning);
    story.run_for(30 * kSecond);
    return story.answers(0);
  };
  ASSERT_TRUE(joins(false));
  EXPECT_TRUE(joins(true)) << "a healthy node does not answer";
}

}  // namespace
}  // namespace farlist::witnesses
