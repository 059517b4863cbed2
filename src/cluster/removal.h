// How a cluster on etcd ends, so that its name can be used again. Its records are deleted, and one
// *tombstone* is put in the same transaction. Only that tells its processes that etcd has not
// merely lost its data, in which case they must keep their memory for `recover` (Q4).
#pragma once

#include <memory>
#include <string>

#include "directory/cluster_directory.h"

namespace farlist {

// Asks nobody but etcd, so it works with every node gone. With `only_in`, it fails unless the
// cluster is in that phase. Gives the settings that it had.
Answer<ClusterSettings> remove_cluster(const std::string& url, const std::optional<Phase>& only_in);

// Registers a node under the id that it had in the last cluster of this name. A new node keeps off
// the ids of that cluster, since one that was started with --id can take no other than its own.
Answer<NodeId> add_node_as_before(ClusterDirectory& directory, const Registration& newcomer);

// How a process looks for the tombstone of the cluster that it has joined.
class Tombstone {
 public:
  Tombstone(std::string cluster, fabric::ClusterId id) : cluster_(std::move(cluster)), id_(id) {}

  // Blocks. False also if etcd does not answer.
  bool is_there();
  // The same after a call of `store`, but asks etcd only if that call found its records gone.
  bool explains(const Store& store) {
    return store.condition() == Store::Condition::kGoneBack && is_there();
  }
  // Whether it is there, or etcd holds another cluster. That is reason enough to start over for a
  // node that has not joined yet, and so has nothing to lose.
  bool ends_the_wait();

 private:
  std::string cluster_;
  fabric::ClusterId id_;
  std::unique_ptr<Store> unheeding_;
};

}  // namespace farlist
