#include "tunnel/scene.h"

#include <algorithm>
#include <cmath>

#include "floor/workload/market.h"

namespace farlist::tunnel {
namespace {

using floor::Workload;

constexpr uint32_t kMostNodesForTheBusiest = 64;
constexpr uint32_t kLeastNodes = 3;
// Slots await reuse for longer than the floor's own estimate supposes, and busy lists need fans.
constexpr uint32_t kLeastMemoryMib = 64;

// What there was any of does not vanish.
uint32_t scaled(uint32_t count, double share, uint32_t least = 1) {
  return std::max<uint32_t>(std::lround(count * share), std::min(count, least));
}

void scale_rates(Workload& workload, double share) {
  workload.gateways.rate *= share;
  workload.checkers.rate *= share;
  workload.checkers.count = scaled(workload.checkers.count, share);
}

Answer<void> keep_busiest(Workload& workload, uint32_t lists) {
  const floor::Market whole(workload);
  if (lists > whole.books()) {
    return failure("--busiest is {}, but the workload has only {} lists", lists, whole.books());
  }
  Workload::Books& books = workload.books;
  books.sides = std::min(books.sides, lists);
  if (lists % books.sides != 0) {
    return failure("--busiest must be 1 or even, since an instrument has two lists");
  }
  books.instruments = lists / books.sides;
  double share = 0;
  for (uint32_t rank = 0; rank < books.instruments; ++rank) {
    share += whole.share_of_rank(rank) * books.sides;
  }
  scale_rates(workload, share);
  return {};
}

// What the tunnel puts in place of the file's values. The scene's overrides still take theirs.
std::vector<std::string> presets(const Scene& scene, const Workload::Cluster& cluster) {
  uint32_t nodes = scaled(cluster.nodes, scene.share, kLeastNodes);
  if (scene.busiest != 0) nodes = std::min(nodes, kMostNodesForTheBusiest);
  const uint32_t machines = scaled(cluster.machines, 1.0 * nodes / cluster.nodes, kLeastNodes);
  return {fmt::format("cluster.nodes={}", nodes), fmt::format("cluster.machines={}", machines),
          "gateways.in_flight=2048"};
}

// About one insert in six claims a block for a fan, which comes free some 300 round trips later.
// This leaves over half of them free, so that nobody has to economise.
uint32_t memory_mib_for_fans(const Workload& workload, const Weather& weather) {
  constexpr double kMibForAnUpdateInARoundTrip = 4;
  constexpr double kMostMibInAll = 24 << 10;
  const double updates = workload.gateways.rate * weather.round_trip_ms / 1000;
  const double in_all = std::min(kMibForAnUpdateInARoundTrip * updates, kMostMibInAll);
  return static_cast<uint32_t>(in_all / workload.cluster.nodes);
}

}  // namespace

Answer<Workload> load_scene(const Scene& scene, const Weather& weather) {
  Answer<Workload> workload = floor::load_workload(scene.path, scene.overrides);
  FARLIST_TRY(workload);
  std::vector<std::string> overrides = presets(scene, workload->cluster);
  overrides.insert(overrides.end(), scene.overrides.begin(), scene.overrides.end());
  workload = floor::load_workload(scene.path, overrides);
  FARLIST_TRY(workload);
  if (!workload->faults.empty()) {
    return failure("{}: the wind tunnel has no faults but those of --stall-ms",
                   workload->faults.front().origin);
  }
  workload->gateways.count = scaled(workload->gateways.count, scene.share);
  scale_rates(*workload, scene.share);
  if (scene.busiest != 0) FARLIST_TRY(keep_busiest(*workload, scene.busiest));
  if (uint32_t& mib = workload->cluster.memory_mib; mib == 0) {
    mib = std::max({floor::enough_memory_mib(floor::Market(*workload)),
                    memory_mib_for_fans(*workload, weather), kLeastMemoryMib});
  }
  return workload;
}

}  // namespace farlist::tunnel
