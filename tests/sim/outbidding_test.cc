// Traders outbid each other into the spread, and cancel at once. journal/real-flow.md
#include <numeric>

#include "sim/story.h"

namespace farlist::sim {
namespace {

constexpr size_t kGateways = 4;
constexpr size_t kOpenOrders = 6;  // Of each gateway.
constexpr size_t kOrders = 4000;
constexpr size_t kOrdersOfAFirst = 20;
constexpr int64_t kSpread = 40;  // In ticks.

// The parameter is the tick.
class Outbidding : public testing::TestWithParam<int64_t> {
 protected:
  Story story_{{}, {.slots_per_home = 4000, .pages_per_home = 100, .fans_per_home = 200}};
  Dice& dice_ = story_.world().timeline().dice();
  std::vector<uint32_t> round_trips_;
  uint64_t round_trips_of_firsts_ = 0;
  std::vector<Key> resting_;
  size_t orders_ = 0;
  size_t traders_ = 0;

  // The market moves forward by a tick with every hundredth order, and one in 200 rests.
  Task<> trade(AsyncClient& client) {
    while (orders_ < kOrders) {
      const uint64_t number = ++orders_;
      const auto ticks = static_cast<int64_t>(dice_.below(kSpread) - number / 100);
      const Key key{ticks * GetParam(), number * 1000, number};
      Cost cost;
      const Result<Handle> order = co_await client.insert(story_.list(), key, 1, &cost);
      EXPECT_TRUE(order);
      round_trips_.push_back(cost.round_trips);
      if (!order) continue;
      if (number % kOrdersOfAFirst == 0) {
        Cost of_first;
        const Result<Entry> first = co_await client.first(story_.list(), &of_first);
        EXPECT_TRUE(first && first->key <= key);
        round_trips_of_firsts_ += of_first.round_trips;
      }
      if (number % 200 == 0) {
        resting_.push_back(key);
        continue;
      }
      const Result<void> cancelled = co_await client.cancel(*order);
      EXPECT_TRUE(cancelled);
    }
    --traders_;
  }

  Task<> read_book(AsyncClient& client, std::optional<std::vector<Key>>& keys) {
    std::vector<Entry> entries;
    for (std::optional<Key> from = Key::min(); from;) {
      const Result<std::optional<Key>> next =
          co_await client.scan(story_.list(), *from, SIZE_MAX, entries);
      EXPECT_TRUE(next);
      from = next.value_or(std::nullopt);
    }
    keys.emplace();
    for (const Entry& entry : entries) keys->push_back(entry.key);
  }
};

TEST_P(Outbidding, InsertsTakeFewRoundTripsAndTheLaddersGoAfterwards) {
  const Temperament near{.latency = 50 * kMicrosecond};
  story_.new_client(near).process().engine().become_janitor();
  std::vector<Process*> gateways;
  for (size_t i = 0; i < kGateways; ++i) gateways.push_back(&story_.new_client(near).process());
  for (Process* gateway : gateways) {
    for (size_t i = 0; i < kOpenOrders; ++i, ++traders_) gateway->spawn(trade(gateway->client()));
  }
  story_.run_until([&] { return traders_ == 0; });

  std::ranges::sort(round_trips_);
  const double mean = std::accumulate(round_trips_.begin(), round_trips_.end(), 0.0) / kOrders;
  const uint32_t p99 = round_trips_.at(kOrders * 99 / 100);
  const double of_first = static_cast<double>(round_trips_of_firsts_) / kOrders * kOrdersOfAFirst;
  fmt::print("round trips: insert {:.1f} / {}, first {:.1f}\n", mean, p99, of_first);
  EXPECT_LE(mean, 6.6);  // It is 4.7 to 5.8, and without ladders over 7.
  EXPECT_LE(p99, 35);

  std::optional<std::vector<Key>> keys;
  gateways.front()->spawn(read_book(gateways.front()->client(), keys));
  story_.run_until([&] { return keys.has_value(); });
  std::ranges::sort(resting_);
  EXPECT_EQ(keys, resting_);

  story_.world().timeline().run_for(2 * kSecond);
  Stats all;
  for (const Process* gateway : gateways) {
    all.fans_laid += gateway->stats().fans_laid;
    all.fans_lifted += gateway->stats().fans_lifted;
  }
  EXPECT_GE(all.fans_lifted, all.fans_laid);
}

INSTANTIATE_TEST_SUITE_P(Ticks, Outbidding, testing::Values(1, 100, 1'000'000'007));

}  // namespace
}  // namespace farlist::sim
