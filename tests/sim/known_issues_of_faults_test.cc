// Stories of docs/known-issues.md in which a fault costs more than it should. Each asserts
// that a milder scene goes well, and then has one expectation, which fails.
#include "sim/story.h"

namespace farlist::sim {
namespace {

Memory& memory(Caller& client) { return client.process().engine().memory(); }

Nanos time_of_a_walk(Story& story, Caller& client) {
  const Nanos began = story.world().timeline().now();
  EXPECT_EQ(story.walk(client), Prices{10});
  return story.world().timeline().now() - began;
}

// Its timeout comes down from that of a new client.
void season(Story& story, Caller& client) {
  for (int i = 0; i < 60; ++i) {
    story.walk(client);
    story.world().timeline().run_for(60 * kMillisecond);
  }
}

// The round trip is 20 ms. A death that breaks the connections shows what the failover itself
// takes.
TEST(SilentNode, DISABLED_CostsLittleMoreThanADeadOne) {
  const auto wait_beside = [](Node::State state) {
    Story story({10}, {.pages_per_home = 0, .standbys = true});
    Caller& client = story.new_client({.latency = 10 * kMillisecond});
    client.process().is_steady = true;
    season(story, client);
    story.world().set_state(story.machine(story.placement(story.slot_of(10)).primary), state);
    return time_of_a_walk(story, client);
  };
  const Nanos failover = wait_beside(Node::kDead);
  ASSERT_LT(failover, 500 * kMillisecond);
  EXPECT_LT(wait_beside(Node::kFrozen), failover + 200 * kMillisecond) << "the walk was held up";
}

// Its machine had etcd's leader, so the directory answers nobody until an election has ended.
TEST(SilentNode, DISABLED_CostsAHomeWithoutAStandbyNoWaitForAnElection) {
  const auto wait_beside = [](Nanos election) {
    Story story({10}, {.pages_per_home = 0});
    World& world = story.world();
    Caller& client = story.new_puppet();
    season(story, client);
    world.set_state(story.machine(story.placement(story.slot_of(10)).primary), Node::kFrozen);
    world.registry().down = true;
    world.timeline().after(election, [&world] { world.registry().down = false; });
    return time_of_a_walk(story, client);
  };
  ASSERT_LT(wait_beside(0), kSecond);
  EXPECT_LT(wait_beside(1200 * kMillisecond), kSecond) << "the walk was held up";
}

// The node has a queue of other clients' messages, and then answers every one.
TEST(OverloadedNode, DISABLED_IsNotTakenForFailed) {
  const auto is_failed_over = [](Nanos queue) {
    Story story({10}, {.pages_per_home = 0, .standbys = true});
    World& world = story.world();
    Caller& client = story.new_client();
    season(story, client);
    const Placement before = story.placement(story.slot_of(10));
    world.node(before.primary).busy_until = world.timeline().now() + queue;
    EXPECT_EQ(story.cancel(client, 10), "ok");
    world.timeline().run_for(kSecond);
    return story.placement(story.slot_of(10)).epoch != before.epoch;
  };
  ASSERT_FALSE(is_failed_over(kMillisecond));
  EXPECT_FALSE(is_failed_over(700 * kMillisecond)) << "homes were failed over";
}

// A new client seals the home's last copy, and pauses as it begins to copy it.
Process& pause_in_a_repair(Story& story, HomeId home) {
  Caller& repairer = story.new_puppet();
  story.pause_before(repairer, [](const Access& access) {
    return access.key.state() == FenceKey::kSealed && access.writes() &&
           access.offset() == header::kIntent;
  });
  memory(repairer).repair().start(home);
  story.world().timeline().wake(repairer.process(), 0);
  story.await_cues();
  return repairer.process();
}

// One of two machines comes back empty, and the repairer runs for a moment in every 25 ms. If the
// machine has died again in an earlier repair, the home has had two epochs with one copy (R16).
TEST(StutteringRepairer, CostsLittleAfterARepairThatWasUndone) {
  constexpr Nanos kTolerableWait = 200 * kMillisecond;
  const auto wait_after = [](int deaths) {
    Story story({10}, {.machines = 2, .slots_per_home = 43'000, .pages_per_home = 1'400});
    World& world = story.world();
    Timeline& timeline = world.timeline();
    const HomeId home = story.slot_of(10).home();
    const size_t machine = story.machine(world.record(home).at.primary);
    Caller& client = story.new_puppet();
    for (int death = 0; death < deaths; ++death) {
      if (death != 0) pause_in_a_repair(story, home).crash();
      world.set_state(machine, Node::kDead);
      season(story, client);
      EXPECT_EQ(story.cancel(client, 10), "unavailable");
      season(story, client);
      world.set_state(machine, Node::kUp);
      story.run(client, memory(client).homes().reload());
    }
    Process& repairer = pause_in_a_repair(story, home);
    for (Nanos when = 0; when < 2 * kSecond; when += 25 * kMillisecond) {
      timeline.after(when, [&repairer] { repairer.resume(); });
      timeline.after(when + Story::kLatency / 2, [&repairer] { repairer.pause(); });
    }
    return time_of_a_walk(story, client);
  };
  ASSERT_LT(wait_after(1), kTolerableWait);
  EXPECT_LT(wait_after(2), kTolerableWait) << "the walk was held up";
}

}  // namespace
}  // namespace farlist::sim
