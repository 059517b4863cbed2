// How a durable cluster on this machine comes back once its processes have ended, as in a power
// cut. Its folder has all that this takes: etcd's data, the nodes' logs, and a file for each
// janitor.
//
// A revival changes no data, so it may be cut short at any step, and be run again.
#pragma once

#include "local/launcher.h"

namespace farlist {

// What a node of the folder's cluster was started with.
Answer<NodeOptions> options_of(const Folder& folder, const NodeInfo& node,
                               const ClusterSettings& settings);
// Gives a new address to each durable node whose port on the loopback another user has taken.
Answer<void> leave_taken_ports(std::span<NodeOptions> nodes);

// These two require the folder's lock.
// If most members of etcd have ended, starts all anew, and then the janitors that have ended.
Answer<void> revive_directory(const Folder& folder);
// Starts whatever has ended, but for retired nodes, and returns once the nodes serve.
Answer<void> revive_cluster(const Folder& folder);

}  // namespace farlist
