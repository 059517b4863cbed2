// The wind tunnel: a floor in one process, over a modelled network, in virtual time. The gateways,
// the checkers and the check are the floor's own. README.md is its manual.
#pragma once

#include <cstdio>

#include "floor/replay/trace.h"
#include "floor/report/results.h"
#include "floor/workers/update_calls.h"
#include "tunnel/weather.h"

namespace farlist::tunnel {

struct Settings {
  Weather weather;
  size_t threads = 1;  // They have no effect on the results.
  // Checkers then join before the janitors have evened out a new cluster's homes. It is off since
  // it only adds a hardship. Turn it on to match a floor that follows `init` at once.
  bool stale_routes = false;
  // The lists are then filled over the slow network, and as widely as the floor fills them. It is
  // off since the figures should not depend on the state in which such a rush leaves the index.
  // Turn it on to see whether a floor gets as far as trading (journal/filling-at-scale.md).
  bool slow_fill = false;
  bool traces = false;            // Says where round trips go, and takes a third longer.
  std::FILE* progress = nullptr;  // Takes a line for each second, and the trace.
  // If set, the workload gives only the cluster and the number of gateways, which send these rows.
  std::optional<floor::Trace> recording;
  double speed = 0;  // Of that. Zero: as fast as possible.
  floor::UpdateCallsFactory calls = floor::make_update_calls<floor::UpdateCalls>;
};

// The results have been checked. The same arguments always give the same ones.
Answer<floor::Results> run_tunnel(const floor::Workload& workload, const Settings& settings);

}  // namespace farlist::tunnel
