#pragma once

#include <optional>
#include <string>

#include "base/answer.h"
#include "directory/cluster_directory.h"
#include "farlist/types.h"

namespace farlist {

// Runs a janitor: a client that does the cluster's maintenance. It holds no state that others need,
// so it may be killed at any time. It fails if it cannot connect, and otherwise returns only once
// the cluster with these `settings` has been removed. A janitor that `up` started has an `index`,
// which names its part of the control block, and it also supervises the nodes.
Answer<void> serve_as_janitor(const std::string& cluster, const ClusterSettings& settings,
                              const Options& options, std::optional<size_t> index);

}  // namespace farlist
