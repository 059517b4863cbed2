// Bootstrapping: the two steps that create a cluster. Nodes join in between: they need the settings
// to cut their memory into regions, and the first homes need the nodes.
#pragma once

#include <optional>
#include <string>

#include "cluster/cluster_spec.h"

namespace farlist {

// The settings of a new cluster, with an id that is drawn at random.
ClusterSettings settings_for(const ClusterSpec& spec, const std::string& shm_name);

// The first step. Gives the settings that stand. Those of an earlier attempt are kept, since nodes
// may be using them. Fails if both steps are done.
Answer<ClusterSettings> propose_settings(ClusterDirectory& directory,
                                         const ClusterSettings& wanted);

// The second step. Makes the first homes on the nodes that have joined, and lets clients in. Fails
// if a node has another secret. May be repeated, and then remakes the homes that have suffered
// since. Of two that run at once, the later goes on.
//
// `first_phase` replaces the one that was proposed, perhaps by an attempt with another dump. Fails
// if somebody else has founded the cluster in another.
Answer<void> bootstrap_cluster(const std::string& cluster, const std::string& secret_file,
                               std::optional<Phase> first_phase = std::nullopt);

enum class BootstrapStage : uint8_t { kSettingsProposed, kDone };

// Waits until etcd answers and `farlist init` has reached `stage`, however long they take: a
// machine's services start in any order. Logs what it is waiting for. Fails for a cluster of
// another version. If etcd holds no cluster, the settings that `recall` gives will do.
Answer<ClusterSettings> await_bootstrap(
    const std::string& cluster, BootstrapStage stage,
    const std::function<std::optional<ClusterSettings>()>& recall = {});

}  // namespace farlist
