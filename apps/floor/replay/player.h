// One process of a replay.
#pragma once

#include <atomic>
#include <span>

#include "floor/replay/trace.h"
#include "floor/workers/stage.h"

namespace farlist::floor {

// What a replay's processes share.
struct Score {
  const Trace& trace;
  uint32_t players;
  double speed;  // Zero: as fast as possible.
  std::span<List> lists;
  std::span<std::atomic<bool>> finished;  // By row. A key's rows may be in different processes.
};

struct PlayerSeat {
  Seat seat;
  UpdateTally tally;
  Nanos finished_at = 0;
};

// Sends this seat's rows, each when it is due and the row before it on its key is done.
void play(const Score& score, const Schedule& schedule, PlayerSeat& seat, AsyncClient& client);

}  // namespace farlist::floor
