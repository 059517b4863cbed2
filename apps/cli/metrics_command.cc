#include <map>
#include <memory>

#include "base/log.h"
#include "base/remark.h"
#include "cli/commands.h"
#include "cli/validators.h"
#include "client/exporter.h"
#include "cluster/stop_signals.h"
#include "status/health.h"

namespace farlist::cli {
namespace {

using prometheus::MetricType;

struct Arguments {
  std::string cluster;
  std::string secret_file;
  std::string listen = "127.0.0.1:9464";
  uint32_t timeout_s = 8;  // By default Prometheus gives up after ten.
};

Family::Labels labels_of(const NodeStatus& status) {
  const NodeInfo& node = status.registration.node;
  return {{"node", std::to_string(node.id)}, {"machine", node.machine}};
}

void add_nodes(Metrics& metrics, const ClusterStatus& status) {
  const auto add = [&](std::string_view name, std::string_view help, auto member) {
    Family family(metrics, MetricType::Gauge, name, help);
    for (const NodeStatus& node : status.nodes) family.add(node.*member, labels_of(node));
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
  Family(metrics, MetricType::Gauge, "fans",
         "Blocks for fans, which spread the inserts at a busy price")
      .add(status.fans.total);
  Family(metrics, MetricType::Gauge, "fans_in_use",
         "Those that are claimed or await reuse, estimated from a sample")
      .add(status.fans.in_use);
}

void add_outages(Metrics& metrics, const ClusterStatus& status) {
  Family family(metrics, MetricType::Gauge, "node_down_since_timestamp_seconds",
                "For each node or witness that is down and not retired for good; 0 if not known");
  for (const auto* group : {&status.nodes, &status.witnesses}) {
    for (const NodeStatus& one : *group) {
      if (one.is_missing()) family.add(one.down_since().value_or(0), labels_of(one));
    }
  }
}

void add_janitors(Metrics& metrics, const std::vector<JanitorStatus>& janitors) {
  Family up(metrics, MetricType::Gauge, "janitor_up", "Whether the janitor is alive");
  for (const JanitorStatus& one : janitors) {
    up.add(one.up ? 1 : 0, {{"janitor", std::to_string(one.id)}, {"host", one.host}});
  }
}

void add_etcd(Metrics& metrics, const EtcdStatus& etcd) {
  Family up(metrics, MetricType::Gauge, "etcd_member_up", "Whether the member answers a read");
  for (const auto& [address, serves] : etcd.members) up.add(serves ? 1 : 0, {{"member", address}});
  if (!etcd.alarms) return;
  std::set<std::string> kinds = {"CORRUPT", "NOSPACE"};
  kinds.insert(etcd.alarms->begin(), etcd.alarms->end());
  Family alarms(metrics, MetricType::Gauge, "etcd_alarm", "Whether a member has raised the alarm");
  for (const std::string& kind : kinds) alarms.add(etcd.alarms->count(kind), {{"alarm", kind}});
}

void add_health(Metrics& metrics, const std::vector<Problem>& problems) {
  Family(metrics, MetricType::Gauge, "health", "0 is healthy, 1 at risk, and 2 failing")
      .add(static_cast<uint64_t>(health_of(problems)));
  std::map<std::pair<std::string, std::string>, uint64_t> counts;
  for (const Problem& one : problems)
    ++counts[{std::string(one.code), std::string(name_of(one.level))}];
  Family family(metrics, MetricType::Gauge, "problems",
                "What `status --health` finds, if anything");
  for (const auto& [kind, count] : counts) {
    family.add(count, {{"code", kind.first}, {"level", kind.second}});
  }
}

// Each scrape connects anew, so the endpoint follows a cluster that is stopped and started again.
Answer<Vitals> take_vitals(const Arguments& arguments) {
  return Vitals::take(arguments.cluster, arguments.secret_file, StatusDepth::kSampled,
                      arguments.timeout_s * kSecond);
}

Metrics collect(const Arguments& arguments) {
  const Answer<Vitals> taken = take_vitals(arguments);
  const Vitals vitals = taken ? *taken : Vitals{tl::unexpected(taken.error())};
  const Answer<ClusterStatus>& status = vitals.cluster;
  Metrics metrics;
  Family(metrics, MetricType::Gauge, "up", "Whether the cluster could be surveyed")
      .add(status ? 1 : 0);
  add_health(metrics, find_problems(vitals));
  if (vitals.etcd) add_etcd(metrics, *vitals.etcd);
  if (status) {
    add_memory(metrics, *status);
    add_nodes(metrics, *status);
    add_outages(metrics, *status);
    add_janitors(metrics, status->janitors);
  } else {
    log::warn("The cluster cannot be surveyed: {}.", status.error());
  }
  return metrics;
}

// It starts while etcd is down too, which is when it is needed most.
Answer<void> serve(const Arguments& arguments) {
  const Answer<Vitals> first = take_vitals(arguments);
  FARLIST_TRY(first);
  if (!first->lacks_etcd()) FARLIST_TRY(first->cluster);
  const StopSignals signals;
  const Answer<Exporter> exporter =
      Exporter::listen(arguments.listen, [&] { return collect(arguments); });
  FARLIST_TRY(exporter);
  const std::string host = arguments.listen.substr(0, arguments.listen.rfind(':'));
  write_or_drop(STDOUT_FILENO,
                fmt::format("Serving http://{}:{}/metrics\n", host, exporter->port()));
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
       "it is given Options::metrics_listen.",
       /*is_server=*/true},
      [arguments] { return to_exit(serve(*arguments)); });
  add_cluster_option(command, arguments->cluster);
  command.add_option("--listen", arguments->listen, "HOST:PORT; port 0 takes any that is free")
      ->check(host_and_port())
      ->capture_default_str();
  add_number(command, "--timeout-s", arguments->timeout_s,
             "After which a scrape is told farlist_up 0; keep it below scrape_timeout", 1, 3600)
      ->capture_default_str();
  add_secret_option(command, arguments->secret_file);
}

}  // namespace farlist::cli
