// The wind tunnel: a floor's gateways, checkers and janitors in one process and in virtual time.
// The same arguments always give the same figures.
#include <CLI/CLI.hpp>
#include <cmath>
#include <deque>

#include <fmt/format.h>

#include "farlist/huge_pages.h"
#include "tunnel/checker.h"
#include "tunnel/gateway.h"

namespace farlist::tunnel {
namespace {

constexpr size_t kCreatedAtOnce = 32;
// The lists are loaded over a fast network, which then slows down over this time.
constexpr Nanos kSlowingDown = 2 * kSecond;

struct Options {
  Weather weather;
  double ramp_s = 0;
  bool stale_routes = false;
  bool traces = false;
};

void scale_checkers(floor::Workload& workload, double share) {
  workload.checkers.count = std::lround(workload.checkers.count * share);
  workload.checkers.rate *= share;
}

// What some of the floor's machines do: every list, with less traffic on each.
void keep_share(floor::Workload& workload, double share) {
  workload.gateways.count = std::lround(workload.gateways.count * share);
  workload.gateways.rate *= share;
  scale_checkers(workload, share);
}

// What all gateways do to the busiest lists: one, or both sides of some instruments.
void keep_busiest(floor::Workload& workload, uint32_t lists) {
  const floor::Market whole(workload);
  workload.books.sides = std::min(workload.books.sides, lists);
  workload.books.instruments = std::min(workload.books.instruments, lists / workload.books.sides);
  double share = 0;
  for (uint32_t rank = 0; rank < workload.books.instruments; ++rank) {
    share += whole.share_of_rank(rank) * workload.books.sides;
  }
  workload.gateways.rate *= share;
  scale_checkers(workload, share);
}

// Only this and `found` go behind AsyncClient, for what `connect` and `farlist init` would do.
Task<> join(Process& process, bool as_janitor) {
  const Result<void> joined = co_await process.client->engine().join();
  FARLIST_CHECK(joined);
  if (as_janitor) process.client->engine().become_janitor();
}

Task<> create(Floor& floor, Process& founder, floor::BookId book) {
  const std::string name = floor.market.name(book);
  const Result<List> list = co_await founder.client->create(name);
  floor.cluster.lists[book] = list.value();
}

Task<> found(Process& founder) {
  const Result<void> ready = co_await founder.client->engine().bootstrap();
  FARLIST_CHECK(ready);
  founder.client->engine().become_janitor();
}

Task<> create_lists(Floor& floor, Process& founder) {
  floor.cluster.lists.resize(floor.market.books());
  const auto job = [&](size_t book) { return create(floor, founder, book); };
  co_await for_each(*founder.client, floor.market.books(), kCreatedAtOnce, job);
  // A new cluster's janitors move some homes, to even out the nodes.
  for (std::vector<Placement> before; before != floor.cluster.placements;) {
    before = floor.cluster.placements;
    co_await founder.client->sleep(std::chrono::seconds(5));
  }
}

// So that it has measured the network when trading begins.
Task<> ping_until_start(Floor& floor, Process& process) {
  while (floor.now() < floor.start) std::ignore = co_await process.client->ping();
}

Task<> count_down(Task<> task, size_t& left) {
  co_await task;
  --left;
}

// Runs the world until each process has done its `job`.
void run_all(Floor& floor, auto& processes, auto job) {
  size_t left = processes.size();
  for (auto& process : processes) process.client->spawn(count_down(job(process), left));
  while (left != 0) floor.network.tick();
}

void connect_all(Floor& floor, auto& processes, bool as_janitors = false) {
  for (Process& process : processes) floor.network.connect(process);
  run_all(floor, processes, [&](Process& process) { return join(process, as_janitors); });
}

// Prints a line for each second, and gives their sum.
Tally run_for(Floor& floor, std::string_view label, double seconds) {
  Tally sum;
  const Nanos end = floor.now() + floor::from_seconds(seconds);
  for (int second = 1; floor.now() < end; ++second) {
    const Nanos until = std::min(end, floor.now() + kSecond);
    while (floor.now() < until) floor.network.tick();
    print_second(fmt::format("{} {}", label, second), floor.tally);
    sum.merge(std::exchange(floor.tally, {}));
  }
  return sum;
}

[[noreturn]] void blow(const floor::Workload& workload, const Options& options) {
  fmt::print("{} lists on {} nodes; {} gateways, {:.0f} updates/s; {} checkers, {:.0f} entries/s\n",
             workload.books.instruments * workload.books.sides, workload.cluster.nodes,
             workload.gateways.count, workload.gateways.rate, workload.checkers.count,
             workload.checkers.rate);
  Floor floor(workload);
  floor.ramp = floor::from_seconds(options.ramp_s);
  std::deque<Process> founders(1);
  connect_all(floor, founders);
  run_all(floor, founders, found);

  std::deque<Process> janitors(1);  // The founder is one too.
  std::deque<Gateway> gateways;
  std::deque<Checker> checkers;
  for (uint32_t i = 0; i < workload.gateways.count; ++i) gateways.emplace_back(floor, i);
  for (uint32_t i = 0; i < workload.checkers.count; ++i) checkers.emplace_back(floor, i);
  if (options.stale_routes) connect_all(floor, checkers);
  run_all(floor, founders, [&](Process& founder) { return create_lists(floor, founder); });
  connect_all(floor, janitors, true);
  connect_all(floor, gateways);
  if (!options.stale_routes) connect_all(floor, checkers);
  run_all(floor, gateways, [](Gateway& gateway) { return gateway.load_books(); });
  run_all(floor, gateways, [](Gateway& gateway) { return gateway.warm_caches(); });
  const Nanos loaded = floor.now();
  floor.start = loaded + kSlowingDown + floor::from_seconds(workload.rest_seconds);
  for (Process& gateway : gateways) gateway.client->spawn(ping_until_start(floor, gateway));
  for (Process& checker : checkers) checker.client->spawn(ping_until_start(floor, checker));
  for (; floor.now() <= floor.start; floor.network.tick()) {
    floor.network.weather = options.weather;
    const double share = std::min(1.0, static_cast<double>(floor.now() - loaded) / kSlowingDown);
    floor.network.weather.round_trip_ms *= share;
    floor.network.weather.slow_ms *= share;
  }

  for (Checker& checker : checkers) checker.client->spawn(checker.run());
  if (options.traces) floor.network.tracer.emplace();
  run_for(floor, "warm-up", workload.warmup_seconds);
  if (options.traces) floor.network.tracer->clear();
  Traffic of_gateways;
  Traffic of_checkers;
  const auto add_traffic = [&](int64_t sign) {
    for (const Gateway& gateway : gateways) of_gateways.add(gateway.client->stats(), sign);
    for (const Checker& checker : checkers) of_checkers.add(checker.client->stats(), sign);
  };
  add_traffic(-1);
  const Tally tally = run_for(floor, "second", workload.seconds);
  add_traffic(1);
  if (options.traces) floor.network.tracer->print(tally.all_updates().waits.count);
  print_summary(tally, of_gateways, of_checkers, workload.seconds);
  fmt::print("{} wrong answers\n", floor.ledger.wrong_answers);
  // The clients are not destroyed, since their calls are still open.
  std::exit(floor.ledger.wrong_answers == 0 ? 0 : 1);
}

}  // namespace
}  // namespace farlist::tunnel

int main(int argc, char** argv) {
  using namespace farlist;
  std::string path;
  std::vector<std::string> keys;
  uint32_t lists = 0;
  double share = 1;
  tunnel::Options options;
  tunnel::Weather& weather = options.weather;
  CLI::App app("Runs a floor over a modelled network, in one process and in virtual time.");
  app.option_defaults()->always_capture_default();
  app.add_option("workload", path)->required();
  app.add_option("keys", keys, "Changes to the whole workload, as KEY=VALUE");
  app.add_option("--busiest", lists, "Keep only so many lists, at their true rates; 0 keeps all");
  app.add_option("--share", share, "Keep this share of the processes and of the rates")
      ->check(CLI::PositiveNumber);
  app.add_option("--round-trip-ms", weather.round_trip_ms, "The mean for one message")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--jitter", weather.jitter, "The share of that which is random")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--node-mb-s", weather.node_mb_s, "What one node can carry; 0 is no limit")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--slow-machines", weather.slow_machines, "So many machines answer late");
  app.add_option("--slow-ms", weather.slow_ms, "What they add to the mean of a round trip");
  app.add_option("--ramp-s", options.ramp_s, "Let the rate rise from nothing over so many seconds");
  app.add_flag("--stale-routes", options.stale_routes,
               "Let the checkers join before the janitors have evened out the homes");
  app.add_flag("--trace", options.traces, "Also say where the round trips go");
  CLI11_PARSE(app, argc, argv);

  // As on separate machines, but with less memory.
  keys.insert(keys.begin(), {"cluster.nodes=64", "cluster.memory_mib=64", "gateways.in_flight=2048",
                             "rest_seconds=2", "seconds=5"});
  auto workload = floor::load_workload(path, keys);
  if (workload) tunnel::keep_share(*workload, share);
  if (!workload || workload->gateways.rate == 0 || workload->gateways.count == 0) {
    fmt::print(stderr, "wind_tunnel: {}\n",
               workload ? "the workload needs gateways with a rate" : workload.error());
    return 2;
  }
  if (lists != 0) tunnel::keep_busiest(*workload, lists);
  prefer_huge_pages();
  tunnel::blow(*workload, options);
}
