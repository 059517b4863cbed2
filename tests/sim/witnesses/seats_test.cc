// How seats pass on (directory/seats.h and membership/seating.h), so that machines can fail in
// turn.
#include "sim/witnesses/schedule.h"
#include "sim/witnesses/story.h"

namespace farlist::witnesses {
namespace {

using testing::SizeIs;

TEST(Seats, SuccessorOfACrashTakesOverTheLedgerAndItsSeats) {
  Story story({.machines = 3});
  const LedgerId ledger = story.node(0).info().ledger;
  story.set_state(0, Is::kEnded);
  story.start(0);
  story.set_state(1, Is::kVanished);
  story.run_for(3 * kSecond);
  EXPECT_EQ(story.node(0).info().ledger, ledger);
  demand_service(story, only(1), kSecond);
  story.run_for(5 * kSecond);  // The seat must name the heir, which might have another address.
  EXPECT_THAT(story.council().seats, testing::Contains(Seat::of(story.node(0).info())));
}

TEST(Seats, ThreeMachinesCrashEachAsTheLastIsStartedAgain) {
  Story story({.machines = 3, .extra_nodes = 2});
  demand_relay(story, 12);
  EXPECT_GE(story.tally[Rare::kTakeOver], 12);
}

TEST(Seats, StoppedNodeHasItsVoteAgainThoughAnotherHasDiedMeanwhile) {
  Story story({.machines = 3});
  story.stop(0);
  story.run_for(10 * kSecond);
  story.set_state(1, Is::kVanished);
  story.start(0);
  story.run_for(3 * kSecond);
  demand_service(story, only(1), kSecond);
}

TEST(Seats, MachineThatDiedLongAgoIsNotSeatedAgain) {
  Story story({.machines = 4});
  story.set_state(3, Is::kVanished);
  story.run_for(10 * kSecond);
  story.stop(0);
  ASSERT_TRUE(story.retires(0));
  story.run_for(10 * kSecond);
  EXPECT_EQ(story.hosts_of(story.council().members()), only(1) | only(2));
  EXPECT_EQ(story.hosts_of(story.node(1).lease().witnesses()), only(2));
}

TEST(Seats, RebootedNodeHasNoVoteUntilItIsSeatedAgain) {
  Story story({.machines = 3});
  const LedgerId ledger = story.node(0).info().ledger;
  story.set_state(0, Is::kVanished);
  story.start(0);
  story.run_until([&] { return story.node(0).has_joined(); });
  EXPECT_NE(story.node(0).info().ledger, ledger);
  EXPECT_FALSE(story.quorums().survive_a_failure);
  demand_recovery(story, 5 * kSecond);
  story.set_state(1, Is::kVanished);
  demand_service(story, only(1), 2 * Lease::kLength);
}

TEST(Seats, SevenMachinesVanishOneByOneDownToTwo) {
  Story story({.machines = 7});
  Hosts failed = 0;
  for (NodeId id = 0; id < 5; ++id) {
    ASSERT_TRUE(story.await_quorums(&Quorums::survive_a_failure, 5 * kSecond));
    story.set_state(id, Is::kVanished);
    demand_service(story, failed |= only(id), kSecond);
  }
  story.run_for(5 * kSecond);
  EXPECT_FALSE(story.quorums().survive_a_failure);
}

TEST(Seats, WitnessLetsOneOfTwoMachinesGoOn) {
  Story story({.machines = 3, .has_witness = true});
  story.set_state(0, Is::kVanished);
  demand_service(story, only(0), 2 * Lease::kLength);
}

TEST(Seats, LostQuorumsComeBackByThemselves) {
  Story story({.machines = 4});
  const Cut halves{only(0) | only(1), ~(only(0) | only(1))};
  story.network.cut(halves);
  story.run_for(20 * kSecond);
  EXPECT_FALSE(story.quorums().are_whole());
  story.network.mend(halves);
  demand_recovery(story, 15 * kSecond);
  demand_rest(story, 15 * kSecond);
}

TEST(Seats, NodeThatWasCutOffUnseatsNoSoundMachine) {
  Story story({.machines = 5});
  // The cut begins once the node has read the council, and ends once it has found all seats silent.
  story.network.cut({kMachines & ~only(0), kEtcd});
  story.run_for(kMillisecond);
  const uint64_t changes = story.tally[Rare::kCouncilChanged];
  for (int tries = 0; tries < 10; ++tries) {
    const uint64_t read = story.etcd.transactions() + 2;
    story.run_until([&] { return story.etcd.transactions() >= read; });
    const Cut cut{only(0), kMachines, Cut::kCalls};
    story.network.cut(cut);
    story.run_for(1200 * kMillisecond);
    story.network.mend(cut);
    story.run_for(3 * kSecond);
    ASSERT_EQ(story.tally[Rare::kCouncilChanged], changes);
  }
  EXPECT_THAT(story.node(0).lease().witnesses(), SizeIs(4));
}

TEST(Seats, CouncilDoesNotFlapWhileOneMemberCannotCallAnother) {
  Story story({.machines = 5, .extra_nodes = 10});
  const uint64_t changes = story.tally[Rare::kCouncilChanged];
  story.network.cut({only(0), only(1), Cut::kCalls});
  story.run_for(50 * kSecond);
  EXPECT_LE(story.tally[Rare::kCouncilChanged] - changes, 4);  // Each change is two writes.
  for (const NodeId id : story.nodes_of(1)) story.set_state(id, Is::kVanished);
  story.run_for(3 * kSecond);
  EXPECT_THAT(story.council().seats, SizeIs(4));
}

TEST(Seats, MachineThatFailsAgainRightAfterItsRestartLosesItsSeatAgain) {
  Story story({.machines = 4});
  for (int failures = 0; failures < 4; ++failures) {
    story.set_state(3, Is::kVanished);
    story.run_for(5 * kSecond);  // The members may first have to finish its own change.
    ASSERT_THAT(story.council().seats, SizeIs(3));
    story.start(3);
    story.run_until([&] { return story.council().seats.size() == 4; });
  }
}

TEST(Seats, SurveySeesAChangeThatIsMadeWhileItWaitsForASilentNode) {
  Story story({.machines = 5});
  story.set_state(4, Is::kVanished);
  story.run_for(4 * kSecond);
  ASSERT_TRUE(story.quorums().survive_a_failure);
  const auto surveyed = story.survey();
  story.run_for(200 * kMillisecond);
  story.node(0).wish_for(story.seats_on(only(1) | only(2) | only(4)));
  story.run_for(20 * kMillisecond);
  story.network.cut({only(0), kEtcd});  // So that it keeps them.
  const bool has_the_silent_one =
      (story.hosts_of(story.node(0).lease().witnesses()) & only(4)) != 0;
  EXPECT_NE(story.await(surveyed)->value().survive_a_failure, has_the_silent_one);
}

// A clone makes a beat between a proof and its fence, which an heir then finishes.
TEST(WitnessSimulator, SeedThatOnceFailedPasses) {
  EXPECT_EQ(run_schedule(4180347771000001570).failure, std::nullopt);
}

TEST(WitnessSimulator, SeedReplaysExactly) {
  for (uint64_t seed = 0; seed < 10; ++seed) EXPECT_EQ(run_schedule(seed), run_schedule(seed));
}

// Each could end alone. The dead machine still has its seat, since no node reaches etcd.
TEST(Seats, NodeThatIsLeavingDoesNotCountOnAnotherThatIs) {
  Story story({.machines = 5});
  story.network.cut({kMachines, kEtcd});
  story.set_state(4, Is::kVanished);
  const auto may_end = [&](NodeId id) {
    return story.await(story.run_once(Cluster::kOperatorHost, [&](Process& process) {
      const Stage::Directory directory = story.open_directory(process);
      EXPECT_TRUE(directory->set_leaving(story.node(id).info(), 1));
      return Quorums::survey(*directory, *story.open_ledgers(process), {}, id).value().are_whole();
    }));
  };
  EXPECT_EQ(may_end(0), true);
  EXPECT_EQ(may_end(1), false);
}

}  // namespace
}  // namespace farlist::witnesses
