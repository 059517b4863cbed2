#pragma once

#include <cstdint>

#include "base/answer.h"
#include "cluster/process.h"
#include "directory/cluster_directory.h"

namespace farlist {

enum class DirectoryKind : uint8_t { kEmbedded, kEtcd };

constexpr uint32_t kMinMemoryMib = 4;
constexpr uint32_t kDefaultMemoryMib = 128;  // With three nodes, room for 100,000 lists.
constexpr uint32_t kMaxMemoryMib = 16384;

// The parameters of a cluster that is to be started on one machine.
struct ClusterSpec {
  uint32_t nodes = 0;
  uint32_t machines = 0;  // Node i is on machine i % machines. Zero: one for each node.
  TransportKind transport = TransportKind::kShm;
  DirectoryKind directory = DirectoryKind::kEmbedded;
  uint32_t memory_mib = 0;  // Of each node. Zero: the default, or less if there are many nodes.
  Nanos latency = 2 * kMicrosecond;
  uint32_t relay_columns = 0;  // As in ClusterSettings.
  bool relay_always = false;   // Likewise.
  Phase phase{};               // Likewise.
  bool is_durable = false;     // Likewise.
  uint32_t janitors = 2;
  uint32_t clients = 0;  // How many client processes to check this host's limits for.
  ChildLifetime lifetime = ChildLifetime::kDetached;

  uint32_t machine_count() const { return machines == 0 ? nodes : machines; }
  uint32_t node_memory_mib() const;
};

// Refuses a cluster that cannot exist.
Answer<void> validate(const ClusterSpec& spec);

}  // namespace farlist
