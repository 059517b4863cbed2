#pragma once

#include "cluster/cluster_spec.h"

namespace farlist {

// Lifts the soft limits of this process, and so of its future children, to the hard ones.
void raise_limits();

// Refuses, with the remedy, a cluster that this host could not carry.
Answer<void> check_host(const ClusterSpec& spec);
// The same for client processes that are to join a running cluster of so many `nodes`.
Answer<void> check_host_for_clients(uint64_t clients, TransportKind transport, uint64_t nodes);

}  // namespace farlist
