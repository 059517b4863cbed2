// From a cluster's address to a client of it: the one place that knows both transports and both
// directories.
#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "base/answer.h"
#include "client/engine.h"
#include "directory/cluster_directory.h"
#include "farlist/async_client.h"

namespace farlist {

enum class Purpose : uint8_t {
  kUse,
  // Saves or restores the lists while all other clients are kept out (journal/shutdown.md).
  kPassClosure,
  kUpkeep,     // It makes no calls, and so is let in whatever the cluster's Phase.
  kObserve,    // Never stands in for a janitor.
  kBootstrap,  // Nor does this, or its upkeep would race it to make homes. There need be none yet.
};

// Fails unless the cluster has this program's layout and wire versions. Whoever is about to touch
// its memory or its records asks first.
Answer<void> check_versions(const ClusterSettings& settings);
Answer<ClusterSettings> compatible_settings(ClusterDirectory& directory);

// On TCP, the client reaches no node while `cut_off` is set.
Answer<std::unique_ptr<Engine>> connect_engine(const std::string& cluster, const Options& options,
                                               Purpose purpose,
                                               const std::atomic<bool>* cut_off = nullptr);
Answer<AsyncClient> connect_for(Purpose purpose, const std::string& cluster,
                                const Options& options);

}  // namespace farlist
