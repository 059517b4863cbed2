#include "sim/node.h"

#include <algorithm>

namespace farlist::sim {
namespace {

// Mapping fresh memory would cost more than a whole schedule.
thread_local std::vector<fabric::NodeMemory> spare_memories;

fabric::NodeMemory memory_of(size_t regions, size_t region_bytes) {
  const auto spare = std::ranges::find_if(spare_memories, [&](const fabric::NodeMemory& memory) {
    return memory.regions() == regions && memory.region_bytes() == region_bytes;
  });
  if (spare == spare_memories.end())
    return fabric::NodeMemory::create(regions, region_bytes).value();
  std::swap(*spare, spare_memories.back());
  fabric::NodeMemory memory = std::move(spare_memories.back());
  spare_memories.pop_back();
  return memory;
}

}  // namespace

Node::Node(NodeId id, size_t machine, uint32_t regions, uint32_t region_bytes)
    : info{id, fmt::format("m{}", machine), "sim", regions, /*draining=*/false, /*incarnation=*/1},
      machine(machine),
      memory(memory_of(regions, region_bytes)) {}

Node::~Node() {
  wipe();
  spare_memories.push_back(std::move(memory));
}

void Node::wipe() {
  for (RegionId id = 0; id < memory.regions(); ++id) std::ranges::fill(memory.region(id), 0);
}

}  // namespace farlist::sim
