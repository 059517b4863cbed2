// What a balancer remembers of the nodes from one run to the next, and so which of them it counts
// on: for copies, and when it decides how many homes the cluster can protect.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "mirror/regions.h"

namespace farlist {

class Roster {
 public:
  // Takes note of one inventory of all the `registered` nodes.
  void note(const std::vector<NodeInfo>& registered, const std::vector<Inventory>& answered,
            Nanos now);
  bool knows_all(const std::vector<NodeInfo>& registered) const;
  // Whether the node has answered for long enough to be given copies and standbys.
  bool trusts(NodeId node) const;
  // For how long the node's process had been on the roster at the last inventory. Those that were
  // there at the first count as old.
  Nanos age(NodeId node) const;
  // How many homes would have a standby each, and still two copies after the loss of any machine.
  static size_t room_for_homes(const std::vector<NodeInfo>& registered,
                               const std::vector<Inventory>& answered);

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
