#include <memory>

#include "cli/commands.h"
#include "recovery/recovery.h"

namespace farlist::cli {
namespace {

void print(const recovery::Summary& summary) {
  if (summary.result == recovery::Summary::Result::kWasCurrent) {
    fmt::print("etcd is current, as every node that answers has confirmed. Nothing changed.\n");
    return;
  }
  fmt::print("The directory is rebuilt, with {} homes. The janitors will give them standbys.\n",
             summary.homes);
  if (!summary.silent.empty())
    fmt::print("These machines are silent, and may come back: {}.\n", summary.silent);
  if (summary.alone != 0) {
    fmt::print("{} homes have one copy, and take no writes until they have a mirror.\n",
               summary.alone);
  }
  if (summary.unproven != 0) {
    fmt::print("{} homes are unproven. See `farlist accept --help`.\n", summary.unproven);
  }
  if (summary.lost != 0) {
    fmt::print("{} homes are lost. `farlist status` names their lists.\n", summary.lost);
  }
}

}  // namespace

void add_recover(CLI::App& program) {
  const auto options = std::make_shared<recovery::Options>();
  CLI::App& command = add_command(
      program,
      {"recover", "Rebuild the directory from the nodes, after etcd was restored or lost",
       "--cluster etcd://10.0.0.1:2379/floor\n\n"
       "Leave the nodes running. Connected clients trade on, and nothing need be restarted.\n"
       "One machine may be down. If this is interrupted, run it again."},
      [options] { return to_exit(recovery::recover(*options).map(print)); });
  add_cluster_option(command, options->cluster);
  command.add_flag("--give-up-data", options->gives_up_data,
                   "If some home may have its current copy only on silent machines, or too few "
                   "answer, retire those. Homes without a copy are then lost");
  add_secret_option(command, options->secret_file);
}

}  // namespace farlist::cli
