// Homes are made, renewed and collected in bundles (R10), and each must fare as it would alone.

#include "sim/story.h"
#include "upkeep/balancer.h"

namespace farlist::sim {
namespace {

constexpr std::array<NodeShape, 4> kNodes{{{0, 128}, {1, 128}, {2, 128}, {3, 128}}};

// A cluster of over a hundred homes, none of which has a standby yet.
class Bulk : public testing::Test {
 protected:
  static Memory& memory(Caller& client) { return client.process().engine().memory(); }
  static Homes& homes(Caller& client) { return memory(client).homes(); }

  // Each balancer works for a puppet of its own.
  struct Keeper {
    Caller& client;
    Balancer balancer{memory(client)};
  };
  Keeper& new_keeper() { return keepers_.emplace_back(story_.new_puppet()); }
  // A balancer gives standbys only to nodes that it has seen answer in several runs.
  static Task<bool> renew(Balancer& balancer) {
    for (int runs = 0; runs < 5; ++runs) {
      co_await balancer.run_once();
      if (balancer.last_renewals() != 0) co_return true;
    }
    co_return false;
  }
  auto start_run(Keeper& keeper) { return story_.start(keeper.client, renew(keeper.balancer)); }
  auto start_growth(Keeper& keeper) {
    return story_.start(keeper.client, keeper.balancer.grow(false, /*with_standbys=*/true));
  }
  // Doubles the cluster's memory.
  void add_machines() {
    for (const NodeShape& node : kNodes)
      world_.add_node(node.machine + kNodes.size(), node.regions);
  }

  size_t count_homes(const std::function<bool(HomeId)>& matches) {
    size_t count = 0;
    for (HomeId home = 0; home < world_.homes(); ++home) count += matches(home) ? 1 : 0;
    return count;
  }
  size_t with_standby() {
    return count_homes([this](HomeId home) { return world_.has_standby(home); });
  }
  size_t staying() {
    return count_homes([this](HomeId home) {
      const Site primary = world_.record(home).at.primary;
      return world_.node(primary).key(primary.region).stage() == Stage::kStaying;
    });
  }
  size_t reserved() { return regions_that_are(FenceKey::kReserved); }
  size_t regions_that_are(FenceKey::State state) {
    size_t count = 0;
    for (const Node& node : world_.network().nodes()) {
      for (RegionId id = 0; id < node.info.regions; ++id) {
        count += node.key(id).state() == state ? 1 : 0;
      }
    }
    return count;
  }
  void expect_recovery() {
    story_.new_client().process().engine().become_janitor();
    story_.run_until([&] {
      world_.timeline().run_for(100 * kMillisecond);  // The look below takes long.
      return with_standby() == world_.homes() && reserved() == 0;
    });
    EXPECT_EQ(story_.walk(), Prices{10});
  }

  // It outlives the story's clients, whose tasks refer to it.
  std::deque<Keeper> keepers_;
  Story story_{{10}, {.slots_per_home = 4, .pages_per_home = 0, .nodes = kNodes}};
  World& world_ = story_.world();
};

TEST_F(Bulk, RenewalsShareTheirVisitsToTheDirectory) {
  Keeper& keeper = new_keeper();
  story_.finish(start_run(keeper));
  EXPECT_GT(with_standby(), 100U);
  // Alone, each would need a visit at least. Timings give up to 81 for 149 homes.
  EXPECT_LT(stats(keeper.client).directory_calls, with_standby() * 2 / 3);
}

// Requests share a visit only while another is on its way. Above, a visit is as quick as a node's
// reply, so that is left to chance. A real directory is slower.
TEST_F(Bulk, RenewalsShareTheirVisitsToASlowDirectoryFarMore) {
  Keeper& keeper = new_keeper();
  world_.registry().delay = kMillisecond;
  story_.finish(start_run(keeper));
  EXPECT_GT(with_standby(), 100U);
  EXPECT_LT(stats(keeper.client).directory_calls, with_standby() / 4);
}

TEST_F(Bulk, NewHomesShareTheirVisitsToTheDirectory) {
  const size_t before = world_.homes();
  add_machines();
  Keeper& keeper = new_keeper();
  EXPECT_EQ(story_.finish(start_growth(keeper)), Grown::kFully);
  EXPECT_GT(world_.homes(), before + 100);
  EXPECT_LT(stats(keeper.client).directory_calls, 20U);
}

TEST_F(Bulk, CrashInTheMidstOfRenewalsHoldsUpNobody) {
  Keeper& keeper = new_keeper();
  start_run(keeper);
  story_.run_until([&] { return with_standby() != 0 && staying() > 10; });
  keeper.client.process().crash();
  EXPECT_EQ(story_.insert(story_.new_puppet(), 20), "ok");
  EXPECT_EQ(story_.cancel(story_.new_puppet(), 20), "ok");
  expect_recovery();
}

TEST_F(Bulk, MachineThatDiesWhileManyHomesStayCostsNoEntry) {
  start_run(new_keeper());
  story_.run_until([&] { return staying() > 10; });
  story_.kill(world_.record(story_.slot_of(10).home()).at.primary);
  world_.add_node(world_.machines(), kNodes[0].regions);
  expect_recovery();
  EXPECT_FALSE(world_.anything_lost());
}

// A home that stays cannot fail over, and without the directory it has no slow path either.
TEST_F(Bulk, RenewalsStopOnceTheDirectoryIsSilent) {
  const auto run = start_run(new_keeper());
  story_.run_until([&] { return staying() != 0; });
  world_.registry().down = true;
  story_.finish(run);
  EXPECT_LE(staying(), Directory::kLargestBundle);
  EXPECT_LE(regions_that_are(FenceKey::kStandby), with_standby() + Directory::kLargestBundle);
  world_.registry().down = false;
  expect_recovery();
}

TEST_F(Bulk, RivalsThatRenewAtOnceEachWinSome) {
  Keeper& slow = new_keeper();
  const auto first = start_run(slow);
  story_.run_until([&] { return with_standby() != 0 && staying() > 10; });
  slow.client.process().pause();
  const auto second = start_run(new_keeper());
  story_.finish(second);
  slow.client.process().resume();
  story_.finish(first);
  EXPECT_GT(world_.registry().races_lost(), 0U);
  expect_recovery();
}

TEST_F(Bulk, BundlesThatLandInPartOrLateAreMadeUpFor) {
  add_machines();
  Keeper& keeper = new_keeper();
  world_.registry().error_odds = 4;
  for (int i = 0; i < 5; ++i) {
    story_.finish(start_growth(keeper));
    story_.finish(start_run(keeper));
  }
  world_.registry().error_odds = 0;
  expect_recovery();
}

TEST_F(Bulk, RivalsThatMakeHomesAtOnceLeaveNoGap) {
  add_machines();
  Keeper& slow = new_keeper();
  story_.pause_before(slow.client, Story::rekeying_to(FenceKey::kStandby));
  const auto first = start_growth(slow);
  story_.await_cues();
  const auto second = start_growth(new_keeper());
  story_.finish(second);
  slow.client.process().resume();
  story_.finish(first);
  expect_recovery();
}

TEST_F(Bulk, RivalsThatReserveHomesAfterTheLookLeaveNoGap) {
  add_machines();
  Keeper& slow = new_keeper();
  story_.pause_before(slow.client, Story::rekeying_to(FenceKey::kReserved));
  const auto first = start_growth(slow);
  story_.await_cues();
  story_.finish(start_growth(new_keeper()));
  slow.client.process().resume();
  story_.finish(first);
  EXPECT_GT(reserved(), 0U);
  expect_recovery();
}

// In the first of those, the slow one finds its regions freed (R21). Here its bundle is on its way
// already.
TEST_F(Bulk, RivalsThatProposeHomesAtOnceLeaveNoGap) {
  add_machines();
  Keeper& slow = new_keeper();
  story_.pause_before(slow.client, Story::rekeying_to(FenceKey::kStandby));
  const auto first = start_growth(slow);
  story_.await_cues();
  world_.registry().delay = 5 * kSecond;
  slow.client.process().resume();
  const Homes& homes = slow.client.process().engine().memory().homes();
  story_.run_until([&] { return homes.visits_open() != 0; });
  world_.registry().delay = 0;
  story_.finish(start_growth(new_keeper()));
  story_.finish(first);
  EXPECT_GT(world_.registry().races_lost(), 1U);
  expect_recovery();
}

// The new machine's id is taken while homes are being made on it. `status` knows nothing of those
// yet, so one more death would count as a single failure, and take their only copy that counts.
class NewHomes : public Bulk {
 protected:
  NewHomes() {
    add_machines();
    story_.before(maker_.client, Story::rekeying_to(FenceKey::kStandby), [this] {
      old_ = world_.supersede(kNodes.size()).front();
      world_.network().set_state(*old_, Node::kUp);
      EXPECT_TRUE(world_.shows_all_mirrored());
      return Fate::kDelivered;
    });
  }
  // Whether the client can have a write acknowledged by the superseded process.
  bool writes_to_the_old_process(Caller& client) {
    for (HomeId home = first_; home < world_.homes(); ++home) {
      Operation operation = memory(client).begin();
      CasRequest request{{home, header::kWrapGuard}, 0, 1};
      const Attempt attempt(operation, kTimeless);
      std::ignore = story_.run(client, memory(client).cas_all(attempt, std::span(&request, 1)));
      const Placement at = homes(client).route(home).at;
      const bool is_there = at.primary.node == old_->info.id || at.mirror.node == old_->info.id;
      if (request.won && is_there && !world_.sound(home)) return true;
    }
    return false;
  }

  HomeId first_ = world_.homes();
  Keeper& maker_ = new_keeper();
  Node* old_ = nullptr;
};

TEST_F(NewHomes, B11_AreNotOpenedInASupersededProcessByTheirMaker) {
  story_.finish(start_growth(maker_));
  EXPECT_FALSE(writes_to_the_old_process(maker_.client));
  expect_recovery();
}

TEST_F(NewHomes, B11_AreNotOpenedInASupersededProcessByARepairer) {
  const auto growth = start_growth(maker_);
  story_.run_until([&] { return old_ != nullptr; });
  world_.registry().hides_nodes = true;
  story_.finish(growth);
  for (HomeId home = first_; home < world_.homes(); ++home) {
    story_.run(maker_.client, homes(maker_.client).look_up(home));
    memory(maker_.client).repair().start(home);
  }
  world_.timeline().wake(maker_.client.process(), 0);
  world_.timeline().run_for(kSecond);
  EXPECT_FALSE(writes_to_the_old_process(maker_.client));
  world_.registry().hides_nodes = false;
  expect_recovery();
}

TEST_F(Bulk, R10_NoHomeIsMadeAfterOneThatCouldNotBePrepared) {
  const size_t failing = world_.homes() + 2;
  add_machines();
  Keeper& keeper = new_keeper();
  // Somebody else takes the region that it was about to make a standby.
  bool taken = false;
  world_.network().watchers.push_back([&](const Effect& effect) {
    const Access& access = effect.access;
    if (access.key.home() != failing || !access.writes() || std::exchange(taken, true)) return;
    world_.words({effect.node, access.region})[0] = FenceKey::free().word();
  });
  EXPECT_NE(story_.finish(start_growth(keeper)), Grown::kFully);
  world_.network().watchers.pop_back();
  EXPECT_EQ(world_.homes(), failing);
  expect_recovery();
}

TEST_F(Bulk, R10_BundlesThatAreRefusedDoNotUseUpTheRoom) {
  add_machines();
  Keeper& keeper = new_keeper();
  world_.registry().refuses_proposals = true;
  for (int i = 0; i < 10; ++i) EXPECT_NE(story_.finish(start_growth(keeper)), Grown::kFully);
  EXPECT_LT(reserved(), 64U);
  world_.registry().refuses_proposals = false;
  expect_recovery();
}

TEST_F(Bulk, R10_TwoProposalsForOneHomeGoInDifferentVisits) {
  // The proposal of a first placement always has a visit of its own.
  const Site site = world_.record(0).at.mirror;
  story_.kill(site);
  world_.set_state(story_.machine(site), Node::kUp);
  expect_recovery();
  ASSERT_GT(world_.record(0).at.epoch, 1U);
  Caller& client = story_.new_puppet();
  std::vector<Story::Outcome<Commit>> outcomes;
  for (int i = 0; i < 3; ++i) {
    outcomes.push_back(
        story_.start(client, commit_placement(memory(client).regions(), world_.record(0))));
  }
  for (const auto& outcome : outcomes) EXPECT_EQ(story_.finish(outcome), Commit::kAccepted);
}

// The answer to the first request has been made, and has yet to arrive, when the node restarts.
TEST_F(Bulk, R10_RequestIsNotAnsweredByAVisitThatLeftBeforeIt) {
  Caller& client = story_.new_puppet();
  const Site site = world_.record(0).at.mirror;
  story_.start(client, homes(client).reload_node(site.node));
  client.process().pause();
  world_.timeline().run_for(kMillisecond);
  story_.kill(site);
  world_.set_state(story_.machine(site), Node::kUp);
  const auto second = story_.start(client, homes(client).reload_node(site.node));
  client.process().resume();
  EXPECT_TRUE(story_.finish(second));
  EXPECT_EQ(homes(client).incarnation(site.node), world_.node(site).info.incarnation);
  expect_recovery();
}

}  // namespace
}  // namespace farlist::sim
