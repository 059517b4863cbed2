// When a cluster on etcd is shut down, its records are deleted, and one *tombstone* is put in the
// same transaction (cluster/removal.h). Only that tells its processes that etcd has not merely lost
// its data, in which case they must keep their memory for `recover` (Q4).
#pragma once

#include <memory>
#include <string>

#include "directory/cluster_directory.h"

namespace farlist {

// How a process looks for the tombstone of the cluster that it has joined.
class Tombstone {
 public:
  Tombstone(std::string cluster, fabric::ClusterId id) : cluster_(std::move(cluster)), id_(id) {}

  static std::string key(fabric::ClusterId id);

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
