// How a reloaded node (G9 of fabric/gate.h) gets an operator's word, if too few of its witnesses
// can vouch for it. It leaves a *plea* in etcd, which `farlist vouch` grants.
//
//   pleas/ID    incarnation, a random number, and then `open`, `granted` or `closed`
//
// The number is drawn after the reload, so an earlier grant is of no use to it. These records leave
// no trace, and need no council: its members may all have been reloaded.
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

  Pleader(NodeInfo self, Opener open) : self_(std::move(self)), open_(std::move(open)) {}

  // To be called every so often. It blocks, but only around a reload.
  void tend(fabric::Gate& gate);

 private:
  struct Plea {
    uint64_t generation = 0;
    std::string name;  // The record, but for its last word.
    std::unique_ptr<Store> store;
  };

  NodeInfo self_;
  Opener open_;
  std::optional<Plea> plea_;
};

// The open pleas of the nodes' present processes.
struct OpenPlea {
  NodeId node = 0;
  Record record;

  static Answer<std::vector<OpenPlea>> list(ClusterDirectory& directory);
  // Fails unless the record then says so.
  Answer<void> grant(Store& store) const;
};

}  // namespace farlist
