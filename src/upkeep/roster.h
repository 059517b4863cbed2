// What a balancer remembers of the nodes from one run to the next, and so how far it counts on
// each.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "mirror/regions.h"
#include "placement/layout.h"

namespace farlist {

class Roster {
 public:
  // Takes note of one inventory of all the `registered` nodes.
  void note(const std::vector<NodeInfo>& registered, const std::vector<Inventory>& answered,
            Nanos now);
  bool knows_all(const std::vector<NodeInfo>& registered) const;
  // Of a node that answered at the last inventory, as did `nodes` in all. Those that were there at
  // the first count as old.
  placement::Standing standing(NodeId node, size_t nodes) const;

 private:
  struct Member {
    int answers = 0;  // To how many inventories in a row.
    fabric::Incarnation incarnation = 0;
    std::optional<Nanos> joined_at;
  };

  absl::flat_hash_map<NodeId, Member> members_;
  Nanos noted_at_ = 0;
};

}  // namespace farlist
