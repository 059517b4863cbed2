// Retiring a node records that its memory is gone for good. That cannot be undone: a node that
// reads it exits, and a home whose two copies are retired is lost. The operator may be wrong, since
// a node looks just as dead from a host that is cut off from it. So every sign of life is a reason
// to refuse. And in a cluster with leases the node is fenced first, so that it is true
// (membership/fate.h).
#pragma once

#include <string>

#include "base/answer.h"
#include "membership/fate.h"

namespace farlist {

struct Retirement {
  bool for_good =
      false;  // Also gives up the room that is kept for its return (placement/capacity.h).
  bool gives_up_data = false;  // Otherwise a node that a home may not do without is refused.
  EtcdIs etcd = EtcdIs::kInDoubt;
  ProcessIs process = ProcessIs::kInDoubt;
};

// Takes some seconds, for a roll call (mirror/roll_call.h), unless the node is retired already.
Answer<void> retire_node(const std::string& cluster, const std::string& secret_file, NodeId id,
                         Retirement how);

// A Coroner::CheckDispensable, and a coroner that has it.
Answer<void> require_dispensable(ClusterDirectory& directory, Ledgers& ledgers, NodeId id);
Answer<Coroner> open_coroner(const std::string& cluster, const std::string& secret_file);

}  // namespace farlist
