#include "cluster/first_homes.h"

#include <algorithm>
#include <map>

#include "base/log.h"
#include "placement/planner.h"
#include "upkeep/survey.h"

namespace farlist {
namespace {

constexpr Nanos kTimeForANode = 2 * kSecond;  // For a node to answer.
constexpr Nanos kPauseBetweenTries = 50 * kMillisecond;
constexpr int kMostVainTries = 5;  // In a row.
constexpr size_t kRegionsOfAHome = 3;

Task<> pause(Scheduler& scheduler) { co_await scheduler.sleep(kPauseBetweenTries); }

Task<> learn_era_of(Memory& memory, HomeId home, bool& failed) {
  for (int tries = 0; tries < kMostVainTries; ++tries) {
    Batch batch(memory.batcher());
    batch.add(memory.homes().route(home).mirror(), kTimeless);
    if (const bool served = co_await batch.run(); served) {
      memory.homes().learn_era(batch.min_era() + kLag);
      co_return;
    }
    co_await memory.scheduler().sleep(kPauseBetweenTries);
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

// A node that has restarted has a home's old region spare, but not for that home (R8).
uint32_t spares_for(const Placement& before, const Inventory& node) {
  uint32_t spares = 0;
  for (size_t region = 0; region < node.keys.size(); ++region) {
    const Site site{node.node.id, static_cast<RegionId>(region)};
    if (node.keys[region].spare() && !before.names(site)) ++spares;
  }
  return spares;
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
  const Nanos until = engine_.scheduler().active_time() + kTimeForANode;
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
    std::vector<Draft> drafts = draft(*damaged);
    engine_.run(prepare_drafts(memory_.regions(), drafts));
    std::vector<Proposal> proposals;
    for (const Draft& one : drafts) {
      if (!one.failed) proposals.push_back(one.proposal);
    }
    const std::vector<Commit> outcomes =
        engine_.run(commit_placements(memory_.regions(), std::move(proposals), &directory_));
    if (std::ranges::count(outcomes, Commit::kUnknown) != 0) {
      return failure("{}", memory_.homes().last_error());
    }
  }
}

bool FirstHomes::learn_era() { return engine_.run(learn_era_of_all(memory_)); }

Task<> FirstHomes::collect() {
  Group group(memory_.scheduler());
  for (Inventory& node : nodes_) group.spawn(memory_.regions().collect(node));
  co_await group.join();
}

// A bundle that fails leaves its regions reserved until its homes have been remade, so it takes at
// most half of a node's spares.
std::vector<Draft> FirstHomes::draft(std::span<const HomeId> homes) {
  Survey survey(memory_.homes(), nodes_);
  placement::Layout layout = survey.layout();
  for (const HomeId home : homes) layout.homes[home].copies = {placement::kNone, placement::kNone};
  std::map<uint32_t, size_t> by_machine;
  for (placement::Node& node : layout.nodes) {
    node.spare -= node.spare / 2;
    node.margin = 0;
    by_machine[node.machine] += node.regions;
  }
  // The first home can use whatever is planned. Another that cannot comes first in a later bundle.
  const Placement first = memory_.homes().record(homes.front()).at;
  for (const Inventory& node : nodes_) {
    uint32_t& spare = layout.nodes[node.node.id].spare;
    spare = std::min(spare, spares_for(first, node));
  }
  size_t regions = 0;  // However large a machine is, it can give each home only one.
  for (const auto& [machine, all] : by_machine) regions += std::min(all, layout.homes.size());
  const bool with_standbys = regions >= kRegionsOfAHome * layout.homes.size();

  std::vector<placement::Home> planned = placement::plan_new_homes(
      std::move(layout), std::min(homes.size(), Directory::kLargestBundle), memory_.random());
  const auto lacks_standby = [](const placement::Home& at) {
    return at.standby == placement::kNone;
  };
  // A home that would fare worse than others can wait for the next bundle.
  if (with_standbys && !std::ranges::all_of(planned, lacks_standby)) {
    std::erase_if(planned, lacks_standby);
  }
  std::vector<Draft> drafts;
  for (size_t i = 0; i < planned.size(); ++i) {
    if (!with_standbys) planned[i].standby = placement::kNone;
    auto one = survey.draft(homes[i], memory_.homes().record(homes[i]).at, planned[i]);
    if (one) drafts.push_back(std::move(*one));
  }
  return drafts;
}

}  // namespace farlist
