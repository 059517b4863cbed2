// Short walks of, and takes from, a busy list whose oldest orders are cancelled, many in each round
// trip.
#include <array>
#include <deque>

#include "sim/story.h"

namespace farlist::sim {
namespace {

constexpr Nanos kRoundTrip = 10 * kMillisecond;

// Gateways enter orders at the end of one price, and cancel each after a while. Their calls are
// too many for the history.
class RestingOrders : public Story {
 public:
  RestingOrders(Nanos between_orders, Nanos life, bool by_strangers = false)
      : Story({}, {.slots_per_home = 8000, .pages_per_home = 250, .fans_per_home = 100}),
        between_orders_(between_orders),
        resting_(life / between_orders / gateways_.size()),
        by_strangers_(by_strangers) {
    Process& janitor = new_distant_client().process();
    janitor.engine().become_janitor();
    run_until([&] { return janitor.stats().eras_advanced != 0; });
    for (Gateway& gateway : gateways_) gateway.process = &new_distant_client().process();
    trade_for(life + kSecond);
  }

  Caller& new_distant_client() {
    Caller& caller = new_client({.latency = kRoundTrip / 2});
    caller.process().is_steady = true;
    caller.process().engine().memory().batcher().rtt().expect(kRoundTrip);
    return caller;
  }

  void trade_for(Nanos time) {
    for (; time > 0; time -= between_orders_) {
      Gateway& gateway = gateways_[random_.next() % gateways_.size()];
      gateway.process->spawn(enter_order(gateway));
      world().timeline().run_for(between_orders_);
    }
  }

 private:
  struct Gateway {
    Process* process = nullptr;
    std::deque<Handle> orders;
  };

  Task<> enter_order(Gateway& gateway) {
    AsyncClient& client = gateway.process->client();
    const Key key{0, static_cast<uint64_t>(world().timeline().now()), ++orders_};
    const Result<Handle> order = co_await client.insert(list(), key, 2);
    if (order) gateway.orders.push_back(*order);
    if (gateway.orders.size() <= resting_) co_return;
    const Handle oldest = gateway.orders.front();
    gateway.orders.pop_front();
    if (by_strangers_) {
      Process& stranger = *gateways_[(&gateway - gateways_.data() + 1) % gateways_.size()].process;
      stranger.spawn(cancel_with_a_doubt(stranger.client(), oldest));
    } else {
      std::ignore = co_await client.cancel(oldest);
    }
  }

  static Task<> cancel_with_a_doubt(AsyncClient& client, Handle order) {
    Doubt doubt;
    std::ignore = co_await client.cancel(order, nullptr, &doubt);
  }

  std::array<Gateway, 4> gateways_;
  Random random_{1};
  Nanos between_orders_;
  size_t resting_;
  bool by_strangers_;
  uint64_t orders_ = 0;
};

struct FirstCalls {
  int open = 0;
  int failed = 0;
};

Task<> ask_for_first(AsyncClient& client, List list, FirstCalls& asked) {
  ++asked.open;
  const Result<Entry> first = co_await client.first(list);
  EXPECT_THAT(answer(first), testing::AnyOf("ok", "unavailable"));
  asked.failed += static_cast<int>(!first);
  --asked.open;
}

// Asks for the first entry three times a second, until a call has failed.
int failures_of_first(Nanos between_orders, int calls) {
  FirstCalls asked;
  RestingOrders flow(between_orders, 4 * kSecond);
  Process& reader = flow.new_distant_client().process();
  for (int i = 0; i < calls && asked.failed == 0; ++i) {
    reader.spawn(ask_for_first(reader.client(), flow.list(), asked));
    flow.trade_for(300 * kMillisecond);
  }
  while (asked.open != 0) flow.trade_for(kRoundTrip);
  return asked.failed;
}

TEST(CancelledFront, FirstSucceedsBesideTwoThousandCancelsASecond) {
  ASSERT_EQ(failures_of_first(10 * kMillisecond, 10), 0);
  EXPECT_EQ(failures_of_first(500 * kMicrosecond, 30), 0) << "calls have failed";
}

Task<> note_answer(Task<Result<Taken>> take, std::vector<std::string_view>& answers) {
  const Result<Taken> taken = co_await take;
  answers.push_back(answer(taken));
}

// Four gateways cancel their own oldest orders or each other's, so many in each round trip. Every
// second take leaves a part of its order.
std::vector<std::string_view> answers_of_takes(int cancels, bool by_strangers, size_t takes) {
  RestingOrders flow(kRoundTrip / cancels, 2 * kSecond, by_strangers);
  Process& matcher = flow.new_distant_client().process();
  std::vector<std::string_view> answers;
  const auto take = [&](uint64_t quantity) {
    return note_answer(matcher.client().take(flow.list(), 0, quantity), answers);
  };
  for (size_t i = 0; i < takes; ++i) {
    matcher.spawn(take(1 + i % 2));
    while (answers.size() == i) flow.trade_for(kRoundTrip);
    flow.trade_for(10 * kRoundTrip);
  }
  return answers;
}

TEST(CancelledFront, TakeSucceedsBesideTheOwnersCancels) {
  EXPECT_THAT(answers_of_takes(2, false, 10), testing::Each("ok"));
  EXPECT_THAT(answers_of_takes(8, false, 10), testing::Each("ok"));
}

TEST(CancelledFront, TakeSucceedsBesideStrangersCancels) {
  EXPECT_THAT(answers_of_takes(2, true, 10), testing::Each("ok"));
  EXPECT_THAT(answers_of_takes(8, true, 10), testing::Each("ok"));
}

// A known issue: now and then the walk through the run at the front takes most of the deadline.
TEST(CancelledFront, DISABLED_TakeSucceedsBesideTwentyCancelsInARoundTrip) {
  EXPECT_THAT(answers_of_takes(20, false, 10), testing::Each("ok")) << "takes have failed";
  EXPECT_THAT(answers_of_takes(20, true, 10), testing::Each("ok")) << "takes have failed";
}

}  // namespace
}  // namespace farlist::sim
