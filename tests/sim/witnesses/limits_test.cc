// Known issues of the leases and the council. Each story first runs without its trigger, and must
// pass. With the trigger it has one expectation, which fails. CMakeLists.txt says with which words.
#include "sim/witnesses/story.h"

namespace farlist::witnesses {
namespace {

// Node 2 sleeps through a write. The others lose their power, and their disks go back with etcd.
TEST(Limits, DISABLED_DisksThatAreRestoredWithEtcdDoNotMakeThatCount) {
  const auto is_believed = [](bool disks_go_back) {
    Story story({.machines = 3, .keeps_votes = true});
    EXPECT_EQ(story.raised_epoch(), 1);
    story.run_for(2 * kSecond);
    story.set_state(2, Is::kFrozen);
    const Cut cut = story.isolate(2, 0);
    const State& old = story.etcd.state();
    const std::array disks{&story.snapshot(0), &story.snapshot(1)};
    EXPECT_EQ(story.raised_epoch(), 2);
    story.run_for(4 * Lease::kLength);
    for (const NodeId id : {0, 1}) story.set_state(id, Is::kVanished);
    story.run_for(4 * Lease::kLength);
    story.etcd.put_back(old);
    story.network.mend(cut);
    story.set_state(2, Is::kRunning);
    for (const NodeId id : {0, 1}) {
      story.start(id);
      if (disks_go_back) story.give_old_votes(*disks.at(id));
    }
    story.run_for(60 * kSecond);
    return story.epoch() == 1;
  };
  ASSERT_FALSE(is_believed(false));
  EXPECT_FALSE(is_believed(true)) << "a client believes the old etcd";
}

// To the copies and to etcd, this is as a power cut after which all machines have new addresses.
TEST(Limits, DISABLED_CopiesOfAllDisksLeaveNoOriginalServingThatIsCutOff) {
  const auto serves_beside_a_copy = [](bool are_copied) {
    Story story({.machines = 3, .is_durable = true});
    constexpr Hosts kOriginals = 0x07;
    constexpr Hosts kCopies = kOriginals << Cluster::kCloneHosts;
    for (NodeId id = 0; id < 3; ++id) story.set_state(id, Is::kFrozen);
    story.network.cut({kOriginals, kCopies | kEtcd});
    for (NodeId id = 0; are_copied && id < 3; ++id) {
      story.start_twin(id, story.platter(id)->copy(), kCopies);
    }
    story.run_for(20 * kSecond);
    for (NodeId id = 0; id < 3; ++id) story.set_state(id, Is::kRunning);
    story.run_for(3 * kSecond);
    return story.node(0).gate().is_open() && are_copied && story.clone_of(0)->gate().is_open();
  };
  ASSERT_FALSE(serves_beside_a_copy(false));
  EXPECT_FALSE(serves_beside_a_copy(true)) << "the original and its copy both serve";
}

// Node 0 and three of its witnesses are on an island. One of those is cloned on the mainland, where
// its own witnesses are, and vouch for the clone. The fence of node 0 then goes to the clone.
TEST(Limits, DISABLED_OriginalThatItsCloneHasReplacedKeepsNoRetiredNodeServing) {
  const auto serves_though_retired = [](bool is_cloned) {
    constexpr Hosts kIsland = 0x0F;
    Story story({.machines = 8});
    story.has_vmclocks = true;
    story.seat(0, 0x1E);
    story.seat(1, 0xF0);
    const Node& snapshot = story.snapshot(1);
    story.network.cut({kIsland, ~(kIsland | kClients)});
    if (is_cloned) story.clone(snapshot, ~kIsland);
    story.run_for(2 * kSecond);
    return story.retires(0, EtcdIs::kTrusted) && story.answers(0);
  };
  ASSERT_FALSE(serves_though_retired(false));
  EXPECT_FALSE(serves_though_retired(true)) << "a retired node answers";
}

TEST(Limits, DISABLED_ClientThatAloneSawAWriteTakesTheEtcdThatHasLostIt) {
  const auto is_answered = [](bool etcd_goes_back) {
    Story story({.machines = 3});
    story.network.cut({kMachines, kEtcd});
    const State& old = story.etcd.state();
    return story.await(story.run_once(Cluster::kClientHost, [&](Process& process) {
      const Stage::Directory directory = story.open_directory(process);
      EXPECT_TRUE(directory->call(directory->node(0).value()));
      if (etcd_goes_back) story.etcd.put_back(old);
      return directory->placement(0) || directory->placement(0);
    }));
  };
  ASSERT_EQ(is_answered(false), true);
  EXPECT_EQ(is_answered(true), true) << "the client refuses a current etcd";
}

TEST(Limits, DISABLED_OneOfTwoMachinesServesWhileTheOtherIsSilent) {
  const auto answers_beside_a_pause = [](Shape shape) {
    Story story(shape);
    story.set_state(1, Is::kPaused);
    story.run_for(20 * kSecond);
    return story.answers(0);
  };
  ASSERT_TRUE(answers_beside_a_pause({.machines = 3, .has_witness = true}));
  EXPECT_TRUE(answers_beside_a_pause({.machines = 2})) << "a healthy node does not answer";
}

TEST(Limits, DISABLED_NodeServesWhileMostMachinesAnswerThoughMostOfItsWitnessesDoNot) {
  const auto answers_without_witnesses = [](size_t silent) {
    Story story({.machines = 8});
    const Seats witnesses = story.node(0).lease().witnesses();
    for (size_t i = 0; i < silent; ++i) story.set_state(witnesses.at(i).node, Is::kPaused);
    story.run_for(20 * kSecond);
    return story.answers(0);
  };
  ASSERT_TRUE(answers_without_witnesses(2));
  EXPECT_TRUE(answers_without_witnesses(3)) << "a healthy node does not answer";
}

// A repair needs a write to etcd that counts, as the raising of an epoch does.
TEST(Limits, DISABLED_RepairsGoOnWhileMostMachinesAnswerThoughMostOfTheCouncilDoesNot) {
  const auto writes_without_seats = [](size_t silent) {
    Story story({.machines = 8});
    const Seats seats = story.council().seats;
    for (size_t i = 0; i < silent; ++i) story.set_state(seats.at(i).node, Is::kPaused);
    story.run_for(20 * kSecond);
    return story.raised_epoch() != 0;
  };
  ASSERT_TRUE(writes_without_seats(2));
  EXPECT_TRUE(writes_without_seats(3)) << "no write counts";
}

}  // namespace
}  // namespace farlist::witnesses
