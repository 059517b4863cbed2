#include <memory>
#include <thread>

#include "base/log.h"
#include "cli/commands.h"
#include "cli/validators.h"
#include "client/connect.h"
#include "cluster/attendance.h"
#include "cluster/bootstrap.h"
#include "cluster/control_block.h"
#include "cluster/janitor.h"
#include "directory/council.h"
#include "directory/location.h"

namespace farlist::cli {
namespace {

struct Arguments {
  std::string cluster;
  Options options;
  std::optional<size_t> index;
  std::optional<uint32_t> to_forget;
};

// One that has gone back, or that `recover` is rebuilding, does not.
bool directory_answers(const std::string& cluster, const Options& options) {
  const auto directory = open_directory(cluster, options.secret_file, Heed::kObjections);
  if (!directory || !(*directory)->required_settings()) return false;
  std::ignore = (*directory)->store().get(kCouncilKey);
  return (*directory)->store().condition() == Store::Condition::kSound;
}

// Whether nothing but the directory or its council keeps a janitor from connecting. An observer
// needs no council, but the same secret, versions and port for metrics.
bool may_connect_later(const std::string& cluster, const Options& options) {
  return !directory_answers(cluster, options) ||
         connect_engine(cluster, options, Purpose::kObserve) ||
         !directory_answers(cluster, options);
}

Answer<void> serve(const Arguments& arguments) {
  const auto& [cluster, options, index, to_forget] = arguments;
  if (to_forget) return forget_janitor(cluster, options.secret_file, *to_forget);
  const Answer<Location> location = Location::resolve(cluster);
  FARLIST_TRY(location);
  FARLIST_TRY(location->read_secret(options.secret_file));  // Before the wait, which may be long.
  for (log::RateLimit limit;;) {
    const Answer<ClusterSettings> settings = await_bootstrap(cluster, BootstrapStage::kDone);
    FARLIST_TRY(settings);
    Answer<void> served = serve_as_janitor(cluster, *settings, options, index);
    if (served) {
      log::info("The cluster has been shut down.");
      continue;
    }
    if (!may_connect_later(cluster, options)) return served;
    log::warn(limit, "Waiting: {}.", served.error());
    std::this_thread::sleep_for(std::chrono::seconds(1));
  }
}

}  // namespace

void add_janitor(CLI::App& program) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = add_command(
      program,
      {"janitor", "Do a cluster's upkeep, until stopped: reuse memory, repair, rebalance",
       "--cluster etcd://10.0.0.1:2379/floor --secret-file secret", /*is_server=*/true},
      [arguments] { return to_exit(serve(*arguments)); });
  add_cluster_option(command, arguments->cluster);
  // Off by default, like any client's Options::metrics_listen, which says why. Set it to watch this
  // janitor's own repairs and suspicions. No gain was measured (journal/library.md).
  command
      .add_option("--metrics-listen", arguments->options.metrics_listen,
                  "HOST:PORT on which to tell Prometheus of its own repairs and sweeps")
      ->check(host_and_port());
  add_secret_option(command, arguments->options.secret_file);
  add_number(command, "--forget", arguments->to_forget,
             "Only tell `status` that the janitor with this id is not coming back", 0,
             ledger::kJanitors - 1);
  // For `up` alone, so --help leaves it out.
  command.add_option("--index", arguments->index)
      ->check(CLI::Range(ControlBlock::kMaxJanitors - 1))
      ->group("");
}

}  // namespace farlist::cli
