#pragma once

#include "floor/replay/trace.h"
#include "floor/report/results.h"
#include "floor/run/worker.h"

namespace farlist::floor {

struct ReplayOptions {
  ClusterAddress address;
  uint32_t gateways = 4;
  double speed = 1;  // Zero: as fast as possible.
};

// Prints its progress on stderr. The results need no `check`, since a trace does not say what else
// its lists hold. Requires that this process has one thread.
Answer<Results> run_replay(const Trace& trace, const ReplayOptions& options);

}  // namespace farlist::floor
