#include "sim/room.h"

#include <algorithm>

namespace farlist::sim {
namespace {

bool takes_homes(const Node& node) { return node.state == Node::kUp && !node.info.draining; }

size_t margin(const Node& node) { return node.info.regions / 16; }

template <typename Predicate>
size_t count_regions(const Node& node, Predicate counts) {
  size_t count = 0;
  for (RegionId id = 0; id < node.info.regions; ++id) count += counts(node.key(id)) ? 1 : 0;
  return count;
}

bool has_a_place_for_its_standby(World& world, const Placement& at) {
  return std::ranges::any_of(world.network().nodes(), [&](const Node& node) {
    return takes_homes(node) && node.machine != world.node(at.primary).machine &&
           node.machine != world.node(at.mirror).machine &&
           count_regions(node, std::mem_fn(&FenceKey::spare)) > margin(node);
  });
}

}  // namespace

// A machine holds at most one region of each home, and that is the only constraint.
bool has_room(World& world, size_t machines_per_home) {
  const size_t homes =
      world.homes() - std::ranges::count_if(world.registry().placements(), &Placement::lost);
  // What the maker of a home has reserved stays his, however slow he is.
  const auto is_usable = [&](FenceKey key) { return key.spare() || key.home() < world.homes(); };
  std::vector<size_t> regions(world.machines());
  for (const Node& node : world.network().nodes()) {
    if (!takes_homes(node)) continue;
    const size_t usable = count_regions(node, is_usable);
    regions[node.machine] += usable - (machines_per_home > 2 ? std::min(usable, margin(node)) : 0);
  }
  size_t places = 0;
  for (const size_t count : regions) places += std::min(count, homes);
  return places >= machines_per_home * homes;
}

std::optional<std::string> find_unprotected(World& world) {
  if (!has_room(world, 2)) return std::nullopt;
  const bool room_for_all = has_room(world, 3);
  for (HomeId home = 0; home < world.homes(); ++home) {
    const Placement at = world.record(home).at;
    if (at.lost()) continue;
    const Protection protection = world.shown_protection(home);
    if (protection == Protection::kWithStandby) continue;
    if (protection != Protection::kMirrored) return fmt::format("home {} has no mirror", home);
    if (room_for_all || has_a_place_for_its_standby(world, at)) {
      return fmt::format("home {} has no standby, though there is room", home);
    }
  }
  return std::nullopt;
}

}  // namespace farlist::sim
