// Somebody keeps the era, and with it sees to every home and every spare region.
#include "sim/story.h"

namespace farlist::sim {
namespace {

// A reservation that nobody will ever use or free.
FenceKey taken_for_good() { return FenceKey::reserved(99, 2, 0); }

Process& new_janitor(Story& story) {
  Process& janitor = story.new_client().process();
  janitor.engine().become_janitor();
  story.run_until([&] { return janitor.stats().eras_advanced != 0; });
  return janitor;
}

// By steps, so that it suspects nobody.
void slow_down(Story& story, Caller& client) {
  for (; client.process().latency < 100 * kMillisecond; client.process().latency *= 2) {
    for (int i = 0; i < 20; ++i) story.run(client, client.walk(story.list()));
  }
}

size_t machine_without_the_era(Story& story) {
  const Placement at = story.world().route(0).at;
  return 3 - story.machine(at.primary) - story.machine(at.mirror);
}

Site spare_on(const Node& node) {
  RegionId region = 0;
  while (!node.key(region).spare()) ++region;
  return {node.info.id, region};
}

// As a maker of the next home does.
Placement reserve_the_last_spares(Story& story) {
  World& world = story.world();
  const Placement at{1, spare_on(world.network().nodes()[0]), spare_on(world.network().nodes()[1])};
  story.take_spares(taken_for_good);
  for (const Site site : {at.primary, at.mirror}) {
    world.words(site)[0] = FenceKey::reserved(world.homes(), at.epoch, at.nonce).word();
  }
  return at;
}

// As if the request of a maker that has crashed since had reached the directory only now.
void register_next_home(Story& story, const Placement& at) {
  const auto home = static_cast<HomeId>(story.world().homes());
  story.world().registry().visit(
      0, [&](Directory& directory) { ASSERT_TRUE(directory.advance(home, at)); });
}

TEST(Upkeep, KeeperWithoutADirectoryLeavesTheEraToOneWhoCanRepair) {
  Story story({10});
  new_janitor(story).cut_from_directory = true;
  story.new_client();
  story.world().set_state(machine_without_the_era(story), Node::kDead);
  story.run_until([&] { return !audit(story.world()).litter; });
}

TEST(Upkeep, ClientThatRemembersASlowNetworkStillTakesOverTheEra) {
  Story story({10});
  Process& janitor = new_janitor(story);
  Caller& client = story.new_client();
  slow_down(story, client);
  client.process().latency = Story::kLatency;
  janitor.crash();
  const uint64_t before = stats(client).eras_advanced;
  story.world().timeline().run_for(8 * kSecond);
  EXPECT_GT(stats(client).eras_advanced, before);
}

TEST(Upkeep, SweepThatBeganOnASlowNetworkDoesNotLastForMinutes) {
  Story story({10});
  Timeline& timeline = story.world().timeline();
  Caller& janitor = story.new_client();
  janitor.process().engine().become_janitor();
  slow_down(story, janitor);
  Caller& trader = story.new_puppet();
  EXPECT_EQ(story.insert(trader, 20), "ok");
  trader.process().crash();
  timeline.run_for(10 * kSecond);

  janitor.process().latency = Story::kLatency;
  timeline.run_for(20 * kSecond);
  EXPECT_EQ(audit(story.world()).litter, std::nullopt);
}

TEST(Upkeep, RoomIsMadeEvenWhileTheErasHomeHasOneCopy) {
  Story story({10});
  World& world = story.world();
  const Placement first = world.route(0).at;
  world.words(first.primary)[0] = taken_for_good().word();
  story.take_spares(taken_for_good);
  world.add_node(story.machine(first.mirror));  // The only spares are beside the survivor.
  story.await_tidiness();
}

TEST(Upkeep, RoomIsMadeEvenIfThatFillsANodeUnevenly) {
  Story story({10});
  World& world = story.world();
  const Placement first = world.route(0).at;
  const Site only_spare = spare_on(world.node(first.mirror));
  story.take_spares(taken_for_good);
  world.words(first.primary)[0] = taken_for_good().word();
  world.words(only_spare)[0] = FenceKey::free().word();
  story.await_tidiness();
}

TEST(Upkeep, TwoMachinesAreNotFilledWhileASmallerThirdIsAway) {
  Story story({10});
  World& world = story.world();
  const size_t homes = world.homes();
  world.set_state(2, Node::kFrozen);
  world.add_node(0);
  world.add_node(1);
  new_janitor(story);
  world.timeline().run_for(5 * kSecond);
  ASSERT_FALSE(audit(world).litter);
  EXPECT_EQ(world.homes(), homes);
}

TEST(Upkeep, MachineThatStaysAwayDoesNotLimitGrowth) {
  Story story({10});
  World& world = story.world();
  const size_t homes = world.homes();
  world.set_state(2, Node::kFrozen);
  world.add_node(0);
  world.add_node(1);
  new_janitor(story);
  world.timeline().run_for(50 * kSecond);
  story.run_until([&] { return world.homes() > homes; });
}

TEST(Upkeep, RegionsReservedForHomesThatWereNeverMadeComeBack) {
  Story story({10});
  uint32_t nonce = 0;
  story.take_spares([&] { return FenceKey::reserved(story.world().homes(), 1, ++nonce); });
  story.world().set_state(0, Node::kDead);
  story.await_tidiness();
}

TEST(Upkeep, SlowMakerKeepsBothRegionsWhileNobodyNeedsOne) {
  Story story({10});
  const Placement at = reserve_the_last_spares(story);
  new_janitor(story);
  story.world().timeline().run_for(5 * kSecond);
  register_next_home(story, at);
  story.await_tidiness();
  EXPECT_EQ(story.world().route(story.world().homes() - 1).at, at);
}

TEST(Upkeep, SlowMakersHomeIsNotBornLost) {
  Story story({10});
  World& world = story.world();
  const Placement at = reserve_the_last_spares(story);
  world.words(world.route(0).at.primary)[0] = taken_for_good().word();
  story.await_tidiness();

  register_next_home(story, at);
  world.add_node(world.machines());
  story.await_tidiness();
  EXPECT_FALSE(world.anything_lost());
}

TEST(Upkeep, HomeThatNeverOpensDoesNotHoldUpTheSweep) {
  Story story({10});
  World& world = story.world();
  Node& away = world.add_node(world.machines());
  // A janitor has taken the primary's region back, and the mirror's machine stays away.
  const Placement at{1, spare_on(world.network().nodes()[0]), spare_on(away)};
  world.words(at.mirror)[0] = FenceKey::reserved(world.homes(), at.epoch, at.nonce).word();
  world.set_state(away.machine, Node::kFrozen);
  register_next_home(story, at);

  Caller& trader = story.new_puppet();
  story.crash_before(trader, story.link_on_mirror());
  story.start(trader, trader.insert(story.list(), sim::at(20), 20));
  story.await_cues();
  Process& janitor = new_janitor(story);
  story.run_until([&] { return janitor.stats().slots_swept != 0; });
}

TEST(Upkeep, EraWordThatTakesOverCountsEvenHomesThatDoNotAnswer) {
  Story story({10}, {.machines = 5, .pages_per_home = 0});
  World& world = story.world();
  const Placement first = world.route(0).at;
  story.kill(first.primary);
  story.kill(first.mirror);
  Caller& client = story.new_puppet();
  // Repairs the homes up to the first that is not lost, and no others.
  HomeId heir = 0;
  for (Repair& repair = client.process().engine().memory().repair(); !world.sound(heir);) {
    repair.start(heir);
    world.timeline().wake(client.process(), 0);
    story.run_until([&] { return !repair.is_running(heir); });
    if (world.route(heir).at.lost()) ++heir;
  }
  ASSERT_TRUE(story.run(client, client.process().engine().janitor().tick()));
  const uint64_t word = world.words(world.route(heir).at.primary)[header::kEra / kWordBytes];
  EXPECT_EQ((EraWord{heir, word}.homes()), world.homes());
}

TEST(Upkeep, HomeThatOnlyTheDirectoryKnowsIsFound) {
  Story story({10});
  World& world = story.world();
  new_janitor(story);
  const Site primary = spare_on(world.add_node(world.machines()));
  const Site mirror = spare_on(world.add_node(world.machines()));
  story.kill(primary);
  story.kill(mirror);
  register_next_home(story, {1, primary, mirror});
  story.run_until([&] { return world.anything_lost(); });
}

}  // namespace
}  // namespace farlist::sim
