#include <cmath>
#include <memory>
#include <set>

#include "base/remark.h"
#include "base/wait_until.h"
#include "cli/commands.h"
#include "cli/first_lists.h"
#include "cluster/bootstrap.h"
#include "cluster/removal.h"
#include "directory/location.h"
#include "inspect/observer.h"

namespace farlist::cli {
namespace {

struct Arguments {
  std::string cluster;
  ClusterSpec spec{.transport = TransportKind::kTcp, .latency = 0};
  std::optional<uint32_t> memory_mib;
  std::optional<uint32_t> relay_columns;
  uint32_t wait_s = 300;
  std::string secret_file;
  FirstLists lists;
};

// Waits for etcd, which may have been started a moment ago. If it never answers, the next request
// reports the error.
void await_directory(ClusterDirectory& directory, const Arguments& arguments) {
  constexpr Nanos kLongestStart = 15 * kSecond;
  const Nanos limit = std::min<Nanos>(kLongestStart, arguments.wait_s * kSecond);
  std::ignore = wait_until(limit, [&] { return directory.settings().has_value(); });
}

// They fix the cluster's size. Until then, a node that has ended must not count as joined.
bool has_first_homes(ClusterDirectory& directory) {
  return directory.placement(0).value_or(Placement()).epoch != 0;
}

Answer<void> await_nodes(ClusterDirectory& directory, const Arguments& arguments) {
  constexpr Nanos kPause = 250 * kMillisecond;
  std::vector<NodeInfo> nodes;
  const auto enough_have_joined = [&] {
    nodes = directory.nodes().value_or(nodes);
    if (std::ranges::any_of(nodes, &NodeInfo::ended) && !has_first_homes(directory)) {
      std::erase_if(nodes, [](const NodeInfo& node) { return node.ended; });
    }
    return nodes.size() >= arguments.spec.nodes;
  };
  if (!wait_until(arguments.wait_s * kSecond, enough_have_joined, kPause)) {
    return failure("only {} of {} nodes have joined; start the others, and run this again",
                   nodes.size(), arguments.spec.nodes);
  }
  std::set<std::string> machines;
  for (const NodeInfo& node : nodes) machines.insert(node.machine);
  ClusterSpec joined = arguments.spec;
  joined.nodes = nodes.size();
  joined.machines = machines.size();
  return validate(joined);
}

// Chooses the columns of the relay grid. A square grid needs the fewest connections, but a single
// row is quicker, since no message takes a second hop: journal/relay-round-trip.md.
uint32_t default_relay_columns(uint32_t nodes) {
  constexpr uint32_t kLongestRow = 100;
  return nodes <= kLongestRow ? kLongestRow : static_cast<uint32_t>(std::ceil(std::sqrt(nodes)));
}

// An earlier attempt has fixed the settings for good. An option that is left out takes their value.
Answer<void> agree_on_settings(ClusterDirectory& directory, const Arguments& arguments) {
  const ClusterSettings wanted = settings_for(arguments.spec, "");
  const Answer<ClusterSettings> standing = propose_settings(directory, wanted);
  FARLIST_TRY(standing);
  if (standing->cluster_id == wanted.cluster_id) return {};
  const std::string earlier = fmt::format(
      "homes of {} KiB, and {} columns of relays that are used {}", standing->region_bytes >> 10,
      standing->relay_columns, standing->relay_always ? "always" : "on demand");
  std::vector<std::string_view> at_odds;
  if (arguments.memory_mib && wanted.region_bytes != standing->region_bytes) {
    at_odds.emplace_back("--memory-mib");
  }
  if (arguments.relay_columns && wanted.relay_columns != standing->relay_columns) {
    at_odds.emplace_back("--relay-columns");
  }
  if (wanted.relay_always && !standing->relay_always) at_odds.emplace_back("--relay-always");
  if (!at_odds.empty()) {
    return failure(
        "an earlier `init` has fixed {}. Leave out {} to keep that, or found the cluster under "
        "another name",
        earlier, fmt::join(at_odds, " and "));
  }
  remark("Keeping what an earlier `init` has fixed: {}.\n", earlier);
  return {};
}

// The first homes are made without a node that stays silent.
Answer<void> report_silent_nodes(const Arguments& arguments) {
  Answer<Observer> observer = Observer::connect(arguments.cluster, arguments.secret_file);
  FARLIST_TRY(observer);
  FARLIST_TRY(observer->refresh());
  for (const auto& [node, process, installation] : observer->nodes()) {
    if (observer->answers(node.id)) continue;
    remark("Node {} at {} has joined, but does not answer.\n", node.id, node.endpoint);
  }
  return {};
}

// No client has been let into a cluster that lacks some of its lists, so nothing is lost with it.
Answer<void> restore_or_remove(ClusterDirectory& directory, const Arguments& arguments) {
  if (!arguments.lists.are_given()) return {};
  const Answer<void> restored =
      arguments.lists.restore_into(arguments.cluster, arguments.secret_file).and_then([&] {
        return directory.end_phase(arguments.spec.phase);
      });
  if (restored) return {};
  const auto removed = remove_cluster(arguments.cluster, arguments.spec.phase);
  if (!removed) return failure("{}. See `farlist status`", restored.error());
  return failure("the cluster is shut down again, since it did not take the lists: {}",
                 restored.error());
}

Answer<void> init(Arguments arguments) {
  arguments.spec.memory_mib = arguments.memory_mib.value_or(kDefaultMemoryMib);
  arguments.spec.relay_columns =
      arguments.relay_columns.value_or(default_relay_columns(arguments.spec.nodes));
  FARLIST_TRY(validate(arguments.spec));
  FARLIST_TRY(arguments.lists.load().map([&](Phase phase) { arguments.spec.phase = phase; }));
  const Answer<Location> location = Location::resolve(arguments.cluster);
  FARLIST_TRY(location);
  FARLIST_TRY(location->read_secret(arguments.secret_file));
  auto directory = location->open_directory(arguments.secret_file);
  FARLIST_TRY(directory);
  await_directory(**directory, arguments);
  if (arguments.lists.are_given()) {
    const Answer<bool> was_removed = remove_if_half_restored(**directory, arguments.cluster);
    FARLIST_TRY(was_removed);
    if (*was_removed) directory = location->open_directory(arguments.secret_file);
    FARLIST_TRY(directory);
  }
  FARLIST_TRY(agree_on_settings(**directory, arguments));
  remark("Waiting for {} nodes to join.\n", arguments.spec.nodes);
  FARLIST_TRY(await_nodes(**directory, arguments));
  FARLIST_TRY(bootstrap_cluster(arguments.cluster, arguments.secret_file, arguments.spec.phase));
  FARLIST_TRY(restore_or_remove(**directory, arguments));
  FARLIST_TRY(report_silent_nodes(arguments));
  fmt::print(
      "The cluster is serving. Run `farlist janitor` on two or three machines, "
      "or on every eighth.\n");
  return {};
}

}  // namespace

void add_init(CLI::App& program) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command =
      add_command(program,
                  {"init", "Found a cluster of many machines on etcd, once its nodes have joined",
                   "--cluster etcd://10.0.0.1:2379/floor --nodes 8 --secret-file secret"},
                  [arguments] { return to_exit(init(*arguments)); });
  add_cluster_option(command, arguments->cluster);
  add_number(command, "--nodes", arguments->spec.nodes, "How many to wait for", 1,
             fabric::kMaxNodes)
      ->required();
  add_number(command, "--memory-mib", arguments->memory_mib,
             "Of a typical node; it decides the size of a home", kMinMemoryMib, kMaxMemoryMib)
      ->default_str(std::to_string(kDefaultMemoryMib));
  add_number(command, "--relay-columns", arguments->relay_columns,
             "Of the grid in which nodes relay, to save packets; 0 for no relaying", 0,
             fabric::kMaxNodes);
  // ClusterSettings::relay_always says what it gains, and why it is off
  // (journal/relay-on-demand.md).
  command.add_flag("--relay-always", arguments->spec.relay_always,
                   "Relay even while a machine has packets to spare");
  add_number(command, "--wait-s", arguments->wait_s, "How long to wait for them", 0, UINT32_MAX)
      ->capture_default_str();
  arguments->lists.add_option(command);
  add_secret_option(command, arguments->secret_file);
  add_notes(command, R"(
All nodes must have a --data-dir or none, and all processes the same version of the
memory layout and the messages. A cluster has at most 16,384 homes, and a node at most
4,096 copies and standbys. If the lists of --restore do not fit, the new cluster is shut
down again.

If the cluster is to grow far past 100 nodes, give --relay-columns the square root of
its final size. On a network that often stalls, --relay-always saves needless repairs.
Near 1,000 machines on one subnet, raise net.ipv4.neigh.default.gc_thresh3.

From 512 homes or 32 nodes on, start the janitors before the clients. They keep a digest
of etcd's records, which makes connecting much cheaper. A process that starts waits a
second for each silent member of etcd, or up to 10 s with a password.)");
}

}  // namespace farlist::cli
