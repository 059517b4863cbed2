#include "floor/workload/order_flow.h"

#include <map>
#include <set>

#include <gtest/gtest.h>

namespace farlist::floor {
namespace {

constexpr int kDraws = 200'000;

Market harlow_with(const std::vector<std::string>& overrides) {
  return Market(load_workload(WORKLOADS "/harlow.toml", overrides).value());
}

TEST(Market, TrafficFollowsZipfOnBothSides) {
  const Market market = harlow_with({"books.instruments=3"});
  Random random(1);
  std::vector<double> shares(market.books());
  for (int i = 0; i < kDraws; ++i) shares[market.draw(random, 0)] += 1.0 / kDraws;
  for (BookId book = 0; book < market.books(); ++book) {
    EXPECT_NEAR(shares[book], 3.0 / 11 / (market.instrument_of(book) + 1), 0.005);
  }
}

TEST(Market, RerankingMovesTrafficToEveryInstrumentOnce) {
  const Market market = harlow_with({"books.rerank_every_s=1"});
  EXPECT_EQ(market.ranked(0, 0, kSecond - 1), 0U);
  EXPECT_NE(market.ranked(0, 0, kSecond), market.ranked(0, 0, 2 * kSecond));
  std::set<BookId> books;
  for (uint32_t rank = 0; rank < 5000; ++rank) books.insert(market.ranked(rank, 0, kSecond));
  EXPECT_EQ(books.size(), 5000U);
}

TEST(OrderFlow, TheGatewaysRestingOrdersAddUpToEachDepth) {
  const Market market =
      harlow_with({"gateways.count=7", "books.instruments=40", "books.deepest=999"});
  std::vector<uint32_t> depths(market.books());
  for (uint32_t gateway = 0; gateway < 7; ++gateway) {
    for (const Order& order : OrderFlow(market, gateway).resting_orders()) ++depths[order.book];
  }
  EXPECT_EQ(depths[1], 999U);
  EXPECT_EQ(depths[4], 333U);
  EXPECT_EQ(depths[79], 50U);
}

TEST(OrderFlow, InsertsAreHalfTheRateAndMoreInBursts) {
  const Market market =
      harlow_with({"gateways.burst_factor=3", "gateways.burst_ms=250", "gateways.replaces=0"});
  OrderFlow flow(market, 0);
  double bursting = 0;
  double calm = 0;
  for (Nanos at = flow.next_arrival(0); at < 20 * kSecond; at = flow.next_arrival(at)) {
    ++(at % kSecond < kSecond / 4 ? bursting : calm);
  }
  EXPECT_NEAR(calm / 15, 2500, 50);
  EXPECT_NEAR(bursting / 5, 7500, 150);
}

TEST(OrderFlow, ReplacesKeepTheRateAndTheTimeUntilACancel) {
  const Market market = harlow_with({"gateways.burst_factor=1", "gateways.replaces=0.3"});
  OrderFlow flow(market, 0);
  double inserts = 0;
  double replaces = 0;
  double seconds_until_cancel = 0;
  for (Nanos at = flow.next_arrival(0); at < 20 * kSecond; at = flow.next_arrival(at)) {
    ++inserts;
    seconds_until_cancel += to_seconds(flow.next_delay());
    for (; flow.next_is_replace(); ++replaces)
      seconds_until_cancel += to_seconds(flow.next_delay());
  }
  const double updates = 2 * inserts + replaces;
  EXPECT_NEAR(updates / 20, 5000, 100);
  EXPECT_NEAR(replaces / updates, 0.3, 0.01);
  EXPECT_NEAR(seconds_until_cancel / inserts, 0.02, 0.0005);
}

TEST(OrderFlow, PricesFallBehindTheBestAsTheWorkloadSays) {
  const Market market = harlow_with({"books.instruments=1", "books.sides=1", "books.scatter=0"});
  OrderFlow flow(market, 0);
  std::map<int64_t, double> shares;
  for (int i = 0; i < kDraws; ++i) shares[flow.next_order(0, i).key.price] += 1.0 / kDraws;
  const auto [best, at_best] = *shares.begin();
  double behind = 0;
  for (const auto& [price, share] : shares) behind += static_cast<double>(price - best) * share;
  EXPECT_LT(best, 0);
  EXPECT_NEAR(at_best, 0.3, 0.005);
  EXPECT_NEAR(behind / 0.7, 8, 0.15);
}

TEST(OrderFlow, AllGatewaysSeeOneBestPriceThatMovesATickAtATime) {
  const Market market = harlow_with({"books.instruments=1", "books.sides=1", "books.at_best=1"});
  OrderFlow busy(market, 0);
  int64_t best = busy.next_order(0, 0).key.price;
  for (int step = 1; step < 300; ++step) {
    const Nanos when = step * kSecond / 5 + 1;
    const int64_t next = busy.next_order(when, 0).key.price;
    EXPECT_EQ(std::abs(next - best), 1);
    best = next;
    EXPECT_EQ(OrderFlow(market, 1).next_order(when, 0).key.price, best);
  }
}

}  // namespace
}  // namespace farlist::floor
