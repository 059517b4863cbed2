#include <memory>

#include "cli/commands.h"
#include "client/connect.h"
#include "directory/location.h"
#include "local/local_cluster.h"

namespace farlist::cli {
namespace {

struct Arguments {
  std::string folder;
  std::optional<NodeId> node;
  std::optional<uint16_t> janitor;
};

Answer<void> restart(const Arguments& arguments) {
  if (arguments.node.has_value() == arguments.janitor.has_value()) {
    return failure("give either --node or --janitor");
  }
  if (arguments.node) {
    FARLIST_TRY(LocalCluster::revive(arguments.folder, LocalCluster::Revival::kDirectory));
  }
  const Answer<LocalCluster> cluster = LocalCluster::open(arguments.folder);
  FARLIST_TRY(cluster);
  if (arguments.node) return cluster->restart_node(*arguments.node);
  // A janitor checks the versions too, but only once this command has ended. It may be started
  // while the directory is out of reach.
  const auto directory = open_directory(arguments.folder);
  FARLIST_TRY(directory);
  if (const auto settings = (*directory)->required_settings())
    FARLIST_TRY(check_versions(*settings));
  return cluster->restart_janitor(*arguments.janitor);
}

}  // namespace

void add_restart(CLI::App& program) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = add_command(
      program,
      {"restart", "Start a dead node of this machine's cluster again: empty, or from its disk",
       "--cluster /tmp/book --node 1"},
      [arguments] { return to_exit(restart(*arguments)); });
  add_folder_option(command, arguments->folder);
  add_number(command, "--node", arguments->node, "Its id, as status shows it", 0,
             fabric::kMaxNodes - 1);
  add_number(command, "--janitor", arguments->janitor, "A janitor instead, by its id", 0,
             UINT16_MAX);
}

}  // namespace farlist::cli
