#include "upkeep/survey.h"

#include <algorithm>
#include <map>

namespace farlist {
namespace {

NodeId id_of(const Inventory& inventory) { return inventory.node.id; }

}  // namespace

Survey::Survey(Homes& homes, std::vector<Inventory> answered)
    : homes_(homes), nodes_(std::move(answered)) {
  std::ranges::sort(nodes_, {}, id_of);
}

const Inventory* Survey::node(NodeId id) const {
  const auto found = std::ranges::lower_bound(nodes_, id, {}, id_of);
  return found != nodes_.end() && id_of(*found) == id ? &*found : nullptr;
}

placement::Layout Survey::layout() const {
  placement::Layout layout;
  std::map<std::string_view, uint32_t> machines;
  for (const NodeInfo& info : homes_.nodes()) {
    layout.nodes.resize(info.id + 1);
    placement::Node& it = layout.nodes.back();
    it.machine = machines.try_emplace(info.machine, machines.size()).first->second;
    it.draining = info.draining;
    const Inventory* answered = node(info.id);
    if (answered == nullptr) continue;
    it.regions = answered->keys.size();
    it.spare = answered->spare();
    it.margin = placement::margin_of(it.regions);
    it.standing = placement::Standing::kSettled;
  }
  const auto known = [this](Site site) {
    return homes_.node(site.node) != nullptr ? site.node : placement::kNone;
  };
  for (size_t home = 0; home < homes_.count(); ++home) {
    const Placement at = homes_.route(home).at;
    layout.homes.push_back(
        {{known(at.primary), known(at.mirror)}, placement::kNone, placement::Home::kFixed});
  }
  return layout;
}

std::optional<Copy> Survey::take(NodeId id, const Placement& shunned) {
  const auto found = std::ranges::lower_bound(nodes_, id, {}, id_of);
  if (found == nodes_.end() || id_of(*found) != id) return std::nullopt;
  return found->take_spare(homes_.batcher().scheduler().random(), shunned);
}

std::optional<Draft> Survey::draft(HomeId home, const Placement& before,
                                   const placement::Home& at) {
  std::vector<Copy> spares;
  for (const NodeId id : {at.copies[0], at.copies[1], at.standby}) {
    if (id == placement::kNone) continue;
    const std::optional<Copy> spare = take(id, before);
    if (!spare) return std::nullopt;
    spares.push_back(*spare);
  }
  return Draft(homes_, home, before.epoch + 1, std::move(spares));
}

}  // namespace farlist
