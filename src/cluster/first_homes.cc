#include "cluster/first_homes.h"

#include <algorithm>
#include <map>

#include "base/log.h"

namespace farlist {
namespace {

constexpr Nanos kTimeout = 2 * kSecond;  // For a node to answer.
constexpr Nanos kRetryPause = 50 * kMillisecond;
constexpr int kMostVainTries = 5;  // In a row.
constexpr size_t kRegionsOfAHome = 3;

Task<> pause(Scheduler& scheduler) { co_await scheduler.sleep(kRetryPause); }

Task<> learn_era_of(Memory& memory, HomeId home, bool& failed) {
  for (int tries = 0; tries < kMostVainTries; ++tries) {
    Batch batch(memory.batcher());
    batch.add(memory.homes().route(home).mirror(), kTimeless);
    if (const bool served = co_await batch.run(); served) {
      memory.homes().learn_era(batch.min_era() + kLag);
      co_return;
    }
    co_await memory.scheduler().sleep(kRetryPause);
  }
  failed = true;
}

Task<bool> learn_era_of_all(Memory& memory) {
  bool failed = false;
  Group group(memory.scheduler());
  for (size_t home = 0; home < memory.homes().count(); ++home) {
    group.spawn(learn_era_of(memory, home, failed));
  }
  co_await group.join();
  co_return !failed;
}

}  // namespace

Answer<std::vector<HomeId>> FirstHomes::find_damaged() {
  Homes& homes = memory_.homes();
  if (!engine_.run(homes.reload())) return failure("{}", homes.last_error());
  std::vector<NodeInfo> unheard = homes.nodes();
  std::erase_if(unheard, [](const NodeInfo& node) { return node.ended || node.draining; });
  std::vector<HomeId> damaged;
  for (size_t home = 0; home < homes.count(); ++home) damaged.push_back(home);

  nodes_.clear();
  const Nanos until = engine_.scheduler().active_time() + kTimeout;
  while (!damaged.empty()) {
    for (Inventory& node : engine_.run(memory_.regions().inventory(unheard))) {
      std::erase_if(unheard, [&](const NodeInfo& one) { return one.id == node.node.id; });
      nodes_.push_back(std::move(node));
    }
    std::erase_if(damaged, [&](HomeId home) { return is_whole(home); });
    if (unheard.empty() || engine_.scheduler().active_time() > until) break;
    engine_.run(pause(engine_.scheduler()));
  }
  return damaged;
}

// A failover is no damage. On a crowded machine the founder's own timeouts may cause one each time.
bool FirstHomes::is_whole(HomeId home) const {
  const Route record = memory_.homes().record(home);
  const Route route = memory_.homes().route(home);
  const auto is_held = [this](const Copy& copy) {
    return std::ranges::any_of(nodes_, [&](const Inventory& node) { return node.holds(copy); });
  };
  if (!is_held(route.primary()) || !is_held(route.mirror())) return false;
  return route.serial() != record.serial() || !record.at.standby.exists() ||
         is_held(record.standby());
}

// A bundle at a time, since the next needs the regions that the last has left.
Answer<void> FirstHomes::remake_damaged() {
  size_t fewest = SIZE_MAX;
  for (int vain_tries = 0;;) {
    const Answer<std::vector<HomeId>> damaged = find_damaged();
    FARLIST_TRY(damaged);
    if (damaged->empty()) return {};
    if (fewest == SIZE_MAX) {
      log::info("Remaking {} homes, whose nodes have restarted or are silent.", damaged->size());
    }
    vain_tries = damaged->size() < fewest ? 0 : vain_tries + 1;
    fewest = std::min(fewest, damaged->size());
    if (vain_tries == kMostVainTries) {
      return failure(
          "{} of the first homes have lost a region, and the {} of {} nodes that answer cannot "
          "take them. Bring the others back or add nodes, and run this again",
          damaged->size(), nodes_.size(), memory_.homes().nodes().size());
    }
    engine_.run(collect());
    std::vector<Plan> plans = plan(*damaged);
    engine_.run(prepare_all(plans));
    std::erase_if(plans, [](const Plan& plan) { return plan.failed; });
    if (!plans.empty()) FARLIST_TRY(commit(plans));
  }
}

bool FirstHomes::learn_era() { return engine_.run(learn_era_of_all(memory_)); }

Task<> FirstHomes::collect() {
  Group group(memory_.scheduler());
  for (Inventory& node : nodes_) group.spawn(memory_.regions().collect(node));
  co_await group.join();
}

// Each home goes to the emptiest nodes on different machines. A bundle that fails leaves its
// regions reserved until its homes have been remade, so it takes at most half of a node's spares.
std::vector<FirstHomes::Plan> FirstHomes::plan(std::span<const HomeId> homes) {
  struct Giver {
    const NodeInfo* node;
    std::vector<Copy> spares;
    size_t kept = 0;

    double emptiness() const { return static_cast<double>(spares.size()) / node->regions; }
  };
  std::vector<Giver> givers;
  std::map<std::string_view, size_t> by_machine;
  for (const Inventory& node : nodes_) {
    Giver& giver = givers.emplace_back(Giver{&node.node});
    for (size_t region = 0; region < node.keys.size(); ++region) {
      const Copy copy{{node.node.id, static_cast<RegionId>(region)}, node.keys[region]};
      if (copy.key.spare()) giver.spares.push_back(copy);
    }
    giver.kept = giver.spares.size() / 2;
    by_machine[node.node.machine] += node.keys.size();
  }
  size_t regions = 0;  // However large a machine is, it can give each home only one.
  for (const auto& [machine, all] : by_machine) regions += std::min(all, memory_.homes().count());
  const bool with_standbys = regions >= kRegionsOfAHome * memory_.homes().count();

  std::vector<Plan> plans;
  for (const HomeId home : homes.first(std::min(homes.size(), Directory::kLargestBundle))) {
    const Placement before = memory_.homes().record(home).at;
    std::ranges::sort(givers, std::greater{}, &Giver::emptiness);
    std::vector<Copy> spares;
    std::vector<std::string_view> machines;
    for (Giver& giver : givers) {
      if (spares.size() == (with_standbys ? kRegionsOfAHome : 2)) break;
      if (giver.spares.size() <= giver.kept) continue;
      if (std::ranges::count(machines, giver.node->machine) != 0) continue;
      const auto spare = std::ranges::find_if(
          giver.spares, [&](const Copy& copy) { return !before.names(copy.site); });  // R8
      if (spare == giver.spares.end()) continue;
      machines.emplace_back(giver.node->machine);
      spares.push_back(*spare);
      giver.spares.erase(spare);
    }
    // A home that would fare worse than the first can wait for the next bundle.
    if (spares.size() < (plans.empty() ? 2 : plans.front().spares.size())) continue;
    for (size_t i = spares.size(); i > 1; --i) {
      std::swap(spares[i - 1], spares[memory_.random().below(i)]);
    }
    // A repairer that takes over such a reservation changes its fence key (R15), and so shuts out
    // the zeros of a founder that has paused.
    const uint32_t nonce = FenceKey::nonce_for_standby(memory_.random().below(FenceKey::kNonces));
    const Site standby = spares.size() == kRegionsOfAHome ? spares.back().site : Site();
    const Placement next{before.epoch + 1, spares[0].site, spares[1].site, nonce, standby};
    plans.push_back({{home, next}, std::move(spares)});
  }
  return plans;
}

Task<> FirstHomes::prepare(Copy spare, Route route, bool& failed) {
  Regions& regions = memory_.regions();
  const Copy reserved{spare.site, FenceKey::reserved(route.home, route.at.epoch, route.at.nonce)};
  bool prepared = false;
  if (spare.site == route.at.standby) {
    prepared = co_await regions.prepare_standby(spare, route);
  } else {
    prepared = co_await regions.rekey(spare, reserved.key);
    if (prepared && spare.key.state() != FenceKey::kPristine) {
      prepared = co_await regions.clear(reserved, 0);
    }
  }
  failed |= !prepared;
}

Task<> FirstHomes::prepare_all(std::span<Plan> plans) {
  Group group(memory_.scheduler());
  for (Plan& plan : plans) {
    for (const Copy& spare : plan.spares) group.spawn(prepare(spare, plan.route, plan.failed));
  }
  co_await group.join();
}

Answer<void> FirstHomes::commit(std::span<const Plan> plans) {
  std::vector<Proposal> proposals;
  for (const auto& [route, spares, failed] : plans) {
    Proposal& proposal = proposals.emplace_back(Proposal{route.home, route.at});
    for (size_t i = 0; i < spares.size(); ++i) {
      const auto node = std::ranges::find(nodes_, spares[i].site.node,
                                          [](const Inventory& one) { return one.node.id; });
      proposal.donors.at(i) = {node->node.id, node->node.incarnation};
    }
  }
  const Directory::Answers<Placement> held = directory_.advance_each(proposals);
  std::vector<Route> accepted;
  for (size_t i = 0; i < plans.size() && held[i]; ++i) {
    if (*held[i] == plans[i].route.at) accepted.push_back(plans[i].route);
  }
  engine_.run(memory_.regions().open_new(std::move(accepted)));
  for (const Answer<Placement>& one : held) FARLIST_TRY(one);
  return {};
}

}  // namespace farlist
