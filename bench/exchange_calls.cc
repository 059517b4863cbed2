// The C++ and C side of exchange_calls.py. It makes one call at a time, and prints the seconds that
// each took, and from C++ also its round trips and bytes.
#include <fmt/format.h>

#include "base/check.h"
#include "base/time.h"
#include "farlist/c.h"
#include "farlist/farlist.h"

namespace farlist {
namespace {

struct Job {
  std::string cluster;
  std::string call;
  uint64_t calls = 0;
  uint64_t number = 0;  // The id of its posts, its token, its levels, or the orders of a sweep.
};

// The same keys as in exchange_calls.py.
Key key_of(const Job& job, uint64_t call) {
  return {-static_cast<int64_t>(call * 7919 % 1000), call, job.number};
}

void from_cxx(const Job& job) {
  AsyncClient client = AsyncClient::connect(job.cluster).value();
  const List bids = client.run(client.open("bids")).value();
  const List asks = client.run(client.open("asks")).value();
  const List fills = client.run(client.open("fills")).value();
  FARLIST_CHECK(client.run(client.changed(0)).has_value());
  const Stats before = client.stats();
  Cost cost;
  const Nanos began = monotonic_now();
  for (uint64_t call = 0; call < job.calls; ++call) {
    if (job.call == "post") {
      const Entry entry{key_of(job, call), 100};
      FARLIST_CHECK(client.run(client.post(bids, entry, asks, -entry.key.price, &cost))->done);
    } else if (job.call == "look") {
      FARLIST_CHECK(client.run(client.look(std::array{bids, asks}, job.number, &cost)).has_value());
    } else if (job.call == "sweep") {
      std::vector<Taken> taken;
      const SweepTerms terms{
          .limit_price = INT64_MAX, .quantity = 100 * job.number, .into = Into{fills, call}};
      FARLIST_CHECK(client.run(client.sweep(asks, terms, taken, &cost)) &&
                    taken.size() == job.number);
    } else {
      FARLIST_CHECK(client.run(client.changed(job.number)).has_value());
    }
  }
  const double took_s = (monotonic_now() - began) / 1e9;
  const double round_trips =
      job.call != "changed" ? cost.round_trips : client.stats().round_trips - before.round_trips;
  fmt::print("{} {} {}\n", took_s / job.calls, round_trips / job.calls,
             (client.stats().bytes - before.bytes) / job.calls);
  client.run(client.settle());
}

void from_c(const Job& job) {
  farlist_client* const client = farlist_connect(job.cluster.c_str(), nullptr, nullptr, 0);
  FARLIST_CHECK(client != nullptr);
  const auto call = [client](const farlist_request& request) {
    farlist_reply reply;
    FARLIST_CHECK(farlist_call(client, &request, &reply) == FARLIST_OK);
    return reply.list;
  };
  const uint64_t bids = call({.call = FARLIST_OPEN, .name = "bids"});
  const uint64_t asks = call({.call = FARLIST_OPEN, .name = "asks"});
  const uint64_t fills = call({.call = FARLIST_OPEN, .name = "fills"});
  const std::array<farlist_request, 2> sides{{{.list = bids}, {.list = asks}}};
  call({.call = FARLIST_CHANGED});
  const Nanos began = monotonic_now();
  for (uint64_t i = 0; i < job.calls; ++i) {
    const Key key = key_of(job, i);
    const farlist_request post{.call = FARLIST_POST,
                               .list = bids,
                               .key = {key.price, key.time, key.id},
                               .value = 100,
                               .high = -key.price,
                               .other = asks};
    if (job.call == "post") {
      call(post);
    } else if (job.call == "look") {
      call({.call = FARLIST_LOOK,
            .limit = job.number,
            .step_count = sides.size(),
            .steps = sides.data()});
    } else if (job.call == "sweep") {
      call({.call = FARLIST_SWEEP,
            .list = asks,
            .key = {.price = INT64_MAX},
            .value = 100 * job.number,
            .new_time = i,
            .other = fills});
    } else {
      call({.call = FARLIST_CHANGED, .value = job.number});
    }
  }
  fmt::print("{}\n", (monotonic_now() - began) / 1e9 / job.calls);
  farlist_close(client);
}

}  // namespace
}  // namespace farlist

int main(int argc, char** argv) {
  if (argc != 6) {
    fmt::print(stderr,
               "usage: exchange_calls CLUSTER cxx|c post|changed|look|sweep CALLS NUMBER\n");
    return 2;
  }
  const farlist::Job job{argv[1], argv[3], std::stoul(argv[4]), std::stoul(argv[5])};
  (std::string_view(argv[2]) == "c" ? farlist::from_c : farlist::from_cxx)(job);
}
