// Rules U1 and U2: a client that cannot do the whole upkeep keeps nobody from it, and undoes
// nobody's work, however the clocks run. The hampered clients here have clocks that are many times
// too fast.
#include "sim/room.h"
#include "sim/story.h"

namespace farlist::sim {
namespace {

const Temperament kFast{.latency = Story::kLatency, .clock_percent = 1600};
const Temperament kTrue{.latency = Story::kLatency};
constexpr Shape kWithStandbys{.pages_per_home = 0, .standbys = true};

void wait(Story& story, Nanos time) { story.world().timeline().run_for(time); }

Process& new_janitor(Story& story, const Temperament& temperament) {
  Process& janitor = story.new_client(temperament).process();
  janitor.engine().become_janitor();
  return janitor;
}

// Does none of the other upkeep. As a janitor it also takes the era back from any stand-in.
Task<> only_keep_the_era(Engine& engine, Eras::Keeper keeper, Nanos period) {
  const auto read = [&engine](Attempt attempt) { return engine.eras().read(attempt); };
  for (;;) {
    const auto seen = co_await engine.memory().try_once(Urgency::kNow, kTimeless, read);
    const bool is_due = engine.scheduler().now() - engine.memory().homes().era_since() >= period;
    if (seen && (is_due || (keeper == Eras::Keeper::kJanitor && seen->by_stand_in()))) {
      co_await engine.eras().advance(*seen, keeper);
    }
    co_await engine.scheduler().sleep(std::min(period, 10 * kMillisecond));
  }
}

// What is still wrong after `limit`, if the cluster has not been in order at any time until then.
std::string flaw_after(Story& story, Nanos limit) {
  for (const Nanos end = story.world().timeline().now() + limit;; wait(story, kSecond / 10)) {
    std::optional<std::string> flaw = audit(story.world()).litter;
    if (!flaw) flaw = find_unprotected(story.world());
    if (!flaw || story.world().timeline().now() >= end) return flaw.value_or("");
  }
}

// Nodes that hold both copies of some home, and no copy of the era's.
NodeSet nodes_of_another_home(World& world) {
  const auto nodes_of = [&](HomeId home) {
    const Placement at = world.route(home).at;
    return NodeSet().set(at.primary.node).set(at.mirror.node);
  };
  HomeId home = 1;
  while ((nodes_of(home) & nodes_of(0)).any()) ++home;
  return nodes_of(home);
}

// The janitor cannot reach the era's home, and has no spare region to take it to. So to it some
// copies look alone, and it would take standbys away to make room for them, as fast as the other
// janitor puts them back. Each time the home changes its epoch, under the sweep's hands.
TEST(Duty, U2_JanitorThatIsCutOffDoesNotUndoTheWorkOfAnother) {
  Story story({10}, {.machines = 4, .pages_per_home = 0, .standbys = true});
  World& world = story.world();
  new_janitor(story, kTrue);
  wait(story, 5 * kSecond);
  const Placement era = world.route(0).at;
  new_janitor(story, kTrue).mute =
      world.nodes_of(story.machine(era.primary)) | world.nodes_of(story.machine(era.mirror));
  wait(story, 10 * kSecond);
  ASSERT_EQ(flaw_after(story, 5 * kSecond), "");
  const std::vector<Placement> before = world.registry().placements();
  wait(story, 20 * kSecond);
  EXPECT_TRUE(world.registry().placements() == before);
}

// It finds the era overdue all the time, and so takes it from the other again and again.
TEST(Duty, U2_JanitorThatIsCutOffAndKeepsTakingTheEraMovesNothing) {
  Story story({10}, {.machines = 6, .pages_per_home = 0, .regions = 36, .standbys = true});
  World& world = story.world();
  new_janitor(story, kTrue);
  Process& cut_off = new_janitor(story, kFast);
  cut_off.mute = nodes_of_another_home(world);
  wait(story, 30 * kSecond);
  // Only its advances still fail homes over, and ever more seldom (R9).
  int moments_in_order = 0;
  for (int i = 0; i < 200; ++i, wait(story, kSecond / 10)) {
    moments_in_order += static_cast<int>(!find_unprotected(world));
  }
  EXPECT_GT(moments_in_order, 150);
}

TEST(Duty, U1_ThreeJanitorsThatAreCutOffDoNotKeepTheDutyFromAFourth) {
  Story story({10}, kWithStandbys);
  World& world = story.world();
  for (int i = 0; i < 3; ++i) new_janitor(story, kFast).mute = world.nodes_of(0);
  wait(story, 5 * kSecond);
  ASSERT_FALSE(world.has_standby(0));
  new_janitor(story, kTrue);
  EXPECT_EQ(flaw_after(story, 20 * kSecond), "");
}

TEST(Duty, U1_JanitorThatCannotReachAHomeDoesNotStopTheSweep) {
  Story story({10}, {.machines = 6, .pages_per_home = 0, .regions = 36, .standbys = true});
  Process& cut_off = new_janitor(story, kFast);
  wait(story, kSecond);
  cut_off.mute = nodes_of_another_home(story.world());
  wait(story, 5 * kSecond);
  story.abandon_slots();
  new_janitor(story, kTrue);
  EXPECT_EQ(flaw_after(story, 20 * kSecond), "");
}

// The other's eras are shorter than its own round trip, so each of its advances comes too late.
TEST(Duty, U1_DistantJanitorAnswersThoughItNeverWinsTheEra) {
  Story story({10}, kWithStandbys);
  World& world = story.world();
  Process& other = story.new_puppet().process();
  other.spawn(only_keep_the_era(other.engine(), Eras::Keeper::kAsksForRelief, kMillisecond));
  Node& drained = world.node(world.record(0).at.standby);
  drained.info.draining = true;
  ++drained.info.revision;
  new_janitor(story, {.latency = 10 * kMillisecond});
  story.run_until([&] { return world.record(0).at.standby.node != drained.info.id; });
}

// It is cut off from an empty node, and its clock is so fast that it keeps finding the era overdue.
TEST(Duty, U2_HamperedJanitorMovesCopiesOnlyOnceTheOtherHasGone) {
  Story story({10}, {.machines = 4, .pages_per_home = 0, .standbys = true});
  World& world = story.world();
  Process& able = story.new_puppet().process();
  able.spawn(only_keep_the_era(able.engine(), Eras::Keeper::kJanitor, 900 * kMillisecond));
  Node& hidden = world.add_node(4, 2);
  Process& cut_off = story.new_client({.latency = Story::kLatency, .clock_percent = 400}).process();
  cut_off.mute[hidden.info.id] = true;
  cut_off.engine().become_janitor();
  wait(story, 10 * kSecond);

  const std::vector<Placement> before = world.registry().placements();
  const uint64_t eras_before = cut_off.stats().eras_advanced;
  Node& drained = world.node(world.record(0).at.primary);
  drained.info.draining = true;
  ++drained.info.revision;
  wait(story, 10 * kSecond);
  EXPECT_GT(cut_off.stats().eras_advanced, eras_before);
  EXPECT_TRUE(world.registry().placements() == before);
  able.crash();
  story.run_until([&] { return world.registry().placements() != before; });
}

// There is no janitor. The healthy client's lookups keep telling it that the era moves.
TEST(Duty, U1_ClientWithoutTheDirectoryDoesNotKeepTheDutyFromABusyOne) {
  Story story({10}, {.machines = 4, .pages_per_home = 0, .standbys = true});
  World& world = story.world();
  Process& cut_off = story.new_client(kFast).process();
  wait(story, kSecond);
  Caller& busy = story.new_client();
  cut_off.cut_from_directory = true;
  wait(story, kSecond / 10);
  story.kill(world.record(0).at.standby);
  for (int i = 0; i < 1000; ++i, wait(story, 20 * kMillisecond)) story.walk(busy);
  EXPECT_EQ(flaw_after(story, 0), "");
}

// Each lacks one machine, and only the second reaches both copies of the home.
TEST(Duty, U1_JanitorsThatAreAllCutOffTakeTurns) {
  Story story({10}, {.machines = 6, .pages_per_home = 0, .regions = 36, .standbys = true});
  World& world = story.world();
  const NodeSet hidden = nodes_of_another_home(world);
  Process& first = new_janitor(story, kFast);
  wait(story, kSecond);
  first.mute = hidden;
  wait(story, kSecond);
  story.abandon_slots();
  Process& second = new_janitor(story, kTrue);
  second.cut_from_directory = true;
  wait(story, 2 * kSecond);
  story.abandon_slots();
  const uint64_t before = second.stats().slots_swept;
  story.run_until([&] { return second.stats().slots_swept > before; });
}

// The nodes miss the roll call, as if they had lost the directory too. So the janitor on duty takes
// them for dead, and only their minimum eras tell it that something is amiss.
TEST(Duty, U1_HomeThatStaysOutOfReachMakesAJanitorAskForRelief) {
  Story story({10}, {.machines = 6, .pages_per_home = 0, .regions = 36, .standbys = true});
  World& world = story.world();
  Process& first = new_janitor(story, kTrue);
  wait(story, kSecond);
  const NodeSet silent = nodes_of_another_home(world);
  for (Node& node : world.network().nodes()) {
    if (silent[node.info.id]) world.set_state(node.machine, Node::kFrozen);
  }
  wait(story, 5 * kSecond);
  Process& second = new_janitor(story, kTrue);
  story.run_until([&] { return second.stats().eras_advanced > 8; });
  const uint64_t before = first.stats().eras_advanced;
  story.run_until([&] { return first.stats().eras_advanced > before + 8; });
}

// The machine misses the roll call, so nobody is to blame.
TEST(Duty, U1_MachineThatIsSilentTowardsAllCausesNoChangeOfHands) {
  Story story({10}, {.machines = 4, .pages_per_home = 0, .standbys = true});
  World& world = story.world();
  new_janitor(story, kTrue);
  wait(story, kSecond);
  Process& off_duty = new_janitor(story, kTrue);
  world.set_state(story.machine(world.record(0).at.standby), Node::kFrozen);
  wait(story, 30 * kSecond);
  EXPECT_EQ(off_duty.stats().eras_advanced, 0U);
}

TEST(Duty, U1_OutageOfTheDirectoryDoesNotPutEverybodyOnDuty) {
  Story story({10}, kWithStandbys);
  new_janitor(story, kTrue);
  std::vector<Process*> clients;
  for (int i = 0; i < 40; ++i) clients.push_back(&story.new_client().process());
  wait(story, kSecond);
  story.world().registry().down = true;
  wait(story, 10 * kSecond);
  const auto has_served = [](Process* client) { return client->stats().eras_advanced != 0; };
  EXPECT_LE(std::ranges::count_if(clients, has_served), 4);
}

}  // namespace
}  // namespace farlist::sim
