// Near gateways replace orders as fast as they can, and a distant client must still get answers
// (H6).
#include "sim/story.h"

namespace farlist::sim {
namespace {

struct Scene {
  Nanos round_trip = 0;
  Nanos pause = 0;  // Between two replaces of one order.
  bool has_index = false;
};

std::ostream& operator<<(std::ostream& out, const Scene& scene) {
  return out << scene.round_trip / kMillisecond << "msAway" << scene.pause / kMicrosecond
             << "usApart" << (scene.has_index ? "" : "WithoutAnIndex");
}

// The history knows of no drops, and the replaces are too many for it. They leave each value as it
// is.
class AmendedOrders : public testing::TestWithParam<Scene> {
 protected:
  static constexpr uint64_t kOrders = 20;
  static constexpr std::array<int64_t, 4> kAmended{10, 60, 70, 200};

  AmendedOrders() {
    story_.new_client().process().engine().become_janitor();
    Caller& founder = story_.new_client();
    list_ = story_.run(founder, founder.process().client().create("asks")).value();
    for (int64_t price = 10; price <= 10 * static_cast<int64_t>(kOrders); price += 10) {
      EXPECT_TRUE(story_.run(founder, founder.process().client().insert(list_, at(price), 7)));
    }
    slow_.process().is_steady = true;
    EXPECT_EQ(ask(client_.count(list_)), kOrders);
    for (const int64_t price : kAmended) {
      Process& gateway = story_.new_client().process();
      gateway.is_steady = true;
      gateway.spawn(keep_amending(gateway, list_, price));
    }
    story_.world().timeline().run_for(100 * kMillisecond);
  }

  template <typename T>
  T ask(Task<T> call) {
    return story_.run(slow_, std::move(call));
  }

  Story story_{{}, {.slots_per_home = 12'000, .pages_per_home = GetParam().has_index ? 8U : 0U}};
  Caller& slow_ = story_.new_client({.latency = GetParam().round_trip / 2});
  AsyncClient& client_ = slow_.process().client();
  List list_;

 private:
  static Task<> keep_amending(Process& gateway, List list, int64_t price) {
    for (;;) {
      const Result<Replaced> replaced = co_await gateway.client().replace(list, at(price), 7, 7);
      if (!replaced) co_return;
      co_await gateway.engine().scheduler().sleep(GetParam().pause);
    }
  }
};

TEST_P(AmendedOrders, H6_DistantClientReadsThem) {
  for (const int64_t price : kAmended) {
    EXPECT_EQ(ask(client_.find(list_, at(price))), 7U) << price;
    EXPECT_EQ(answer(ask(client_.find(list_, at(price + 1)))), "absent") << price;
  }
  EXPECT_EQ(ask(client_.count(list_)), kOrders);
  std::vector<Entry> entries;
  EXPECT_EQ(answer(ask(client_.scan(list_, Key::min(), 1, entries))), "ok");
  EXPECT_EQ(answer(ask(client_.range(list_, 65, 85, entries))), "ok");
  EXPECT_THAT(entries, testing::ElementsAre(Entry{at(10), 7}, Entry{at(70), 7}, Entry{at(80), 7}));
}

TEST_P(AmendedOrders, H6_DistantClientDropsTheirList) {
  EXPECT_EQ(answer(ask(client_.drop("asks"))), "ok");
}

INSTANTIATE_TEST_SUITE_P(, AmendedOrders,
                         testing::Values(Scene{4 * kMillisecond, 200 * kMicrosecond, true},
                                         Scene{4 * kMillisecond, kMillisecond, false},
                                         Scene{20 * kMillisecond, 200 * kMicrosecond, true},
                                         Scene{40 * kMillisecond, 2 * kMillisecond, true}),
                         testing::PrintToStringParamName());

// Replaces an order. Now and then it cancels or inserts that one, or the one just behind it.
Task<> churn(Story& story, Caller& gateway, int64_t price, size_t& open) {
  Dice& dice = story.world().timeline().dice();
  std::array<std::optional<uint64_t>, 2> values{price, std::nullopt};
  for (uint64_t value = 1000; value < 2500; ++value) {
    const size_t i = dice.one_in(30) ? 1 : 0;
    const Key key = at(price + static_cast<int64_t>(i));
    const std::optional<uint64_t> old = std::exchange(values[i], value);
    if (!old) {
      co_await gateway.insert(story.list(), key, value);
    } else if (i == 1 || dice.one_in(300)) {
      co_await gateway.cancel(story.list(), key);
      values[i].reset();
    } else {
      co_await gateway.replace(story.list(), key, *old, value);
    }
    co_await gateway.process().engine().scheduler().sleep(2 * kMillisecond);
  }
  --open;
}

// The history judges every answer.
TEST(AmendedValues, H6_DistantClientReadsNoneThatIsOlderThanItsCall) {
  Story story({10, 20, 30}, {.slots_per_home = 2000, .pages_per_home = 8});
  story.new_client().process().engine().become_janitor();
  Caller& slow = story.new_client({.latency = 4 * kMillisecond});
  size_t open = 2;
  for (const int64_t price : {10, 20}) {
    Caller& gateway = story.new_client();
    gateway.process().spawn(churn(story, gateway, price, open));
  }
  while (open != 0) {
    for (const int64_t price : {10, 11, 20, 21}) {
      EXPECT_NE(answer(story.run(slow, slow.find(story.list(), at(price)))), "unavailable");
    }
    EXPECT_EQ(answer(story.run(slow, slow.walk(story.list()))), "ok");
  }
}

}  // namespace
}  // namespace farlist::sim
