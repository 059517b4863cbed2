// A risk checker. It walks every list with the blocking client, and prints the exposure of each.
#include <cstdlib>
#include <iostream>

#include <farlist/farlist.h>

using namespace farlist;

struct Exposure {
  uint64_t orders = 0;
  uint64_t notional = 0;
};

Result<Exposure> measure(Client& client, List list) {
  Exposure exposure;
  for (const Result<Entry>& order : client.walk(list)) {
    if (!order) return tl::unexpected(order.error());  // A part of the sum would understate it.
    ++exposure.orders;
    exposure.notional += std::abs(order->key.price) * order->value;  // Bids negate their prices.
  }
  return exposure;
}

int fail(std::string_view why) {
  std::cerr << why << '\n';
  return 1;
}

int main(int argc, char** argv) {
  if (argc != 2) return fail("usage: risk_checker CLUSTER");
  auto client = Client::connect(argv[1]);
  if (!client) return fail(client.error());
  const Result<std::vector<std::string>> names = client->names();
  if (!names) return fail(explain(names.error()));

  for (const std::string& name : *names) {
    const Result<Exposure> exposure =
        client->open(name).and_then([&](List list) { return measure(*client, list); });
    if (!exposure && exposure.error() == Error::kNoSuchList) continue;  // Dropped meanwhile.
    if (!exposure) return fail(explain(exposure.error()));
    std::cout << name << ": " << exposure->orders << " orders worth " << exposure->notional << '\n';
  }
}
