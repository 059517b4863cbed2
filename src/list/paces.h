// What a client's own inserts have shown of its lists: how fast their keys advance, and how crowded
// they are. Fans are planned by it (carrier.h, paver.h). Nothing here bears on safety.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>

#include "list/position.h"
#include "slots/fan.h"

namespace farlist {

class Paces {
 public:
  explicit Paces(Memory& memory) : memory_(memory) {}

  // An insert has come to its position, and may need a fan there.
  void note_key(Attempt attempt, const Position& at) { measure(attempt, at); }
  // An insert has linked its entry at its position.
  void note_win(Attempt attempt, Position& at) {
    if (at.in_fan) {
      note_slice(attempt, at);
    } else if (at.pred().key.price == at.key.price && at.pred().claim.era() >= attempt.era()) {
      note_append(attempt, at);
    }
  }

  // In offsets a nanosecond, or zero if it is not known.
  double speed(List list) const;
  // Of the finest slices that this client has lately used in the list, if the price is a busy one:
  // at least as good as one that has needed such slices. A new best price is busy from the start.
  std::optional<uint64_t> finest_shift(List list, int64_t price) const;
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
    double speed = 0;
    double last_reading = 0;

    void note(Offset now, Nanos when, Nanos interval);
  };
  struct Pace {
    Speedometer keys;
    std::optional<uint64_t> finest_shift;
    Nanos finest_at = 0;
    // The greatest price at which it has just used slices that were nearly as fine, and when.
    int64_t worst_busy_price = INT64_MIN;
    Nanos busy_at = 0;
  };
  // This client's last appends to one level.
  struct Streak {
    Level level;
    uint32_t appends = 0;
    Nanos began = 0;
  };

  Pace& measure(Attempt attempt, const Position& at);
  void note_slice(Attempt attempt, const Position& at);
  void note_append(Attempt attempt, const Position& at);

  Memory& memory_;
  absl::flat_hash_map<uint32_t, Pace> paces_;  // By list.
  Speedometer all_keys_;  // For a list whose own speed is not known. Lists usually share a clock.
  std::array<Streak, 16> streaks_;
  Level long_streak_;
};

}  // namespace farlist
