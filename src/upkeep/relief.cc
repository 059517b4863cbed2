#include "upkeep/relief.h"

#include <algorithm>
#include <utility>

namespace farlist {
namespace {

constexpr uint32_t kRegionsForAFirstMove = 16;  // Each further lag doubles the moves.
constexpr size_t kNodesForOneThatRests = 4;

bool holds_copies(const NodeInfo& node) { return node.regions != 0 && !node.ended; }

}  // namespace

std::vector<NodeId> Relief::note(const Laggards& laggards, std::span<const NodeInfo> nodes,
                                 Nanos now) {
  if (std::exchange(periods_, laggards.periods()) == laggards.periods()) return {};
  size_t holding = 0;
  size_t resting = 0;
  for (const NodeInfo& info : nodes) {
    nodes_.resize(std::max<size_t>(nodes_.size(), info.id + 1));
    if (!holds_copies(info)) nodes_[info.id] = {};
    holding += static_cast<size_t>(holds_copies(info));
    resting += static_cast<size_t>(rests(info.id));
  }
  const size_t most_resting = std::max<size_t>(1, holding / kNodesForOneThatRests);
  std::vector<NodeId> changed;
  for (const NodeInfo& info : nodes) {
    const bool rested = rests(info.id);
    if (!holds_copies(info) || (!rested && resting >= most_resting)) continue;  // I1
    nodes_[info.id].judge(laggards.of(info.id), info.regions, now);
    if (rests(info.id) == rested) continue;
    resting = rested ? resting - 1 : resting + 1;
    changed.push_back(info.id);
  }
  return changed;
}

void Relief::Node::judge(const Laggards::Record& record, uint32_t regions, Nanos now) {
  surplus = 0;
  if (record.lags == 0) rest.end_if_due(now);
  if (!record.has_lagged || record.lags < kLagsOfASlowNode) return;
  rest.note_slow(now);
  surplus = (regions / kRegionsForAFirstMove + 1) << (record.lags - kLagsOfASlowNode);
}

void Relief::note_move_from(NodeId node) {
  if (surplus(node) != 0) --nodes_[node].surplus;
}

}  // namespace farlist
