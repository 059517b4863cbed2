// How a reloaded node (G9 of fabric/gate.h) gets an operator's word, if too few of its witnesses
// can vouch for it. It leaves a *plea* in etcd, which `farlist vouch` grants.
//
//   pleas/ID    cluster, incarnation, the revision of the node's record, a random number, and then
//               `open`, `granted` or `closed`
//
// The number is drawn after the reload, so an earlier grant is of no use to it. These records leave
// no trace, and need no council: its members may all have been reloaded. Nor do they need a
// current etcd, since `recover` gets no answer from a reloaded node.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "directory/cluster_directory.h"
#include "fabric/gate.h"

namespace farlist {

// A node's side.
class Pleader {
 public:
  using Opener = std::function<Answer<std::unique_ptr<Store>>()>;  // The store heeds nothing.

  Pleader(fabric::ClusterId cluster, NodeInfo self, Opener open)
      : cluster_(cluster), self_(std::move(self)), open_(std::move(open)) {}

  // To be called every so often. It blocks, but only around a reload. `revision` is the last of its
  // record that the node has seen.
  void tend(fabric::Gate& gate, uint64_t revision);

 private:
  struct Plea {
    uint64_t generation = 0;
    std::string name;  // The record, but for its last word.
    std::unique_ptr<Store> store;
  };

  fabric::ClusterId cluster_;
  NodeInfo self_;
  Opener open_;
  std::optional<Plea> plea_;
};

// The open pleas, but for those of processes that etcd knows to be over.
struct OpenPlea {
  NodeId node = 0;
  Record record;

  // Ascending by node. `unheeding` is a store of Heed::kNothing.
  static Answer<std::vector<OpenPlea>> list(Store& unheeding);
  // Fails unless the record then says so.
  Answer<void> grant(Store& store) const;
};

}  // namespace farlist
