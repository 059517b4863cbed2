// The two steps that make a cluster. Nodes join in between: they need the settings to cut their
// memory into regions, and the first homes need the nodes.
#pragma once

#include <string>

#include "cluster/cluster_spec.h"

namespace farlist {

// Fails if the cluster is founded already. Settings from an earlier attempt stand.
Answer<void> propose_settings(ClusterDirectory& directory, const ClusterSpec& spec,
                              const std::string& shm_name);

// Makes the first homes on the nodes that have joined, and lets clients in. May be repeated.
Answer<void> found_cluster(const std::string& cluster, const std::string& secret_file);

enum class Founding : uint8_t { kProposed, kFounded };

// Waits for `farlist init` to get this far, and for etcd, however long they take: a machine's
// services start in any order. Says on standard error what it is waiting for. Fails for a cluster
// of another version.
Answer<void> await_founding(const std::string& cluster, Founding stage);

}  // namespace farlist
