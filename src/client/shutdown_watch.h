// How a client learns that the cluster which it joined has been shut down: etcd has its tombstone,
// or its folder no longer names it. Silence shows nothing, and nor does an etcd that has lost its
// data, or a durable cluster that is only stopped. Those come back.
#pragma once

#include <atomic>
#include <memory>

#include "directory/location.h"

namespace farlist {

// Looks after each visit of `inner`, whose directory must be a ClusterDirectory. That costs etcd
// nothing while it has the cluster's records.
std::unique_ptr<DirectoryRunner> watch_for_shutdown(
    std::unique_ptr<DirectoryRunner> inner, const std::string& cluster, const Location& location,
    const ClusterSettings& settings, std::shared_ptr<std::atomic<bool>> is_shut_down);

}  // namespace farlist
