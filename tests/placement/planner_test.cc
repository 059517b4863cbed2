// The planner's invariants, over random clusters and random lives. --gtest_random_seed picks
// others.
#include "placement/planner.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>

#include "placement/capacity.h"

namespace farlist::placement {
namespace {

// A layout to which things happen, with repairers that take any region that they find.
class Model {
 public:
  explicit Model(uint64_t seed) : random_(seed) {}

  Random& random() { return random_; }
  Layout& layout() { return layout_; }
  uint32_t machines() const { return machines_; }
  size_t moves() const { return moves_; }

  void add_node(uint32_t machine, uint32_t regions) {
    machines_ = std::max(machines_, machine + 1);
    layout_.nodes.push_back({machine, regions, regions, margin_of(regions), Standing::kSettled});
  }
  uint32_t draw_size() {
    return random_.one_in(2) ? 16 << random_.below(3) : 6 + random_.below(100);
  }
  void draw_machines() {
    const uint32_t common = random_.one_in(3) ? draw_size() : 0;
    for (uint32_t machine = 2 + random_.below(8); machine-- != 0;) {
      for (uint64_t nodes = random_.one_in(3) ? 1 + random_.below(4) : 1; nodes != 0; --nodes) {
        add_node(machine, common != 0 ? common : draw_size());
      }
    }
  }

  size_t homes_that_fit() const {
    std::vector<NodeInfo> infos;
    for (const Node& node : layout_.nodes) {
      infos.push_back({.id = static_cast<NodeId>(infos.size()),
                       .machine = std::to_string(node.machine),
                       .regions = node.regions,
                       .draining = node.draining});
    }
    return placement::homes_that_fit(infos, [this](NodeId id) { return is_up(id); });
  }
  void grow() {
    const size_t count = homes_that_fit() - std::min(homes_that_fit(), layout_.homes.size());
    for (const Home& home : plan_new_homes(layout_, count, random_)) {
      layout_.homes.push_back(home);
      for (const NodeId node : {home.copies[0], home.copies[1], home.standby}) {
        if (node != kNone) --layout_.nodes[node].spare;
      }
    }
  }

  void set_draining(const std::vector<NodeId>& nodes, bool draining) {
    for (const NodeId node : nodes) layout_.nodes[node].draining = draining;
  }
  // Homes fail over if they can. Requires that none is alone.
  void kill(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) {
      layout_.nodes[node].standing = Standing::kSilent;
      layout_.nodes[node].spare = 0;
      for (Home& home : layout_.homes) {
        if (home.standby == node) home.standby = kNone;
        if (std::ranges::count(home.copies, node) == 0) continue;
        home.copies = {home.partner_of(node), std::exchange(home.standby, kNone)};
        home.state = home.copies[1] == kNone ? Home::kAlone : Home::kSound;
      }
    }
  }
  void revive(const std::vector<NodeId>& nodes) {
    for (const NodeId id : nodes) {
      Node& node = layout_.nodes[id];
      if (!is_up(id)) node.spare = node.regions;
      node.standing = Standing::kSettled;
      node.draining = false;
    }
  }
  std::vector<NodeId> nodes_of(uint32_t machine) const {
    std::vector<NodeId> nodes;
    for (NodeId id = 0; id < std::ssize(layout_.nodes); ++id) {
      if (layout_.nodes[id].machine == machine) nodes.push_back(id);
    }
    return nodes;
  }

  // Whether any placement would give each home so many regions. This knows nothing of the planner.
  bool has_room(size_t each) const {
    std::map<uint32_t, size_t> regions;
    for (NodeId id = 0; id < std::ssize(layout_.nodes); ++id) {
      const Node& node = layout_.nodes[id];
      if (is_up(id) && !node.draining) {
        regions[node.machine] += node.regions - (each == 3 ? node.margin : 0);
      }
    }
    size_t places = 0;
    for (const auto& [machine, count] : regions) places += std::min(count, layout_.homes.size());
    return places >= each * layout_.homes.size();
  }
  bool is_mirrored() const {
    return std::ranges::count(layout_.homes, Home::kAlone, &Home::state) == 0;
  }

  // Takes some of the next plan's steps, as a janitor does whose others fail. False if it has none.
  bool work() {
    for (Home& home : layout_.homes) {
      const bool drains = home.standby != kNone && layout_.nodes[home.standby].draining;
      if (drains && home.state == Home::kSound) home.state = Home::kDue;
    }
    Plan plan = plan_steps(layout_, Scope::kBalance, random_);
    const bool had_steps = !plan.empty();
    check(plan);
    if (!plan.renewals.empty() && random_.one_in(2)) plan.moves.clear();
    for (std::vector<Step>* steps : {&plan.renewals, &plan.moves}) {
      std::erase_if(*steps, [this](const Step&) { return random_.one_in(8); });
    }
    moves_ += plan.moves.size();
    layout_.apply(plan);
    for (const Home& home : layout_.homes) check(home);
    const bool repaired = repair();
    return had_steps || repaired;
  }
  std::string complaint_at_rest() {
    for (int plans = 0; work(); ++plans) {
      if (plans == 5000) return "it never comes to rest";
    }
    if (!has_room(2)) return "";
    if (!is_mirrored()) return "a home has no mirror";
    const bool has_room_for_standbys = has_room(3);
    for (const auto& [copies, standby, state] : layout_.homes) {
      if (layout_.nodes[copies[0]].draining || layout_.nodes[copies[1]].draining) {
        return "a drain is stuck";
      }
      if (standby == kNone && has_room_for_standbys) return "a home has no standby";
    }
    return "";
  }

 private:
  bool is_up(NodeId node) const { return layout_.nodes[node].standing != Standing::kSilent; }

  bool repair() {
    bool repaired = false;
    const size_t count = layout_.nodes.size();
    for (Home& home : layout_.homes) {
      for (size_t i = 0, start = random_.below(count); home.state == Home::kAlone && i < count;
           ++i) {
        Node& node = layout_.nodes[(start + i) % count];
        if (node.spare == 0 || node.draining) continue;
        if (node.machine == layout_.nodes[home.copies[0]].machine) continue;
        --node.spare;
        home = {{home.copies[0], static_cast<NodeId>((start + i) % count)}};
        repaired = true;
      }
    }
    return repaired;
  }

  void check(const Home& home) const {
    std::set<uint32_t> used;
    for (const NodeId node : {home.copies[0], home.copies[1], home.standby}) {
      if (node == kNone) continue;
      ASSERT_TRUE(used.insert(layout_.nodes[node].machine).second) << "I1";
    }
  }
  void check(const Plan& plan) const {
    const auto is_needy = [this](const Home& home) {
      return home.state == Home::kAlone || home.standby == kNone ||
             layout_.nodes[home.copies[0]].draining || layout_.nodes[home.copies[1]].draining;
    };
    const bool some_home_is_needy = std::ranges::any_of(layout_.homes, is_needy);
    std::set<HomeId> homes;
    std::map<NodeId, uint32_t> taken;
    for (const std::vector<Step>* steps : {&plan.renewals, &plan.moves}) {
      for (const Step& step : *steps) {
        const Home& home = layout_.homes[step.home];
        ASSERT_TRUE(homes.insert(step.home).second) << "a home has two steps";
        ASSERT_TRUE(step.standby != kNone || some_home_is_needy || home.state == Home::kDue)
            << "I2";
        for (const NodeId node : {step.standby, step.to == home.standby ? kNone : step.to}) {
          if (node == kNone) continue;
          ASSERT_FALSE(layout_.nodes[node].draining) << "I1";
          ASSERT_LE(++taken[node], layout_.nodes[node].spare);
        }
      }
    }
  }

  Random random_;
  Layout layout_;
  uint32_t machines_ = 0;
  size_t moves_ = 0;
};

template <typename Body>
void for_many_seeds(uint64_t count, Body body) {
  const uint64_t first = count * GTEST_FLAG_GET(random_seed);
  for (uint64_t seed = first; seed < first + count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Model model(seed);
    body(model);
  }
}

TEST(Planner, NewClusterHasAllItsHomesAndNeedsNoStep) {
  for_many_seeds(500, [](Model& model) {
    model.draw_machines();
    model.grow();
    ASSERT_EQ(model.layout().homes.size(), model.homes_that_fit());
    ASSERT_FALSE(model.work());
    ASSERT_EQ(model.has_room(3), model.machines() >= 3);
    ASSERT_EQ(model.complaint_at_rest(), "");
  });
}

// The next event often comes before the janitors have finished with the last.
TEST(Planner, ProtectsEveryHomeAfterAnySequenceOfChanges) {
  for_many_seeds(200, [](Model& model) {
    Random& random = model.random();
    model.draw_machines();
    model.grow();
    for (int event = 0; event < 10; ++event) {
      std::vector<NodeId> nodes = model.nodes_of(random.below(model.machines()));
      if (random.one_in(4)) nodes.resize(1);
      switch (random.below(6)) {
        case 0:
          model.add_node(random.below(model.machines() + 1), model.draw_size());
          break;
        case 1:
          if (model.is_mirrored()) model.kill(nodes);
          break;
        case 2:
          model.set_draining(nodes, true);
          break;
        case 3:
          if (model.is_mirrored()) model.grow();
          break;
        default:
          model.revive(nodes);
      }
      if (random.one_in(2)) {
        for (uint64_t plans = random.below(4); plans != 0; --plans) model.work();
      } else {
        ASSERT_EQ(model.complaint_at_rest(), "") << "after event " << event;
      }
    }
  });
}

TEST(Planner, EqualNodesEndWithEqualSharesOfTheCopies) {
  for_many_seeds(100, [](Model& model) {
    const uint32_t regions = 16 << model.random().below(3);
    const uint32_t first = 3 + model.random().below(4);
    for (uint32_t machine = 0; machine < first; ++machine) model.add_node(machine, regions);
    model.grow();
    for (uint64_t more = 1 + model.random().below(4); more != 0; --more) {
      model.add_node(model.machines(), regions);
    }
    ASSERT_EQ(model.complaint_at_rest(), "");
    std::vector<int> copies(model.machines());
    for (const Home& home : model.layout().homes) {
      for (const NodeId node : home.copies) ++copies[node];
    }
    ASSERT_LE(std::ranges::max(copies) - std::ranges::min(copies), 1);
  });
}

// Clients wait for the homes that fit, and do not say `full` meanwhile.
TEST(Planner, EveryHomeThatFitsCanBePlacedAfterMachinesHaveJoined) {
  for_many_seeds(5000, [](Model& model) {
    Random& random = model.random();
    const uint32_t common = random.one_in(2) ? 2 + random.below(20) : 0;
    const auto add_machines = [&](uint64_t count) {
      for (; count != 0; --count) {
        model.add_node(model.machines(), common != 0 ? common : 2 + random.below(20));
      }
    };
    add_machines(2 + random.below(3));
    model.grow();
    add_machines(1 + random.below(2));
    for (size_t homes = 0; homes < model.homes_that_fit();) {
      ASSERT_EQ(model.complaint_at_rest(), "");
      homes = model.layout().homes.size();
      model.grow();
      ASSERT_GE(model.layout().homes.size(), std::min(homes + 1, model.homes_that_fit()));
    }
  });
}

TEST(Planner, TwoHundredMachinesExchangeOneByMovingLittleMoreThanItsShare) {
  Model model(GTEST_FLAG_GET(random_seed));
  for (uint32_t machine = 0; machine < 200; ++machine) model.add_node(machine, 32);
  model.grow();
  ASSERT_FALSE(model.work());
  const size_t share = 2 * model.layout().homes.size() / 200 + 1;
  model.add_node(200, 32);
  model.set_draining({0}, true);
  ASSERT_EQ(model.complaint_at_rest(), "");
  EXPECT_LE(model.moves(), 3 * share);
}

TEST(Planner, SlowNodesTradeTheirCopiesForStandbys) {
  for_many_seeds(100, [](Model& model) {
    const uint32_t machines = 3 + model.random().below(12);
    const uint32_t regions = 32 << model.random().below(3);
    for (uint32_t machine = 0; machine < machines; ++machine) model.add_node(machine, regions);
    model.grow();
    const uint32_t slow = std::max(1U, machines / 4);
    for (Node& node : std::span(model.layout().nodes).first(slow)) {
      node.standing = Standing::kKnown;
      node.surplus = regions;
    }
    ASSERT_EQ(model.complaint_at_rest(), "");
    for (const Home& home : model.layout().homes) ASSERT_GE(std::ranges::min(home.copies), slow);
    const size_t shares = slow * (2 * model.layout().homes.size() / machines + 1);
    ASSERT_LE(model.moves(), shares + shares / 4);
  });
}

TEST(Planner, SlowNodesLeaveNoHomeUnprotected) {
  for_many_seeds(300, [](Model& model) {
    model.draw_machines();
    model.grow();
    for (Node& node : model.layout().nodes) {
      if (!model.random().one_in(3)) continue;
      node.standing = Standing::kKnown;
      node.surplus = node.regions;
    }
    ASSERT_EQ(model.complaint_at_rest(), "");
    model.kill(model.nodes_of(model.random().below(model.machines())));
    ASSERT_EQ(model.complaint_at_rest(), "");
  });
}

TEST(Planner, B16_NodeIsGivenOnlyWhatItsStandingAllows) {
  const auto plan_for = [](Standing standing, bool drains) {
    Model model(1);
    for (const uint32_t machine : {0, 1}) model.add_node(machine, 16);
    model.grow();
    model.add_node(2, 16);
    model.layout().nodes[2].standing = standing;
    model.set_draining({0}, drains);
    return plan_steps(model.layout(), Scope::kBalance, model.random());
  };
  EXPECT_TRUE(plan_for(Standing::kDoubtful, true).empty());
  EXPECT_TRUE(plan_for(Standing::kNew, false).empty());
  EXPECT_FALSE(plan_for(Standing::kNew, true).moves.empty());
  EXPECT_FALSE(plan_for(Standing::kKnown, false).renewals.empty());
  EXPECT_TRUE(plan_for(Standing::kKnown, false).moves.empty());
}

// A known issue. The other two machines grow meanwhile, and homes are never given back.
TEST(Capacity, DISABLED_LateSuccessorOfASmallMachineHasRoomForEveryStandby) {
  std::vector<NodeInfo> nodes{{.id = 0, .machine = "a", .regions = 32},
                              {.id = 1, .machine = "b", .regions = 32},
                              {.id = 2, .machine = "c", .regions = 16}};
  const size_t before = homes_that_fit(nodes, [](NodeId /*node*/) { return true; });
  ASSERT_GE(places_for(before, nodes), 3 * before);
  nodes[2].given_up = true;
  const size_t room = homes_that_fit(nodes, [](NodeId node) { return node != 2; });
  const size_t homes = std::min(room, homes_needed(before, 0.92));
  nodes[2].given_up = false;
  EXPECT_GE(places_for(homes, nodes), 3 * homes) << "some homes get no standby";
}

// A known issue. Until the old machine is drained, janitors make homes for its room too.
TEST(Capacity, DISABLED_EarlySuccessorHasRoomForEveryStandby) {
  const auto all = [](NodeId /*node*/) { return true; };
  std::vector<NodeInfo> nodes{{.id = 0, .machine = "a", .regions = 16},
                              {.id = 1, .machine = "b", .regions = 16},
                              {.id = 2, .machine = "c", .regions = 16}};
  const size_t before = homes_that_fit(nodes, all);
  ASSERT_GE(places_for(before, nodes), 3 * before);
  nodes.push_back({.id = 3, .machine = "d", .regions = 16});
  const size_t homes = std::min(homes_that_fit(nodes, all), homes_needed(before, 0.9));
  nodes[0].draining = true;
  EXPECT_GE(places_for(homes, nodes), 3 * homes) << "some homes get no standby";
}

TEST(Capacity, HomesAreAddedOnlyOnceSevenEighthsOfTheSlotsAreTaken) {
  EXPECT_EQ(homes_needed(96, 0.87), 96U);
  EXPECT_EQ(homes_needed(96, 0.875), 112U);
  EXPECT_EQ(homes_needed(96, 1), 128U);
}

}  // namespace
}  // namespace farlist::placement
