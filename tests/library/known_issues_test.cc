// A known issue that takes a real clock: in a simulated one, no poll can last for a while.
#include <thread>

#include "base/time.h"
#include "cluster_test.h"
#include "farlist/client.h"

namespace farlist {
namespace {

Key now_at_one_price(uint64_t id) { return {100, static_cast<uint64_t>(monotonic_now()), id}; }

using LoopOnATimer = ClusterTest;

// With a tick of 50 microseconds, or of 20 ms, the insert succeeds.
TEST_F(LoopOnATimer, DISABLED_InsertsBesideABusyRival) {
  start();
  Client rival = Client::connect(folder_, {.deadline = std::chrono::minutes(1)}).value();
  const List list = rival.create("book").value();
  AsyncClient client = AsyncClient::connect(folder_).value();
  const std::jthread quoting([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const Result<Handle> order = rival.insert(list, now_at_one_price(2), 1);
      std::this_thread::sleep_for(std::chrono::microseconds(500));
      if (order) std::ignore = rival.cancel(*order);
    }
  });
  Task<Result<Handle>> insert = client.insert(list, now_at_one_price(1), 1);
  for (insert.start(); !insert.done(); client.poll()) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  EXPECT_TRUE(insert.take().has_value()) << "the insert has failed";
}

}  // namespace
}  // namespace farlist
