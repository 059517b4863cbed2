#include "list/crowd/paces.h"

#include <algorithm>

#include "list/tuning.h"

namespace farlist {

// Times that jump, as when a book is loaded, would give fans that are far too coarse, and last far
// too long. So a speed is believed only if two intervals in a row agree on it, or if it is the
// first after a rest, since a crowd does not wait. It then outlasts noise, and one wild reading. An
// interval lasts until a coarse clock ticks.
void Speedometer::note(const Key& key, Nanos when, Nanos round_trip) {
  const Nanos interval = tuning::pace_interval(round_trip);
  const bool has_rested = next_at_ == 0 || when - at_ > tuning::kIntervalsOfARest * interval;
  const Offset now = offset_of(key);
  const bool has_ticked = next_at_ != 0 && now >> 64 != offset_ >> 64;
  if (!is_due(when) || (times_advance_ && !has_ticked && !has_rested)) return;
  const double reading =
      now > offset_ ? static_cast<double>(now - offset_) / static_cast<double>(when - at_) : 0;
  const double last = std::exchange(last_reading_, reading);
  const auto agree = [](double a, double b, double factor) {
    return a < factor * b && b < factor * a;
  };
  if (agree(reading, speed_, tuning::kNoiseOfASpeed)) {
    speed_ += (reading - speed_) / 4;
  } else if (agree(reading, last, 2)) {
    speed_ = (reading + last) / 2;
  } else if (!agree(last, speed_, tuning::kNoiseOfASpeed)) {
    speed_ = had_rested_ && !has_rested ? reading : 0;
  }
  had_rested_ = has_rested;
  times_advance_ = has_ticked;
  offset_ = now;
  at_ = when;
  next_at_ = when + interval;
}

// A client that was paused with many messages open measures seconds for a while. Sleeps and plans
// that followed from that would outlast the mistake by far.
Nanos Paces::round_trip() const {
  return std::min(memory_.rtt().round_trip(), tuning::kLongestRoundTrip);
}

double Paces::keys_in(List list, Nanos time) const {
  const auto pace = paces_.find(list.id);
  const bool is_known = pace != paces_.end() && pace->second.keys.speed() != 0;
  return (is_known ? pace->second.keys : all_keys_).speed() * static_cast<double>(time);
}

Paces::Pace& Paces::pace_of(List list) {
  if (paces_.size() >= tuning::kMostPaces) paces_.clear();
  return paces_[list.id];
}

void Paces::note_key(Attempt attempt, const Position& at) {
  pace_of(at.list).keys.note(at.key, memory_.began(attempt.operation()), round_trip());
}

// One count is good to a factor of two.
double Paces::note_density(const Position& at, double density) {
  Pace& pace = pace_of(at.list);
  const Nanos now = memory_.scheduler().now();
  const bool is_hot = now < pace.hot_until;
  if (!is_hot || 2 * density > pace.its_density) {
    const double smoothed =
        is_hot && density < 4 * pace.its_density ? (density + 3 * pace.its_density) / 4 : density;
    pace = {pace.keys, at.key.price, smoothed, now + tuning::kBeatsOfTheHottest * beat()};
  }
  return pace.its_density;
}

bool Paces::is_hot(List list) const {
  const auto pace = paces_.find(list.id);
  return pace != paces_.end() && memory_.scheduler().now() < pace->second.hot_until &&
         pace->second.its_density * keys_in(list, beat()) >= tuning::kInsertsOfAHotBeat;
}

bool Paces::note_append(const Position& at) {
  const uint64_t level = at.level().hash();
  Streak& streak = streaks_[level % streaks_.size()];
  const Nanos now = memory_.scheduler().now();
  if (streak.level != level || now - streak.began > tuning::kLongestStreak) {
    streak = {level, 0, now};
  }
  return ++streak.appends % tuning::kAppendsWorthAFan == 0;
}

}  // namespace farlist
