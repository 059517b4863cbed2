#include "tunnel/weather.h"

#include <algorithm>

#include "base/check.h"
#include "floor/workload/draws.h"
#include "floor/workload/workload.h"

namespace farlist::tunnel {
namespace {

constexpr Nanos kLeastDelay = kMillisecond / 2;
constexpr double kSlowdownOfAnOverload = 8;

}  // namespace

Links::Links(const Weather& weather, uint32_t machines, uint64_t seed)
    : weather_(weather), machines_(machines), seed_(mix(seed)) {}

void Links::slow_to(double share) {
  FARLIST_CHECK(share >= share_);
  share_ = share;
  mean_ = share * weather_.round_trip_ms * kMillisecond / 2;
}

void Links::plan_stall(Nanos measured_from) {
  stall_from_ = measured_from + floor::from_seconds(weather_.stall.at_s);
  stall_until_ = stall_from_ + floor::from_millis(weather_.stall.for_ms);
}

Nanos Links::least_delay() const {
  return std::max(static_cast<Nanos>(mean_ * (1 - weather_.jitter)), kLeastDelay);
}

// A link keeps its delay for about a round trip. If each packet had a draw of its own, a busy link
// would be twice as slow, since no packet overtakes another. Links are independent, so the two
// copies of a home see rivals in different orders.
Nanos Links::delay(uint32_t from, uint32_t to, Nanos sent) const {
  const uint64_t link = mix(seed_ + (uint64_t{from} << 32 | to)) >> 1;
  Random random(mix((link + sent) / (1 + static_cast<uint64_t>(2 * mean_))));
  const bool is_late = is_slow(from) || is_slow(to);
  const double mean = mean_ + (is_late ? share_ * weather_.slow_ms * kMillisecond / 2 : 0);
  const double drawn =
      mean * (1 - weather_.jitter) + floor::exponential(random, mean * weather_.jitter);
  const bool crawls =
      weather_.stall.target == Stall::Target::kSpeed && sent >= stall_from_ && sent < stall_until_;
  return std::max(static_cast<Nanos>(drawn * (crawls ? kSlowdownOfAnOverload : 1)), kLeastDelay);
}

Nanos Links::time_to_carry(size_t bytes) const {
  if (weather_.node_mb_s == 0) return 0;
  return static_cast<Nanos>(share_ * static_cast<double>(bytes) / weather_.node_mb_s *
                            kMicrosecond);
}

Nanos Links::after_stall(uint32_t machine, Nanos time) const {
  const bool is_spared =
      weather_.stall.target == Stall::Target::kGateways ||
      weather_.stall.target == Stall::Target::kSpeed ||
      (weather_.stall.target == Stall::Target::kMachine && machine != middle_machine());
  return time < stall_from_ || is_spared ? time : std::max(time, stall_until_);
}

bool Links::is_frozen(uint32_t machine, Nanos time) const {
  return weather_.stall.target != Stall::Target::kNetwork && after_stall(machine, time) != time;
}

}  // namespace farlist::tunnel
