#include "tunnel/tally.h"

#include <fmt/format.h>

namespace farlist::tunnel {
namespace {

double ratio(auto a, auto b) {
  return b == 0 ? 0 : static_cast<double>(a) / static_cast<double>(b);
}
double millis(uint64_t nanos) { return ratio(nanos, kMillisecond); }

void print_updates(std::string_view name, const Updates& updates, double seconds) {
  const floor::Histogram& trips = updates.round_trips;
  const floor::Histogram& waits = updates.waits;
  fmt::print("{:<9}{:>8.0f}{:>8}{:>8.2f}{:>5}{:>5}{:>6}{:>5}{:>8.0f}{:>6.0f}{:>6.0f}{:>10.2f}\n",
             name, ratio(trips.count, seconds), updates.errors, trips.mean(), trips.quantile(0.5),
             trips.quantile(0.99), trips.quantile(0.999), trips.max, millis(waits.quantile(0.5)),
             millis(waits.quantile(0.99)), millis(waits.max),
             ratio(updates.lost_cases, trips.count));
}

void print_walks(std::string_view name, const Walks& walks, double seconds) {
  fmt::print(
      "{:<9}{:.0f} entries/s, {:.0f} a round trip; {} failed, {} whole, in {:.1f} s "
      "(longest {:.1f}); {:.0f} ms a step\n",
      name, ratio(walks.entries, seconds), ratio(walks.entries, walks.round_trips), walks.errors,
      walks.durations.count, ratio(walks.durations.quantile(0.5), kSecond),
      ratio(walks.durations.max, kSecond), millis(walks.waited) * ratio(1, walks.round_trips));
}

}  // namespace

void Updates::merge(const Updates& other) {
  waits.merge(other.waits);
  round_trips.merge(other.round_trips);
  lost_cases += other.lost_cases;
  errors += other.errors;
}

void Walks::merge(const Walks& other) {
  durations.merge(other.durations);
  entries += other.entries;
  round_trips += other.round_trips;
  waited += other.waited;
  errors += other.errors;
}

void Tally::merge(const Tally& other) {
  for (size_t kind = 0; kind < updates.size(); ++kind) updates[kind].merge(other.updates[kind]);
  walks.merge(other.walks);
  walks_of_busiest.merge(other.walks_of_busiest);
}

Updates Tally::all_updates() const {
  Updates all;
  for (const Updates& kind : updates) all.merge(kind);
  return all;
}

void Traffic::add(const Stats& stats, int64_t sign) {
  messages += sign * static_cast<int64_t>(stats.messages);
  bytes += sign * static_cast<int64_t>(stats.bytes);
  hops += sign * static_cast<int64_t>(stats.hops);
  expired += sign * static_cast<int64_t>(stats.expired);
  refused += sign * static_cast<int64_t>(stats.calls_refused);
  queued_ns += sign * static_cast<int64_t>(stats.queued_ns);
  suspicions += sign * static_cast<int64_t>(stats.suspicions);
}

void print_second(std::string_view label, const Tally& tally) {
  const Updates all = tally.all_updates();
  const floor::Histogram& inserts = tally.updates[kInsert].round_trips;
  fmt::print(
      "{:<10} {} updates, {} errors, p99 {:.0f} ms; inserts {:.2f} round trips (p99 {}); "
      "{} entries, {:.0f} a round trip\n",
      label, all.waits.count, all.errors, millis(all.waits.quantile(0.99)), inserts.mean(),
      inserts.quantile(0.99), tally.walks.entries,
      ratio(tally.walks.entries, tally.walks.round_trips));
  std::fflush(stdout);
}

void print_summary(const Tally& tally, const Traffic& gateways, const Traffic& checkers,
                   double seconds) {
  const Updates all = tally.all_updates();
  fmt::print("\n{:29}round trips{:19}wait, ms\n", "", "");
  fmt::print(
      "         a second  errors    mean  p50  p99 p99.9  max     p50   p99   max  lost CAS\n");
  print_updates("updates", all, seconds);
  for (size_t kind = 0; kind < kNames.size(); ++kind) {
    print_updates(kNames[kind], tally.updates[kind], seconds);
  }
  print_walks("walks", tally.walks, seconds);
  print_walks(" busiest", tally.walks_of_busiest, seconds);
  fmt::print(
      "fabric   {:.1f} ms a round trip; {:.1f} messages, {:.0f} bytes and {:.2f} hops an "
      "update; {:.0f} bytes an entry; {} attempts expired, {} suspicions, {} calls refused\n",
      millis(all.waits.sum - gateways.queued_ns) * ratio(1, all.round_trips.sum),
      ratio(gateways.messages, all.waits.count), ratio(gateways.bytes, all.waits.count),
      ratio(gateways.hops, all.waits.count), ratio(checkers.bytes, tally.walks.entries),
      gateways.expired + checkers.expired, gateways.suspicions + checkers.suspicions,
      gateways.refused);
}

}  // namespace farlist::tunnel
