// Gateways on a slow link enter orders at one price, whether or not their earlier ones have been
// answered, and cancel each at once. Their calls are too many for the history.
#include "sim/story.h"

namespace farlist::sim {
namespace {

class Gateways {
 public:
  Gateways() {
    Process& janitor = story_.new_client().process();
    janitor.engine().become_janitor();
    story_.run_until([&] { return janitor.stats().eras_advanced != 0; });
    Caller& maker = story_.new_client();
    list_ = story_.run(maker, maker.process().client().create("asks")).value();
    for (Process*& gateway : gateways_) {
      gateway = &story_.new_client({.latency = kRoundTrip / 2, .between_machines = true}).process();
      gateway->is_steady = true;
      gateway->engine().memory().batcher().rtt().expect(kRoundTrip);
    }
  }

  // Gives how many inserts have failed meanwhile.
  int64_t trade(Nanos time) {
    failed_ = 0;
    for (const Nanos end = now() + time; now() < end;) {
      story_.world().timeline().run_for(std::max<Nanos>(0, due_ - now()));
      Process* const gateway = gateways_[random_.below(gateways_.size())];
      gateway->spawn(enter_order(gateway->client()));
      due_ += static_cast<Nanos>(random_.below(2 * kSecond / kOrdersInASecond));
    }
    return failed_;
  }

  // The orders that fall due meanwhile are all entered afterwards.
  void stall(Nanos time) {
    for (Process* const gateway : gateways_) gateway->pause();
    story_.world().timeline().run_for(time);
    for (Process* const gateway : gateways_) gateway->resume();
  }

  void finish() {
    story_.run_until([this] { return open_ == 0; });
  }

 private:
  static constexpr Nanos kRoundTrip = 10 * kMillisecond;
  static constexpr int64_t kOrdersInASecond = 2000;

  Nanos now() { return story_.world().timeline().now(); }

  Task<> enter_order(AsyncClient& client) {
    const Key key{100, static_cast<uint64_t>(now()), ++orders_};
    ++open_;
    const Result<Handle> order = co_await client.insert(list_, key, 1);
    failed_ += static_cast<int64_t>(!order);
    if (order) std::ignore = co_await client.cancel(*order);
    --open_;
  }

  std::array<Process*, 4> gateways_{};
  Story story_{{}, {.slots_per_home = 8000, .pages_per_home = 250, .fans_per_home = 200}};
  Random random_{1};
  List list_;
  Nanos due_ = now();
  uint64_t orders_ = 0;
  int64_t open_ = 0;
  int64_t failed_ = 0;
};

TEST(Storm, DISABLED_BacklogOfAStallIsServed) {
  Gateways gateways;
  gateways.trade(2 * kSecond);
  gateways.stall(kSecond);
  const int64_t failed = gateways.trade(3 * kSecond);
  gateways.finish();
  EXPECT_EQ(failed, 0) << "inserts have failed";
}

}  // namespace
}  // namespace farlist::sim
