#pragma once

#include "floor/replay/trace.h"
#include "floor/report/findings.h"
#include "floor/run/crew.h"

namespace farlist::floor {

struct ReplayOptions {
  Address address;
  uint32_t gateways = 4;
  double speed = 1;  // Zero: as fast as possible.
};

// Shows its progress on stderr. There is nothing to judge: a trace does not say what else is in its
// lists. Requires that this process has one thread.
Answer<Findings> run_replay(const Trace& trace, const ReplayOptions& options);

}  // namespace farlist::floor
