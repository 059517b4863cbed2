#include <algorithm>
#include <chrono>
#include <csignal>
#include <cstdlib>
#include <memory>
#include <thread>

#include <absl/strings/ascii.h>

#include "base/files.h"
#include "base/log.h"
#include "cli/commands.h"
#include "cli/validators.h"
#include "cluster/bootstrap.h"
#include "cluster/stop_signals.h"
#include "directory/etcd_client.h"
#include "directory/etcd_store.h"
#include "directory/location.h"
#include "fabric/tcp/address.h"
#include "node/node.h"

namespace farlist::cli {
namespace {

constexpr std::chrono::milliseconds kPauseBeforeNextStart(500);

std::optional<bool> is_loopback(const std::string& endpoint) {
  const Answer<fabric::tcp::SocketAddress> address = fabric::tcp::SocketAddress::resolve(endpoint);
  return address ? std::optional(address->is_loopback()) : std::nullopt;
}

bool can_be_advertised(const std::string& text) {
  const std::string host(without_brackets(text));
  const auto address = fabric::tcp::SocketAddress::parse(fabric::tcp::make_endpoint(host, 1));
  if (address) return is_host(host) && !address->is_wildcard();
  return is_host(host) && host.find(':') == std::string::npos;
}

// No validator would see the default, which is the host's name.
Answer<void> check_machine(const std::string& name) {
  if (!name.empty() && name.size() <= 1024 && std::ranges::all_of(name, absl::ascii_isgraph)) {
    return {};
  }
  return failure("--machine: '{}' is not 1 to 1,024 letters of printable ASCII without spaces",
                 name);
}

// This comes before the node waits for its cluster, which may be long.
Answer<void> check_reachable(const NodeOptions& options) {
  const Answer<Location> location = Location::resolve(options.cluster);
  FARLIST_TRY(location);
  FARLIST_TRY(location->read_secret(options.secret_file));
  const auto listen = fabric::tcp::SocketAddress::resolve(options.listen);
  if (!listen) return failure("--listen: {}", listen.error());
  if (!options.advertised_host.empty()) return {};
  if (listen->is_wildcard()) {
    return failure("nobody can connect to {}; say with --advertise how this machine is reached",
                   listen->host());
  }
  if (!listen->is_loopback()) return {};
  // If etcd is not on loopback, the cluster has other machines, which could not reach this node.
  for (const std::string& member : location->etcd_members()) {
    if (is_loopback(member) != false) continue;
    return failure(
        "{} is a loopback address here, which other machines cannot reach, and etcd at {} is not. "
        "Give --listen an address of this machine's network. If the whole cluster is on this "
        "machine, say so with --advertise 127.0.0.1",
        options.listen, member);
  }
  return {};
}

// Each container has a host name of its own, though all of a host's containers fail together. This
// only warns, because virtual machines that were cloned while running share a boot id too.
void warn_of_shared_kernel(ClusterDirectory& directory, const std::string& machine) {
  const ProcessIdentity self = ProcessIdentity::of(getpid());
  if (self.boot_id().empty()) return;
  for (const Registration& other :
       directory.registrations().value_or(std::vector<Registration>())) {
    if (other.node.machine == machine || other.process.boot_id() != self.boot_id()) continue;
    log::warn(
        "This node of machine {} seems to share a kernel with node {} of machine {}, "
        "and the two may get both copies of a home. If they fail together, give them the same "
        "--machine.",
        machine, other.node.id, other.node.machine);
    return;
  }
}

enum class Afterwards : uint8_t { kExit, kAwaitNextCluster, kStartAgain };

Answer<Afterwards> serve_one_cluster(const NodeOptions& options, bool machine_is_given) {
  Readiness readiness;
  FARLIST_TRY(readiness.start(options.cluster, options.secret_file));
  const auto settings = await_bootstrap(options.cluster, BootstrapStage::kSettingsProposed,
                                        [&] { return remembered_settings(options); });
  FARLIST_TRY(settings);
  const Answer<std::string> secret =
      Location::resolve(options.cluster).and_then([&](const Location& location) {
        return location.read_secret(options.secret_file);
      });
  FARLIST_TRY(secret);
  const HeldSecret held(options.secret_file, *secret);
  Tombstone tombstone(options.cluster, settings->cluster_id);
  const StopSignals stop;
  Answer<std::jthread> limit;
  if (!options.data_dir.empty()) limit = end_process_on_a_signal();
  FARLIST_TRY(limit);
  const auto directory = open_directory(options.cluster, options.secret_file);
  FARLIST_TRY(directory);
  const Answer<std::unique_ptr<Node>> node = Node::join(options);
  if (!node && !StopSignals::pending()) {
    if (tombstone.ends_the_wait()) return Afterwards::kAwaitNextCluster;
    if (is_outage_of_etcd(node.error())) {
      log::warn("Starting again, since {}.", node.error());
      return Afterwards::kStartAgain;
    }
  }
  FARLIST_TRY(node);
  if (!machine_is_given) warn_of_shared_kernel(**directory, (*node)->info().machine);
  readiness.has_joined((*node)->info().id);
  Departure departure(
      {options.cluster, options.secret_file, (*node)->cluster_id(), (*node)->info()}, stop,
      readiness);
  limit = {};
  FARLIST_TRY(departure.start());
  FARLIST_TRY((*node)->run(**directory, departure));
  if (departure.close() == Departure::Signalled::kNo) return Afterwards::kAwaitNextCluster;
  StopSignals::ignore_from_now_on();
  return Afterwards::kExit;
}

Answer<void> serve(const NodeOptions& options, bool machine_is_given) {
  // For the times when it serves no cluster. By default the signal would leave a core dump.
  std::signal(SIGQUIT, [](int) { std::_Exit(EXIT_SUCCESS); });
  FARLIST_TRY(check_machine(options.machine));
  FARLIST_TRY(check_reachable(options));
  if (!options.data_dir.empty())
    FARLIST_TRY(Storage::check_name(options.data_dir, options.cluster));
  for (;;) {
    const Answer<Afterwards> next = serve_one_cluster(options, machine_is_given);
    FARLIST_TRY(next);
    if (*next == Afterwards::kExit) return {};
    if (*next == Afterwards::kStartAgain) {
      std::this_thread::sleep_for(kPauseBeforeNextStart);
    } else {
      log::info("The cluster has been shut down, and this node has freed its memory.");
    }
  }
}

}  // namespace

void add_node(CLI::App& program) {
  const auto options = std::make_shared<NodeOptions>(NodeOptions{.machine = host_name()});
  CLI::App& command = add_command(
      program,
      {"node", "Lend this machine's memory to a cluster, until stopped",
       "--cluster etcd://10.0.0.1:2379/floor --listen 10.0.0.7:7400 --secret-file secret",
       /*is_server=*/true},
      [options, &program] {
        const CLI::App& given = *program.get_subcommand("node");
        // The nodes that `up` starts have its environment, which may be that of a deployed cluster.
        if (given.count("--data-dir") == 0 && options->cluster.starts_with(kEtcdScheme)) {
          options->data_dir = environment("FARLIST_DATA_DIR");
        }
        // The working folder would stay beneath a drive that is mounted on it.
        if (std::error_code error; !options->data_dir.empty()) {
          options->data_dir = std::filesystem::absolute(options->data_dir, error);
          if (error) return to_exit(failure("--data-dir: {}", error.message()));
        }
        return to_exit(serve(*options, given.count("--machine") != 0));
      });
  add_cluster_option(command, options->cluster);
  command.add_option("--listen", options->listen, "HOST:PORT; beyond loopback it needs a secret")
      ->check(host_and_port())
      ->capture_default_str();
  command
      .add_option("--advertise", options->advertised_host, "The host for clients, if not that one")
      ->check(must_be("one host's name or address, without a port", can_be_advertised));
  command.add_option("--machine", options->machine, "What it fails together with")
      ->capture_default_str();
  add_number(command, "--memory-mib", options->memory_mib, "How much memory", kMinMemoryMib,
             kMaxMemoryMib)
      ->capture_default_str();
  add_number(
      command, "--id", options->id,
      "By default that of its log, or of this machine's node at the same address, or a new one", 0,
      fabric::kMaxNodes - 1);
  // It goes with --memory-mib, which the packaged unit always gives.
  command.add_flag("--witness", options->is_witness,
                   "Hold no lists, whatever --memory-mib says, and only vote, so that two machines "
                   "outlast the silence of one");
  command.add_option("--vmclock", options->vmclock,
                     "The device that tells of loads from a snapshot, if not /dev/vmclock0");
  command.add_option("--data-dir", options->data_dir,
                     "Keep the lists in this folder too, so that they outlast a power cut. Give it "
                     "to all nodes of a cluster, or to none. By default $FARLIST_DATA_DIR");
  command.add_flag("--trust-disk", options->trusts_disk,
                   "For one start, if most other disks are gone: take this one for current, so "
                   "that the other nodes can be retired. If it is old, updates are undone");
  add_secret_option(command, options->secret_file);
  add_notes(command, R"(
An old --id needs its old --machine. The node then waits until no home needs the old
process, unless that is known to have ended. A file in /dev/shm proves the end on the
same host, so a container should keep that folder.

With --data-dir the log says which node this is. Another cluster, --machine or --id, or
less memory, is refused until that node is drained or retired. At another address it
resumes. With more memory it starts empty, once no home needs its log.

Under a drained node's id it stays drained until `drain --undo`, unless that node was
retired --for-good. Even then it stays drained if it may be the removed machine itself:
if its /etc/machine-id is the same, is missing, or is on a tmpfs or an overlay.

Its votes outlast a stop, a crash and a reboot. Without --data-dir it keeps them in 552
KiB under $STATE_DIRECTORY or /var/tmp, and syncs those five times a second. A disk that
stalls or fails then costs only its vote on etcd.

SIGTERM and SIGINT end a node with --data-dir at once. Any other first hands on its
copies, however often it is signalled. If the others have no room, it ends once each of
its homes has a sound copy elsewhere, and those take no writes until it is back. It does
not end while it has a home's only copy, while the others need its vote, or while etcd
is away. SIGQUIT ends it at once, or in 2 s if etcd is silent, and gives up whatever
only it holds.)");
}

}  // namespace farlist::cli
