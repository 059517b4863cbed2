#pragma once

#include <vector>

#include "directory/directory.h"
#include "fabric/memory.h"
#include "mirror/fence_key.h"

namespace farlist::sim {

class Connection;

// The shipped memory, and what can befall the machine around it.
struct Node {
  enum State : uint8_t { kUp, kFrozen, kDead };

  Node(NodeId id, size_t machine, uint32_t regions, uint32_t region_bytes);
  Node(const Node&) = delete;
  ~Node();

  void wipe();
  FenceKey key(RegionId region) const { return FenceKey(memory.region(region)[0]); }

  NodeInfo info;
  size_t machine;
  fabric::NodeMemory memory;
  State state = kUp;
  bool was_frozen = false;
  std::vector<Connection*> connections;
};

}  // namespace farlist::sim
