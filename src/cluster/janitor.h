#pragma once

#include <optional>
#include <string>

#include "base/answer.h"
#include "farlist/types.h"

namespace farlist {

// Returns only if it cannot connect. A janitor holds nothing, so kill it whenever you like.
// One that a cluster's folder counts has an `index`, by which it can be cut off.
Answer<void> serve_as_janitor(const std::string& cluster, const Options& options,
                              std::optional<size_t> index);

}  // namespace farlist
