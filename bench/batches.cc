// The C++ and C side of batches.py: re-prices resting orders, one call at a time. It prints the
// seconds that all calls took, and from C++ also the round trips and the bytes of one.
#include <fmt/format.h>

#include <bit>

#include "base/check.h"
#include "base/time.h"
#include "farlist/c.h"
#include "farlist/farlist.h"

namespace farlist {
namespace {

struct Job {
  std::string cluster;
  std::string list;
  std::string way;
  uint64_t orders = 0;  // In the list.
  uint64_t calls = 0;
  uint64_t steps = 0;  // Of each. With one it is a `move`.
};

// The same keys as in batches.py. Moves go round the orders, and each round is a later time.
Key key_before(const Job& job, uint64_t move) {
  return {static_cast<int64_t>(move * 7919 % 1009), move / job.orders, move % job.orders};
}
Key key_after(const Job& job, uint64_t move) { return key_before(job, move + job.orders); }

void from_cxx(const Job& job) {
  AsyncClient client = AsyncClient::connect(job.cluster).value();
  const List list = client.run(client.open(job.list)).value();
  Cost cost;
  const Nanos began = monotonic_now();
  std::vector<BatchStep> steps;
  for (uint64_t move = 0; move < job.calls * job.steps; ++move) {
    const Key from = key_before(job, move);
    const Key to = key_after(job, move);
    if (job.way == "pair") {
      const Removed removed = client.run(client.remove(list, from, std::nullopt, &cost)).value();
      FARLIST_CHECK(client.run(client.insert(list, to, removed.value, &cost)).has_value());
    } else if (job.steps == 1) {
      FARLIST_CHECK(client.run(client.move(list, from, to.price, to.time, &cost)).has_value());
    } else {
      steps.push_back(BatchStep::move(list, from, to.price, to.time));
      if (steps.size() != job.steps) continue;
      FARLIST_CHECK(client.run(client.batch(steps, &cost)).value().done());
      steps.clear();
    }
  }
  const double took_s = (monotonic_now() - began) / 1e9;
  client.run(client.settle());
  fmt::print("{} {} {}\n", took_s, 1.0 * cost.round_trips / job.calls,
             client.stats().bytes / job.calls);
}

void from_c(const Job& job) {
  farlist_client* const client = farlist_connect(job.cluster.c_str(), nullptr, nullptr, 0);
  farlist_request open{.call = FARLIST_OPEN};
  job.list.copy(open.name, sizeof(open.name) - 1);
  farlist_reply opened;
  FARLIST_CHECK(client != nullptr && farlist_call(client, &open, &opened) == FARLIST_OK);

  const Nanos began = monotonic_now();
  std::vector<farlist_request> steps;
  for (uint64_t move = 0; move < job.calls * job.steps; ++move) {
    steps.push_back({.call = FARLIST_MOVE,
                     .list = opened.list,
                     .key = std::bit_cast<farlist_key>(key_before(job, move)),
                     .new_price = key_after(job, move).price,
                     .new_time = key_after(job, move).time});
    if (steps.size() != job.steps) continue;
    const farlist_request batch{.call = FARLIST_BATCH,
                                .step_count = static_cast<uint32_t>(steps.size()),
                                .steps = steps.data()};
    FARLIST_CHECK(farlist_call(client, job.steps == 1 ? steps.data() : &batch, nullptr) ==
                  FARLIST_OK);
    steps.clear();
  }
  fmt::print("{}\n", (monotonic_now() - began) / 1e9);
  farlist_close(client);
}

}  // namespace
}  // namespace farlist

int main(int argc, char** argv) {
  if (argc != 7) {
    fmt::print(stderr, "usage: batches CLUSTER LIST cxx|pair|c ORDERS CALLS STEPS\n");
    return 2;
  }
  const farlist::Job job{
      argv[1], argv[2], argv[3], std::stoul(argv[4]), std::stoul(argv[5]), std::stoul(argv[6])};
  (job.way == "c" ? farlist::from_c : farlist::from_cxx)(job);
}
