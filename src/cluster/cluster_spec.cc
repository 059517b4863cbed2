#include "cluster/cluster_spec.h"

#include <algorithm>

namespace farlist {

uint32_t ClusterSpec::node_memory_mib() const {
  constexpr uint32_t kDefaultTotalMib = 2048;  // A node's memory is resident from the start.
  if (memory_mib != 0) return memory_mib;
  return std::clamp(kDefaultTotalMib / std::max(nodes, 1U), kMinMemoryMib, kDefaultMemoryMib);
}

Answer<void> validate(const ClusterSpec& spec) {
  if (spec.nodes > fabric::kMaxNodes) {
    return failure("a cluster has at most {} nodes", fabric::kMaxNodes);
  }
  if (spec.machine_count() < 2) {
    return failure("a cluster needs at least 2 machines, since it keeps everything on two");
  }
  if (spec.machines > spec.nodes) {
    return failure("{} machines need at least as many nodes, not {}", spec.machines, spec.nodes);
  }
  if (spec.node_memory_mib() < kMinMemoryMib || spec.node_memory_mib() > kMaxMemoryMib) {
    return failure("a node's memory is from {} to {} MiB", kMinMemoryMib, kMaxMemoryMib);
  }
  if (spec.latency < 0 || spec.latency > kSecond) return failure("the latency is from 0 to 1 s");
  if (spec.relay_columns != 0 && spec.transport != TransportKind::kTcp) {
    return failure("nodes relay only on tcp");
  }
  if (spec.is_durable &&
      (spec.transport != TransportKind::kTcp || spec.directory != DirectoryKind::kEtcd)) {
    return failure(
        "--durable takes --transport tcp and --directory etcd, which it implies. Only there do "
        "nodes have witnesses, who can tell an old disk");
  }
  return {};
}

}  // namespace farlist
