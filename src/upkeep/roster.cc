#include "upkeep/roster.h"

#include <algorithm>
#include <map>

namespace farlist {
namespace {

// A node that keeps failing never gets so far, and is given nothing.
constexpr int kAnswersToTrust = 3;
constexpr Nanos kLongestAbsence = 60 * kSecond;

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
  // At the first look, only their empty memory tells which nodes are new.
  const auto is_empty = [](const Inventory& node) {
    return !node.keys.empty() && node.spare() == node.keys.size();
  };
  const bool joined =
      records_.empty() ? std::ranges::any_of(answered, is_empty) : !knows_all(registered);
  std::vector<bool> answers(Site::kNowhere + 1);
  for (const Inventory& node : answered) answers[node.node.id] = true;
  for (const NodeInfo& node : registered) {
    if (node.regions == 0) continue;  // It has reserved its id, and is about to join.
    Record& record = records_.try_emplace(node.id, Record{.answered_at = now}).first->second;
    record.answers = answers[node.id] ? std::min(record.answers + 1, kAnswersToTrust) : 0;
    if (answers[node.id]) record.answered_at = now;
    record.made_up_for = (!answers[node.id] || node.draining) && (record.made_up_for || joined);
  }
}

bool Roster::knows_all(const std::vector<NodeInfo>& registered) const {
  return std::ranges::all_of(registered, [this](const NodeInfo& node) {
    return node.regions == 0 || records_.contains(node.id);
  });
}

bool Roster::trusts(NodeId node) const {
  const auto found = records_.find(node);
  return found != records_.end() && found->second.answers >= kAnswersToTrust;
}

// Repairs and servicing take far longer than any time that we could wait, so time alone is no sign
// that a node has gone for good. That others have joined in the meantime is one.
bool Roster::is_expected_back(NodeId node, Nanos now) const {
  const auto found = records_.find(node);
  return found == records_.end() || !found->second.made_up_for ||
         now - found->second.answered_at <= kLongestAbsence;
}

// More memory means more room, with one exception: two machines hold more homes than they do with a
// smaller third. Homes are never removed, so two must not be filled while a third is only away.
size_t Roster::room_for_homes(const std::vector<NodeInfo>& registered,
                              const std::vector<Inventory>& answered, Nanos now) const {
  Machines present;
  for (const Inventory& one : answered) {
    if (!one.node.draining && one.node.regions != 0) present[one.node.machine] += one.node.regions;
  }
  size_t room = room_on(present);
  if (present.size() != 2) return room;

  Machines away;
  for (const NodeInfo& node : registered) {
    if (present.contains(node.machine) || node.regions == 0) continue;
    if (is_expected_back(node.id, now)) away[node.machine] += node.regions;
  }
  for (const auto& machine : away) {
    Machines three = present;
    three.insert(machine);
    room = std::min(room, room_on(three));
  }
  return room;
}

}  // namespace farlist
