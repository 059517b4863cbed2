#include <memory>

#include "cli/commands.h"
#include "directory/location.h"
#include "local/local_cluster.h"
#include "recovery/recovery.h"

namespace farlist::cli {
namespace {

void print(const recovery::Summary& summary) {
  if (!summary.waiting.empty()) fmt::print("{}.\n", summary.waiting);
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

Answer<void> recover_and_report(const recovery::Options& options) {
  const Answer<recovery::Summary> summary = recovery::recover(options);
  FARLIST_TRY(summary);
  print(*summary);
  if (summary->result == recovery::Summary::Result::kWasCurrent) return {};
  FARLIST_TRY(LocalCluster::open_after_recovery(options.cluster));
  const auto settings =
      open_directory(options.cluster, options.secret_file).and_then([](const auto& directory) {
        return directory->required_settings();
      });
  if (settings && settings->phase != Phase()) {
    fmt::print("Calls still fail: {}.\n", settings->phase.explain());
  }
  return {};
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
      [options] { return to_exit(recover_and_report(*options)); });
  add_cluster_option(command, options->cluster);
  command.add_flag("--give-up-data", options->gives_up_data,
                   "If some home may have its current copy only on silent machines, or too few "
                   "answer, retire those. Homes without a copy are then lost");
  add_secret_option(command, options->secret_file);
  add_notes(command, R"(
It calls etcd current only if every running node confirms that. A refusal changes no
node or home, unless it says so. It refuses in these cases:

- etcd holds another cluster of this name, and is a backup from before the last `init`.
  Run `etcdctl del --prefix /farlist/NAME/`, and then this command. After a power cut,
  start the nodes again between the two.
- `init` was run after etcd was lost. End the new cluster with `down --save`, or with
  `down --give-up-data` if `init` never finished. Then run this command.
- A home's current copy may be only on silent machines, or keeping their copies would
  take over 256 MiB of links in etcd. Wake the machines that it names, or add
  --give-up-data, which retires all silent nodes and leaves such homes unproven or lost.
- A node that it needs has its log, and waits. It says for what, and --give-up-data
  changes nothing about that.
- Most of the up to five machines that watch etcd are silent, and --give-up-data cannot
  retire them. If you found the cluster anew instead, restart the nodes that are left.)");
}

}  // namespace farlist::cli
