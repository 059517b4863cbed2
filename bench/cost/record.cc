#include <cstdlib>
#include <map>

#include "cost/gateway.h"
#include "cost/meter.h"
#include "cost/tape.h"
#include "cost/world.h"

namespace farlist::meter {
namespace {

constexpr double kSecondsToWarmTheCache = 0.02;
constexpr uint32_t kMostGatewaysWithOwnCores = 32;

Task<> bootstrap(Client& janitor, const floor::Market& market, Cluster& cluster) {
  Engine& engine = janitor.client->engine();
  Result<void> ready = co_await engine.join();
  if (ready) ready = co_await engine.bootstrap();
  FARLIST_CHECK(ready);
  engine.become_janitor();
  for (floor::BookId book = 0; book < market.books(); ++book) {
    const std::string name = market.name(book);
    const Result<List> list = co_await janitor.client->create(name);
    cluster.lists.push_back(list.value());
  }
  janitor.done = kLoad;
}

// What the gateways have done since they began.
std::map<std::string_view, uint64_t> totals_of(const std::deque<Gateway>& gateways, size_t count) {
  std::map<std::string_view, uint64_t> totals;
  for (size_t i = 0; i < count; ++i) {
    const Tally& tally = gateways[i].tally;
    const Stats& stats = gateways[i].client->stats();
    totals["inserts"] += tally.inserts;
    totals["other_calls"] += tally.others;
    totals["errors"] += tally.errors;
    totals["round_trips"] += stats.round_trips;
    totals["round_trips_of_inserts"] += tally.of_inserts.round_trips;
    totals["round_trips_of_other_calls"] += tally.of_others.round_trips;
    totals["lost_cases"] += stats.failed_cas;
    totals["hops"] += stats.hops;
    totals["messages"] += stats.messages;
    totals["verbs"] += stats.verbs;
    totals["bytes"] += stats.bytes;
    totals["bytes_sent"] += gateways[i].port->sent;
  }
  return totals;
}

}  // namespace

void record(const floor::Market& market, std::span<std::FILE* const> tapes) {
  Cluster cluster(market);
  World world(cluster, market.gateway_processes() > kMostGatewaysWithOwnCores);
  Client janitor(cluster, 1);
  world.add(janitor, nullptr);
  janitor.client->spawn(bootstrap(janitor, market, cluster));
  world.run_until(kLoad, [&] { return janitor.done == kLoad; });
  for (std::FILE* const tape : tapes) {
    write_to_tape<Placement>(tape, cluster.placements);
    write_to_tape<List>(tape, cluster.lists);
  }

  std::deque<Gateway> gateways;
  for (uint32_t i = 0; i < market.gateway_processes(); ++i) {
    world.add(gateways.emplace_back(cluster, market, i), i < tapes.size() ? tapes[i] : nullptr);
  }
  for (const Phase phase : {kLoad, kLookUp}) {
    const auto is_done = [&](const Gateway& gateway) { return gateway.done == phase; };
    world.run_until(phase, [&] { return std::ranges::all_of(gateways, is_done); });
  }
  const auto run_for = [&](Phase phase, double seconds) {
    const Nanos until = world.now + floor::from_seconds(seconds);
    world.run_until(phase, [&] { return world.now >= until; });
  };
  run_for(kWarm, market.workload().warmup_seconds);
  run_for(kWarmCache, kSecondsToWarmTheCache);
  const auto before = totals_of(gateways, tapes.size());
  world.chains = 0;
  run_for(kMeasure, market.workload().seconds);

  // In place of a time, the last turn has the bytes that a faithful replay will have sent.
  for (size_t i = 0; i < tapes.size(); ++i) {
    write_to_tape<uint64_t>(tapes[i], Words{gateways[i].port->sent, kEnd});
  }
  for (const auto& [name, total] : totals_of(gateways, tapes.size())) {
    print(name, total - before.at(name));
  }
  print("chains", world.chains);
  std::exit(0);  // The clients are not destroyed, since their calls are still open.
}

}  // namespace farlist::meter
