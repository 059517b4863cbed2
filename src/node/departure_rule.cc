#include "node/departure_rule.h"

#include <algorithm>
#include <set>

#include "base/check.h"

namespace farlist {
namespace {

using NodeSeen = DepartureView::NodeSeen;
using Home = DepartureView::Home;

const NodeSeen* find(const DepartureView& view, NodeId node) {
  const auto found =
      std::ranges::find(view.nodes, node, [](const NodeSeen& one) { return one.record.id; });
  return found != view.nodes.end() ? &*found : nullptr;
}

bool answers(const DepartureView& view, Site site) {
  const NodeSeen* member = find(view, site.node);
  return member != nullptr && member->answers;
}

// I3. Of two that have announced themselves at once, the machine with the lesser name goes first.
const NodeSeen* find_rival(const DepartureView& view) {
  const auto found = std::ranges::find_if(view.nodes, [&](const NodeSeen& other) {
    const NodeInfo& record = other.record;
    if (record.leaving == 0 || record.machine == view.self.machine) return false;
    if (view.has_announced && record.machine > view.self.machine) return false;
    return other.answers && view.homes_that_need(record.id) != 0;
  });
  return found != view.nodes.end() ? &*found : nullptr;
}

// A standby may have served, or may at any moment (B10), so it is never left behind. A home can
// always be renewed without it. A fallback has nothing that the copy which serves has not (R14).
bool can_do_without(const DepartureView& view, const Home& home) {
  const Placement& at = home.at;
  const NodeId self = view.self.id;
  if (!home.is_settled || at.unproven || at.standby.node == self) return false;
  const NodeSeen* partner = find(view, (at.primary.node == self ? at.mirror : at.primary).node);
  return partner != nullptr && partner->record.leaving == 0 && !partner->record.ended;  // I2
}

}  // namespace

size_t DepartureView::homes_that_need(NodeId node) const {
  return std::ranges::count_if(homes, [node](const Home& home) { return home.at.needs(node); });
}

size_t DepartureView::homes_short_of_a_copy() const {
  return std::ranges::count_if(homes, [this](const Home& home) {
    const Placement& at = home.at;
    return !at.unproven && answers(*this, at.primary) != answers(*this, at.mirror);
  });
}

bool DepartureView::others_could_mirror() const {
  std::set<std::string_view> machines;
  for (const NodeSeen& other : nodes) {
    if (other.record.regions != 0 && !other.record.given_up) machines.insert(other.record.machine);
  }
  machines.erase(self.machine);
  return machines.size() >= 2;
}

std::string DepartureStep::reason() const {
  FARLIST_CHECK(kind != kEnd && kind != kAnnounce);
  if (kind == kAwaitTurn) return fmt::format("node {} is stopping too, and goes first", rival);
  if (kind == kAwaitMirrors) return fmt::format("{} homes lack a second copy", homes);
  if (kind == kAwaitMoves) {
    return fmt::format("{} homes have yet to move off it, which takes room on two other machines",
                       homes);
  }
  if (kind == kAwaitVoters) {
    return "the others need its vote, until a node that is silent answers or is retired";
  }
  if (kind == kAwaitVerdict) {
    return fmt::format("it has the last copies of {} homes that await `farlist accept`", homes);
  }
  return fmt::format(
      "{} homes might be lost without it, until another machine that stays has their copies",
      homes);
}

DepartureStep next_departure_step(const DepartureView& view, Patience patience) {
  // Until the founding homes are empty, and those of a draining node are remade (R19).
  const size_t held = view.is_founded ? view.homes_that_need(view.self.id) : 0;
  if (held == 0) return {view.has_announced ? DepartureStep::kEnd : DepartureStep::kAnnounce};
  if (const NodeSeen* rival = find_rival(view)) {
    return {.kind = DepartureStep::kAwaitTurn, .rival = rival->record.id};
  }
  const bool hopes = patience == Patience::kLeft && view.others_could_mirror();
  // This node may have the only room for them.
  if (const size_t lacking = view.homes_short_of_a_copy(); hopes && lacking != 0) {
    return {DepartureStep::kAwaitMirrors, lacking};
  }
  if (!view.has_announced) return {DepartureStep::kAnnounce};
  if (hopes) return {DepartureStep::kAwaitMoves, held};

  size_t at_risk = 0;
  size_t unproven = 0;
  for (const Home& home : view.homes) {
    if (!home.at.needs(view.self.id) || can_do_without(view, home)) continue;
    ++(home.at.unproven ? unproven : at_risk);
  }
  if (unproven != 0) return {DepartureStep::kAwaitVerdict, unproven};
  if (at_risk != 0) return {DepartureStep::kAwaitPartners, at_risk};
  return {DepartureStep::kEnd};
}

}  // namespace farlist
