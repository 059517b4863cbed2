// The hints that a client's inserts make faster than they could be stored one by one.
//
// A leaf takes several round trips to split in two, and a rush brings it hundreds of hints
// meanwhile. So those wait here, sorted by key, and are stored in *passes*. A pass visits all their
// leaves side by side, and splits each into as many as it needs. Until then the client's own
// searches find the hints here.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/node_hash_map.h>

#include "index/tuning.h"
#include "mirror/memory.h"
#include "slots/slot.h"

namespace farlist {

class Tree;

class HintQueue {
 public:
  HintQueue(Memory& memory, Tree& tree) : memory_(memory), tree_(tree) {}

  bool empty() const { return lists_.empty(); }
  size_t size(List list) const;
  bool has_a_rush(List list) const { return !empty() && size(list) >= tuning::kQueuedHintsOfARush; }
  void add(List list, const Key& key, Pointer entry);
  void forget(List list, const Key& key, Pointer entry);
  // The entry of the last hint from `low` to `high`, or null. It may be anything by now (H1).
  Pointer last_within(List list, const Key& low, const Key& high) const;

 private:
  using Hints = absl::btree_map<Key, Pointer>;

  struct Pass {
    Group group;
    std::vector<Slot> stored{};
  };

  Task<> drain(List list);
  Task<> store(Pass& pass, std::span<const Slot> entries);
  Task<> store_in_middle_leaf(Attempt attempt, Pass& pass, std::span<const Slot> entries);

  Memory& memory_;
  Tree& tree_;
  absl::node_hash_map<uint32_t, Hints> lists_;  // Each has a `drain` running.
};

}  // namespace farlist
