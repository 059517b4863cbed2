#pragma once

#include "floor/workers/shared_state.h"

namespace farlist::floor {

// The body of a risk checker's process. It waits for the start, and walks lists until the measured
// seconds are over.
Answer<void> run_checker(const SharedState& shared, CheckerState& state, AsyncClient& client);

// The walking itself, for a caller that polls the client. It ends with the measured seconds.
Task<> walk_lists(const SharedState& shared, CheckerState& state, AsyncClient& client,
                  Schedule schedule);

}  // namespace farlist::floor
