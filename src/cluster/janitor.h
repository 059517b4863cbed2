#pragma once

#include <optional>
#include <string>

#include "base/answer.h"
#include "farlist/types.h"

namespace farlist {

// Runs a janitor: a client that does the cluster's maintenance. It holds no state that others need,
// so it may be killed at any time. Returns only if it cannot connect. A janitor that `up` started
// has an `index`, which names its part of the control block, and it also supervises the nodes.
Answer<void> serve_as_janitor(const std::string& cluster, const Options& options,
                              std::optional<size_t> index);

}  // namespace farlist
