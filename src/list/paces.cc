#include "list/paces.h"

#include <algorithm>

#include "list/tuning.h"

namespace farlist {

// A speed is believed only if two intervals in a row agree on it. Times that jump, as when a book
// is loaded, would otherwise give fans that are far too coarse, and last far too long.
void Paces::Speedometer::note(Offset now, Nanos when, Nanos interval) {
  if (when - at < interval) return;
  const double reading =
      now > offset ? static_cast<double>(now - offset) / static_cast<double>(when - at) : 0;
  const double last = std::exchange(last_reading, reading);
  speed = reading < 2 * last && last < 2 * reading ? (reading + last) / 2 : 0;
  offset = now;
  at = when;
}

// A client that was paused with many messages open measures seconds for a while. Sleeps and plans
// that followed from that would outlast the mistake by far.
Nanos Paces::round_trip() const {
  return std::min(memory_.rtt().round_trip(), tuning::kLongestRoundTrip);
}

double Paces::speed(List list) const {
  const auto pace = paces_.find(list.id);
  const bool known = pace != paces_.end() && pace->second.keys.speed != 0;
  return known ? pace->second.keys.speed : all_keys_.speed;
}

std::optional<uint64_t> Paces::finest_shift(List list, int64_t price) const {
  const auto pace = paces_.find(list.id);
  if (pace == paces_.end() || price > pace->second.worst_busy_price) return std::nullopt;
  return pace->second.finest_shift;
}

Paces::Pace& Paces::measure(Attempt attempt, const Position& at) {
  if (paces_.size() >= tuning::kMostPaces) paces_.clear();
  const Nanos began = memory_.began(attempt.operation());
  Pace& pace = paces_[at.list.id];
  if (began - pace.finest_at > tuning::heat_remembered(round_trip())) pace.finest_shift.reset();
  const Nanos interval = tuning::pace_interval(round_trip());
  pace.keys.note(offset_of(at.key), began, interval);
  all_keys_.note(offset_of(at.key), began, interval);
  return pace;
}

// Only a fan that the index led to counts. One without a hint was cut for a crowd that has passed.
//
// But many of those in a row show a crowd that moves on. If the gateways' clocks are far apart, few
// inserts meet at the level's end, so it could be long before one carried a fan there. Until then
// the others have to cut a fan for every gap that those few leave behind.
void Paces::note_slice(Attempt attempt, const Position& at) {
  constexpr uint32_t kSlicesOfAMovingCrowd = 4;
  Pace& pace = measure(attempt, at);
  if (at.fans_entered != 0) {
    const Level level(at.list.id, at.key.price);
    Streak& streak = streaks_[(mix(at.list.id ^ at.key.price) + 1) % streaks_.size()];
    const Nanos now = memory_.scheduler().now();
    if (streak.level != level || now - streak.began > tuning::kRoundTripsWhileBusy * round_trip()) {
      streak = {level, 0, now};
    }
    if (++streak.appends % kSlicesOfAMovingCrowd == 0) long_streak_ = level;
    return;
  }
  const Nanos now = memory_.scheduler().active_time();
  if (at.fan_shift <= pace.finest_shift.value_or(at.fan_shift)) {
    pace.finest_shift = at.fan_shift;
    pace.finest_at = now;
  }
  if (at.fan_shift > *pace.finest_shift + tuning::kShiftsWhileBusy) return;
  const bool outdated = now - pace.busy_at > tuning::kRoundTripsWhileBusy * round_trip();
  if (at.key.price < pace.worst_busy_price && !outdated) return;
  pace.worst_busy_price = at.key.price;
  pace.busy_at = now;
}

// One client that appends fast has no rival. But it starves slower clients, which need the level's
// last link to hold still for a round trip, to insert behind it or to walk past it.
void Paces::note_append(Attempt attempt, const Position& at) {
  const Level level(at.list.id, at.key.price);
  Streak& streak = streaks_[mix(at.list.id ^ at.key.price) % streaks_.size()];
  const Nanos now = memory_.scheduler().now();
  if (streak.level != level || now - streak.began > tuning::kLongestStreak) {
    streak = {level, 0, now};
  }
  if (++streak.appends % tuning::kAppendsWorthAFan != 0) return;
  measure(attempt, at);
  long_streak_ = level;
}

}  // namespace farlist
