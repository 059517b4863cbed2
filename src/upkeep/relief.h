// Decides which nodes are *slow*, and so give up their copies. Standbys take the place of those,
// and have no traffic.
//
// A node is slow once it has lagged (mirror/laggards.h) in five seconds more than it has not. It
// gives up a few copies at first, and more for as long as it goes on lagging. So a node that is
// only too busy keeps what it can serve. It has a rest (base/rest.h) before it takes any again.
//
// This is pure, and each janitor goes by its own measurements.
//
// I1: At most a quarter of the nodes, or else one, rest at a time.
#pragma once

#include "base/rest.h"
#include "mirror/laggards.h"

namespace farlist {

class Relief {
 public:
  static constexpr int kLagsOfASlowNode = 5;

  // May be called at any intervals. Gives the nodes that have begun or ended a rest.
  std::vector<NodeId> note(const Laggards& laggards, std::span<const NodeInfo> nodes, Nanos now);

  bool rests(NodeId node) const { return node < nodes_.size() && nodes_[node].rest.is_on(); }
  // How many copies the node should give up now. Zero unless it rests.
  uint32_t surplus(NodeId node) const { return node < nodes_.size() ? nodes_[node].surplus : 0; }
  void note_move_from(NodeId node);

 private:
  struct Node {
    void judge(const Laggards::Record& record, uint32_t regions, Nanos now);

    uint32_t surplus = 0;
    Rest rest;
  };

  std::vector<Node> nodes_;  // By id.
  uint64_t periods_ = 0;     // Of the laggards, at the last note.
};

}  // namespace farlist
