#include <unistd.h>

#include <array>
#include <climits>
#include <memory>

#include "cli/commands.h"
#include "cluster/founding.h"
#include "cluster/node.h"
#include "cluster/stop_signals.h"
#include "directory/location.h"

namespace farlist::cli {
namespace {

std::string host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), HOST_NAME_MAX);
  return name.data();
}

Answer<void> serve(const NodeOptions& options) {
  FARLIST_TRY(await_founding(options.cluster, Founding::kProposed));
  const StopSignals stop;
  const auto directory = open_directory(options.cluster);
  FARLIST_TRY(directory);
  const Answer<std::unique_ptr<Node>> node = Node::join(options);
  FARLIST_TRY(node);
  const NodeInfo& info = (*node)->info();
  fmt::print(stderr, "Node {} of machine {} serves {} regions at {}.\n", info.id, info.machine,
             info.regions, info.endpoint);
  return (*node)->run(**directory, stop);
}

}  // namespace

void add_node(CLI::App& program) {
  const auto options = std::make_shared<NodeOptions>(NodeOptions{.machine = host_name()});
  CLI::App& command = add_command(
      program,
      {"node", "Lend this machine's memory to a cluster, until stopped",
       "--cluster etcd://10.0.0.1:2379/floor --listen 10.0.0.7:7400 --secret-file secret"},
      [options] { return to_exit(serve(*options)); });
  add_cluster_option(command, options->cluster);
  command.add_option("--listen", options->listen, "HOST:PORT; beyond loopback it needs a secret")
      ->capture_default_str();
  command.add_option("--advertise", options->advertised_host,
                     "The host for clients, if not that one");
  command.add_option("--machine", options->machine, "What it fails together with")
      ->capture_default_str();
  add_number(command, "--memory-mib", options->memory_mib, "How much memory", kMinMemoryMib,
             kMaxMemoryMib)
      ->capture_default_str();
  add_number(command, "--id", options->id,
             "By default that of this machine's node at the same address, or else a new one", 0,
             fabric::kMaxNodes - 1);
  add_secret_option(command, options->secret_file);
}

}  // namespace farlist::cli
