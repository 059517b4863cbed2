// Tells a node that is gone from one that only this client cannot reach.
//
// That matters when a copy is to be dropped with nothing to replace it, which leaves its home one
// crash from being lost. So the node is first called through the directory, where it looks twice a
// second. A node that misses eight calls in a row is *absent*, until it answers again.
//
// Each call is a CAS on the node's record, by a client that has seen the record stand still for a
// while. So no clocks are compared, clients that come and go carry on each other's count, and an
// outage of the directory adds one call at most.
//
// Absence proves nothing: a paused node is absent too. It never makes a home lost.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "mirror/homes.h"

namespace farlist {

class RollCall {
 public:
  static constexpr Nanos kAnswerPeriod = 500 * kMillisecond;
  static constexpr Nanos kCallPeriod = 400 * kMillisecond;
  // Together they outlast a node's request to a dead member of etcd, and its retry at another.
  static constexpr uint32_t kCallsUntilAbsent = 8;

  static bool is_absent(const NodeInfo& node) { return node.missed_calls >= kCallsUntilAbsent; }

  RollCall(Batcher& batcher, Homes& homes) : batcher_(batcher), homes_(homes) {}

  // Calls a silent node until it answers or is absent. Gives whether this found it absent, and so
  // false at once if this client is calling it already.
  Task<bool> call(NodeId node);

 private:
  Task<bool> keep_calling(NodeId node);

  Batcher& batcher_;
  Homes& homes_;
  absl::flat_hash_set<NodeId> calling_;
};

}  // namespace farlist
