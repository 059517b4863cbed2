#include "upkeep/roster.h"

#include <algorithm>
#include <limits>
#include <map>
#include <utility>

namespace farlist {
namespace {

// A node that keeps failing never gets so far, and is given nothing.
constexpr int kAnswersToTrust = 3;

using Machines = std::map<std::string, size_t>;  // The regions of each.

size_t room_on(const Machines& machines) {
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

void Roster::note(const std::vector<NodeInfo>& registered, const std::vector<Inventory>& answered,
                  Nanos now) {
  const bool is_first = members_.empty();
  noted_at_ = now;
  std::vector<bool> answers(Site::kNowhere + 1);
  for (const Inventory& node : answered) answers[node.node.id] = true;
  for (const NodeInfo& node : registered) {
    if (node.regions == 0) continue;  // It has reserved its id, and is about to join.
    Member& member = members_[node.id];
    member.answers = answers[node.id] ? std::min(member.answers + 1, kAnswersToTrust) : 0;
    const bool is_new = std::exchange(member.incarnation, node.incarnation) != node.incarnation;
    if (is_new && !is_first) member.joined_at = now;
  }
}

bool Roster::knows_all(const std::vector<NodeInfo>& registered) const {
  return std::ranges::all_of(registered, [this](const NodeInfo& node) {
    const auto found = members_.find(node.id);
    return node.regions == 0 ||
           (found != members_.end() && found->second.incarnation == node.incarnation);
  });
}

bool Roster::trusts(NodeId node) const {
  const auto found = members_.find(node);
  return found != members_.end() && found->second.answers >= kAnswersToTrust;
}

Nanos Roster::age(NodeId node) const {
  const auto found = members_.find(node);
  if (found == members_.end()) return 0;
  const std::optional<Nanos> joined_at = found->second.joined_at;
  return joined_at ? noted_at_ - *joined_at : std::numeric_limits<Nanos>::max();
}

// More memory means more room, with one exception: two machines hold more homes than they do with a
// smaller third. Homes are never removed, so two must not be filled while a third is only away.
// Neither time nor what else joins tells that from gone for good, but only an operator.
size_t Roster::room_for_homes(const std::vector<NodeInfo>& registered,
                              const std::vector<Inventory>& answered) {
  Machines present;
  for (const Inventory& one : answered) {
    if (!one.node.draining && one.node.regions != 0) present[one.node.machine] += one.node.regions;
  }
  size_t room = room_on(present);
  if (present.size() != 2) return room;

  Machines away;
  for (const NodeInfo& node : registered) {
    if (present.contains(node.machine) || node.regions == 0) continue;
    if (!node.given_up) away[node.machine] += node.regions;
  }
  for (const auto& machine : away) {
    Machines three = present;
    three.insert(machine);
    room = std::min(room, room_on(three));
  }
  return room;
}

}  // namespace farlist
