#include "list/paces.h"

#include <algorithm>

#include "list/tuning.h"

namespace farlist {

// Times that jump, as when a book is loaded, would give fans that are far too coarse, and last far
// too long. So a speed is believed only if two intervals in a row agree on it, or if it is the
// first after a rest, since a crowd does not wait.
void Paces::Speedometer::note(Offset now, Nanos when, Nanos round_trip) {
  if (when < next_at) return;
  const Nanos interval = tuning::pace_interval(round_trip);
  const double reading =
      now > offset ? static_cast<double>(now - offset) / static_cast<double>(when - at) : 0;
  const bool has_rested = next_at == 0 || when - at > tuning::kIntervalsOfARest * interval;
  const double last = std::exchange(last_reading, reading);
  speed = had_rested && !has_rested ? reading : 0;
  if (reading < 2 * last && last < 2 * reading) speed = (reading + last) / 2;
  had_rested = has_rested;
  offset = now;
  at = when;
  next_at = when + interval;
}

// A client that was paused with many messages open measures seconds for a while. Sleeps and plans
// that followed from that would outlast the mistake by far.
Nanos Paces::round_trip() const {
  return std::min(memory_.rtt().round_trip(), tuning::kLongestRoundTrip);
}

Tempo Paces::tempo(List list) const {
  const auto pace = paces_.find(list.id);
  const bool known = pace != paces_.end() && pace->second.speed != 0;
  return {known ? pace->second.speed : all_keys_.speed, round_trip(), is_slow()};
}

void Paces::note_crowd(const Position& at) {
  pressures_[row_of_pressure(at)] = {
      {at.list.id, at.key.price},
      count_crowded(at) + 1,
      memory_.scheduler().now() + tuning::kRoundTripsOfYouth * round_trip()};
}

uint32_t Paces::count_crowded(const Position& at) const {
  const auto& [level, inserts, until] = pressures_[row_of_pressure(at)];
  return level == Level(at.list.id, at.key.price) && memory_.scheduler().now() < until ? inserts
                                                                                       : 0;
}

void Paces::measure(Attempt attempt, const Position& at) {
  if (paces_.size() >= tuning::kMostPaces) paces_.clear();
  paces_[at.list.id].note(offset_of(at.key), memory_.began(attempt.operation()), round_trip());
}

// A fan without a hint was cut for a crowd that has passed. But many of those in a row show a crowd
// that moves on. If the gateways' clocks are far apart, few inserts meet at the level's end, so it
// could be long before one carried a fan there. Until then the others have to cut a fan for every
// gap that those few leave behind.
void Paces::note_slice(Attempt attempt, const Position& at) {
  constexpr uint32_t kSlicesOfAMovingCrowd = 4;
  measure(attempt, at);
  const Level level(at.list.id, at.key.price);
  Streak& streak = streaks_[(mix(at.list.id ^ at.key.price) + 1) % streaks_.size()];
  const Nanos now = memory_.scheduler().now();
  if (streak.level != level || now - streak.began > tuning::kRoundTripsWhileBusy * round_trip()) {
    streak = {level, 0, now};
  }
  if (++streak.appends % kSlicesOfAMovingCrowd == 0) long_streak_ = level;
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
