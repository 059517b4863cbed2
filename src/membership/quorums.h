// Whether the council (directory/council.h) and the leases (lease.h) have the votes that they need,
// and would still have them if one more machine fell silent.
#pragma once

#include "directory/council.h"
#include "membership/lease_record.h"

namespace farlist {

struct Quorums {
  Seats council;             // Without those that have ended.
  Seats answering;           // The ledgers of all nodes that answer.
  size_t machines = 0;       // That have one of those.
  bool has_council = false;  // Without its majority nothing is repaired, and no client connects.
  std::vector<NodeId> nodes_without_quorum;  // They are running, and answer nothing.
  bool survive_a_failure = false;

  bool are_whole() const { return has_council && nodes_without_quorum.empty(); }
  // Whether they will survive a failure once the nodes have passed some seats on (seating.h).
  bool are_being_seated() const;

  // `leases` is by node, and may lack those that have not enrolled.
  static Quorums of(const Council& council, std::span<const NodeInfo> nodes,
                    const std::map<NodeId, LeaseRecord>& leases, Seats answering);
  // Blocks. Of the nodes that the caller has just heard from, it asks only the council's. They may
  // have been heard through relays, which carry no votes. With `as_if_ended`, it tells how things
  // would stand once that node had stopped in order, and all that answer and are leaving too.
  static Answer<Quorums> survey(ClusterDirectory& directory, Ledgers& ledgers,
                                std::span<const fabric::Incarnation> heard_from = {},
                                std::optional<NodeId> as_if_ended = {});
};

}  // namespace farlist
