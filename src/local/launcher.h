// Starts the processes of a cluster on one machine, and records each in its folder.
#pragma once

#include <map>
#include <span>

#include "cluster/folder.h"
#include "local/local_etcd.h"
#include "node/node.h"

namespace farlist {

class Launcher {
 public:
  static constexpr size_t kEtcdMembers = 3;

  Launcher(Folder folder, ChildLifetime lifetime)
      : folder_(std::move(folder)), lifetime_(lifetime) {}

  // Starts a local etcd, and returns the cluster's etcd:// URL once it serves.
  Answer<std::string> start_etcd(const EtcdAddresses& addresses) const;
  // Returns once all of them have registered. Each must have an id. With `patience`, it is
  // enough that they have run for so long, as for a node that may wait for others to be started.
  Answer<void> start_nodes(std::span<const NodeOptions> nodes,
                           std::optional<Nanos> patience = std::nullopt) const;
  Answer<void> start_janitor(size_t index) const;

 private:
  using Starting = std::map<size_t, Process>;

  std::vector<std::string> own_command(const char* name) const;
  // Waits until `remove_ready` has emptied `starting`. Fails if a process ends before it is ready,
  // and quotes its log.
  Answer<void> await(Role role, Starting starting,
                     const std::function<void(Starting&)>& remove_ready) const;

  Folder folder_;
  ChildLifetime lifetime_;
};

}  // namespace farlist
