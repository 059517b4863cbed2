#pragma once

#include <string>

#include "base/answer.h"
#include "farlist/types.h"

namespace farlist {

// Returns only if it cannot connect. A janitor holds nothing, so kill it whenever you like.
Answer<void> serve_as_janitor(const std::string& cluster, const Options& options);

}  // namespace farlist
