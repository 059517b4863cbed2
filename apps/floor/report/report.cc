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

Report round_trips_of(const UpdateCounters::OfKind& kind) {
  return {{"round_trips_mean", kind.round_trips.mean()},
          {"round_trips_p99", kind.round_trips.quantile(0.99)},
          {"round_trips_p999", kind.round_trips.quantile(0.999)},
          {"round_trips_max", kind.round_trips.max},
          {"failed_cas_mean", ratio(kind.failed_cas, kind.round_trips.count)}};
}

Report updates_of(const Results& results) {
  const UpdateCounters& counters = results.updates;
  const double seconds = to_seconds(results.info.measured);
  const UpdateCounters::OfKind all = counters.all_kinds();
  Report updates = {{"offered_per_s", ratio(all.waits.count, seconds)},
                    {"acked_per_s", ratio(counters.acked, seconds)},
                    {"errors", counters.errors}};
  updates.update(waits_of(all.waits));
  updates.update(round_trips_of(all));
  updates["left_out_per_s"] = ratio(counters.acked_in_fault_window, seconds);
  if (!results.acked_by_gateway.empty()) {
    const auto [least, most] = std::ranges::minmax(results.acked_by_gateway);
    updates["least_by_a_gateway"] = least;
    updates["most_by_a_gateway"] = most;
  }
  return updates;
}

Report costs_of(const UpdateCounters::OfKind& kind) {
  Report costs = {{"count", kind.waits.count}};
  costs.update(waits_of(kind.waits));
  costs.update(round_trips_of(kind));
  return costs;
}

Report walks_of(const Results& results) {
  const WalkCounters& counters = results.walks;
  Report walks = {{"entries_per_s", ratio(counters.entries, to_seconds(results.info.measured))},
                  {"entries_per_round_trip", ratio(counters.entries, counters.round_trips)},
                  {"bytes_per_entry", ratio(counters.stats.bytes, counters.entries)},
                  {"errors", counters.errors},
                  {"in_flight", results.info.walks_in_flight},
                  {"count", counters.waits.count}};
  walks.update(waits_of(counters.waits));
  walks["duration_p50_us"] = micros(counters.durations.quantile(0.5));
  walks["duration_p99_us"] = micros(counters.durations.quantile(0.99));
  return walks;
}

// A floor's values are checksums, and no quantities. A bid list has its prices negated.
Report levels_of(const BookSide& side, int64_t sign) {
  Report levels = Report::array();
  for (const Level& level : side.levels) {
    if (level.orders == 0) break;
    levels.push_back({{"price", sign * level.price}, {"orders", level.orders}});
  }
  return levels;
}

Report answers_of(const UpdateCounters& counters) {
  Report answers = {{"never_sent", counters.never_sent}};
  for (size_t i = 0; i < kErrorKinds; ++i) {
    answers[std::string(code(static_cast<Error>(i)))] = counters.answers.at(i);
  }
  return answers;
}

Report failures_of(const UpdateCounters& counters) {
  Report failures;
  for (size_t phase = 0; phase < kPhaseNames.size(); ++phase) {
    Report& of_phase = failures[std::string(kPhaseNames.at(phase))];
    const auto& counts = counters.failures.at(phase);
    const auto of = [&](Update kind) { return counts.at(static_cast<size_t>(kind)); };
    of_phase["updates"] = of(Update::kInsert) + of(Update::kCancel) + of(Update::kReplace);
    for (size_t kind = 0; kind < kUpdateNames.size(); ++kind) {
      of_phase[std::string(kUpdateNames.at(kind))] = counts.at(kind);
    }
  }
  return failures;
}

Report fabric_of(const Results& results) {
  const UpdateCounters& counters = results.updates;
  const uint64_t updates = counters.all_acked();
  const UpdateCounters::OfKind all = counters.all_kinds();
  const double loaded = micros(ratio(all.acked_waits, all.round_trips.sum));
  std::vector<HostInfo> hosts = results.hosts;
  std::ranges::sort(hosts, {}, &HostInfo::round_trip);
  // A run in virtual time has no hosts, and is never idle.
  const double usual = hosts.empty() ? loaded : micros(hosts[hosts.size() / 2].round_trip);
  return {{"transport", results.info.transport},
          {"round_trip_us", usual},
          {"loaded_round_trip_us", loaded},
          {"messages_per_update", ratio(counters.stats.messages, updates)},
          {"verbs_per_update", ratio(counters.stats.verbs, updates)},
          {"bytes_per_update", ratio(counters.stats.bytes, updates)}};
}

Report check_of(const Results& results) {
  const CheckResult& check_result = results.check_result;
  const Nanos traded = results.info.warmup + results.info.measured;
  Report check = {{"operations", check_result.operations},
                  {"walks", results.walks.checked},
                  {"violations", check_result.violations()},
                  {"walks_against_history", check_result.walks},
                  {"spot_checks", check_result.spot_checks},
                  {"final_lists", check_result.lists},
                  {"unread_lists", results.info.lists - check_result.lists},
                  {"history_lists", results.info.sampled_lists},
                  {"history_seconds", to_seconds(std::min(results.history.complete_until, traded))},
                  {"history_was_cut", results.history.complete_until != kNever},
                  {"clock_error_us", micros(results.clock_error)}};
  for (size_t i = 0; i < kViolationNames.size(); ++i) {
    check["by_kind"][std::string(kViolationNames.at(i))] = check_result.by_kind.at(i);
  }
  check["examples"] = check_result.examples;
  check["last_words"] = Report::array();
  for (const Testimony& testimony : check_result.last_words) {
    check["last_words"].push_back({{"process", testimony.process}, {"words", testimony.words}});
  }
  return check;
}

Report stats_of(const Stats& stats) {
  Report all;
  for (const StatField& field : kStatFields) all[std::string(field.name)] = stats.*field.member;
  return all;
}

Report load_of(const Results& results) {
  uint64_t all = 0;
  uint64_t most = 0;
  for (const NodeLoad& node : results.nodes) {
    all += node.verbs;
    most = std::max(most, node.verbs);
  }
  Report load = {{"busiest_node_verb_share", ratio(most, all)},
                 {"busiest_list_nodes", results.memory.busiest_list_nodes},
                 {"nodes", Report::array()}};
  for (const NodeLoad& node : results.nodes) {
    load["nodes"].push_back({{"id", node.id},
                             {"machine", node.machine},
                             {"messages", node.messages},
                             {"verbs", node.verbs},
                             {"verb_share", ratio(node.verbs, all)}});
  }
  return load;
}

Report hosts_of(const Results& results) {
  Report hosts = Report::array();
  for (const HostInfo& host : results.hosts) {
    hosts.push_back({{"part", host.part},
                     {"cores", host.cores},
                     {"busy_cores", host.busy_cores},
                     {"stolen_cores", host.stolen_cores},
                     {"errors", host.errors},
                     {"p99_us", micros(host.p99_wait)},
                     {"loaded_round_trip_us", micros(host.loaded_round_trip)},
                     {"round_trip_us", micros(host.round_trip)},
                     {"clock_offset_us", micros(host.clock_offset)},
                     {"clock_error_us", micros(host.clock_error)}});
  }
  return hosts;
}

Report faults_of(const Results& results) {
  Report faults = Report::array();
  for (const FaultRecord& fault_record : results.fault_records) {
    faults.push_back(
        {{"kind", fault_record.kind},
         {"target", fault_record.target},
         {"at_s", to_seconds(fault_record.from)},
         {"until_s",
          fault_record.until == kNever ? Report() : Report(to_seconds(fault_record.until))}});
  }
  return faults;
}

Report timeline_of(const Results& results) {
  const RunInfo& info = results.info;
  Report timeline = Report::array();
  Nanos at = 0;
  for (size_t i = 0; i < kMaxTimelineRows && at < info.measured; ++i, at += info.row_width) {
    const double seconds = to_seconds(std::min(info.row_width, info.measured - at));
    const UpdateCounters::TimelineRow& row = results.updates.timeline.at(i);
    timeline.push_back({{"at_s", to_seconds(at)},
                        {"acked_per_s", ratio(row.acked, seconds)},
                        {"entries_per_s", ratio(results.walks.timeline.at(i), seconds)},
                        {"errors", row.errors},
                        {"p99_us", micros(row.waits.quantile(0.99))},
                        {"max_us", micros(row.waits.max)}});
  }
  return timeline;
}

// Quantiles on a logarithmic scale, with four points for each nine (90%, 99%, 99.9% and so on), as
// far as the number of updates supports.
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

Report make_report(const Results& results) {
  const RunInfo& info = results.info;

  Report report = {{"workload", info.workload},
                   {"seed", info.seed},
                   {"seconds", to_seconds(info.measured)},
                   {"updates", updates_of(results)}};
  for (size_t i = 0; i < kUpdateNames.size(); ++i) {
    report[std::string(kUpdateNames.at(i))] = costs_of(results.updates.kinds.at(i));
  }
  report["walks"] = walks_of(results);
  report["fabric"] = fabric_of(results);
  report["memory"] = {{"awaiting_reuse_peak", results.memory.awaiting_reuse_peak},
                      {"leaked_slots", results.memory.leaked_slots},
                      {"slots", results.memory.slots},
                      {"node_mib", info.memory_mib}};
  report["book"] = {{"bids", levels_of(results.book[0], -1)},
                    {"asks", levels_of(results.book[1], 1)}};
  report["check"] = check_of(results);
  report["processes"] = {
      {"nodes", info.nodes}, {"gateways", info.gateways}, {"checkers", info.checkers}};
  report["answers"] = answers_of(results.updates);
  report["failures"] = failures_of(results.updates);
  report["clients"] = {{"gateways", stats_of(results.updates.stats)},
                       {"checkers", stats_of(results.walks.stats)}};
  report["hosts"] = hosts_of(results);
  report["load"] = load_of(results);
  report["faults"] = faults_of(results);
  report["distribution"] = distribution_of(results.updates.waits());
  report["timeline"] = timeline_of(results);
  return report;
}

// Invalid UTF-8 is replaced, because the report holds the workload's file name, which may be
// anything.
std::string to_text(const Report& report) {
  return report.dump(1, ' ', false, Report::error_handler_t::replace) + "\n";
}

}  // namespace farlist::floor
