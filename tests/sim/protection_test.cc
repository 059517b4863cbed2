// Whatever happens to its machines, a cluster with room and one healthy janitor ends with two
// copies and a standby for every home.
#include "placement/capacity.h"
#include "sim/room.h"
#include "sim/story.h"

namespace farlist::sim {
namespace {

constexpr Nanos kLongerThanAnyAbsence = 70 * kSecond;

class Cluster {
 public:
  explicit Cluster(std::vector<NodeShape> nodes)
      : nodes_(std::move(nodes)),
        story_({10},
               {.slots_per_home = 4, .pages_per_home = 0, .standbys = true, .nodes = nodes_}) {}

  Story& story() { return story_; }
  World& world() { return story_.world(); }
  void wait(Nanos time) { world().timeline().run_for(time); }

  Process& add_janitor(const Temperament& temperament = {.latency = Story::kLatency}) {
    Process& janitor = story_.new_client(temperament).process();
    janitor.engine().become_janitor();
    return janitor;
  }
  // As `farlist grow` does.
  void grow() {
    Caller& client = story_.new_puppet();
    story_.run(client, client.process().engine().balancer().growth().fill_the_room());
    client.process().crash();
  }
  void set_draining(size_t machine, bool draining) {
    for (Node& node : world().network().nodes()) {
      if (node.machine != machine) continue;
      node.info.draining = draining;
      ++node.info.revision;
    }
  }

  // Waits until nothing changes any more, and says what is wrong then.
  std::string complaint_at_rest() {
    for (int seconds = 0; seconds < 60; seconds += 3) {
      const uint64_t before = sum_of_epochs();
      wait(3 * kSecond);
      if (sum_of_epochs() != before) continue;
      const std::optional<std::string> flaw = find_unprotected(world());
      if (flaw) return *flaw + describe();
      return has_room(world(), 2) && !is_drained() ? "a drain is stuck" + describe() : "";
    }
    return "it never comes to rest" + describe();
  }

 private:
  uint64_t sum_of_epochs() {
    uint64_t sum = 0;
    for (const Placement& at : world().registry().placements()) sum += at.epoch;
    return sum;
  }
  bool is_drained() {
    const auto drains = [this](Site site) {
      return site.exists() && world().node(site).info.draining;
    };
    return std::ranges::none_of(world().registry().placements(), [&](const Placement& at) {
      return drains(at.primary) || drains(at.mirror) || drains(at.standby);
    });
  }
  std::string describe() {
    std::string text = fmt::format(". There are {} homes.", world().homes());
    for (const Node& node : world().network().nodes()) {
      std::array<size_t, FenceKey::kSealed + 1> count{};
      for (RegionId id = 0; id < node.info.regions; ++id) ++count[node.key(id).state()];
      text += fmt::format("\n  m{}{}{}: {} regions, {} copies, {} standbys, {} reserved",
                          node.machine, node.state == Node::kUp ? "" : " (down)",
                          node.info.draining ? " (draining)" : "", node.info.regions,
                          count[FenceKey::kPrimary] + count[FenceKey::kMirror],
                          count[FenceKey::kStandby], count[FenceKey::kReserved]);
    }
    return text;
  }

  std::vector<NodeShape> nodes_;
  Story story_;
};

std::vector<NodeShape> machines_of(std::initializer_list<uint32_t> sizes) {
  std::vector<NodeShape> nodes;
  for (const uint32_t regions : sizes) nodes.push_back({nodes.size(), regions});
  return nodes;
}

TEST(Protection, EveryHomeGetsAStandbyAfterAMachineJoins) {
  Cluster cluster(machines_of({128, 128, 128}));
  const size_t homes = cluster.world().homes();
  cluster.add_janitor();
  cluster.world().add_node(3, 128);
  EXPECT_EQ(cluster.complaint_at_rest(), "");
  EXPECT_TRUE(has_room(cluster.world(), 3));
  EXPECT_EQ(cluster.world().homes(), homes);
  cluster.grow();
  EXPECT_EQ(cluster.complaint_at_rest(), "");
  EXPECT_GE(cluster.world().homes(), homes * 4 / 3 - 1);
}

TEST(Protection, LongServicingOfTheSmallestMachineMakesNoHomes) {
  Cluster cluster(machines_of({16, 32, 32}));
  World& world = cluster.world();
  const size_t homes = world.homes();
  cluster.add_janitor();
  cluster.set_draining(0, true);
  EXPECT_EQ(cluster.complaint_at_rest(), "");
  world.set_state(0, Node::kDead);
  cluster.wait(kLongerThanAnyAbsence);
  cluster.grow();
  world.set_state(0, Node::kUp);
  cluster.set_draining(0, false);
  EXPECT_EQ(cluster.complaint_at_rest(), "");
  EXPECT_EQ(world.homes(), homes);
}

TEST(Protection, LongAbsenceOfTheSmallestMachineMakesNoHomes) {
  Cluster cluster(machines_of({16, 32, 32}));
  World& world = cluster.world();
  const size_t homes = world.homes();
  cluster.add_janitor();
  world.set_state(0, Node::kDead);
  cluster.wait(kLongerThanAnyAbsence);
  cluster.grow();
  world.set_state(0, Node::kUp);
  EXPECT_EQ(cluster.complaint_at_rest(), "");
  EXPECT_EQ(world.homes(), homes);
}

TEST(Protection, MirrorsTakeTheVeryLastRegions) {
  Cluster cluster(machines_of({32, 64, 48, 40, 32, 16}));
  cluster.add_janitor();
  for (const size_t machine : {0, 1}) {
    cluster.world().set_state(machine, Node::kDead);
    ASSERT_TRUE(has_room(cluster.world(), 2));
    ASSERT_EQ(cluster.complaint_at_rest(), "");
  }
}

TEST(Protection, DrainTakesTheVeryLastRegions) {
  Cluster cluster(machines_of({47, 70, 23, 64, 32, 31}));
  cluster.add_janitor();
  for (const size_t machine : {0, 5, 4}) {
    cluster.set_draining(machine, true);
    ASSERT_TRUE(has_room(cluster.world(), 2));
    ASSERT_EQ(cluster.complaint_at_rest(), "");
  }
}

// The machine that joins has exactly one region for each home, so its last one is needed too.
TEST(Protection, StandbysTakeTheVeryLastRegionsThoughADrainedNodeHasAReservation) {
  Cluster cluster(machines_of({15, 15, 15}));
  World& world = cluster.world();
  const size_t homes = world.homes();
  Node& drained = world.add_node(3, 8);
  drained.memory.region(0)[0] = FenceKey::reserved(homes, 1, 0).word();
  cluster.set_draining(3, true);
  cluster.set_draining(0, true);
  world.add_node(4, homes);
  cluster.add_janitor();
  EXPECT_EQ(cluster.complaint_at_rest(), "");
  EXPECT_TRUE(has_room(world, 3));
  EXPECT_EQ(world.homes(), homes);
}

TEST(Protection, JanitorOffDutyLearnsOfANodesNewProcess) {
  Cluster cluster(machines_of({16, 16, 16, 16}));
  World& world = cluster.world();
  cluster.add_janitor();
  cluster.wait(kSecond);
  Process& off_duty = cluster.add_janitor();
  const Site standby = world.record(0).at.standby;  // So the era goes on without a stall.
  cluster.set_draining(world.node(standby).machine, true);
  ASSERT_EQ(cluster.complaint_at_rest(), "");
  cluster.story().kill(standby);
  world.set_state(world.node(standby).machine, Node::kUp);
  cluster.wait(3 * kSecond);
  EXPECT_EQ(off_duty.incarnations[standby.node], world.node(standby).info.incarnation);
}

// The healthy janitor's clock is so slow that it would never find the era overdue.
TEST(Protection, JanitorWithoutTheDirectoryLeavesTheUpkeepToAnother) {
  Cluster cluster(machines_of({16, 16, 16, 16}));
  Process& on_duty = cluster.add_janitor({.latency = Story::kLatency, .clock_percent = 400});
  cluster.wait(3 * kSecond);
  cluster.add_janitor({.latency = Story::kLatency, .clock_percent = 50});
  cluster.wait(kSecond);
  on_duty.cut_from_directory = true;
  cluster.story().kill(cluster.world().record(0).at.standby);  // So the era goes on.
  cluster.wait(10 * kSecond);
  EXPECT_EQ(cluster.complaint_at_rest(), "");
}

TEST(Protection, JanitorWithoutTheDirectoryLeavesTheUpkeepToAClient) {
  Cluster cluster(machines_of({16, 16, 16, 16}));
  Process& janitor = cluster.add_janitor();
  cluster.wait(3 * kSecond);
  Process& client = cluster.story().new_client().process();
  janitor.cut_from_directory = true;
  cluster.wait(5 * kSecond);
  const uint64_t before = janitor.stats().eras_advanced;
  cluster.story().kill(cluster.world().record(0).at.standby);
  EXPECT_EQ(cluster.complaint_at_rest(), "");
  EXPECT_EQ(janitor.stats().eras_advanced, before);
  EXPECT_GT(client.stats().eras_advanced, 0U);

  janitor.cut_from_directory = false;
  cluster.wait(3 * kSecond);
  EXPECT_GT(janitor.stats().eras_advanced, before);
}

// The machine that restarts is so large that balancing gives it a copy of every home.
TEST(Protection, JanitorWithoutTheDirectoryKeepsNoHomeFromARestartedNode) {
  Cluster cluster(machines_of({64, 16, 16}));
  cluster.add_janitor();
  cluster.add_janitor().cut_from_directory = true;
  cluster.wait(3 * kSecond);
  cluster.world().set_state(0, Node::kDead);
  cluster.world().set_state(0, Node::kUp);
  ASSERT_EQ(cluster.complaint_at_rest(), "");
  const Placement eras_home = cluster.world().record(0).at;
  cluster.wait(20 * kSecond);
  EXPECT_EQ(cluster.world().record(0).at, eras_home);
}

// The new machines may all come before the first old one goes, or after the last, or in between.
TEST(Protection, MachinesAreExchangedInAnyOrder) {
  std::string order = "+++---";
  do {
    Cluster cluster(machines_of({16, 16, 16}));
    World& world = cluster.world();
    cluster.add_janitor();
    for (size_t drained = 0; const char step : order) {
      if (step == '+') {
        world.add_node(world.machines(), 16);
      } else {
        cluster.set_draining(drained++, true);
      }
      cluster.wait(7 * kSecond);
    }
    ASSERT_EQ(cluster.complaint_at_rest(), "") << order;
    ASSERT_TRUE(has_room(world, 3)) << order;
    for (const size_t machine : {0, 1, 2, 3}) world.set_state(machine, Node::kDead);
    ASSERT_EQ(cluster.complaint_at_rest(), "") << order;
    ASSERT_TRUE(world.shows_all_mirrored()) << order;
    ASSERT_EQ(cluster.story().walk(), Prices{10});
  } while (std::ranges::next_permutation(order).found);
}

TEST(Protection, JanitorsLeaveANewClusterAsItIs) {
  Cluster cluster({{0, 64}, {0, 32}, {1, 64}, {2, 48}, {2, 16}, {3, 20}, {4, 128}});
  const std::vector<Placement> founded = cluster.world().registry().placements();
  cluster.add_janitor();
  cluster.wait(10 * kSecond);
  EXPECT_EQ(cluster.world().registry().placements(), founded);
}

TEST(Protection, HomesAreMadeAsTheSlotsFillUpAndNoInsertIsToldFullBefore) {
  Cluster cluster(machines_of({16, 16, 16}));
  World& world = cluster.world();
  const size_t homes = world.homes();
  cluster.add_janitor();
  for (const size_t machine : {3, 4, 5}) world.add_node(machine, 16);
  cluster.wait(10 * kSecond);
  Caller& client = cluster.story().new_client();
  int64_t price = 11;
  std::string_view said;
  while ((said = cluster.story().insert(client, price)) == "ok") ++price;
  EXPECT_EQ(said, "full");
  EXPECT_EQ(world.homes(), 2 * homes);
  EXPECT_EQ(cluster.complaint_at_rest(), "");
}

uint32_t draw_size(Dice& dice) {
  return dice.one_in(2) ? 16 << dice.below(3) : dice.between(12, 80);
}

std::vector<NodeShape> draw_nodes(Dice& dice) {
  const uint32_t common = dice.one_in(4) ? draw_size(dice) : 0;
  std::vector<NodeShape> nodes;
  for (size_t machine = dice.between(3, 6); machine-- != 0;) {
    for (int i = dice.one_in(4) ? 2 : 1; i != 0; --i) {
      nodes.push_back({machine, common != 0 ? common : draw_size(dice)});
    }
  }
  return nodes;
}

// Machines of many sizes join, are drained, die and return, as a careful operator would have it:
// one goes only while `status` shows every mirror, and the others have room for two copies.
void live_a_life(uint64_t seed) {
  Dice dice(seed);
  Cluster cluster(draw_nodes(dice));
  World& world = cluster.world();
  std::vector<Process*> janitors(dice.between(1, 2));
  for (Process*& janitor : janitors) janitor = &cluster.add_janitor();
  const auto is_mirrored = [&] {
    for (HomeId home = 0; home < world.homes(); ++home) {
      if (world.shown_protection(home) > Protection::kMirrored) return false;
    }
    return true;
  };

  std::vector<size_t> away;
  std::string life = fmt::format("life {}:", seed);
  for (int step = 0; step < 6; ++step) {
    const size_t machine = dice.below(world.machines());
    const bool is_away = std::erase(away, machine) != 0;
    if (is_away) {
      life += fmt::format(" m{} returns;", machine);
      world.set_state(machine, Node::kUp);
      cluster.set_draining(machine, false);
    } else if (dice.one_in(3)) {
      const size_t host = dice.one_in(3) ? machine : world.machines();
      life += fmt::format(" a node joins on m{};", host);
      if (world.network().nodes().size() < kMostNodes) world.add_node(host, draw_size(dice));
    } else {
      cluster.set_draining(machine, true);
      const bool drains = dice.one_in(3);
      const bool has_room_without = has_room(world, 2);
      cluster.set_draining(machine, drains && has_room_without);
      if (!has_room_without) continue;
      life += fmt::format(" m{} {};", machine, drains ? "drains" : "dies");
      if (!drains) world.set_state(machine, Node::kDead);
      away.push_back(machine);
    }
    if (janitors.size() > 1 && dice.one_in(3)) {
      life += " a janitor loses the directory;";
      const size_t cut = dice.below(2);
      for (size_t i = 0; i < 2; ++i) janitors[i]->cut_from_directory = i == cut;
    }
    if (dice.one_in(3)) {
      life += " soon";
      cluster.wait(dice.spread(10 * kMillisecond, 3 * kSecond));
      if (is_mirrored()) continue;
    }
    ASSERT_EQ(cluster.complaint_at_rest(), "") << life;
    if (dice.one_in(2)) {
      life += " it is told to grow;";
      cluster.grow();
      ASSERT_EQ(cluster.complaint_at_rest(), "") << life;
    }
  }
  for (const size_t machine : away) {
    world.set_state(machine, Node::kUp);
    cluster.set_draining(machine, false);
  }
  ASSERT_EQ(cluster.complaint_at_rest(), "") << life << " all return";
  // No homes were made for which there is no room.
  ASSERT_TRUE(has_room(world, 3)) << life << " all return, to " << world.homes() << " homes";

  // Nor does `farlist grow` leave out any that fit. It goes on while the janitors free regions.
  life += " all return; it is told to grow";
  for (size_t homes = 0; std::exchange(homes, world.homes()) != world.homes();) {
    cluster.grow();
    ASSERT_EQ(cluster.complaint_at_rest(), "") << life;
  }
  ASSERT_TRUE(has_room(world, 3)) << life;
  std::vector<NodeInfo> all;
  for (const Node& node : world.network().nodes()) all.push_back(node.info);
  ASSERT_EQ(world.homes(), placement::homes_that_fit(all, [](NodeId /*node*/) { return true; }))
      << life;
}

// --gtest_random_seed picks other lives.
TEST(Protection, OutlastsAnySequenceOfChangesToTheMachines) {
  constexpr uint64_t kLives = 10;
  const uint64_t first = kLives * GTEST_FLAG_GET(random_seed);
  for (uint64_t seed = first; seed < first + kLives; ++seed) live_a_life(seed);
}

}  // namespace
}  // namespace farlist::sim
