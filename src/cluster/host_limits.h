#pragma once

#include "cluster/cluster_spec.h"

namespace farlist {

// Raises the limits of this process and its future children as far as is allowed, and refuses, with
// the remedy, a cluster that this host still could not carry.
Answer<void> prepare_host(const ClusterSpec& spec);

// For a process that has a connection to every peer.
void allow_many_open_files();

}  // namespace farlist
