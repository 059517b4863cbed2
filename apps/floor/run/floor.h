// One run of a workload, from starting its cluster to collecting its results.
#pragma once

#include <optional>

#include "directory/cluster_directory.h"
#include "floor/report/results.h"
#include "floor/run/evidence.h"
#include "floor/run/worker.h"
#include "floor/workers/update_calls.h"

namespace farlist::floor {

struct FloorOptions {
  ClusterAddress address;  // Without a cluster, the floor starts its own.
  std::optional<TransportKind> transport;
  Part part;
  UpdateCallsFactory calls = make_update_calls<UpdateCalls>;
};

// Prints its progress on stderr. The caller must still call `Results::check`. Requires that this
// process has one thread, and is the farlist program. The logs go to `evidence`.
Answer<Results> run_floor(const Workload& workload, const FloorOptions& options,
                          Evidence& evidence);

}  // namespace farlist::floor
