#pragma once

#include "floor/workers/shared_state.h"
#include "floor/workers/update_calls.h"

namespace farlist::floor {

// The body of a gateway process. It inserts its share of the resting orders (unless this is a
// restart), waits for the start, and trades until the measured seconds are over.
Answer<void> run_gateway(const SharedState& shared, GatewayState& state, UpdateCalls& calls);

}  // namespace farlist::floor
