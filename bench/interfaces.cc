// The C++ and C side of interfaces.py: inserts orders into a new list. It prints the seconds that
// all took, and from C++ also the median of one and the processor time.
#include <fmt/format.h>
#include <sys/epoll.h>

#include <algorithm>
#include <bit>

#include "base/check.h"
#include "base/descriptor.h"
#include "base/time.h"
#include "farlist/c.h"
#include "farlist/farlist.h"

namespace farlist {
namespace {

struct Job {
  std::string cluster;
  std::string list;
  std::string way;
  uint64_t orders = 0;
  uint64_t open = 0;
  Nanos pause = 0;  // Before each order.
};

// The same orders as in interfaces.py.
Key key_of(uint64_t order) { return {static_cast<int64_t>(order * 7919 % 1000), order, order}; }

Task<> trade(AsyncClient& client, List list, const Job& job, uint64_t& next,
             std::vector<Nanos>& waits) {
  while (next < job.orders) {
    const Key key = key_of(next++);
    if (job.pause != 0) co_await client.sleep(std::chrono::nanoseconds(job.pause));
    const Nanos began = monotonic_now();
    const Result<Handle> order = co_await client.insert(list, key, 100);
    FARLIST_CHECK(order.has_value());
    waits.push_back(monotonic_now() - began);
  }
}

void from_cxx(const Job& job) {
  AsyncClient client = AsyncClient::connect(job.cluster).value();
  const List list = client.run(client.create(job.list)).value();
  const Descriptor epoll(epoll_create1(0));
  epoll_event event{.events = EPOLLIN};
  if (job.way == "epoll") epoll_ctl(epoll.get(), EPOLL_CTL_ADD, *client.descriptor(), &event);

  uint64_t next = 0;
  std::vector<Nanos> waits;
  const Nanos began = monotonic_now();
  const clock_t used_before = clock();
  for (uint64_t i = 0; i < job.open; ++i) client.spawn(trade(client, list, job, next, waits));
  while (waits.size() < job.orders) {
    if (job.way == "wait") {
      if (!client.poll()) client.wait(std::chrono::seconds(1));
    } else {
      epoll_wait(epoll.get(), &event, 1, job.way == "epoll" ? -1 : 1);
      client.poll();
    }
  }
  const double used_s = static_cast<double>(clock() - used_before) / CLOCKS_PER_SEC;
  const double took_s = (monotonic_now() - began) / 1e9;
  std::ranges::sort(waits);
  fmt::print("{} {} {}\n", took_s, waits[waits.size() / 2] / 1e9, used_s);
  client.run(client.settle());
}

void from_c(const Job& job) {
  farlist_client* const client = farlist_connect(job.cluster.c_str(), nullptr, nullptr, 0);
  farlist_request create{.call = FARLIST_CREATE};
  job.list.copy(create.name, sizeof(create.name) - 1);
  farlist_reply created;
  FARLIST_CHECK(client != nullptr && farlist_call(client, &create, &created) == FARLIST_OK);

  const Nanos began = monotonic_now();
  std::vector<farlist_request> requests;
  for (uint64_t order = 0; order < job.orders; ++order) {
    requests.push_back({.call = FARLIST_INSERT,
                        .list = created.list,
                        .key = std::bit_cast<farlist_key>(key_of(order)),
                        .value = 100});
  }
  std::vector<farlist_reply> replies(job.orders);
  FARLIST_CHECK(farlist_call_many(client, requests.data(), replies.data(), job.orders) == 0);
  fmt::print("{}\n", (monotonic_now() - began) / 1e9);
  farlist_close(client);
}

}  // namespace
}  // namespace farlist

int main(int argc, char** argv) {
  if (argc != 7) {
    fmt::print(stderr, "usage: interfaces CLUSTER LIST wait|epoll|tick|c ORDERS OPEN PAUSE_NS\n");
    return 2;
  }
  const farlist::Job job{
      argv[1], argv[2], argv[3], std::stoul(argv[4]), std::stoul(argv[5]), std::stol(argv[6])};
  (job.way == "c" ? farlist::from_c : farlist::from_cxx)(job);
}
