#include "upkeep/roster.h"

#include <algorithm>
#include <utility>

#include "mirror/tuning.h"

namespace farlist {
namespace {

// A node that keeps failing never gets so far, and is given nothing.
constexpr int kAnswersToTrust = 3;

// A client can use a node's new process only once it has read the node's record, and the directory
// may go away at any time (B16). With up to twelve nodes, all have read it by this age.
constexpr Nanos kAgeForStandbys = 1500 * kMillisecond;
// Balancing waits for that with any number of nodes. It also keeps clear of the moment when
// `status` shows all standbys again, which is when an operator takes the next machine away.
constexpr Nanos age_for_balancing(size_t nodes) {
  return std::max(5 * kSecond, 2 * tuning::following_period(nodes));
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

placement::Standing Roster::standing(NodeId node, size_t nodes) const {
  using placement::Standing;
  const auto found = members_.find(node);
  if (found == members_.end() || found->second.answers < kAnswersToTrust)
    return Standing::kDoubtful;
  if (!found->second.joined_at) return Standing::kSettled;
  const Nanos age = noted_at_ - *found->second.joined_at;
  if (age < kAgeForStandbys) return Standing::kNew;
  return age < age_for_balancing(nodes) ? Standing::kKnown : Standing::kSettled;
}

}  // namespace farlist
