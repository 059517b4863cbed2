#include <map>

#include <fmt/format.h>

#include "floor/report/report.h"

namespace farlist::floor {
namespace {

// Three significant digits and a suffix, such as 1.25M.
std::string count(double value) {
  if (value >= 999.5e6) return fmt::format("{:.3g}G", value / 1e9);
  if (value >= 999.5e3) return fmt::format("{:.3g}M", value / 1e6);
  if (value >= 9999.5) return fmt::format("{:.3g}k", value / 1e3);
  return fmt::format("{:.0f}", value);
}

std::string wait(double micros) {
  if (micros >= 999.5e3) return fmt::format("{:.3g} s", micros / 1e6);
  if (micros >= 999.5) return fmt::format("{:.3g} ms", micros / 1e3);
  return fmt::format("{:.3g} µs", micros);
}

double number(const Report& value) { return value.get<double>(); }

std::string line(std::string_view label, const std::string& text) {
  return fmt::format("  {:<9} {}\n", label, text);
}

// A line for each phase that had any.
std::string failures(const Report& report) {
  constexpr std::array<std::string_view, kPhaseNames.size()> kWhen = {
      "while the lists were filled", "in the warm-up", "in the measured seconds"};
  std::string text;
  for (size_t phase = 0; phase < kPhaseNames.size(); ++phase) {
    const Report& failed = report["failures"][std::string(kPhaseNames.at(phase))];
    std::vector<std::string> kinds;
    for (const std::string_view name : kUpdateNames) {
      const Report& of_kind = failed[std::string(name)];
      if (of_kind != 0) kinds.push_back(fmt::format("{} {}", count(of_kind), name));
    }
    if (kinds.empty()) continue;
    text +=
        line(text.empty() ? "failed" : "", fmt::format("{} {}: {}", count(failed["updates"]),
                                                       kWhen.at(phase), fmt::join(kinds, ", ")));
  }
  return text;
}

std::string figures(const Report& report) {
  const Report& updates = report["updates"];
  std::string text =
      line("updates", fmt::format("{}/s acknowledged of {}/s offered, {} errors",
                                  count(updates["acked_per_s"]), count(updates["offered_per_s"]),
                                  count(updates["errors"])));
  text += failures(report);
  text += line("waits",
               fmt::format("median {}, p99 {}, p99.9 {}, longest {}; {:.2f} round trips (p99 {})",
                           wait(updates["p50_us"]), wait(updates["p99_us"]),
                           wait(updates["p999_us"]), wait(updates["max_us"]),
                           number(updates["round_trips_mean"]), count(updates["round_trips_p99"])));
  for (const std::string_view name : kUpdateNames) {
    const Report& kind = report[std::string(name)];
    if (kind["count"] == 0) continue;
    text += line(
        name,
        fmt::format("median {}, p99 {}; {:.2f} round trips (p99 {}), {:.2f} failed CASes",
                    wait(kind["p50_us"]), wait(kind["p99_us"]), number(kind["round_trips_mean"]),
                    count(kind["round_trips_p99"]), number(kind["failed_cas_mean"])));
  }
  if (const Report& walks = report["walks"]; report["processes"]["checkers"] != 0) {
    text += line("walks",
                 fmt::format("{} entries/s, {} a round trip, {:.0f} bytes each; p99 {}, {} errors",
                             count(walks["entries_per_s"]), count(walks["entries_per_round_trip"]),
                             number(walks["bytes_per_entry"]), wait(walks["p99_us"]),
                             count(walks["errors"])));
    if (walks["in_flight"] != 1) {
      text += line("", fmt::format("each checker has {} open", count(walks["in_flight"])));
    }
  }
  const Report& fabric = report["fabric"];
  const std::string idle =
      report["hosts"].empty() ? "" : wait(fabric["round_trip_us"]) + " when idle, ";
  text += line("fabric", fmt::format("a round trip takes {}{} under load", idle,
                                     wait(fabric["loaded_round_trip_us"])));
  text +=
      line("", fmt::format("{:.1f} messages, {:.0f} verbs and {:.0f} bytes an update",
                           number(fabric["messages_per_update"]),
                           number(fabric["verbs_per_update"]), number(fabric["bytes_per_update"])));
  if (const Report& memory = report["memory"]; memory["slots"] != 0) {
    text += line("memory", fmt::format("{} slots; at most {} awaited reuse, {} leaked",
                                       count(memory["slots"]), count(memory["awaiting_reuse_peak"]),
                                       count(memory["leaked_slots"])));
  }
  return text;
}

// Describes the updates that fell due between just before a fault and a second after its start.
std::string effect_of_fault(const Report& report, double at_s) {
  constexpr double kBefore = 0.1;
  constexpr double kAfter = 1;
  double longest = 0;
  double errors = 0;
  double ends_s = report["seconds"];
  for (auto row = report["timeline"].rbegin(); row != report["timeline"].rend(); ++row) {
    const double begins_s = (*row)["at_s"];
    if (begins_s < at_s + kAfter && ends_s > at_s - kBefore) {
      longest = std::max(longest, number((*row)["max_us"]));
      errors += number((*row)["errors"]);
    }
    ends_s = begins_s;
  }
  if (errors > 0) return fmt::format("In the next second {} updates failed.", count(errors));
  return fmt::format("In the next second nobody else waited over {}.", wait(longest));
}

std::string faults(const Report& report) {
  constexpr size_t kMaxLines = 8;
  const std::map<std::string, std::string> verbs = {
      {"pause", "paused"}, {"kill", "killed"}, {"partition", "cut off"}};
  const Report& all = report["faults"];
  std::string text;
  for (size_t i = 0; i < std::min(all.size(), kMaxLines); ++i) {
    const Report& fault = all[i];
    const double at_s = fault["at_s"];
    const std::string span =
        fault["until_s"].is_null() ? "good" : wait((number(fault["until_s"]) - at_s) * 1e6);
    text +=
        fmt::format("At {:.1f} s {} was {} for {}. {}\n", at_s, fault["target"].get<std::string>(),
                    verbs.at(fault["kind"]), span, effect_of_fault(report, at_s));
  }
  if (const Report& unread = report["check"]["unread_lists"]; unread != 0) {
    text += fmt::format("{} lists could not be read to their end afterwards.\n", count(unread));
  }
  if (all.size() > kMaxLines) {
    text += fmt::format("{} more faults followed.\n", all.size() - kMaxLines);
  }
  return text;
}

std::string describe_check(const Report& check) {
  if (check["violations"] != 0) {
    std::string text = fmt::format("WRONG ANSWERS: {}. Among them:\n", count(check["violations"]));
    for (const Report& example : check["examples"]) {
      text += "  " + example.get<std::string>() + "\n";
    }
    if (!check["last_words"].empty()) {
      const Report& first = check["last_words"].front();
      text += fmt::format("The last words of {}:\n{}", first["process"].get<std::string>(),
                          first["words"].get<std::string>());
    }
    return text;
  }
  if (check["final_lists"] == 0 && check["operations"] == 0) return "";
  std::string text = fmt::format(
      "No wrong answer: {} lists ended with just the orders that they should, {} walks were in "
      "order,\nand {} operations and {} walks of {} sampled lists agree with their history.\n",
      count(check["final_lists"]), count(check["walks"]), count(check["operations"]),
      count(check["walks_against_history"]), count(check["history_lists"]));
  if (check["spot_checks"] != 0) {
    text += fmt::format("{} new orders were looked for at once.\n", count(check["spot_checks"]));
  }
  if (check["history_was_cut"]) {
    text += fmt::format("There was room for only its first {:.1f} s.\n",
                        number(check["history_seconds"]));
  }
  if (check["clock_error_us"] != 0) {
    text += fmt::format("That allows for clocks {} apart.\n", wait(check["clock_error_us"]));
  }
  return text;
}

}  // namespace

std::string summarize(const Report& report) {
  const Report& processes = report["processes"];
  return fmt::format("{}: {} nodes on {}, {} gateways, {} checkers, {:.3g} s\n{}{}{}",
                     report["workload"].get<std::string>(), count(processes["nodes"]),
                     report["fabric"]["transport"].get<std::string>(), count(processes["gateways"]),
                     count(processes["checkers"]), number(report["seconds"]), figures(report),
                     faults(report), describe_check(report["check"]));
}

}  // namespace farlist::floor
