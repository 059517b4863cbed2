// What a balancer remembers of the nodes from one run to the next, and so which of them it counts
// on: for copies, and when it decides how many homes the cluster can protect.
#pragma once

#include <absl/container/flat_hash_map.h>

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
  // How many homes would have a standby each, and still two copies after the loss of any machine.
  size_t room_for_homes(const std::vector<NodeInfo>& registered,
                        const std::vector<Inventory>& answered, Nanos now) const;

 private:
  struct Record {
    int answers = 0;           // How many inventories in a row.
    Nanos answered_at = 0;     // When last, or when it was first asked.
    bool made_up_for = false;  // Another node has joined since this one left or began to drain.
  };

  bool is_expected_back(NodeId node, Nanos now) const;

  absl::flat_hash_map<NodeId, Record> records_;
};

}  // namespace farlist
