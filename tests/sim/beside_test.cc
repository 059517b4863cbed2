// A move within a machine, by a standby that is beside the copy which leaves (B17).

#include "sim/story.h"

namespace farlist::sim {
namespace {

Memory& memory(Caller& client) { return client.process().engine().memory(); }

// Two machines, one of which has a new node. The home of the first entry is to move there.
class Scene {
 public:
  explicit Scene(bool primary_leaves, uint32_t regions)
      : leaves(primary_leaves ? before.primary : before.mirror),
        stays(primary_leaves ? before.mirror : before.primary),
        target{world.add_node(story.machine(leaves), regions).info.id, 0} {
    story.take_spares([] { return FenceKey::reserved(kMaxHomes - 1, 1, 0); });
    for (uint32_t region = 0; region < regions; ++region) {
      world.words({target.node, static_cast<RegionId>(region)})[0] = FenceKey().word();
    }
  }

  // Pauses the mover before its message number `step`. False if it needed fewer.
  bool move_until(size_t step) {
    Caller& client = story.new_puppet();
    mover = &client.process();
    const auto usual = world.meddler;
    world.meddler = [&](Process& sender, NodeId /*node*/, std::span<const std::byte> /*message*/) {
      if (&sender == mover && step-- == 0) mover->pause();
      return Fate::kDelivered;
    };
    const auto moved = story.start(client, story.move(client, home, leaves, {target}));
    story.run_until([&] { return moved->has_value() || !mover->running(); });
    world.meddler = usual;
    return !mover->running();
  }
  // The home then fills, and the entry 10 is gone only on the pair that serves.
  void move_and_cancel() {
    Caller& client = story.new_puppet();
    mover = &client.process();
    story.pause_before(client, [](const Access& access) { return access.fills(); });
    story.start(client, story.move(client, home, leaves, {target}));
    story.await_cues();
    EXPECT_EQ(story.cancel(story.new_puppet(), 10), "ok");
    EXPECT_TRUE(world.route(home).filling());
  }
  void set(Site site, Node::State state) { world.set_state(story.machine(site), state); }
  void set_node(Site site, Node::State state) {
    world.network().set_state(world.node(site), state);
  }
  // A client keeps repairing the home until it has left its epoch, or for some seconds.
  bool repair(NodeSet mute = {}) {
    const uint32_t epoch = world.record(home).at.epoch;
    Caller& client = story.new_puppet();
    client.process().mute = mute;
    client.process().spawn(keep_repairing(memory(client)));
    const auto has_left = [&] { return world.record(home).at.epoch != epoch; };
    const bool left = world.timeline().run_until(has_left, 10 * kSecond);
    world.timeline().run_for(kMillisecond);
    client.process().crash();
    return left;
  }
  // Everything runs again, and there is room.
  void expect_in_the_end(const Prices& prices) {
    for (size_t machine = 0; machine < world.machines(); ++machine) {
      world.set_state(machine, Node::kUp);
      world.add_node(machine);
    }
    mover->resume();
    story.await_tidiness();
    EXPECT_EQ(story.walk(), prices);
  }

  Story story{{10, 30}, {.machines = 2, .pages_per_home = 0}};
  World& world = story.world();
  const HomeId home = story.slot_of(10).home();
  const Placement before = world.record(home).at;
  const Site leaves;
  const Site stays;
  const Site target;
  Process* mover = nullptr;

 private:
  Task<> keep_repairing(Memory& memory) const {
    for (;;) {
      memory.repair().start(home);
      co_await memory.scheduler().sleep(kMillisecond);
    }
  }
};

// Whether the primary leaves, and how many regions the new node has.
class Beside : public testing::TestWithParam<std::tuple<bool, uint32_t>> {
 protected:
  static Scene scene() { return Scene(std::get<0>(GetParam()), std::get<1>(GetParam())); }

  // An entry is cancelled while the mover is paused, and then comes the `trouble`.
  static void at_each_step(const std::function<void(Scene&)>& trouble) {
    bool was_paused = true;
    for (size_t step = 0; was_paused && !HasFailure(); ++step) {
      SCOPED_TRACE(fmt::format("step {}", step));
      Scene it = scene();
      was_paused = it.move_until(step);
      EXPECT_EQ(it.story.cancel(it.story.new_puppet(), 10), "ok");
      trouble(it);
      it.expect_in_the_end({30});
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Move, Beside, testing::Combine(testing::Bool(), testing::Values(1U, 2U)));

TEST_P(Beside, B17_DeathOfTheMachineWithBothLeavesTheOtherCopyProven) {
  at_each_step([](Scene& it) {
    it.set(it.leaves, Node::kDead);
    EXPECT_NE(it.world.shown_protection(it.home), Protection::kUnproven);
    EXPECT_TRUE(it.repair());
    EXPECT_EQ(it.story.walk(), Prices{30});
  });
}

TEST_P(Beside, B17_DeathOfTheOtherMachineLosesNothing) {
  at_each_step([](Scene& it) {
    it.set(it.stays, Node::kDead);
    EXPECT_TRUE(it.repair());
    EXPECT_EQ(it.story.walk(), Prices{30});
  });
}

TEST_P(Beside, B17_DeathOfEitherNodeLosesNothing) {
  at_each_step([](Scene& it) { it.set_node(it.leaves, Node::kDead); });
  at_each_step([](Scene& it) { it.set_node(it.target, Node::kDead); });
}

TEST_P(Beside, R14_PauseOfTheOtherMachineAndThenTheCrashOfThisLoseNothing) {
  at_each_step([](Scene& it) {
    it.set(it.stays, Node::kFrozen);
    EXPECT_TRUE(it.repair());
    EXPECT_EQ(it.world.record(it.home).at.fallback.site, it.stays);
    EXPECT_EQ(it.story.walk(), Prices{30});
    it.set(it.leaves, Node::kDead);
  });
}

// A cancel is half done, on the copy that leaves. A first repairer has the other copy's transcript
// recorded, and gets no further. Then the standby goes on alone, and shows the entry as gone.
TEST_P(Beside, R14_StandbyThatGoesOnAloneHasATranscriptOfItsOwn) {
  Scene it = scene();
  Caller& mover = it.story.new_puppet();
  it.mover = &mover.process();
  it.story.pause_before(mover, [](const Access& access) {
    const FenceKey key(access.desired);
    return access.is_cas() && access.offset() == header::kFenceKey &&
           key.state() == FenceKey::kMirror && key.stage() == Stage::kFilling;
  });
  it.story.start(mover, it.story.move(mover, it.home, it.leaves, {it.target}));
  it.story.await_cues();
  Caller& canceller = it.story.new_puppet();
  it.story.leave_half_done(it.leaves == it.before.mirror ? Story::kMirror : Story::kPrimary,
                           canceller, canceller.cancel(it.story.list(), at(10)));
  it.set(it.leaves, Node::kFrozen);
  it.world.registry().refuses_proposals = true;
  EXPECT_FALSE(it.repair());
  it.world.registry().refuses_proposals = false;
  it.set(it.leaves, Node::kUp);
  it.set(it.stays, Node::kFrozen);
  EXPECT_TRUE(it.repair());
  EXPECT_EQ(it.story.walk(), Prices{30});
  it.set(it.leaves, Node::kDead);
  it.expect_in_the_end({30});
}

TEST_P(Beside, B17_ClientThatIsCutOffFromTheOtherMachineStopsNothing) {
  Scene it = scene();
  it.move_and_cancel();
  EXPECT_FALSE(it.repair(it.world.nodes_of(it.story.machine(it.stays))));
  EXPECT_EQ(it.world.node(it.target).key(it.target.region).state(), FenceKey::kPrimary);
  it.expect_in_the_end({30});
}

// The repairer has sealed both regions of the one machine, and dies. The other machine then wakes.
TEST_P(Beside, B17_MergeThatWasBegunNeedsNoSpareRegion) {
  Scene it = scene();
  it.move_and_cancel();
  for (const Site site : {it.target, it.leaves}) {
    it.world.words(site)[0] = it.world.node(site).key(site.region).as_sealed().word();
  }
  EXPECT_TRUE(it.repair());
  EXPECT_TRUE(it.world.sound(it.home));
  it.expect_in_the_end({30});
}

TEST_P(Beside, B17_JanitorTakesAwayTheStandbyOfAMoverThatDied) {
  Scene it = scene();
  Caller& mover = it.story.new_puppet();
  Failover& failover = memory(mover).failover();
  ASSERT_TRUE(it.story.run(mover, failover.replace_standby(it.world.record(it.home), it.target)));
  EXPECT_EQ(it.world.shown_protection(it.home), Protection::kMirrored);
  const uint32_t epoch = it.world.record(it.home).at.epoch;
  it.story.new_client().process().engine().become_janitor();
  it.story.run_until([&] { return it.world.record(it.home).at.epoch != epoch; });
  EXPECT_FALSE(it.world.record(it.home).at.standby_is_beside_a_copy());
}

// A known issue (R15). With the home at rest, the other copy serves reads after a roll call.
TEST(BesideASilentMachine, DISABLED_HomeThatIsMovingServesReads) {
  Scene it(true, 1);
  it.move_and_cancel();
  it.set(it.leaves, Node::kFrozen);
  EXPECT_TRUE(it.repair()) << "the home waits";
  it.expect_in_the_end({30});
}

}  // namespace
}  // namespace farlist::sim
