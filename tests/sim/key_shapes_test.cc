// A crowd at one price, with keys of many shapes. Users choose the keys, and real ones are long.
#include <numeric>

#include "sim/story.h"

namespace farlist::sim {
namespace {

constexpr uint64_t kUnixTime = 1'800'000'000'000'000'000;  // In nanoseconds.
constexpr uint64_t kDay = 86'400 * kSecond;
constexpr Nanos kWarmUp = 20 * kMillisecond;
constexpr Nanos kTrading = 80 * kMillisecond;

struct Order {
  uint64_t now;  // Nanoseconds since the trading began.
  uint64_t number;
  uint64_t gateway;
};

struct KeyShape {
  std::string name;
  Key (*key_of)(Order);
  // Of an insert's round trips. Without fans it is about 15.
  double most_mean = 5;
};

class KeyShapes : public testing::TestWithParam<KeyShape> {
 protected:
  // Two orders in three are cancelled at once.
  Task<> keep_trading(Caller& gateway, uint64_t number) {
    for (++open_; timeline_.now() < began_ + kTrading;) {
      const auto now = static_cast<uint64_t>(timeline_.now() - began_);
      const Key key = GetParam().key_of({now, ++orders_, number});
      Cost cost;
      AsyncClient& client = gateway.process().client();
      const Result<Handle> order = co_await client.insert(story_.list(), key, 1, &cost);
      EXPECT_TRUE(order);
      if (now > kWarmUp) round_trips_.push_back(cost.round_trips);
      if (order && timeline_.dice().one_in(3)) {
        resting_.push_back(key);
      } else if (order) {
        const Result<void> cancelled = co_await client.cancel(*order);
        EXPECT_TRUE(cancelled);
      }
    }
    --open_;
  }
  Task<std::vector<Key>> walk(AsyncClient& client) {
    std::vector<Entry> entries;
    for (std::optional<Key> from = Key::min(); from;) {
      const auto next = co_await client.scan(story_.list(), *from, 1000, entries);
      from = next.value();
    }
    std::vector<Key> keys;
    for (const Entry& entry : entries) keys.push_back(entry.key);
    co_return keys;
  }

  Story story_{{},
               {.machines = 5,
                .slots_per_home = 4000,
                .pages_per_home = 120,
                .fans_per_home = 64,
                .regions = 56,
                .standbys = true}};
  Timeline& timeline_ = story_.world().timeline();
  Nanos began_ = 0;
  uint64_t orders_ = 0;
  size_t open_ = 0;
  std::vector<uint32_t> round_trips_;
  std::vector<Key> resting_;
};

TEST_P(KeyShapes, FansPartTheCrowd) {
  story_.new_client().process().engine().become_janitor();
  std::vector<Caller*> gateways;
  for (int i = 0; i < 24; ++i) gateways.push_back(&story_.new_client());
  began_ = timeline_.now();
  for (size_t i = 0; i < gateways.size(); ++i) {
    gateways[i]->process().spawn(keep_trading(*gateways[i], i));
  }
  while (open_ != 0 && !timeline_.stopped()) {
    timeline_.run_for(10 * kMillisecond);
    ASSERT_EQ(audit(story_.world()).damage.value_or(""), "");
  }
  Caller& checker = story_.new_client();
  std::ranges::sort(resting_);
  EXPECT_TRUE(story_.run(checker, walk(checker.process().client())) == resting_);
  const double sum = std::accumulate(round_trips_.begin(), round_trips_.end(), 0.0);
  EXPECT_LE(sum / static_cast<double>(round_trips_.size()), GetParam().most_mean);
}

template <int64_t kPrice>
Key in_unix_time(Order order) {
  return {kPrice, kUnixTime + order.now, order.number};
}

INSTANTIATE_TEST_SUITE_P(
    , KeyShapes,
    testing::Values(KeyShape{"Cents", in_unix_time<10'000>},
                    KeyShape{"PriceOf1e8", in_unix_time<100'000'000>},
                    KeyShape{"BidOf6e12", in_unix_time<-6'000'000'000'000>},
                    KeyShape{"LeastPrice", in_unix_time<INT64_MIN>},
                    KeyShape{"CounterInTheId",
                             [](Order o) {
                               return Key{10'000, kUnixTime, o.number};
                             }},
                    KeyShape{"TwoClocks",
                             [](Order o) {
                               return Key{7, o.now + o.gateway % 2 * kDay, o.number};
                             }},
                    // Fans are made for keys that rise, and have room to. With others they must
                    // only do no harm.
                    KeyShape{"UpToTheLastTime",
                             [](Order o) {
                               return Key{INT64_MAX, UINT64_MAX - kTrading + o.now, o.number};
                             },
                             15},
                    KeyShape{"Falling",
                             [](Order o) {
                               return Key{7, kDay - o.now, o.number};
                             },
                             15}),
    [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace farlist::sim
