// The homes of a cluster that is not founded yet. No janitor looks after them, so nodes that
// restart take their copies with them. But no client has been let in either, so they hold nothing,
// and one that has lost a region is simply *remade*: made anew, in its next epoch (R19).
#pragma once

#include <vector>

#include "client/engine.h"
#include "directory/cluster_directory.h"
#include "mirror/commit.h"

namespace farlist {

class FirstHomes {
 public:
  // Requires that `directory` has begun the founding.
  FirstHomes(Engine& engine, ClusterDirectory& directory)
      : engine_(engine), memory_(engine.memory()), directory_(directory) {}

  // The homes that lack a copy or their standby, on the nodes that answer and are not draining.
  Answer<std::vector<HomeId>> find_damaged();
  Answer<void> remake_damaged();
  // Reads every home's minimum era, so that the next advance makes the era leap if its word has
  // been remade and is behind (E7). False if a home stays silent.
  bool learn_era();

 private:
  bool is_whole(HomeId home) const;
  std::vector<Draft> draft(std::span<const HomeId> homes);
  Task<> collect();

  Engine& engine_;
  Memory& memory_;
  ClusterDirectory& directory_;
  std::vector<Inventory> nodes_;  // Those that answered, and may be given regions.
};

}  // namespace farlist
