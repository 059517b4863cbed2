// What a client's own inserts have shown of its lists: how fast their keys advance, and where it
// meets crowds or appends fast. Fans are planned by it (carrier.h, paver.h). Nothing here bears on
// safety.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>

#include "list/position.h"
#include "list/traffic.h"

namespace farlist {

class Paces {
 public:
  Paces(Memory& memory, bool may_be_far) : memory_(memory), may_be_far_(may_be_far) {}

  // An insert begins. Gives whether that has ended an interval of measuring.
  bool note_insert(const Key& key) {
    const Nanos now = memory_.scheduler().active_time();
    if (now < all_keys_.next_at) return false;
    all_keys_.note(offset_of(key), now, round_trip());
    return true;
  }
  // It has met signs of a crowd that no fine fan parts. An insert reports that only once.
  void note_crowd(const Position& at);
  // Whether several have lately, at the key's price. If one client has, there are many more.
  bool is_pressed(const Position& at) const {
    return count_crowded(at) >= tuning::kInsertsOfAPressedClient;
  }
  // An insert has come to its position, and may need a fan there.
  void note_key(Attempt attempt, const Position& at) { measure(attempt, at); }
  // An insert has linked its entry at its position.
  void note_win(Attempt attempt, Position& at) {
    if (at.in_fan) {
      if (at.fans_entered != 0 && at.rib_width == 0) note_slice(attempt, at);
    } else if (at.pred().key.price == at.key.price && at.pred().claim.era() >= attempt.era()) {
      note_append(attempt, at);
    }
  }

  Tempo tempo(List list) const;
  // On one host a long round trip is a sign of too few cycles, unless the latency is injected.
  bool is_slow() const { return may_be_far_ && round_trip() >= tuning::kDearRoundTrip; }
  // Whether this client appends so fast to that level that its next insert should bring a fan.
  bool take_streak(List list, int64_t price) {
    return long_streak_ == Level(list.id, price) && std::exchange(long_streak_, {}).first != 0;
  }
  // The measured round trip, but no longer than one can plausibly be.
  Nanos round_trip() const;

 private:
  using Level = std::pair<uint32_t, int64_t>;  // A list and a price.

  struct Speedometer {
    Offset offset = 0;
    Nanos at = 0;
    Nanos next_at = 0;
    double speed = 0;
    double last_reading = 0;
    bool had_rested = false;  // During that reading.

    void note(Offset now, Nanos when, Nanos round_trip);
  };
  // This client's last appends to one level.
  struct Streak {
    Level level;
    uint32_t appends = 0;
    Nanos began = 0;
  };

  // This client's last inserts that met a crowd at one level.
  struct Pressure {
    Level level;
    uint32_t inserts = 0;
    Nanos until = 0;
  };

  size_t row_of_pressure(const Position& at) const {
    return mix(at.list.id ^ at.key.price) % pressures_.size();
  }
  uint32_t count_crowded(const Position& at) const;
  void measure(Attempt attempt, const Position& at);
  void note_slice(Attempt attempt, const Position& at);
  void note_append(Attempt attempt, const Position& at);

  Memory& memory_;
  bool may_be_far_;
  absl::flat_hash_map<uint32_t, Speedometer> paces_;  // By list.
  Speedometer all_keys_;  // For a list whose own speed is not known. Lists usually share a clock.
  std::array<Streak, 16> streaks_;
  Level long_streak_;
  std::array<Pressure, 256> pressures_;
};

}  // namespace farlist
