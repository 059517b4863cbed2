// Starts the processes of a cluster on one machine, and records each in its folder.
#pragma once

#include <map>
#include <span>

#include "cluster/folder.h"
#include "local/local_etcd.h"
#include "local/ports.h"
#include "node/node.h"

namespace farlist {

class Launcher {
 public:
  // A node that has run for so long has been refused nothing that it can tell by itself.
  static constexpr Nanos kTimeToResume = 3 * kSecond;

  Launcher(Folder folder, ChildLifetime lifetime)
      : folder_(std::move(folder)), lifetime_(lifetime) {}

  // Starts a local etcd, puts its URL into the folder, and returns once it serves. The members
  // listen at their `former` addresses, if they have had any and those are free.
  Answer<void> start_etcd(std::vector<std::string> former = {}) const;
  // Returns once all of them have registered. Each must have an id. With `patience`, it is
  // enough that they have run for so long, as for a node that may wait for others to be started.
  Answer<void> start_nodes(std::span<const NodeOptions> nodes,
                           std::optional<Nanos> patience = std::nullopt) const;
  Answer<void> start_janitor(size_t index) const;

 private:
  using Starting = std::map<size_t, Process>;

  Answer<EtcdPeers> choose_peers(bool has_private_network, Ports& ports) const;
  std::vector<std::string> own_command(const char* name) const;
  // Waits until `remove_ready` has emptied `starting`. Fails if a process ends before it is ready,
  // and quotes its log.
  Answer<void> await(Role role, Starting starting,
                     const std::function<void(Starting&)>& remove_ready) const;

  Folder folder_;
  ChildLifetime lifetime_;
};

}  // namespace farlist
