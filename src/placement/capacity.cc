#include "placement/capacity.h"

#include <algorithm>
#include <cmath>
#include <map>

namespace farlist::placement {
namespace {

constexpr double kFullEnoughToGrow = 7.0 / 8;
constexpr double kFullAfterGrowing = 3.0 / 4;

using Sizes = std::map<std::string, size_t>;  // The regions of each.

size_t room_on(const Sizes& machines) {
  std::vector<size_t> sizes;
  size_t regions = 0;
  for (const auto& [name, size] : machines) {
    sizes.push_back(size);
    regions += size;
  }
  if (sizes.size() < 2) return 0;
  std::ranges::sort(sizes, std::greater{});
  // Two machines have no third to rebuild on, so they need keep no room for it.
  size_t triples = regions;
  if (sizes.size() > 2) {
    triples = regions / 3;
    regions -= sizes.front();
    sizes.erase(sizes.begin());
  }
  const size_t pairs = std::min({triples, regions / 2, regions - sizes.front()});
  return std::min(kMaxHomes, pairs - pairs / 8);  // The margin is for racing repairers.
}

}  // namespace

// More memory means more room, with one exception: two machines hold more homes than they do with a
// smaller third. So two must not be filled while a third is only away. Neither time nor what else
// joins tells that from gone for good, but only an operator.
size_t homes_that_fit(std::span<const NodeInfo> nodes, const std::function<bool(NodeId)>& answers) {
  Sizes present;
  Sizes away;
  for (const NodeInfo& node : nodes) {
    if (node.regions == 0) continue;
    if (!node.draining && answers(node.id)) {
      present[node.machine] += node.regions;
    } else if (!node.given_up) {
      away[node.machine] += node.regions;
    }
  }
  size_t room = room_on(present);
  if (present.size() != 2) return room;
  for (const auto& machine : away) {
    Sizes three = present;
    three.insert(machine);
    room = std::min(room, room_on(three));
  }
  return room;
}

size_t places_for(size_t homes, std::span<const NodeInfo> nodes) {
  Sizes machines;
  for (const NodeInfo& node : nodes) {
    if (!node.draining && !node.ended) machines[node.machine] += node.regions;
  }
  size_t places = 0;
  for (const auto& [name, regions] : machines) places += std::min(regions, homes);
  return places;
}

size_t homes_needed(size_t homes, double used) {
  if (used < kFullEnoughToGrow) return homes;
  return static_cast<size_t>(std::ceil(static_cast<double>(homes) * used / kFullAfterGrowing));
}

}  // namespace farlist::placement
