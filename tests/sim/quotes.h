// A book beside the market's, whose orders keep being moved, by `move` or by a batch that cancels
// and inserts. Each stays within a band of prices, and is one order through all its keys.
//
// The *standing* orders are never used up. So whoever reads the front and comes beyond the band of
// one has passed it. A *passing* order has an account of its own, and lives until that is cleared.
// Nothing may show it afterwards.
#pragma once

#include <deque>

#include "sim/plan.h"

namespace farlist::sim {

class Quotes {
 public:
  static constexpr std::array<std::string_view, 2> kNames{"quotes", "bids"};

  explicit Quotes(World& world)
      : world_(world), timeline_(world.timeline()), dice_(timeline_.dice()) {}

  // Makes a call or two.
  Task<> call(AsyncClient& client);

 private:
  // Its place among `orders_` is its id and its account.
  struct Order {
    Key key;                       // As the last answer has left it. It is only a guess.
    int64_t lowest = 0;            // The first price of its band.
    Moment known_at = kForever;    // When its insert was acknowledged.
    Moment cleared_at = kForever;  // When a clear ended that had begun after that.
  };

  Task<> open(AsyncClient& client, size_t which);
  Task<> insert(AsyncClient& client, Order& order);
  Task<> move(AsyncClient& client);
  Task<> clear(AsyncClient& client);
  Task<> first(AsyncClient& client);
  Task<> take(AsyncClient& client);
  Task<> sweep(AsyncClient& client);
  Task<> post(AsyncClient& client);
  Order& add_order(int64_t lowest);
  Order& draw_order();
  Key draw_key(const Order& order);
  void check_reach(std::string_view call, Moment began, int64_t price);
  void check_sight(std::string_view call, Moment began, const Key& key);
  void expect_cause(Error error);

  World& world_;
  Timeline& timeline_;
  Dice& dice_;
  std::array<std::optional<List>, 2> lists_;
  std::deque<Order> orders_;  // The standing ones first.
  uint64_t tags_ = 0;
};

}  // namespace farlist::sim
