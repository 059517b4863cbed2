// Looks for orders whose inserts have just been acknowledged, each by a walk of one entry.
//
// An entry that is hinted and not linked can be found, replaced and cancelled like any other. Only
// a walk misses it, and most orders are cancelled long before a checker's walk comes their way.
#pragma once

#include "floor/workers/shared_state.h"

namespace farlist::floor {

Answer<void> run_spot_checker(const SharedState& shared, SpotCheckerState& state,
                              AsyncClient& client);

}  // namespace farlist::floor
