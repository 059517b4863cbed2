// What a client's own inserts have shown of its lists: how fast their keys advance, which price is
// the hottest, and where it appends fast. Nothing here bears on safety.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "list/core/position.h"

namespace farlist {

// How fast keys advance, in offsets a nanosecond.
class Speedometer {
 public:
  void note(const Key& key, Nanos when, Nanos round_trip);
  bool is_due(Nanos when) const { return when >= next_at_; }
  // Zero if it is not known.
  double speed() const { return speed_; }

 private:
  Offset offset_ = 0;
  Nanos at_ = 0;
  Nanos next_at_ = 0;
  double speed_ = 0;
  double last_reading_ = 0;
  bool had_rested_ = false;  // During that reading.
  bool times_advance_ = false;
};

class Paces {
 public:
  Paces(Memory& memory, bool may_be_far) : memory_(memory), may_be_far_(may_be_far) {}

  // An insert begins.
  void note_insert(const Key& key) {
    const Nanos now = memory_.scheduler().active_time();
    if (all_keys_.is_due(now)) all_keys_.note(key, now, round_trip());
  }
  // It has come to its position, and may need a fan there.
  void note_key(Attempt attempt, const Position& at);
  // It has linked its entry behind a young one of its price. Gives whether this client appends so
  // fast that it would starve slower ones, which need the level's last link to hold still.
  bool note_append(const Position& at);
  // So much has been counted at the key's price. Gives the density at the list's hottest price.
  double note_density(const Position& at, double density);
  bool is_better_than_hottest(const Position& at) {
    return at.key.price < pace_of(at.list).hottest_price;
  }
  bool is_hot(List list) const;
  // A count has shown whether the position's fan is too coarse.
  void note_fit(const Position& at, bool is_too_coarse) {
    if (is_too_coarse || was_too_coarse(at)) coarse_fan_ = is_too_coarse ? at.fan.base : Key::min();
  }
  bool was_too_coarse(const Position& at) const { return at.fan.base == coarse_fan_; }

  // How far the list's keys advance in that time, or zero if that is not known.
  double keys_in(List list, Nanos time) const;
  // On one host a long round trip is a sign of too few cycles, unless the latency is injected.
  bool is_slow() const { return may_be_far_ && round_trip() >= tuning::kDearRoundTrip; }
  // The measured round trip, but no longer than one can plausibly be.
  Nanos round_trip() const;
  Nanos beat() const { return tuning::beat(round_trip()); }

 private:
  struct Pace {
    Speedometer keys;
    int64_t hottest_price = 0;
    double its_density = 0;
    Nanos hot_until = 0;
  };
  // This client's last appends to one level.
  struct Streak {
    uint64_t level = 0;
    uint32_t appends = 0;
    Nanos began = 0;
  };

  Pace& pace_of(List list);

  Memory& memory_;
  bool may_be_far_;
  absl::flat_hash_map<uint32_t, Pace> paces_;  // By list.
  Speedometer all_keys_;  // For a list whose own speed is not known. Lists usually share a clock.
  std::array<Streak, 16> streaks_;
  Key coarse_fan_ = Key::min();  // Its base.
};

}  // namespace farlist
