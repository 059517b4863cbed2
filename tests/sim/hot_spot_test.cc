// Many gateways at the best price of one list, on a slow network. These tests count round trips in
// simulated time. Each prints its figures, which journal/carried-fans.md discusses.
#include <cmath>
#include <numeric>

#include "sim/story.h"

namespace farlist::sim {
namespace {

// One way. Messages queue behind the slower ones, so under load a round trip takes about 10 ms.
constexpr Nanos kSlowLatency = 2500 * kMicrosecond;
constexpr Nanos kRoundTrip = 10 * kMillisecond;
constexpr Nanos kWarmUp = 150 * kRoundTrip;

struct Case {
  std::string name;
  size_t gateways = 16;
  Nanos orders = 16;  // In a round trip, by all gateways together.
  uint64_t percent_at_best = 100;
  Nanos drift_every = 0;  // The best price takes a random step this often.
  Nanos skew = 0;         // The gateways' clocks are up to this far apart.
  Nanos tick = 1;         // Of their clocks. Zero: all orders have the same time.
  bool counter = false;   // An order's time is its number among all.
  uint32_t fans_per_home = 700;
  Nanos round_trips = 200;
  // The most round trips that inserts may take. Without fans, 16 orders take about 60 and 140.
  double most_mean = 6;
  uint32_t most_p99 = 30;
};

class HotSpot : public testing::TestWithParam<Case> {
 protected:
  const Case& case_ = GetParam();
  Story story_{{},
               {.machines = 5,
                .slots_per_home = 12000,
                .pages_per_home = 400,
                .fans_per_home = case_.fans_per_home,
                .regions = 56,
                .standbys = true}};
  Timeline& timeline_ = story_.world().timeline();
  Dice& dice_ = timeline_.dice();
  Nanos began_ = timeline_.now();
  std::vector<uint32_t> inserts_;
  std::vector<uint32_t> firsts_;
  size_t errors_ = 0;
  size_t open_ = 0;
  uint64_t orders_ = 0;
  int64_t best_ = 1000;
  bool trading_ = true;

  Task<> keep_trading(Process& gateway, uint64_t number) {
    const Nanos skew = dice_.between(0, case_.skew);
    const Nanos gap = static_cast<Nanos>(case_.gateways) * kRoundTrip / case_.orders;
    uint64_t serial = 0;
    for (Nanos due = timeline_.now(); trading_; due += dice_.between(0, 2 * gap)) {
      if (due > timeline_.now()) co_await gateway.engine().scheduler().sleep(due - timeline_.now());
      // The others fall off geometrically behind the best.
      int64_t price = best_;
      if (dice_.below(100) >= case_.percent_at_best) {
        for (++price; !dice_.one_in(8);) ++price;
      }
      const auto time =
          static_cast<uint64_t>(case_.tick == 0 ? 0 : (due + skew) / case_.tick * case_.tick);
      ++orders_;
      gateway.spawn(
          trade(gateway, {price, case_.counter ? orders_ : time, number << 40 | ++serial}));
    }
  }

  // Four orders in five are cancelled a few round trips later, and now and then one looks at the
  // list's first.
  Task<> trade(Process& gateway, Key key) {
    const bool measured = timeline_.now() > began_ + kWarmUp;
    AsyncClient& client = gateway.client();
    ++open_;
    Cost cost;
    const Result<Handle> order = co_await client.insert(story_.list(), key, 0, &cost);
    if (measured) inserts_.push_back(cost.round_trips);
    errors_ += static_cast<size_t>(!order);
    if (order && !dice_.one_in(5)) {
      co_await gateway.engine().scheduler().sleep(dice_.between(0, 4 * kRoundTrip));
      const Result<void> cancelled = co_await client.cancel(*order);
      errors_ += static_cast<size_t>(!cancelled);
    }
    if (dice_.one_in(25)) {
      cost = {};
      const Result<Entry> first = co_await client.first(story_.list(), &cost);
      if (measured) firsts_.push_back(cost.round_trips);
      errors_ += static_cast<size_t>(!first && first.error() != Error::kAbsent);
    }
    --open_;
  }
};

double mean(const std::vector<uint32_t>& counts) {
  return std::accumulate(counts.begin(), counts.end(), 0.0) / static_cast<double>(counts.size());
}

uint32_t p99(std::vector<uint32_t> counts) {
  std::ranges::sort(counts);
  return counts.at(counts.size() * 99 / 100);
}

TEST_P(HotSpot, InsertsTakeFewRoundTrips) {
  story_.new_client({.latency = kSlowLatency}).process().engine().become_janitor();
  std::vector<Process*> gateways;
  for (size_t i = 0; i < case_.gateways; ++i) {
    gateways.push_back(
        &story_.new_client({.latency = kSlowLatency, .between_machines = true}).process());
    gateways.back()->spawn(keep_trading(*gateways.back(), i));
  }
  const Nanos lasts = kWarmUp + case_.round_trips * kRoundTrip;
  const Nanos step = case_.drift_every != 0 ? case_.drift_every : lasts;
  for (Nanos passed = 0; passed < lasts; passed += step) {
    timeline_.run_for(step);
    best_ += dice_.one_in(2) ? 1 : -1;
  }
  trading_ = false;
  story_.run_until([&] { return open_ == 0; });

  Stats all;
  for (const Process* gateway : gateways) {
    all.bytes += gateway->stats().bytes;
    all.fans_laid += gateway->stats().fans_laid;
  }
  fmt::print("{}: insert {:.1f} / {}, first {:.1f} / {}, {} bytes an order, {} fans, {} errors\n",
             case_.name, mean(inserts_), p99(inserts_), mean(firsts_), p99(firsts_),
             all.bytes / orders_, all.fans_laid, errors_);
  EXPECT_EQ(errors_, 0);
  EXPECT_LE(mean(inserts_), case_.most_mean);
  EXPECT_LE(p99(inserts_), case_.most_p99);
}

std::string name_of(const testing::TestParamInfo<Case>& info) { return info.param.name; }

INSTANTIATE_TEST_SUITE_P(Small, HotSpot,
                         testing::Values(Case{.name = "OnePrice"},
                                         Case{.name = "Counter", .counter = true},
                                         Case{.name = "SkewedClocks", .skew = 20 * kMillisecond},
                                         Case{.name = "CoarseClock",
                                              .tick = 2 * kRoundTrip,
                                              .most_mean = 36,
                                              .most_p99 = 120},
                                         Case{.name = "EqualTimes", .tick = 0},
                                         Case{.name = "MovingPrice",
                                              .orders = 16,
                                              .percent_at_best = 40,
                                              .drift_every = 200 * kMillisecond,
                                              .most_mean = 8,
                                              .most_p99 = 60}),
                         name_of);

// A known issue. With a fine clock, the same load has no errors.
INSTANTIATE_TEST_SUITE_P(DISABLED_Large, HotSpot,
                         testing::Values(Case{.name = "CoarseClock",
                                              .orders = 96,
                                              .tick = 2 * kRoundTrip,
                                              .round_trips = 10,
                                              .most_mean = 36,
                                              .most_p99 = 120}),
                         name_of);

// The busiest list of Harlow's floor, the tenth and the hundredth.
constexpr Nanos kDrift = 200 * kMillisecond;
INSTANTIATE_TEST_SUITE_P(Harlow, HotSpot,
                         testing::Values(Case{.name = "Busiest",
                                              .gateways = 100,
                                              .orders = 300,
                                              .percent_at_best = 38,
                                              .drift_every = kDrift,
                                              .most_mean = 7.5,
                                              .most_p99 = 40},
                                         Case{.name = "Tenth",
                                              .gateways = 100,
                                              .orders = 43,
                                              .percent_at_best = 38,
                                              .drift_every = kDrift,
                                              .round_trips = 1000},
                                         Case{.name = "Hundredth",
                                              .gateways = 100,
                                              .orders = 4,
                                              .percent_at_best = 38,
                                              .drift_every = kDrift,
                                              .round_trips = 4000}),
                         name_of);

}  // namespace
}  // namespace farlist::sim
