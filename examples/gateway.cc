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

// Finds out what became of an update that ended kUnknown. To repeat an insert instead could bring
// back an order that has been filled meanwhile.
Task<Result<void>> resolve(AsyncClient& client, Doubt doubt) {
  // A failover takes far less.
  const auto give_up_at = std::chrono::steady_clock::now() + std::chrono::seconds(10);
  Result<Resolution> told = co_await client.resolve(doubt);
  while (!told && told.error() == Error::kUnavailable &&
         std::chrono::steady_clock::now() < give_up_at) {
    told = co_await client.resolve(doubt);
  }
  if (!told || told->verdict == Resolution::kForgotten) co_return tl::unexpected(Error::kUnknown);
  if (told->verdict == Resolution::kNotDone) co_return tl::unexpected(Error::kUnavailable);
  co_return Result<void>();
}

// Takes its arguments by value or from `main`, since it outlives the statement that starts it.
Task<> trade(AsyncClient& client, List asks, Key key, uint64_t quantity, Tally& tally) {
  ++tally.open;
  Doubt doubt;
  const Result<Handle> order = co_await client.insert(asks, key, quantity, nullptr, &doubt);
  Result<void> outcome = order.map([](const Handle&) {});
  if (!outcome && outcome.error() == Error::kUnknown) outcome = co_await resolve(client, doubt);
  if (outcome && key.id % 2 == 1) {
    const Handle handle = order.value_or(Handle{.list = asks, .key = key});
    co_await client.sleep(std::chrono::milliseconds(1));
    outcome = co_await client.cancel(handle, nullptr, &doubt);
    if (!outcome && outcome.error() == Error::kUnknown) outcome = co_await resolve(client, doubt);
  }
  if (!outcome) {  // Nothing changed, unless it is still kUnknown.
    std::cerr << "order " << key.id << ": " << explain(outcome.error()) << '\n';
    ++tally.failed;
  }
  --tally.open;
}

Result<List> create_or_open(AsyncClient& client, std::string_view name) {
  for (;;) {  // Another client may drop the list between the two calls.
    Result<List> list = client.run(client.create(name));
    if (list || list.error() != Error::kExists) return list;
    list = client.run(client.open(name));
    if (list || list.error() != Error::kNoSuchList) return list;
  }
}

int fail(std::string_view why) {
  std::cerr << why << '\n';
  return 1;
}

int main(int argc, char** argv) {
  if (argc != 2) return fail("usage: gateway CLUSTER");
  auto client = AsyncClient::connect(argv[1]);
  if (!client) return fail(client.error());
  const Result<List> asks = create_or_open(*client, "ACME.asks");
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
