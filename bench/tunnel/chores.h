// The work around a run, which on a real cluster `farlist init` and the floor's fixture do.
#pragma once

#include "floor/workers/shared_state.h"

namespace farlist::tunnel {

Task<Answer<void>> join(AsyncClient& client);
// Makes the homes, and becomes the first janitor.
Task<Answer<void>> found(AsyncClient& client);
Task<Answer<void>> create_lists(AsyncClient& client, const floor::SharedState& shared);
// So that the client has measured the network by then.
Task<> ping_until(AsyncClient& client, Nanos time);
// Adds what each list holds to the ledger, or that it cannot be read.
Task<> read_lists(AsyncClient& client, const floor::SharedState& shared, floor::WorkerState& state,
                  std::vector<floor::LedgerLine>& ledger);

}  // namespace farlist::tunnel
