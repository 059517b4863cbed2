// A node that stays far slower than the others gives up its copies, and gets them back later.
#include "sim/room.h"
#include "sim/story.h"

namespace farlist::sim {
namespace {

constexpr Nanos kSlowness = 6 * kMillisecond;
constexpr Nanos kTimeToRelieve = 15 * kSecond;

class SlowNode : public testing::Test {
 protected:
  explicit SlowNode(size_t machines = 5)
      : story_({10}, {.machines = machines,
                      .pages_per_home = 0,
                      .regions = 16 * machines,
                      .standbys = true}) {
    janitor_ = &new_janitor();
  }

  Process& new_janitor() {
    Process& janitor = story_.new_client(kOnTcp).process();
    janitor.engine().become_janitor();
    return janitor;
  }

  World& world() { return story_.world(); }
  void wait(Nanos time) { world().timeline().run_for(time); }
  void set_lag(NodeId node, Nanos lag) { world().network().nodes()[node].lag = lag; }
  size_t copies_on(NodeId node) {
    return std::ranges::count_if(world().registry().placements(), [node](const Placement& at) {
      return at.primary.node == node || at.mirror.node == node;
    });
  }
  // Until the node has any copy again.
  Nanos await_copies_on(NodeId node) {
    Nanos waited = 0;
    for (; copies_on(node) == 0 && waited < 300 * kSecond; waited += kSecond) wait(kSecond);
    return waited;
  }

  static inline const Temperament kOnTcp{.latency = 200 * kMicrosecond, .between_machines = true};
  Story story_;
  Process* janitor_ = nullptr;
};

class SlowNodeAmongThree : public SlowNode {
 protected:
  SlowNodeAmongThree() : SlowNode(3) {}
};

TEST_F(SlowNode, GivesUpItsCopiesAndDelaysNoCall) {
  Caller& client = story_.new_client(kOnTcp);
  const NodeId slow = story_.placement(story_.slot_of(10)).mirror.node;
  const auto time_an_order = [&] {
    const Nanos began = world().timeline().now();
    EXPECT_EQ(story_.insert(client, 20), "ok");
    EXPECT_EQ(story_.cancel(client, 20), "ok");
    return world().timeline().now() - began;
  };
  set_lag(slow, kSlowness);
  EXPECT_GT(time_an_order(), 3 * kSlowness);
  wait(kTimeToRelieve);
  EXPECT_EQ(copies_on(slow), 0U);
  EXPECT_EQ(find_unprotected(world()), std::nullopt);
  time_an_order();  // It learns where the homes have gone.
  Nanos shortest = kSecond;
  for (int i = 0; i < 5; ++i) shortest = std::min(shortest, time_an_order());
  EXPECT_LT(shortest, kSlowness);
}

TEST_F(SlowNode, IsShunnedForNewEntriesBeforeAnyCopyHasMoved) {
  world().registry().refuses_proposals = true;
  Caller& client = story_.new_client(kOnTcp);
  const NodeId slow = story_.placement(head_of(story_.list())).primary.node;
  set_lag(slow, kSlowness);
  for (const Nanos until = world().timeline().now() + 3 * kSecond;
       world().timeline().now() < until;) {
    story_.run(client, client.process().client().ping());
  }
  size_t on_the_slow_node = 0;
  for (int64_t price = 1; price < 10; ++price) {
    const Handle handle = story_.run(client, client.insert(story_.list(), at(price), 1)).value();
    const Placement at = story_.placement(slot_of(handle));
    on_the_slow_node += static_cast<size_t>(at.primary.node == slow || at.mirror.node == slow);
  }
  EXPECT_LE(on_the_slow_node, 2U);
}

TEST_F(SlowNodeAmongThree, KeepsOnlyStandbys) {
  set_lag(1, kSlowness);
  wait(kTimeToRelieve);
  EXPECT_EQ(copies_on(1), 0U);
  EXPECT_EQ(find_unprotected(world()), std::nullopt);
}

TEST_F(SlowNode, GetsItsShareBackAfterARestThatGrowsWithEachRelapse) {
  const size_t share = copies_on(2);
  std::vector<Nanos> rests;
  for (int relapses = 0; relapses < 2; ++relapses) {
    set_lag(2, kSlowness);
    wait(kTimeToRelieve);
    ASSERT_EQ(copies_on(2), 0U);
    set_lag(2, 0);
    rests.push_back(await_copies_on(2));
    wait(5 * kSecond);
    EXPECT_GE(copies_on(2) + 1, share);
  }
  EXPECT_NEAR(rests[0], Rest::kFirst, 3 * kSecond);
  EXPECT_NEAR(rests[1], 4 * Rest::kFirst, 3 * kSecond);
}

TEST_F(SlowNode, ShortSpellsMoveNothing) {
  wait(3 * kSecond);
  const std::vector<Placement> before = world().registry().placements();
  for (int spell = 0; spell < 4; ++spell) {
    set_lag(2, kSlowness);
    wait(2500 * kMillisecond);
    set_lag(2, 0);
    wait(6 * kSecond);
  }
  EXPECT_EQ(world().registry().placements(), before);
}

// A node without copies is timed only by the inventories. Each costs this janitor some time, as it
// does if a handshake falls into the same turn.
TEST_F(SlowNode, NewNodeGetsItsShareFromAJanitorWhoseInventoriesAreSlow) {
  wait(2 * kSecond);
  const auto added = static_cast<NodeId>(world().machines());
  world().add_node(added);
  world().meddler = [&](Process& process, NodeId node, std::span<const std::byte> /*message*/) {
    if (&process == janitor_ && node == added && copies_on(added) == 0) process.work(kSlowness);
    return Fate::kDelivered;
  };
  EXPECT_LE(await_copies_on(added), 10 * kSecond);
}

// A second janitor waits beside the one on duty.
class SlowJanitor : public SlowNode {
 protected:
  SlowJanitor() {
    wait(2 * kSecond);
    other_ = &new_janitor();
    // A row of very late replies would hold up the era, and so move the duty for another reason.
    janitor_->is_steady = other_->is_steady = true;
    wait(2 * kSecond);
  }

  // Whoever advances more eras in the next second.
  Process* keeper() {
    const auto lead = [&] {
      return static_cast<int64_t>(janitor_->stats().eras_advanced - other_->stats().eras_advanced);
    };
    const int64_t before = lead();
    wait(kSecond);
    return lead() > before ? janitor_ : other_;
  }

  Process* other_ = nullptr;
};

// To the janitor beside it, the node is less than twice as slow as the others.
TEST_F(SlowJanitor, LosesTheDutyAndItsMachinesNodeItsCopies) {
  Process* const slow = keeper();
  slow->latency = kSlowness;
  set_lag(2, kSlowness);
  wait(10 * kSecond + kTimeToRelieve);
  EXPECT_NE(keeper(), slow);
  EXPECT_EQ(copies_on(2), 0U);
}

TEST_F(SlowJanitor, KeepsTheDutyThroughShortSpellsAndWhileTheOtherIsSlowToo) {
  Process* const first = keeper();
  for (int spell = 0; spell < 4; ++spell) {
    first->latency = kSlowness / 2;
    wait(2 * kSecond);
    first->latency = kOnTcp.latency;
    wait(4 * kSecond);
  }
  janitor_->latency = other_->latency = kSlowness / 2;
  for (int second = 0; second < 20; ++second) ASSERT_EQ(keeper(), first);
}

TEST_F(SlowJanitor, DutyThatSlowsWhoeverHasItMovesOnlyOnceAMinute) {
  int moves = 0;
  Process* last = keeper();
  for (int second = 0; second < 100; ++second) {
    janitor_->latency = other_->latency = kOnTcp.latency;
    last->latency = kSlowness / 2;
    Process* const next = keeper();
    moves += static_cast<int>(std::exchange(last, next) != next);
  }
  EXPECT_EQ(moves, 2);
}

// Many homes are then filling at once, and the standbys that are left lie on the slow node.
TEST_F(SlowNode, DeathOfAnyMachineAmidTheMovesLosesNothing) {
  Caller& client = story_.new_client(kOnTcp);
  Random& dice = world().timeline().dice();
  const size_t share = copies_on(2);
  set_lag(2, kSlowness);
  const auto homes_filling = [&] {
    size_t count = 0;
    for (HomeId home = 0; home < world().homes(); ++home) count += world().route(home).filling();
    return count;
  };
  story_.run_until([&] { return copies_on(2) < share && homes_filling() > 1; });
  const auto inserted = story_.start(client, client.insert(story_.list(), at(20), 20));
  const auto victim = static_cast<NodeId>(dice.below(world().machines()));
  world().set_state(victim, Node::kDead);
  EXPECT_EQ(answer(story_.finish(inserted)), "ok");
  wait(kTimeToRelieve);
  EXPECT_FALSE(world().anything_lost());
  EXPECT_EQ(find_unprotected(world()), std::nullopt);
  EXPECT_EQ(story_.walk(), (Prices{10, 20}));
}

}  // namespace
}  // namespace farlist::sim
