// Balancing is for speed alone, so it leaves every home able to fail over without the directory
// (B15, B16).
#include <numeric>

#include "sim/story.h"

namespace farlist::sim {
namespace {

Prices enough_for_every_home() {
  Prices prices(160);
  std::iota(prices.begin(), prices.end(), 1);
  return prices;
}

// Equal machines and a janitor. The first node is about to be given copies.
class Balancing : public testing::TestWithParam<size_t> {
 protected:
  static constexpr uint32_t kRegions = 32;

  Balancing() {
    story_.new_client().process().engine().become_janitor();
    world_.timeline().run_for(4 * kSecond);
    world_.registry().watchers.emplace_back([this](ProcessId, HomeId home, const Placement& next) {
      const Placement last = world_.record(home).at;
      standbys_lost_ += static_cast<int>(last.standby.exists() && !next.standby.exists());
      moves_ += static_cast<int>(last.epoch != 0 && last.primary != next.primary);
    });
  }
  ~Balancing() override { world_.registry().watchers.pop_back(); }

  static std::vector<NodeShape> equal_machines(size_t count) {
    std::vector<NodeShape> nodes;
    while (nodes.size() < count) nodes.push_back({nodes.size(), kRegions});
    return nodes;
  }
  void let_a_machine_die_and_return() {
    world_.set_state(0, Node::kDead);
    world_.timeline().run_for(5 * kSecond);
    world_.set_state(0, Node::kUp);
    standbys_lost_ = moves_ = 0;
  }
  size_t copies_on(NodeId node) {
    return std::ranges::count_if(world_.registry().placements(), [node](const Placement& at) {
      return at.primary.node == node || at.mirror.node == node;
    });
  }
  bool is_needed(NodeId node) {
    return std::ranges::any_of(world_.registry().placements(),
                               [node](const Placement& at) { return at.needs(node); });
  }
  size_t homes_that_cannot_fail_over() {
    size_t count = 0;
    for (HomeId home = 0; home < world_.homes(); ++home) {
      count += static_cast<size_t>(world_.shown_protection(home) != Protection::kWithStandby);
    }
    return count;
  }
  // The directory goes away just after it has accepted a move, and a machine dies a second later.
  void expect_service_after(int moves) {
    let_a_machine_die_and_return();
    story_.run_until([&] { return moves_ == moves; });
    Caller& client = story_.new_puppet();
    world_.registry().down = true;
    world_.timeline().run_for(kSecond);
    EXPECT_EQ(homes_that_cannot_fail_over(), 0U);
    world_.set_state(0, Node::kDead);
    EXPECT_EQ(answer(story_.run(client, client.walk(story_.list()))), "ok");
    world_.registry().down = false;
  }

  std::vector<NodeShape> nodes_ = equal_machines(GetParam());
  Story story_{enough_for_every_home(), {.pages_per_home = 0, .standbys = true, .nodes = nodes_}};
  World& world_ = story_.world();
  int standbys_lost_ = 0;
  int moves_ = 0;
};

TEST_P(Balancing, B15_MovesToAMachineThatHasReturnedCostNoStandby) {
  let_a_machine_die_and_return();
  world_.timeline().run_for(10 * kSecond);
  EXPECT_EQ(standbys_lost_, 0);
  EXPECT_GE(copies_on(0), 2 * world_.homes() / GetParam());
}

TEST_P(Balancing, B15_MovesWithinAMachineCostNoStandby) {
  const NodeId second = world_.add_node(0, kRegions).info.id;
  world_.timeline().run_for(10 * kSecond);
  EXPECT_EQ(standbys_lost_, 0);
  EXPECT_LE(copies_on(0), copies_on(second) + 1);
  EXPECT_EQ(homes_that_cannot_fail_over(), 0U);
}

TEST_P(Balancing, B15_HomesFailOverIfTheDirectoryGoesAwayAfterTheFirstMove) {
  expect_service_after(1);
}

TEST_P(Balancing, B15_HomesFailOverIfTheDirectoryGoesAwayAfterManyMoves) {
  expect_service_after(12);
}

// The first move cannot be helped, since only a write shows that the directory takes none.
TEST_P(Balancing, B15_OnlyOneHomeIsMovedWhileTheDirectoryTakesNoWrites) {
  world_.add_node(0, kRegions);
  world_.timeline().run_for(4 * kSecond);
  ASSERT_EQ(homes_that_cannot_fail_over(), 0U);
  world_.registry().refuses_proposals = true;
  world_.timeline().run_for(15 * kSecond);
  EXPECT_LE(homes_that_cannot_fail_over(), 1U);
  world_.registry().refuses_proposals = false;
  world_.timeline().run_for(10 * kSecond);
  EXPECT_GT(moves_, 1);
}

// The directory goes away soon after `status` shows every standby, and then another machine dies.
TEST_P(Balancing, B16_ClientsKnowAMachineThatHasReturnedOnceItHasStandbys) {
  std::array<Caller*, 8> clients{};
  for (Caller*& client : clients) {
    client = &story_.new_puppet();
    client->process().spawn(client->process().engine().memory().homes().follow_nodes());
  }
  let_a_machine_die_and_return();
  story_.run_until([&] { return homes_that_cannot_fail_over() == 0 && is_needed(0); });
  world_.timeline().run_for(kMillisecond);
  world_.registry().down = true;
  world_.timeline().run_for(kSecond);
  world_.set_state(1, Node::kDead);
  for (Caller* client : clients) {
    EXPECT_EQ(answer(story_.run(*client, client->walk(story_.list()))), "ok");
  }
  world_.registry().down = false;
}

TEST_P(Balancing, DISABLED_JanitorThatStartsWithTheMachineWaitsToo) {
  let_a_machine_die_and_return();
  for (Process& process : world_.processes()) process.crash();
  story_.new_client().process().engine().become_janitor();
  const Nanos returned = world_.timeline().now();
  story_.run_until([&] { return is_needed(0); });
  EXPECT_GE(world_.timeline().now() - returned, 1500 * kMillisecond);
  world_.timeline().run_for(2 * kSecond);
  EXPECT_EQ(copies_on(0), 0U);
}

TEST_P(Balancing, B16_NothingMovesJustAfterEveryHomeHasAStandbyAgain) {
  let_a_machine_die_and_return();
  story_.run_until([&] { return homes_that_cannot_fail_over() == 0 && is_needed(0); });
  world_.timeline().run_for(2 * kSecond);
  EXPECT_EQ(moves_, 0);
}

INSTANTIATE_TEST_SUITE_P(Machines, Balancing, testing::Values(3, 4, 5),
                         testing::PrintToStringParamName());

// One of four machines is gone for good, so not every home can have a standby. While a second is
// away, copies take every region of the other two.
using CrowdedBalancing = Balancing;

TEST_P(CrowdedBalancing, B15_FullNodesDoNotWaitForRoomThatOnlyAMoveCanMake) {
  for (const size_t machine : {3, 0}) {
    world_.set_state(machine, Node::kDead);
    world_.timeline().run_for(10 * kSecond);
  }
  ASSERT_EQ(copies_on(1) + copies_on(2), 2 * kRegions);
  world_.set_state(0, Node::kUp);
  world_.timeline().run_for(3 * kSecond);
  const NodeId second = world_.add_node(0, kRegions).info.id;
  world_.timeline().run_for(10 * kSecond);
  EXPECT_GE(copies_on(second), 2 * world_.homes() / 4);
  EXPECT_LT(std::max(copies_on(1), copies_on(2)), kRegions);
}

INSTANTIATE_TEST_SUITE_P(FourMachines, CrowdedBalancing, testing::Values(4));

// The directory goes away while the janitor prepares the next standby, on a new machine.
class BeforeAMove : public testing::Test {
 protected:
  BeforeAMove() {
    story_.before(janitor_, Story::rekeying_to(FenceKey::kStandby), [this] {
      world_.registry().down = true;
      return Fate::kDelivered;
    });
  }
  Failover& failover() { return janitor_.process().engine().memory().failover(); }
  void expect_service_after_a_death() {
    world_.timeline().run_for(kSecond);
    ASSERT_TRUE(world_.registry().down);
    story_.kill(record_.at.mirror);
    EXPECT_EQ(story_.insert(client_, 20), "ok");
    world_.registry().down = false;
  }

  Story story_{{10}, {.pages_per_home = 0, .standbys = true}};
  World& world_ = story_.world();
  Route record_ = world_.record(story_.slot_of(10).home());
  Copy spare_{{world_.add_node(world_.machines()).info.id, 0}};
  Caller& client_ = story_.new_puppet();
  Caller& janitor_ = story_.new_puppet();
};

TEST_F(BeforeAMove, B15_CopiesDoNotStayWhileTheDirectoryIsAway) {
  story_.start(janitor_, failover().replace_standby(record_, spare_));
  expect_service_after_a_death();
}

TEST_F(BeforeAMove, B15_HomeDoesNotFailOverWhileTheDirectoryIsAway) {
  story_.start(janitor_, failover().move_to_standby(record_, record_.at.primary, spare_));
  expect_service_after_a_death();
}

}  // namespace
}  // namespace farlist::sim
