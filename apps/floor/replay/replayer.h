// One process of a replay.
#pragma once

#include <atomic>
#include <span>

#include "floor/replay/trace.h"
#include "floor/workers/shared_state.h"

namespace farlist::floor {

// What a replay's processes share.
struct ReplayState {
  const Trace& trace;
  uint32_t replayers;
  double speed;  // Zero: as fast as possible.
  std::span<List> lists;
  std::span<std::atomic<bool>> finished;  // By row. A key's rows may be in different processes.
};

struct ReplayerState {
  WorkerState worker;
  UpdateCounters counters;
  Nanos finished_at = 0;
};

// Sends this process's rows, each once it is due and the previous row of its key has finished.
void run_replayer(const ReplayState& replay, const Schedule& schedule, ReplayerState& state,
                  AsyncClient& client);

}  // namespace farlist::floor
