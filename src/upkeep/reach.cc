#include "upkeep/reach.h"

#include <algorithm>

namespace farlist {
namespace {

// A node that has answered may fail later. But every call is a write to the directory.
constexpr Nanos kTimeBetweenCalls = 10 * kSecond;

}  // namespace

// Whether this client suspects the node, and the directory gives no reason for that.
bool Reach::is_silent(NodeId node) const {
  const NodeInfo& info = *homes_.node(node);
  return batcher_.suspected(node) && info.regions != 0 && !info.ended && !RollCall::is_absent(info);
}

void Reach::call_silent_nodes() {
  probe();
  for (const NodeInfo& node : homes_.nodes()) {
    if (!is_silent(node.id) || batcher_.scheduler().now() < calls_[node.id].next_at) continue;
    calls_[node.id].next_at = batcher_.scheduler().now() + kTimeBetweenCalls;
    batcher_.scheduler().spawn(call(node.id));
  }
}

// A call that the directory did not take counts as answered, since that hampers a client as much.
Task<> Reach::call(NodeId node) {
  const bool absent = co_await roll_call_.call(node);
  calls_[node].answered = !absent && is_silent(node);
}

void Reach::probe() {
  absl::erase_if(calls_, [this](const auto& call) { return !is_silent(call.first); });
  for (const NodeInfo& node : homes_.nodes()) {
    if (calls_.contains(node.id)) batcher_.probe(node.id);
  }
}

bool Reach::is_cut_off() const {
  return std::ranges::any_of(
      calls_, [this](const auto& call) { return call.second.answered && is_silent(call.first); });
}

}  // namespace farlist
