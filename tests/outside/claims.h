// What one call and its answer say, taken by themselves.
#pragma once

#include "key_history.h"

namespace outside {

bool is_possible(const Call& call);

// An error that says "nothing changed" claims nothing, so that any trace of it goes unexplained.
std::optional<Claim> claim_of(const Call& call);

}  // namespace outside
