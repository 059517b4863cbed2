#include <memory>

#include "cli/commands.h"
#include "cluster/local_cluster.h"

namespace farlist::cli {

void add_down(CLI::App& program) {
  const auto folder = std::make_shared<std::string>();
  CLI::App& command = add_command(
      program,
      {"down", "Stop a cluster on this machine; its lists are gone", "--cluster /tmp/book"},
      [folder] { return to_exit(LocalCluster::stop(*folder)); });
  add_folder_option(command, *folder);
}

}  // namespace farlist::cli
