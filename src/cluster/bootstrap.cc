#include "cluster/bootstrap.h"

#include "base/log.h"
#include "base/wait_until.h"
#include "client/connect.h"
#include "directory/location.h"

namespace farlist {

Answer<void> propose_settings(ClusterDirectory& directory, const ClusterSpec& spec,
                              const std::string& shm_name) {
  const uint32_t region_bytes =
      Geometry::region_bytes_for(uint64_t{spec.node_memory_mib()} << 20, spec.nodes);
  const Answer<ClusterSettings> standing =
      directory.propose({spec.transport, region_bytes, spec.latency, shm_name, false,
                         static_cast<NodeId>(spec.relay_columns), fabric::draw_id(), kLayoutVersion,
                         fabric::kWireVersion, spec.relay_always});
  FARLIST_TRY(standing.and_then(check_versions));
  if (standing->bootstrapped) return failure("this cluster is founded already");
  return {};
}

Answer<void> bootstrap_cluster(const std::string& cluster, const std::string& secret_file) {
  const auto engine = connect_engine(cluster, {.secret_file = secret_file}, Purpose::kBootstrap);
  FARLIST_TRY(engine);
  // Blanking a standby sends a whole region, which over a network could hold up the start for long.
  constexpr Nanos kTimeForStandbys = 5 * kSecond;
  const Result<void> bootstrapped = (*engine)->run((*engine)->bootstrap(kTimeForStandbys));
  if (!bootstrapped && bootstrapped.error() == Error::kFull) {
    return failure("the nodes that answer have too little memory for a cluster's first homes");
  }
  if (!bootstrapped) {
    return failure("cannot make the first homes: the nodes or the directory do not answer");
  }
  return open_directory(cluster).and_then(
      [](const auto& directory) { return directory->mark_bootstrapped(); });
}

Answer<void> await_bootstrap(const std::string& cluster, BootstrapStage stage) {
  constexpr Nanos kForever = INT64_MAX;
  constexpr Nanos kPause = 500 * kMillisecond;
  const auto directory = open_directory(cluster);
  FARLIST_TRY(directory);
  std::string told;
  Answer<void> compatible;
  const auto reached = [&] {
    const Answer<ClusterSettings> settings = (*directory)->required_settings();
    if (settings) compatible = check_versions(*settings);
    if (!compatible) return true;
    if (settings && (settings->bootstrapped || stage == BootstrapStage::kSettingsProposed))
      return true;
    const std::string why = settings ? "`farlist init` has not finished" : settings.error();
    if (std::exchange(told, why) != why) log::info("Waiting: {}.", why);
    return false;
  };
  std::ignore = wait_until(kForever, reached, kPause);
  return compatible;
}

}  // namespace farlist
