#include "client/connect.h"

#include <algorithm>
#include <random>

#include "client/client_metrics.h"
#include "directory/location.h"
#include "directory/runners.h"
#include "fabric/connect.h"
#include "farlist/async_client.h"

namespace farlist {
namespace {

// A wrong secret would otherwise look like a cluster whose nodes are all dead. Those that really
// are dead are no reason not to connect.
Answer<void> check_secret(const std::vector<NodeInfo>& nodes, const std::string& secret,
                          Random& random) {
  constexpr size_t kNodesToAsk = 3;
  constexpr Nanos kPatience = 100 * kMillisecond;
  Answer<void> verdict;
  const size_t first = random.below(nodes.size());
  for (size_t i = 0; i < std::min(kNodesToAsk, nodes.size()); ++i) {
    const std::string& endpoint = nodes[(first + i) % nodes.size()].endpoint;
    const Answer<void> admitted = fabric::check_tcp_endpoint(endpoint, secret, kPatience);
    if (admitted) return {};
    if (admitted.error().ends_with(fabric::kWrongSecret)) verdict = admitted;
  }
  return verdict;
}

// A client relays if its machine has a node. Otherwise that would only add a trip over the network.
Answer<std::unique_ptr<fabric::Transport>> make_transport(ClusterDirectory& directory,
                                                          const ClusterSettings& settings,
                                                          const std::string& secret) {
  if (settings.transport == TransportKind::kShm) {
    return fabric::make_shm_transport(settings.shm_name);
  }
  if (settings.relay_columns == 0) return fabric::make_tcp_transport(secret);
  Answer<std::vector<NodeInfo>> nodes = directory.nodes();
  FARLIST_TRY(nodes);
  std::ranges::shuffle(*nodes, std::random_device());
  const auto entry = std::ranges::find_if(*nodes, fabric::is_on_this_machine, &NodeInfo::endpoint);
  if (entry == nodes->end()) return fabric::make_tcp_transport(secret);
  return fabric::make_relayed_transport(secret, settings.relay_columns, entry->id);
}

Answer<void> load_directory(Engine& engine, Purpose purpose) {
  Homes& homes = engine.memory().homes();
  const bool loaded =
      purpose == Purpose::kUse ? engine.run(engine.join()).has_value() : engine.run(homes.reload());
  if (!loaded) return failure("{}", homes.last_error());
  return {};
}

}  // namespace

Answer<std::unique_ptr<Engine>> connect_engine(const std::string& cluster, const Options& options,
                                               Purpose purpose, const std::atomic<bool>* cut_off) {
  const Answer<Location> location = Location::resolve(cluster);
  FARLIST_TRY(location);
  const Answer<std::string> secret = location->read_secret(options.secret_file);
  FARLIST_TRY(secret);
  auto directory = location->open_directory();
  FARLIST_TRY(directory);
  const Answer<ClusterSettings> settings = (*directory)->required_settings();
  FARLIST_TRY(settings);
  if (!settings->founded && purpose != Purpose::kFound) {
    return failure(
        "the cluster is not founded yet: `farlist up` or `farlist init` has not finished");
  }

  const bool on_tcp = settings->transport == TransportKind::kTcp;
  auto transport = make_transport(**directory, *settings, *secret);
  FARLIST_TRY(transport);
  if (on_tcp && cut_off != nullptr) {
    *transport = fabric::make_severable(std::move(*transport), *cut_off);
  }
  const auto make_runner = location->on_etcd() ? make_threaded_runner : make_inline_runner;
  std::random_device entropy;
  auto engine = std::make_unique<Engine>(
      std::move(*transport), make_runner(std::move(*directory)),
      EngineSettings{.geometry = Geometry(settings->region_bytes),
                     .deadline = std::chrono::nanoseconds(options.deadline).count(),
                     .cache_bytes = options.cache_bytes,
                     .seed = std::uniform_int_distribution<uint64_t>()(entropy)});

  FARLIST_TRY(load_directory(*engine, purpose));
  Memory& memory = engine->memory();
  if (on_tcp) FARLIST_TRY(check_secret(memory.homes().nodes(), *secret, memory.random()));
  if (!options.metrics_listen.empty()) {
    Answer<std::unique_ptr<Meter>> meter = export_client_metrics(options.metrics_listen);
    FARLIST_TRY(meter);
    engine->report_to(std::move(*meter));
  }
  return engine;
}

Answer<AsyncClient> AsyncClient::connect(const std::string& cluster, const Options& options) {
  Answer<std::unique_ptr<Engine>> engine = connect_engine(cluster, options, Purpose::kUse);
  FARLIST_TRY(engine);
  return AsyncClient(std::move(*engine));
}

}  // namespace farlist
