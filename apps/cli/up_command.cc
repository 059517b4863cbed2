#include <cmath>
#include <memory>

#include "cli/commands.h"
#include "cli/first_lists.h"
#include "cli/validators.h"
#include "directory/location.h"
#include "local/local_cluster.h"

namespace farlist::cli {
namespace {

struct Arguments {
  std::string folder;
  ClusterSpec spec;
  std::string transport = "shm";
  std::string directory = "embedded";
  double latency_us = 2;
  FirstLists lists;
};

// A `down --save` that was cut short leaves it closed.
Answer<void> check_is_open(const std::string& folder) {
  const Answer<ClusterSettings> settings = open_directory(folder).and_then(
      [](const auto& directory) { return directory->required_settings(); });
  FARLIST_TRY(settings);
  if (settings->phase == Phase()) return {};
  return failure("the nodes are running, but {}", settings->phase.explain());
}

Answer<Exit> up(Arguments& arguments, const CLI::App& given) {
  ClusterSpec spec = arguments.spec;
  if (spec.is_durable && given.count("--transport") == 0) arguments.transport = "tcp";
  if (spec.is_durable && given.count("--directory") == 0) arguments.directory = "etcd";
  spec.transport = arguments.transport == "tcp" ? TransportKind::kTcp : TransportKind::kShm;
  spec.directory = arguments.directory == "etcd" ? DirectoryKind::kEtcd : DirectoryKind::kEmbedded;
  spec.latency = std::llround(arguments.latency_us * kMicrosecond);
  spec.relay_always = spec.relay_columns != 0;  // Packets never run short on one machine.
  if (spec.is_durable && given.count("--restore") == 0) {
    FARLIST_TRY(validate(spec));
    const Answer<bool> revived =
        LocalCluster::revive(arguments.folder, LocalCluster::Revival::kAll);
    FARLIST_TRY(revived);
    if (*revived) {
      FARLIST_TRY(check_is_open(arguments.folder));
      fmt::print(
          "The durable cluster in {} is serving, with the nodes and the lists that it had.\n",
          arguments.folder);
      return Exit::kOk;
    }
  }
  FARLIST_TRY(arguments.lists.load().map([&](Phase phase) { spec.phase = phase; }));
  const LocalCluster::Filler restore = [&](const std::filesystem::path& folder) {
    return arguments.lists.restore_into(folder, folder / Location::kSecretFile);
  };
  FARLIST_TRY(
      LocalCluster::start(arguments.folder, spec, arguments.lists.are_given() ? restore : nullptr));
  fmt::print("{} nodes of {} MiB on {} machines are serving {} over {}.\n", spec.nodes,
             spec.node_memory_mib(), spec.machine_count(), arguments.folder, arguments.transport);
  return Exit::kOk;
}

}  // namespace

void add_up(CLI::App& program) {
  const auto arguments = std::make_shared<Arguments>();
  ClusterSpec& spec = arguments->spec;
  CLI::App& command =
      add_command(program,
                  {"up", "Start a cluster on this machine, and leave it running",
                   "--cluster /tmp/book --nodes 3"},
                  [arguments, &program] { return up(*arguments, *program.get_subcommand("up")); });
  add_folder_option(command, arguments->folder);
  add_number(command, "--nodes", spec.nodes, "How many nodes, each a process", 1, fabric::kMaxNodes)
      ->required();
  add_number(command, "--machines", spec.machines,
             "Node i is on machine i % this; by default each has its own", 1, fabric::kMaxNodes);
  command.add_option("--transport", arguments->transport, "How clients reach nodes")
      ->check(CLI::IsMember({"shm", "tcp"}))
      ->capture_default_str();
  command.add_option("--directory", arguments->directory, "Where the directory is kept")
      ->check(CLI::IsMember({"embedded", "etcd"}))
      ->capture_default_str();
  // The lists then outlast a power cut. It is off because it takes tcp and etcd, where this command
  // is mostly for trials on shared memory. Give it for lists that matter
  // (journal/lists-on-disk.md).
  command.add_flag("--durable", spec.is_durable,
                   "Keep the lists on disk, in the folder, or start again from those that are "
                   "there. Implies tcp and etcd");
  add_number(
      command, "--memory-mib", spec.memory_mib,
      fmt::format("Of each node; by default {}, or less if there are many", kDefaultMemoryMib),
      kMinMemoryMib, kMaxMemoryMib);
  command
      .add_option("--latency-us", arguments->latency_us,
                  "Injected into each reply; on tcp, the first 2 are taken to be the kernel's own")
      ->check(real_between(0, 1e6))
      ->capture_default_str();
  // Between 8 machines relays halved the packets, and cut the median wait from 12.2 to 8.0 ms
  // (journal/many-machines.md). Here they are off, since one machine has packets to spare and they
  // would only add hops. No gain was measured on one machine. Turn them on to rehearse their
  // faults.
  add_number(command, "--relay-columns", spec.relay_columns,
             "On tcp, relay as many busy machines would, in a grid this wide", 0,
             fabric::kMaxNodes);
  add_number(command, "--janitors", spec.janitors, "How many upkeep processes", 0, 64)
      ->capture_default_str();
  arguments->lists.add_option(command);
  add_notes(command, R"(
The folder, and every folder above it, must belong to you or to root, and be writable by
nobody else. One above it may also be sticky, like /tmp. Run `down` and `restart` as the
same user, and where the cluster's pids are visible. Only that user and root can reach
the etcd that this command starts. If it is cut short, run it again.

On shared memory, give each node a core of its own. The cluster's sparse file in
/dev/shm then shows 32 GiB, and 8.5 more for every 32 nodes, which `ulimit -f` must
allow.

By default systemd deletes a user's files in /dev/shm at the last logout. The cluster
outlives that, for clients with the same user, group and pid namespace. But if logind
has KillUserProcesses=yes, which is not Debian's default, a logout ends the nodes.)");
}

}  // namespace farlist::cli
