// How a durable cluster on this machine comes back once its processes have ended, as in a power
// cut.
//
// Its folder has all that this takes: etcd's data, the nodes' logs, and a *plan* with the number of
// janitors and etcd's addresses. The plan is written last, so a folder that has one has a cluster.
#pragma once

#include "local/launcher.h"

namespace farlist {

bool holds_durable_cluster(const Folder& folder);

// Syncs the folder's own files too.
Answer<void> write_revival_plan(const Folder& folder, size_t janitors, const EtcdAddresses& etcd);

// What a node of the folder's cluster was started with.
NodeOptions options_of(const Folder& folder, const NodeInfo& node, const ClusterSettings& settings);

// These two require the folder's lock, and change no data whether they succeed or not.
// Starts etcd if all its members have ended, and then the janitors that have.
Answer<void> revive_directory(const Folder& folder, ChildLifetime lifetime);
// Also starts the nodes that have ended and are not retired, and returns once they serve.
Answer<void> revive_cluster(const Folder& folder, ChildLifetime lifetime);

}  // namespace farlist
