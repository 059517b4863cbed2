// One gateway's order flow: when orders arrive, where they fall, and how they end. It knows nothing
// of what stores them, so a benchmark can offer the same flow to another system.
#pragma once

#include <cstdint>
#include <limits>
#include <string>
#include <vector>

#include "floor/workload/draws.h"
#include "floor/workload/market.h"

namespace farlist::floor {

constexpr Nanos kNever = std::numeric_limits<Nanos>::max();

struct Order {
  BookId book = 0;
  Key key;
};

std::string describe(const Order& order);

// Which order a cancel or a replace is for.
enum class Victim : uint8_t {
  kFirst,  // The list's first, whoever entered it: a fill.
  kYoung,  // The one whose insert this update follows.
  kAny,    // Any of this gateway's on the list.
};

// Every time here is counted from when trading began. No call but `resting_orders` allocates.
class OrderFlow {
 public:
  // `incarnation` counts the gateway's restarts, so that each restart draws new random numbers.
  OrderFlow(const Market& market, uint32_t gateway, uint32_t incarnation = 0);

  // This gateway's share of the orders that rest at the start, with serial numbers from 0. They are
  // shuffled, so that inserts in flight together seldom meet.
  std::vector<Order> resting_orders();

  bool flat_out() const { return settings_.rate == 0; }
  // When the insert after one due at `previous` is due. Not for a flow that is flat out.
  Nanos next_arrival(Nanos previous);
  Order next_order(Nanos due, uint64_t serial);

  // Where most orders will go when trading begins.
  Key end_of_best_level(BookId book);

  // Each insert has follow-ups: any number of replaces, and then one cancel. This is the time from
  // the acknowledgement of the insert, or of a replace, until the next follow-up is due.
  Nanos next_delay() { return static_cast<Nanos>(exponential(random_, mean_delay_)); }
  bool next_is_replace() { return chance(random_, replace_chance_); }
  // A replace is never of the list's first order, only of the gateway's own.
  Victim next_own_victim();
  Victim next_victim();
  bool next_is_a_take();
  bool next_is_by_key() { return chance(random_, settings_.cancel_by_key); }
  uint32_t pick(uint32_t among) { return static_cast<uint32_t>(random_.below(among)); }

 private:
  // How far an instrument's best price had walked after some whole blocks of 64 steps.
  struct Drift {
    uint32_t blocks = 0;
    int32_t ticks = 0;
  };

  Nanos next_at_full_rate(Nanos previous);
  int64_t best_price(BookId book, Nanos when);
  int64_t next_price(BookId book, Nanos when);
  uint32_t next_ticks_behind();
  int64_t best_bid(uint32_t instrument, Nanos when);

  const Market& market_;
  // Copies, which are in the same page as the rest of a gateway's state.
  Workload::Books books_;
  Workload::Gateways settings_;
  uint32_t gateway_;
  Random random_;
  Nanos skew_;
  Nanos ramp_;
  double mean_gap_;
  double replace_chance_;
  double mean_delay_;
  double near_scale_;
  std::vector<Drift> drifts_;
};

}  // namespace farlist::floor
