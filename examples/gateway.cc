// A gateway with an event loop of its own. It enters 1,000 orders on the list ACME.asks, 64 at a
// time, and cancels every other one.
#include <chrono>
#include <iostream>

#include <farlist/farlist.h>

using namespace farlist;

struct Tally {
  int open = 0;
  int failed = 0;
};

// Takes its arguments by value or from `main`, since it outlives the statement that starts it.
Task<> trade(AsyncClient& client, List asks, Key key, uint64_t quantity, Tally& tally) {
  ++tally.open;
  const Result<Handle> order = co_await client.insert(asks, key, quantity);
  Result<void> outcome = order.map([](const Handle&) {});
  if (order && key.id % 2 == 1) {
    co_await client.sleep(std::chrono::milliseconds(1));
    outcome = co_await client.cancel(*order);
  }
  if (!outcome) {  // Nothing changed, unless it is kUnknown. Repeating the call settles that.
    std::cerr << "order " << key.id << ": " << explain(outcome.error()) << '\n';
    ++tally.failed;
  }
  --tally.open;
}

int fail(std::string_view why) {
  std::cerr << why << '\n';
  return 1;
}

int main(int argc, char** argv) {
  if (argc != 2) return fail("usage: gateway CLUSTER");
  auto client = AsyncClient::connect(argv[1]);
  if (!client) return fail(client.error());
  Result<List> asks = client->run(client->create("ACME.asks"));
  if (!asks && asks.error() == Error::kExists) asks = client->run(client->open("ACME.asks"));
  if (!asks) return fail(explain(asks.error()));

  constexpr int kOrders = 1000;
  Tally tally;
  for (int id = 0; id < kOrders || tally.open > 0;) {
    for (; id < kOrders && tally.open < 64; ++id) {  // A real gateway reads its sockets here.
      const uint64_t now = std::chrono::system_clock::now().time_since_epoch().count();
      const Key key = {.price = 995 + id % 10, .time = now, .id = static_cast<uint64_t>(id)};
      client->spawn(trade(*client, *asks, key, 100, tally));
    }
    if (!client->poll()) client->wait(std::chrono::microseconds(100));
  }
  client->run(client->settle());
  std::cout << kOrders << " orders, " << tally.failed << " failed\n";
  return tally.failed == 0 ? 0 : 1;
}
