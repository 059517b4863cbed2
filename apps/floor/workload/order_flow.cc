#include "floor/workload/order_flow.h"

#include <algorithm>
#include <bit>

#include <fmt/format.h>

namespace farlist::floor {
namespace {

constexpr int64_t kOpeningPrice = 1'000'000;
// The TIME of the moment when trading begins. The resting orders came in the minute before.
constexpr Nanos kOpeningTime = Nanos{9} * 3600 * kSecond;
constexpr Nanos kRestingAge = 60 * kSecond;
constexpr int kStepsPerBlock = 64;

uint64_t seed_of(const Market& market, uint32_t gateway) {
  return mix(mix(market.workload().seed) + gateway);
}

// The mean of an exponential draw which, rounded down and plus one, is geometric with this mean.
double scale_for_geometric(double mean) { return mean <= 1 ? 0 : -1 / std::log1p(-1 / mean); }

}  // namespace

std::string describe(const Order& order) {
  return fmt::format("key {} {} {} of book {}", order.key.price, order.key.time, order.key.id,
                     order.book);
}

// If a share r of the updates are replaces, then (1 - r) / 2 are inserts and as many are cancels,
// so 2r / (1 + r) of the follow-ups are replaces. The delays are shortened by that share. An
// order's delays then add up to an exponential time whose mean is `cancel_after_ms`, whatever r is.
OrderFlow::OrderFlow(const Market& market, uint32_t gateway, uint32_t incarnation)
    : market_(market),
      books_(market.workload().books),
      settings_(market.workload().gateways),
      gateway_(gateway),
      random_(mix(seed_of(market, gateway) + incarnation)),
      ramp_(from_seconds(market.workload().ramp_seconds)),
      mean_gap_(flat_out() ? 0
                           : 2.0 * kSecond * settings_.count /
                                 (settings_.rate * (1 - settings_.replaces))),
      replace_chance_(2 * settings_.replaces / (1 + settings_.replaces)),
      mean_delay_(settings_.cancel_after_ms * kMillisecond * (1 - replace_chance_)),
      near_scale_(scale_for_geometric(books_.near_best_ticks)),
      drifts_(books_.instruments) {
  Random of_gateway(seed_of(market, gateway));
  skew_ = std::llround((2 * uniform(of_gateway) - 1) * settings_.clock_skew_us * kMicrosecond);
}

std::vector<Order> OrderFlow::resting_orders() {
  std::vector<Order> orders;
  for (BookId book = 0; book < market_.books(); ++book) {
    for (uint32_t left = market_.resting_share(gateway_, book); left > 0; --left) {
      const Key key = {next_price(book, 0), kOpeningTime - 1 - random_.below(kRestingAge),
                       order_id(gateway_, orders.size())};
      orders.push_back({book, key});
    }
  }
  shuffle(orders, random_);
  return orders;
}

// During the ramp, each arrival of the full rate is kept with a chance that rises to one.
Nanos OrderFlow::next_arrival(Nanos previous) {
  Nanos due = next_at_full_rate(previous);
  while (due < ramp_ && !chance(random_, to_seconds(due) / to_seconds(ramp_))) {
    due = next_at_full_rate(due);
  }
  return due;
}

// Poisson arrivals whose rate changes between stretches (a burst, then the rest of the second). One
// exponential draw is used up stretch by stretch, at each stretch's rate.
Nanos OrderFlow::next_at_full_rate(Nanos previous) {
  const Nanos burst = from_millis(settings_.burst_ms);
  const Nanos horizon = from_seconds(market_.workload().total_seconds());
  double left = exponential(random_, mean_gap_);
  for (Nanos at = previous; at <= horizon;) {
    const Nanos into_second = at % kSecond;
    const bool bursting = into_second < burst;
    const double pace = bursting ? settings_.burst_factor : 1;
    const Nanos stretch = (bursting ? burst : kSecond) - into_second;
    const double room = pace * static_cast<double>(stretch);
    if (left < room) return at + static_cast<Nanos>(left / pace);
    left -= room;
    at += stretch;
  }
  return kNever;
}

Order OrderFlow::next_order(Nanos due, uint64_t serial) {
  const BookId book = market_.draw(random_, due);
  const auto tick = std::max<uint64_t>(1, std::llround(settings_.clock_tick_us * kMicrosecond));
  const auto time = static_cast<uint64_t>(kOpeningTime + due + skew_) / tick * tick;
  return {book, {next_price(book, due), time, order_id(gateway_, serial)}};
}

Victim OrderFlow::next_victim() {
  if (chance(random_, settings_.fills)) return Victim::kFirst;
  return next_own_victim();
}

// Without takes it draws nothing, so that a seed gives the flow that it always has.
bool OrderFlow::next_is_a_take() {
  return settings_.takes != 0 && chance(random_, settings_.takes);
}

Victim OrderFlow::next_own_victim() {
  return chance(random_, settings_.cancel_young) ? Victim::kYoung : Victim::kAny;
}

Key OrderFlow::end_of_best_level(BookId book) { return {best_price(book, 0), kOpeningTime, 0}; }

int64_t OrderFlow::best_price(BookId book, Nanos when) {
  const int64_t best = best_bid(market_.instrument_of(book), when);
  return market_.is_bid(book) ? -best : best + 1;
}

int64_t OrderFlow::next_price(BookId book, Nanos when) {
  return best_price(book, when) + next_ticks_behind();
}

uint32_t OrderFlow::next_ticks_behind() {
  if (chance(random_, books_.at_best)) return 0;
  if (books_.near_best_ticks == 0 || chance(random_, books_.scatter)) {
    return pick(books_.price_levels);
  }
  const double ticks = books_.near_best_ticks < 1 ? chance(random_, books_.near_best_ticks)
                                                  : 1 + exponential(random_, near_scale_);
  return static_cast<uint32_t>(std::min(ticks, books_.price_levels - 1.0));
}

// The best price takes a random walk. Its steps are the bits of a hash, so all gateways compute the
// same walk without communicating.
int64_t OrderFlow::best_bid(uint32_t instrument, Nanos when) {
  const auto steps = static_cast<int64_t>(to_seconds(when) * books_.drift_ticks_per_s);
  const uint64_t walk = mix(market_.workload().seed ^ (uint64_t{instrument} << 32));
  Drift unrecorded;  // Recomputing the first few blocks is cheaper than a cache miss in `drifts_`.
  Drift& drift = steps < 8 * kStepsPerBlock ? unrecorded : drifts_[instrument];
  for (; drift.blocks < steps / kStepsPerBlock; ++drift.blocks) {
    drift.ticks += 2 * std::popcount(mix(walk + drift.blocks)) - kStepsPerBlock;
  }
  const auto rest = static_cast<int>(steps % kStepsPerBlock);
  const int ups = std::popcount(mix(walk + drift.blocks) & ((1ULL << rest) - 1));
  return kOpeningPrice + drift.ticks + (2 * ups - rest);
}

}  // namespace farlist::floor
