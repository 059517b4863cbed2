#include <memory>

#include "cli/commands.h"
#include "client/exporter.h"
#include "cluster/status.h"
#include "cluster/stop_signals.h"

namespace farlist::cli {
namespace {

using prometheus::MetricType;

struct Arguments {
  std::string cluster;
  std::string secret_file;
  std::string listen = "127.0.0.1:9464";
};

void add_nodes(Metrics& metrics, const ClusterStatus& status) {
  const auto add = [&](std::string_view name, std::string_view help, auto member) {
    Family family(metrics, MetricType::Gauge, name, help);
    for (const NodeStatus& node_status : status.nodes) {
      const NodeInfo& node = node_status.registration.node;
      family.add(node_status.*member,
                 {{"node", std::to_string(node.id)}, {"machine", node.machine}});
    }
  };
  add("node_up", "Whether the node answers", &NodeStatus::up);
  add("node_homes", "Homes of which it holds either copy", &NodeStatus::homes);
  add("node_live_entries", "Entries whose primary copy it holds, estimated from a sample",
      &NodeStatus::live_entries);
}

void add_memory(Metrics& metrics, const ClusterStatus& status) {
  Family(metrics, MetricType::Gauge, "homes", "Pairs of regions").add(status.homes);
  Family(metrics, MetricType::Gauge, "homes_without_mirror", "Homes with one copy left")
      .add(status.homes_without_mirror);
  Family(metrics, MetricType::Gauge, "homes_without_standby", "Homes that cannot fail over at once")
      .add(status.homes_without_standby);
  Family(metrics, MetricType::Gauge, "homes_unproven", "Homes whose last copy may be out of date")
      .add(status.homes_unproven);
  Family(metrics, MetricType::Gauge, "homes_out_of_reach", "Homes of which no copy answers")
      .add(status.homes_out_of_reach);
  Family(metrics, MetricType::Gauge, "homes_lost", "Homes with no copy left")
      .add(status.homes_lost);
  Family(metrics, MetricType::Gauge, "survives_next_failure",
         "Whether any one machine may fail now")
      .add(status.survives_next_failure() ? 1 : 0);
  Family(metrics, MetricType::Counter, "repairs_total", "New epochs of homes: repairs and moves")
      .add(status.repairs);
  Family slots(metrics, MetricType::Gauge, "slots", "Slots for entries, estimated from a sample");
  slots.add(status.slots.live, {{"state", "live"}});
  slots.add(status.slots.awaiting_reuse, {{"state", "awaiting_reuse"}});
  slots.add(status.slots.free, {{"state", "free"}});
  Family(metrics, MetricType::Gauge, "index_pages", "Pages for the lists' indexes")
      .add(status.index_pages.total);
  Family(metrics, MetricType::Gauge, "index_pages_in_use", "Pages that some list's index holds")
      .add(status.index_pages.in_use);
}

// Each scrape connects anew, so the endpoint follows a cluster that is stopped and started again.
Answer<ClusterStatus> read_status(const Arguments& arguments) {
  Answer<StatusReader> status_reader =
      StatusReader::connect(arguments.cluster, arguments.secret_file);
  FARLIST_TRY(status_reader);
  return status_reader->read(StatusDepth::kSampled);
}

Metrics collect(const Arguments& arguments) {
  const Answer<ClusterStatus> status = read_status(arguments);
  Metrics metrics;
  Family(metrics, MetricType::Gauge, "up", "Whether the cluster could be surveyed")
      .add(status ? 1 : 0);
  if (status) {
    add_memory(metrics, *status);
    add_nodes(metrics, *status);
  } else {
    fmt::print(stderr, "farlist metrics: {}\n", status.error());
  }
  return metrics;
}

Answer<void> serve(const Arguments& arguments) {
  FARLIST_TRY(read_status(arguments));
  const StopSignals signals;
  const Answer<Exporter> exporter =
      Exporter::listen(arguments.listen, [&] { return collect(arguments); });
  FARLIST_TRY(exporter);
  const std::string host = arguments.listen.substr(0, arguments.listen.rfind(':'));
  fmt::print("Serving http://{}:{}/metrics\n", host, exporter->port());
  std::fflush(stdout);
  signals.take();
  return {};
}

}  // namespace

void add_metrics(CLI::App& program) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = add_command(
      program,
      {"metrics", "Serve a cluster's nodes, mirrors, repairs and memory to Prometheus",
       "--cluster /tmp/book --listen 127.0.0.1:9464\n\n"
       "Waits, retries and helping are known only to each client, which serves them itself if\n"
       "it is given Options::metrics_listen."},
      [arguments] { return to_exit(serve(*arguments)); });
  add_cluster_option(command, arguments->cluster);
  command.add_option("--listen", arguments->listen, "HOST:PORT; port 0 takes any that is free")
      ->capture_default_str();
  add_secret_option(command, arguments->secret_file);
}

}  // namespace farlist::cli
