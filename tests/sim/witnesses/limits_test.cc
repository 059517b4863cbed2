// Known issues of the leases and the council. Each story first runs without its trigger, and must
// pass. With the trigger it has one expectation, which fails. CMakeLists.txt says with which words.
#include "sim/witnesses/story.h"

namespace farlist::witnesses {
namespace {

constexpr Host kClientOfClones = Cluster::kClientHost + 1;

// Without the council, the operator's writes can be lost with no seat that answers the wiser.
TEST(Limits, DISABLED_RetirementThatNoMajorityHasHeardOfOutlastsAnOldEtcd) {
  const auto answers_once_retired = [](bool etcd_goes_back) {
    Story story({.machines = 3});
    story.network.cut({only(0) | only(2), only(1) | kOperator});
    story.run_for(kSecond);
    for (const NodeId id : {0, 2}) story.set_state(id, Is::kPaused);
    story.run_for(100 * kMillisecond);
    const State& old = story.etcd.state();
    EXPECT_TRUE(story.retires(0));
    if (etcd_goes_back) story.etcd.put_back(old);
    for (const NodeId id : {0, 2}) story.set_state(id, Is::kRunning);
    story.run_for(2 * kSecond);
    return story.answers(0);
  };
  ASSERT_FALSE(answers_once_retired(false));
  EXPECT_FALSE(answers_once_retired(true)) << "the retired node answers";
}

TEST(Limits, DISABLED_LastOfFourMachinesCanRetireThreeThatNeverComeBack) {
  const auto retires_one_of = [](NodeId dead) {
    Story story({.machines = 4});
    for (NodeId id = 0; id < dead; ++id) story.set_state(id, Is::kVanished);
    return story.retires(0, /*gives_up_data=*/true);
  };
  ASSERT_TRUE(retires_one_of(2));
  EXPECT_TRUE(retires_one_of(3)) << "the node cannot be retired";
}

TEST(Limits, DISABLED_OneOfTwoMachinesComesBackFromARebootThatEtcdShared) {
  const auto answers_after_an_outage = [](Nanos of_etcd) {
    Story story({.machines = 2});
    story.reboot(1);
    const Cut cut = story.isolate(Etcd::kHost, 0);
    story.run_for(of_etcd);
    story.network.mend(cut);
    story.run_for(60 * kSecond);
    return story.answers(0);
  };
  ASSERT_TRUE(answers_after_an_outage(kSecond));
  EXPECT_TRUE(answers_after_an_outage(20 * kSecond)) << "a healthy node does not answer";
}

TEST(Limits, DISABLED_EtcdThatGoesBackWithinAGapOfAVigilIsRefused) {
  const auto is_believed_after = [](Nanos gap) {
    Story story({.machines = 3});
    EXPECT_EQ(story.raised_epoch(), 1);
    story.set_state(2, Is::kPaused);
    story.network.cut({only(2), only(0) | only(1) | only(kClientOfClones)});
    const State& old = story.etcd.state();
    EXPECT_EQ(story.raised_epoch(kClientOfClones), 2);
    for (const NodeId id : {0, 1}) story.set_state(id, Is::kVanished);
    story.run_for(gap);
    story.etcd.put_back(old);
    story.set_state(2, Is::kRunning);
    for (const NodeId id : {0, 1}) story.retires(id);
    return story.epoch() == 1;
  };
  ASSERT_FALSE(is_believed_after(6 * kSecond));
  EXPECT_FALSE(is_believed_after(2 * kSecond)) << "a client believes the old etcd";
}

TEST(Limits, DISABLED_NodeThatHasStartedOnAnOldEtcdTakesTheTrueOne) {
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
