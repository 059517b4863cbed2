// One process of a replay.
#pragma once

#include <atomic>
#include <deque>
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
class Replayer {
 public:
  Replayer(const ReplayState& replay, const Schedule& schedule, ReplayerState& state,
           AsyncClient& client);

  // Starts what is due. Gives false once all its rows have finished. The caller polls the client.
  bool take_turn(Nanos now);
  // Takes turns and polls until then, or until the trace cannot be read.
  Answer<void> run();

 private:
  struct DueRow {
    Row row;
    size_t number;
    Nanos due = 0;
  };

  void read_own_rows();
  Nanos next_due(Nanos now) const;
  bool try_to_send(const DueRow& due_row);
  Task<> run_row(DueRow due_row);
  Task<bool> is_in_effect(const Row& row, Cost& cost);
  Task<Result<void>> send(const Row& row, Cost& cost);

  const ReplayState& replay_;
  const Schedule schedule_;
  ReplayerState& state_;
  AsyncClient& client_;
  StatsMeter meter_;
  size_t rows_read_ = 0;
  Answer<void> reading_;
  std::deque<DueRow> own_;  // Read, and not yet admitted.
  size_t open_ = 0;         // Admitted rows that have not finished, including `parked_`.
  std::vector<DueRow> parked_;
};

}  // namespace farlist::floor
