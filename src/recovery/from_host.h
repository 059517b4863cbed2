// Rebuilding the directory of a cluster on shared memory. Its host has every record that anybody
// has acted on (directory/host_copy.h), so those are put back as they are, and no node is asked.
#pragma once

#include "directory/host_copy.h"
#include "directory/location.h"
#include "recovery/draft.h"
#include "recovery/recovery.h"

namespace farlist::recovery {

// Nothing if the cluster is on TCP. Only its folder leads to the host's copy if etcd is empty.
std::optional<HostCopy> find_host_copy(const Location& location, Draft& draft);

// It can be run again wherever it was interrupted.
Answer<Summary> rebuild_from(HostCopy& host, Draft& draft);

}  // namespace farlist::recovery
