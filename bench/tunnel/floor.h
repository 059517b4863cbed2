// What all processes in the wind tunnel share.
#pragma once

#include "tunnel/ledger.h"
#include "tunnel/network.h"
#include "tunnel/tally.h"

namespace farlist::tunnel {

struct Floor {
  explicit Floor(const floor::Workload& workload)
      : market(workload), cluster(market), network(cluster, workload.seed), ledger(market) {}

  Nanos now() const { return network.now(); }

  floor::Market market;
  meter::Cluster cluster;
  Network network;
  Ledger ledger;
  Tally tally;                  // Of the present second.
  Nanos start = floor::kNever;  // Of trading.
  Nanos ramp = 0;               // How long the rate takes to rise.
};

template <typename Job>
Task<> work(size_t& next, size_t end, Job& job, size_t& workers) {
  while (next < end) {
    const size_t number = next++;
    co_await job(number);
  }
  --workers;
}

// Awaits `job` of each number below `end`, with so many workers side by side.
template <typename Job>
Task<> for_each(AsyncClient& client, size_t end, size_t workers, Job job) {
  size_t next = 0;
  for (size_t i = workers; i != 0; --i) client.spawn(work(next, end, job, workers));
  while (workers != 0) co_await client.sleep(std::chrono::milliseconds(10));
}

}  // namespace farlist::tunnel
