#include <memory>

#include "cli/commands.h"
#include "cluster/recovery.h"

namespace farlist::cli {
namespace {

struct Arguments {
  std::string cluster;
  std::string secret_file;
};

Answer<void> recover(const Arguments& arguments) {
  const Answer<size_t> homes = recover_directory(arguments.cluster, arguments.secret_file);
  FARLIST_TRY(homes);
  fmt::print("The directory is rebuilt, with {} homes. The janitors will give them standbys.\n",
             *homes);
  return {};
}

}  // namespace

void add_recover(CLI::App& program) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = add_command(
      program,
      {"recover", "Rebuild the directory from the nodes, after etcd was restored or lost",
       "--cluster etcd://10.0.0.1:2379/floor\n\n"
       "Leave the nodes running. Connected clients trade on, and nothing need be restarted."},
      [arguments] { return to_exit(recover(*arguments)); });
  add_cluster_option(command, arguments->cluster);
  add_secret_option(command, arguments->secret_file);
}

}  // namespace farlist::cli
