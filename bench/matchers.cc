// Matchers on one book, each a thread with a client that makes one call at a time. Each order takes
// from the other side until it is filled or nothing crosses, and rests what is left. It prints the
// orders a second and the round trips of a take, and checks that no share was lost.
#include <fmt/format.h>

#include <atomic>
#include <random>
#include <thread>
#include <vector>

#include "base/check.h"
#include "base/time.h"
#include "farlist/farlist.h"

namespace farlist {
namespace {

struct Totals {
  std::atomic<uint64_t> orders;
  std::atomic<int64_t> resting;  // Shares.
  std::atomic<uint64_t> fills;
  std::atomic<uint64_t> round_trips_of_fills;
};

// `sides` are the bids, whose prices are negated, and the asks.
Task<> match(AsyncClient& client, std::array<List, 2> sides, uint64_t orders, Totals& totals) {
  for (uint64_t order = totals.orders++; order < orders; order = totals.orders++) {
    std::minstd_rand random(order * 0x9e3779b97f4a7c15 >> 33);
    const size_t side = random() % 2;
    const int64_t price = static_cast<int64_t>(995 + random() % 11) * (side == 0 ? -1 : 1);
    uint64_t left = 1 + random() % 100;
    while (left != 0) {
      Cost cost;
      const Result<Taken> taken = co_await client.take(sides[1 - side], -price, left, {}, &cost);
      FARLIST_CHECK(taken || taken.error() == Error::kAbsent);
      if (!taken) break;
      left -= taken->quantity;
      totals.resting -= static_cast<int64_t>(taken->quantity);
      ++totals.fills;
      totals.round_trips_of_fills += cost.round_trips;
    }
    if (left == 0) continue;
    const Result<Handle> rested = co_await client.insert(sides[side], {price, order, order}, left);
    FARLIST_CHECK(rested.has_value());
    totals.resting += static_cast<int64_t>(left);
  }
}

void run(const std::string& cluster, const std::string& book, size_t matchers, uint64_t orders) {
  Client owner = Client::connect(cluster).value();
  const std::array sides{owner.create(book + ".bids").value(),
                         owner.create(book + ".asks").value()};
  std::vector<AsyncClient> clients;
  while (clients.size() < matchers) clients.push_back(AsyncClient::connect(cluster).value());
  Totals totals{};
  const Nanos began = monotonic_now();
  {
    std::vector<std::jthread> threads;
    for (AsyncClient& client : clients) {
      threads.emplace_back([&] { client.run(match(client, sides, orders, totals)); });
    }
  }
  const double took_s = (monotonic_now() - began) / 1e9;
  for (const List side : sides) {
    for (const Result<Entry>& entry : owner.walk(side)) {
      totals.resting -= static_cast<int64_t>(entry.value().value);
    }
  }
  FARLIST_CHECK(totals.resting == 0);
  fmt::print("{:.0f} orders/s, {:.2f} fills an order, {:.2f} round trips a fill\n", orders / took_s,
             1.0 * totals.fills / orders, 1.0 * totals.round_trips_of_fills / totals.fills);
}

}  // namespace
}  // namespace farlist

int main(int argc, char** argv) {
  if (argc != 5) {
    fmt::print(stderr, "usage: matchers CLUSTER NEW_BOOK MATCHERS ORDERS\n");
    return 2;
  }
  farlist::run(argv[1], argv[2], std::stoul(argv[3]), std::stoul(argv[4]));
}
