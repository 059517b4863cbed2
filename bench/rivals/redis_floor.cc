// The floor on Valkey or Redis. --cluster names the sockets of each shard: its primary's, then its
// replica's. Gateways and checkers are threads. Faults and the checkers' `depth` are not
// implemented. Nor are replaces: the whole rate goes to inserts and cancels.
#include <sys/prctl.h>

#include <thread>

#include "redis_checker.h"
#include "redis_gateway.h"
#include "rival_main.h"

namespace farlist::bench {
namespace {

using Json = nlohmann::ordered_json;

struct Clients {
  std::deque<RedisGateway> gateways;
  std::deque<RedisChecker> checkers;
};

void load_books(Clients& clients) {
  std::vector<std::jthread> threads;
  for (RedisGateway& gateway : clients.gateways)
    threads.emplace_back([&] { gateway.load_books(); });
}

void run_measured(Clients& clients, const floor::Workload& workload) {
  const floor::Schedule schedule =
      floor::Schedule::of(monotonic_now(), floor::from_seconds(workload.warmup_seconds),
                          floor::from_seconds(workload.seconds));
  std::vector<std::jthread> threads;
  for (uint32_t i = 0; i < workload.gateways.count; ++i) {
    threads.emplace_back([&, i] { clients.gateways[i].trade(schedule); });
  }
  for (RedisChecker& checker : clients.checkers) {
    threads.emplace_back([&] { checker.check(schedule); });
  }
  threads.clear();
}

// The replicas must hold just what was acknowledged.
uint64_t count_violations(const Clients& clients, const Shards& shards) {
  uint64_t acknowledged = 0;
  for (const RedisGateway& gateway : clients.gateways) acknowledged += gateway.balance();
  RedisChecker auditor(shards, 0);
  uint64_t violations = auditor.sum_up() == acknowledged ? 0 : 1;
  violations += auditor.violations();
  for (const RedisChecker& checker : clients.checkers) violations += checker.violations();
  return violations;
}

Json report(const Clients& clients, const Shards& shards) {
  floor::UpdateCounters updates;
  for (const RedisGateway& gateway : clients.gateways) updates.merge(gateway.counters());
  uint64_t entries = 0;
  for (const RedisChecker& checker : clients.checkers) entries += checker.entries();
  const floor::Histogram waits = updates.waits();
  const auto micros = [&](double share) {
    return static_cast<double>(waits.quantile(share)) / kMicrosecond;
  };
  const double seconds = shards.market().workload().seconds;
  return {{"updates",
           {{"acked_per_s", static_cast<double>(updates.acked) / seconds},
            {"errors", updates.errors},
            {"p50_us", micros(0.5)},
            {"p99_us", micros(0.99)},
            {"p999_us", micros(0.999)},
            {"max_us", micros(1)}}},
          {"walks", {{"entries_per_s", static_cast<double>(entries) / seconds}}},
          {"check", {{"violations", count_violations(clients, shards)}}}};
}

Answer<Json> trade(const floor::Workload& workload, const std::vector<std::string>& sockets) {
  if (sockets.size() % 2 != 0) return failure("each primary needs a replica");
  if (!workload.faults.empty() || workload.checkers.depth != 0) {
    return failure("faults and checkers.depth are not implemented for Redis");
  }
  std::vector<Shard> pairs;
  for (size_t i = 0; i < sockets.size(); i += 2) pairs.push_back({sockets[i], sockets[i + 1]});
  floor::Workload without_replaces = workload;
  without_replaces.gateways.replaces = 0;
  const floor::Market market(without_replaces);
  const Shards shards(market, pairs);

  prctl(PR_SET_TIMERSLACK, 1);  // Or each wait for the next order would overshoot by 50 us.
  Clients clients;
  for (uint32_t i = 0; i < market.gateway_processes(); ++i)
    clients.gateways.emplace_back(shards, i);
  for (uint32_t i = 0; i < workload.checkers.count; ++i) clients.checkers.emplace_back(shards, i);
  load_books(clients);
  run_measured(clients, workload);
  return report(clients, shards);
}

}  // namespace
}  // namespace farlist::bench

int main(int argc, char** argv) {
  return farlist::bench::rival_main(argc, argv, farlist::bench::trade);
}
