// The node that a log's label names, and whether its cluster may still need that log (W17 of
// disk/restart.h). Silence never says that it does not. The cluster has *let go* of a log only if
//
//   - it has been shut down;
//   - the node has been retired, or has had a later process;
//   - the node is drained, and no home needs it;
//   - or the node serves from another folder, so that this log is a copy.
#pragma once

#include "directory/ledgers.h"
#include "directory/location.h"
#include "disk/format.h"

namespace farlist {

// Without its regions. Nothing if the label cannot be a node's.
std::optional<NodeInfo> owner_of(const disk::Label& label);

// Whether a process of that record answers, and is not in doubt. It blocks for up to a second.
bool is_serving(const NodeInfo& record, Ledgers& ledgers);

// The last three cases. Fails if the directory cannot tell.
Answer<bool> has_let_go(ClusterDirectory& directory, Ledgers& ledgers, const NodeInfo& owner);

// The label's URL, if that has another cluster's name than `cluster`.
std::optional<std::string> other_name_in(const disk::Label& label, const std::string& cluster);

// Whether the etcd of `cluster` has the tombstone of the label's cluster, under either name.
bool is_shut_down(const disk::Label& label, const std::string& cluster);

}  // namespace farlist
