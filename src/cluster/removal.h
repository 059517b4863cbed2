// How a cluster on etcd ends, so that its name can be used again. It leaves a tombstone.
#pragma once

#include <string>

#include "directory/tombstone.h"

namespace farlist {

// Asks nobody but etcd, so it works with every node gone. With `only_in`, it fails unless the
// cluster is in that phase. Gives the settings that it had.
Answer<ClusterSettings> remove_cluster(const std::string& url, const std::optional<Phase>& only_in);

// Removes a cluster that was founded from a dump and has not got all of it, so that no client was
// ever let in (Q5). This process is then bound to none. Gives false for any other cluster.
Answer<bool> remove_if_half_restored(ClusterDirectory& directory, const std::string& url);

// Registers a node under the id that it had in the last cluster of this name. A new node keeps off
// the ids of that cluster, since one that was started with --id can take no other than its own.
Answer<NodeId> add_node_as_before(ClusterDirectory& directory, const Registration& newcomer);

// For a removal without a dump. What etcd says of the cluster may be old, and its lists only seem
// to be beyond saving. So this fails while nodes refuse that etcd, or wait with their logs.
Answer<void> check_no_way_back(const std::string& url, const std::string& secret_file);

}  // namespace farlist
