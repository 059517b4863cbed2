// Epochs that wrap in their fence keys, go back in the directory (R7), or come too fast (R9).

#include "sim/story.h"

namespace farlist::sim {
namespace {

constexpr uint32_t kCycle = ShortEpoch::kCycle;

Memory& memory(Caller& client) { return client.process().engine().memory(); }

Shape three_machines(uint32_t first_epoch) {
  return {.pages_per_home = 0, .standbys = true, .first_epoch = first_epoch};
}

void collect_everywhere(Story& story, Caller& janitor) {
  Regions& regions = memory(janitor).regions();
  for (Inventory& node : story.run(janitor, regions.inventory(memory(janitor).homes().nodes()))) {
    story.run(janitor, regions.collect(node));
  }
}

// Each kind of step is the one that wraps, in one of the rounds.
TEST(Epochs, R7_HomeOutlivesTheWrap) {
  for (const uint32_t first : {kCycle - 1, kCycle - 2, kCycle - 3, 256 * kCycle - 2}) {
    Story story({10, 30}, three_machines(first));
    Caller& old_client = story.new_puppet();
    for (int64_t machine = 0; machine < 3; ++machine) {
      story.world().set_state(machine, Node::kDead);
      EXPECT_EQ(story.insert(story.new_puppet(), 20 + machine), "ok");
      story.world().set_state(machine, Node::kUp);
      story.await_tidiness();
      collect_everywhere(story, story.new_puppet());
    }
    EXPECT_GE(story.placement(story.slot_of(10)).epoch, first + 3);
    EXPECT_EQ(story.walk(old_client), (Prices{10, 20, 21, 22, 30}));
  }
}

TEST(Epochs, R7_FenceKeyTellsOfTheNextEpochAcrossTheWrap) {
  Story story({10}, three_machines(kCycle - 1));
  Caller& client = story.new_puppet();
  client.process().cut_from_directory = true;
  for (HomeId home = 0; home < story.world().homes(); ++home) {
    Failover& failover = memory(story.janitor()).failover();
    ASSERT_TRUE(
        story.run(story.janitor(), failover.replace_standby(story.world().record(home), {})));
  }
  EXPECT_EQ(story.cancel(client, 10), "ok");
}

// To it, the fence keys seem to be of an epoch just before the one that it knows.
TEST(Epochs, R7_JanitorWithAnOldRecordFreesNoLiveCopy) {
  Story story({10}, three_machines(10));
  Caller& sleeper = story.new_puppet();
  for (HomeId home = 0; home < story.world().homes(); ++home) {
    story.world().skip_to_epoch(home, kCycle + 5);
  }
  collect_everywhere(story, sleeper);
  EXPECT_EQ(story.walk(sleeper), Prices{10});
}

TEST(Epochs, R7_DirectoryThatHasGoneBackIsNotActedOn) {
  Story story({10}, three_machines(10));
  World& world = story.world();
  const HomeId home = head_of(story.list()).home();  // The first that the cancel needs.
  const Placement at = world.record(home).at;
  Caller& client = story.new_puppet();
  Placement backup = at;
  backup.epoch -= 5;
  world.registry().forge(home, backup);

  client.process().mute = world.nodes_of(story.machine(at.mirror));
  client.process().mute |= world.nodes_of(story.machine(at.standby));
  EXPECT_EQ(story.cancel(client, 10), "unavailable");
  EXPECT_THAT(memory(client).homes().last_error(), testing::HasSubstr("epoch 10 has been seen"));
  collect_everywhere(story, story.new_puppet());

  world.registry().forge(home, at);
  EXPECT_EQ(story.walk(), Prices{10});
}

// A merge has sealed the standby, and the copy that it was to be merged with then falls silent. The
// janitor's route has the filling pair, whose nodes both answer.
TEST(Upkeep, StandbysMakeRoomForAHomeWhoseMergeWasInterrupted) {
  Story story({10}, three_machines(1));
  World& world = story.world();
  const HomeId home = world.homes() - 1;
  Node& fourth = world.add_node(world.machines());
  Caller& repairer = story.new_puppet();
  Regions& regions = memory(repairer).regions();
  const Site left = world.record(home).at.primary;
  ASSERT_TRUE(story.run(repairer, story.move(repairer, home, left, {{fourth.info.id, 0}})));
  collect_everywhere(story, repairer);
  ASSERT_TRUE(story.run(repairer, memory(repairer).failover().replace_standby(
                                      world.record(home), Copy{left, FenceKey::free()})));
  const Route record = world.record(home);
  const Route next = record.failed_over(record.at.mirror);
  ASSERT_TRUE(story.run(repairer, regions.rekey(record.standby(), next.primary().key)));
  ASSERT_TRUE(story.run(repairer, regions.rekey(record.mirror(), next.mirror().key)));
  ASSERT_TRUE(story.run(repairer, regions.rekey(next.primary(), next.primary().key.as_sealed())));
  story.take_spares([] { return FenceKey::reserved(0, 1000, 0); });
  world.set_state(fourth.machine, Node::kFrozen);

  story.new_client().process().engine().become_janitor();
  const auto is_repaired = [&] { return world.record(home).at.epoch > record.at.epoch; };
  EXPECT_TRUE(world.timeline().run_until(is_repaired, 30 * kSecond));
  world.set_state(fourth.machine, Node::kUp);
  story.run_until([&] { return is_repaired() && world.sound(home); });
}

// A repairer has sealed what is left of a filling pair, and found no region. The janitor is new, so
// its route has the recorded copies, whose nodes both answer.
TEST(Upkeep, StandbysMakeRoomForAHomeWhoseFailoverTheJanitorHasMissed) {
  Story story({10}, three_machines(1));
  World& world = story.world();
  const HomeId home = world.homes() - 1;
  Node& fourth = world.add_node(world.machines());
  Caller& repairer = story.new_puppet();
  const Copy spare{{fourth.info.id, 0}, FenceKey()};
  Regions& regions = memory(repairer).regions();
  ASSERT_TRUE(
      story.run(repairer, memory(repairer).failover().replace_standby(world.record(home), spare)));
  collect_everywhere(story, repairer);
  const Route record = world.record(home);
  const Route next = record.failed_over(record.at.mirror);
  ASSERT_TRUE(story.run(repairer, regions.rekey(record.standby(), next.primary().key)));
  ASSERT_TRUE(story.run(repairer, regions.rekey(record.mirror(), next.mirror().key)));
  ASSERT_TRUE(story.run(repairer, regions.rekey(next.mirror(), next.mirror().key.as_sealed())));
  story.take_spares([] { return FenceKey::reserved(0, 1000, 0); });
  world.set_state(fourth.machine, Node::kFrozen);

  story.new_client().process().engine().become_janitor();
  const auto is_repaired = [&] { return world.record(home).at.epoch > record.at.epoch; };
  EXPECT_TRUE(world.timeline().run_until(is_repaired, 30 * kSecond));
  world.set_state(fourth.machine, Node::kUp);
  story.run_until([&] { return is_repaired() && world.sound(home); });
}

Task<> keep_walking(Caller& client, List list) {
  for (;;) {
    co_await client.walk(list);
    co_await memory(client).scheduler().sleep(10 * kMillisecond);
  }
}

Task<> keep_balancing(Memory& memory) {
  for (Balancer balancer(memory);;) {
    co_await balancer.run_once();
    co_await memory.scheduler().sleep(100 * kMillisecond);
  }
}

// A janitor, and two gateways that are each cut off from the machine of one copy of a list's head.
class TugOfWar : public testing::Test {
 protected:
  TugOfWar() {
    story_.new_client().process().engine().become_janitor();
    const Placement at = world_.record(home_).at;
    for (const Site site : {at.primary, at.mirror}) {
      Caller& gateway = *gateways_.emplace_back(&story_.new_puppet());
      gateway.process().mute = world_.nodes_of(story_.machine(site));
      gateway.process().spawn(keep_walking(gateway, story_.list()));
    }
    world_.timeline().run_for(10 * kSecond);
  }

  uint32_t epoch() { return world_.record(home_).at.epoch; }
  // How long the client's walk takes when the machine of that site has just died.
  Nanos wait_after_death(Caller& client, Site site) {
    story_.kill(site);
    const Nanos began = world_.timeline().now();
    EXPECT_EQ(story_.walk(client), Prices{10});
    return world_.timeline().now() - began;
  }

  Story story_{{10}, three_machines(1)};
  World& world_ = story_.world();
  HomeId home_ = head_of(story_.list()).home();
  std::vector<Caller*> gateways_;
};

TEST_F(TugOfWar, R9_RepeatedFailoversBackOff) {
  const uint32_t before = epoch();
  world_.timeline().run_for(10 * kSecond);
  EXPECT_LE(epoch() - before, 12U);
}

TEST_F(TugOfWar, R9_LaterFailureOfTheSameMachineIsNotWaitedFor) {
  const std::array were_cut{std::exchange(gateways_[0]->process().mute, 0),
                            std::exchange(gateways_[1]->process().mute, 0)};
  world_.timeline().run_for(2 * kSecond);

  // Of three machines, at least one of those two has a copy. Nobody helps its gateway.
  const Placement at = world_.record(home_).at;
  const size_t which = were_cut[0][at.primary.node] || were_cut[0][at.mirror.node] ? 0 : 1;
  for (Process& process : world_.processes()) {
    if (&process != &gateways_[which]->process()) process.pause();
  }
  const Site site = were_cut[which][at.primary.node] ? at.primary : at.mirror;
  EXPECT_LT(wait_after_death(*gateways_[which], site), 50 * kMillisecond);
}

// All who could reach the machine die with it, as when a firewall admits only its own processes.
TEST(Epochs, R9_BackoffEndsWhenTheNodeMissesARollCall) {
  Story story({10}, three_machines(1));
  World& world = story.world();
  world.network().deaths_are_heard = false;
  const HomeId home = head_of(story.list()).home();
  const size_t machine = story.machine(world.record(home).at.primary);
  Caller& insider = story.new_puppet();
  insider.process().spawn(keep_balancing(memory(insider)));
  Caller& gateway = story.new_puppet();
  gateway.process().mute = world.nodes_of(machine);
  gateway.process().spawn(keep_walking(gateway, story.list()));
  const auto has_left = [&] { return story.machine(world.route(home).at.primary) != machine; };
  const auto has_standby = [&] { return world.record(home).at.standby.exists(); };
  Failover& failover = memory(insider).failover();
  ASSERT_TRUE(world.timeline().run_until(has_left, 20 * kSecond));
  story.run(insider, memory(insider).regions().inventory(memory(insider).homes().nodes()));
  ASSERT_TRUE(story.run(insider, failover.complete(home)));
  story.run_until(has_standby);
  world.timeline().run_for(10 * kMillisecond);
  const Route record = world.record(home);
  ASSERT_TRUE(story.run(insider, failover.move_to_standby(record, record.at.primary, {})));
  ASSERT_FALSE(world.timeline().run_until(has_left, kSecond));

  world.set_state(machine, Node::kDead);
  insider.process().crash();
  EXPECT_TRUE(world.timeline().run_until(has_left, 5 * kSecond));
}

Copy spare_of(World& world, NodeId node) {
  RegionId region = 0;
  while (!world.node({node, 0}).key(region).spare()) ++region;
  return {{node, region}, world.node({node, 0}).key(region)};
}

// The gateway has heard from the machine since the home left, and so was not cut off from it.
TEST(Epochs, R9_MachineThatDiesJustAfterAPauseIsNotSparedForLong) {
  Story story({10}, three_machines(1));
  World& world = story.world();
  const HomeId home = head_of(story.list()).home();
  const Site first = world.record(home).at.primary;
  Caller& insider = story.new_puppet();
  Caller& gateway = story.new_puppet();
  world.set_state(story.machine(first), Node::kFrozen);
  EXPECT_EQ(story.walk(gateway), Prices{10});
  world.set_state(story.machine(first), Node::kUp);

  story.run(insider, memory(insider).regions().inventory(memory(insider).homes().nodes()));
  Failover& failover = memory(insider).failover();
  ASSERT_TRUE(story.run(insider, failover.complete(home)));
  const auto give_standby = [&](NodeId node) {
    return story.run(insider, failover.replace_standby(world.record(home), spare_of(world, node)));
  };
  ASSERT_TRUE(give_standby(first.node));
  const Route away = world.record(home);
  const Copy standby = spare_of(world, away.at.primary.node);
  ASSERT_TRUE(story.run(insider, failover.move_to_standby(away, away.at.primary, standby)));
  EXPECT_EQ(story.walk(gateway), Prices{10});
  ASSERT_FALSE(memory(gateway).batcher().suspected(first.node));

  world.registry().down = true;
  story.kill(first);
  EXPECT_EQ(story.cancel(gateway, 20), "absent");
}

// Neither of the regions that the gateway knows can tell it where the home has gone.
TEST(Epochs, R9_GatewayFindsAHomeThatHasLeftTheNodeWhichItSpares) {
  Story story({10}, three_machines(1));
  World& world = story.world();
  const HomeId home = head_of(story.list()).home();
  const size_t machine = story.machine(world.record(home).at.primary);
  Caller& insider = story.new_puppet();
  Caller& gateway = story.new_puppet();
  gateway.process().mute = world.nodes_of(machine);
  const auto move = [&](Site from, NodeId node) {
    const Copy to = spare_of(world, node);
    ASSERT_TRUE(story.run(insider, story.move(insider, home, from, to)));
    world.words(from)[0] = FenceKey::free().word();
  };
  const Placement first = world.record(home).at;
  EXPECT_EQ(story.walk(gateway), Prices{10});
  story.run(insider, memory(insider).regions().inventory(memory(insider).homes().nodes()));
  ASSERT_TRUE(story.run(insider, memory(insider).failover().complete(home)));
  move(world.record(home).at.primary, first.primary.node);
  EXPECT_EQ(story.cancel(gateway, 20), "unavailable");
  ASSERT_TRUE(memory(gateway).homes().departures().spares(first.primary.node));

  move(world.record(home).at.primary, first.standby.node);
  move(first.mirror, first.mirror.node);
  EXPECT_EQ(story.cancel(gateway, 20), "absent");
}

// Both are on duty. One gives the homes their standbys, and the other cannot reach those.
TEST(Epochs, R9_RepeatedRenewalsBackOff) {
  Story story({10}, three_machines(1));
  World& world = story.world();
  const Placement at = world.record(0).at;
  for (const bool cut_off : {false, true}) {
    Process& janitor = story.new_puppet().process();
    if (cut_off) janitor.mute = world.nodes_of(story.machine(at.standby));
    janitor.spawn(keep_balancing(janitor.engine().memory()));
  }
  world.timeline().run_for(10 * kSecond);
  const uint32_t before = world.record(0).at.epoch;
  world.timeline().run_for(10 * kSecond);
  EXPECT_LE(world.record(0).at.epoch - before, 8U);
}

}  // namespace
}  // namespace farlist::sim
