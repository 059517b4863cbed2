#include "floor/report/report.h"

#include <algorithm>

namespace farlist::floor {
namespace {

template <typename A, typename B>
double ratio(A dividend, B divisor) {
  return divisor == 0 ? 0 : static_cast<double>(dividend) / static_cast<double>(divisor);
}

template <typename Span>
double micros(Span nanos) {
  return ratio(nanos, kMicrosecond);
}

Report waits_of(const Histogram& waits) {
  return {{"p50_us", micros(waits.quantile(0.5))},
          {"p99_us", micros(waits.quantile(0.99))},
          {"p999_us", micros(waits.quantile(0.999))},
          {"max_us", micros(waits.max)},
          {"mean_us", micros(waits.mean())}};
}

Report updates_of(const Findings& findings) {
  const UpdateTally& tally = findings.updates;
  const double seconds = to_seconds(findings.setting.measured);
  const Histogram waits = tally.waits();
  Report updates = {{"offered_per_s", ratio(waits.count, seconds)},
                    {"acked_per_s", ratio(tally.acked, seconds)},
                    {"errors", tally.errors}};
  updates.update(waits_of(waits));
  updates["left_out_per_s"] = ratio(tally.acked_while_held, seconds);
  if (!findings.acked_by_gateway.empty()) {
    const auto [least, most] = std::ranges::minmax(findings.acked_by_gateway);
    updates["least_by_a_gateway"] = least;
    updates["most_by_a_gateway"] = most;
  }
  return updates;
}

Report costs_of(const UpdateTally::OfKind& kind) {
  Report costs = {{"count", kind.waits.count}};
  costs.update(waits_of(kind.waits));
  costs["round_trips_mean"] = kind.round_trips.mean();
  costs["round_trips_p99"] = kind.round_trips.quantile(0.99);
  costs["round_trips_max"] = kind.round_trips.max;
  costs["failed_cas_mean"] = ratio(kind.failed_cas, kind.round_trips.count);
  return costs;
}

Report answers_of(const UpdateTally& tally) {
  Report answers = {{"never_sent", tally.never_sent}};
  for (size_t i = 0; i < kErrorKinds; ++i) {
    answers[std::string(code(static_cast<Error>(i)))] = tally.answers.at(i);
  }
  return answers;
}

Report fabric_of(const Findings& findings) {
  std::vector<Host> hosts = findings.hosts;
  std::ranges::sort(hosts, {}, &Host::round_trip);
  const UpdateTally& tally = findings.updates;
  const uint64_t updates = tally.acked + tally.acked_while_held;
  return {{"transport", findings.setting.transport},
          {"round_trip_us", micros(hosts.at(hosts.size() / 2).round_trip)},
          {"messages_per_update", ratio(tally.stats.messages, updates)},
          {"verbs_per_update", ratio(tally.stats.verbs, updates)}};
}

Report check_of(const Findings& findings) {
  const Verdict& verdict = findings.verdict;
  const Nanos traded = findings.setting.warmup + findings.setting.measured;
  Report check = {
      {"operations", verdict.operations},
      {"walks", findings.walks.checked},
      {"violations", verdict.violations()},
      {"walks_against_history", verdict.walks},
      {"final_lists", verdict.lists},
      {"unread_lists", findings.setting.lists - verdict.lists},
      {"history_seconds", to_seconds(std::min(findings.history.complete_until, traded))},
      {"history_was_cut", findings.history.complete_until != kNever},
      {"clock_error_us", micros(findings.clock_error)}};
  for (size_t i = 0; i < kBreachNames.size(); ++i) {
    check["by_kind"][std::string(kBreachNames.at(i))] = verdict.breaches.at(i);
  }
  check["examples"] = verdict.examples;
  return check;
}

Report stats_of(const Stats& stats) {
  Report all;
  for (const StatField& field : kStatFields) all[std::string(field.name)] = stats.*field.member;
  return all;
}

Report load_of(const Findings& findings) {
  uint64_t all = 0;
  uint64_t most = 0;
  for (const NodeLoad& node : findings.nodes) {
    all += node.verbs;
    most = std::max(most, node.verbs);
  }
  Report load = {{"busiest_node_verb_share", ratio(most, all)},
                 {"busiest_list_nodes", findings.memory.busiest_list_nodes},
                 {"busiest_list_lanes", findings.setting.lanes},
                 {"nodes", Report::array()}};
  for (const NodeLoad& node : findings.nodes) {
    load["nodes"].push_back({{"id", node.id},
                             {"machine", node.machine},
                             {"messages", node.messages},
                             {"verbs", node.verbs},
                             {"verb_share", ratio(node.verbs, all)}});
  }
  return load;
}

Report hosts_of(const Findings& findings) {
  Report hosts = Report::array();
  for (const Host& host : findings.hosts) {
    hosts.push_back({{"part", host.part},
                     {"cores", host.cores},
                     {"busy_cores", host.busy_cores},
                     {"round_trip_us", micros(host.round_trip)},
                     {"clock_offset_us", micros(host.clock_offset)},
                     {"clock_error_us", micros(host.clock_error)}});
  }
  return hosts;
}

Report faults_of(const Findings& findings) {
  Report faults = Report::array();
  for (const Incident& incident : findings.incidents) {
    faults.push_back(
        {{"kind", incident.kind},
         {"target", incident.target},
         {"at_s", to_seconds(incident.from)},
         {"until_s", incident.until == kNever ? Report() : Report(to_seconds(incident.until))}});
  }
  return faults;
}

Report timeline_of(const Findings& findings) {
  const Setting& setting = findings.setting;
  Report timeline = Report::array();
  Nanos at = 0;
  for (size_t i = 0; i < kMostMoments && at < setting.measured; ++i, at += setting.moment) {
    const double seconds = to_seconds(std::min(setting.moment, setting.measured - at));
    const UpdateTally::Moment& moment = findings.updates.timeline.at(i);
    timeline.push_back({{"at_s", to_seconds(at)},
                        {"acked_per_s", ratio(moment.acked, seconds)},
                        {"entries_per_s", ratio(findings.walks.timeline.at(i), seconds)},
                        {"errors", moment.errors},
                        {"p99_us", micros(moment.waits.quantile(0.99))},
                        {"max_us", micros(moment.waits.max)}});
  }
  return timeline;
}

// Four points to each nine, as far out as there were updates.
Report distribution_of(const Histogram& waits) {
  constexpr double kStep = 1.7782794100389228;  // The fourth root of ten.
  Report points = Report::array();
  for (double one_in = kStep; one_in <= static_cast<double>(waits.count); one_in *= kStep) {
    const double share = 1 - 1 / one_in;
    points.push_back({{"quantile", share}, {"wait_us", micros(waits.quantile(share))}});
  }
  return points;
}

}  // namespace

Report make_report(const Findings& findings) {
  const Setting& setting = findings.setting;
  const WalkTally& walks = findings.walks;
  Report report = {{"workload", setting.workload},
                   {"seed", setting.seed},
                   {"seconds", to_seconds(setting.measured)},
                   {"updates", updates_of(findings)}};
  for (size_t i = 0; i < kUpdateNames.size(); ++i) {
    report[std::string(kUpdateNames.at(i))] = costs_of(findings.updates.kinds.at(i));
  }
  report["walks"] = {{"entries_per_s", ratio(walks.entries, to_seconds(setting.measured))},
                     {"entries_per_round_trip", ratio(walks.entries, walks.round_trips)},
                     {"errors", walks.errors}};
  report["fabric"] = fabric_of(findings);
  report["memory"] = {{"awaiting_reuse_peak", findings.memory.awaiting_reuse_peak},
                      {"leaked_slots", findings.memory.leaked_slots},
                      {"slots", findings.memory.slots},
                      {"node_mib", setting.memory_mib}};
  report["check"] = check_of(findings);
  report["processes"] = {
      {"nodes", setting.nodes}, {"gateways", setting.gateways}, {"checkers", setting.checkers}};
  report["answers"] = answers_of(findings.updates);
  report["clients"] = {{"gateways", stats_of(findings.updates.stats)},
                       {"checkers", stats_of(walks.stats)}};
  report["hosts"] = hosts_of(findings);
  report["load"] = load_of(findings);
  report["faults"] = faults_of(findings);
  report["distribution"] = distribution_of(findings.updates.waits());
  report["timeline"] = timeline_of(findings);
  return report;
}

// A file's name need not be UTF-8.
std::string to_text(const Report& report) {
  return report.dump(1, ' ', false, Report::error_handler_t::replace) + "\n";
}

}  // namespace farlist::floor
