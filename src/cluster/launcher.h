// Starts the processes of a cluster on one machine, and records each in its folder.
#pragma once

#include <map>
#include <span>

#include "cluster/folder.h"
#include "cluster/node.h"

namespace farlist {

class Launcher {
 public:
  Launcher(Folder folder, Lifetime lifetime) : folder_(std::move(folder)), lifetime_(lifetime) {}

  // Returns the URL of its keys, once it serves.
  Answer<std::string> start_etcd() const;
  // Returns once all of them have registered. Each must have an id.
  Answer<void> start_nodes(std::span<const NodeOptions> nodes) const;
  Answer<void> start_janitor(size_t index) const;

 private:
  using Starting = std::map<size_t, Process>;

  std::vector<std::string> own_command(const char* name) const;
  // `strike_off` removes those that are ready. Fails if one of the others ends, and says why.
  Answer<void> await(Role role, Starting starting,
                     const std::function<void(Starting&)>& strike_off) const;

  Folder folder_;
  Lifetime lifetime_;
};

}  // namespace farlist
