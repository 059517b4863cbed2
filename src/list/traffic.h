// What a paver learns from looking at its fans, and what it concludes. Nothing here bears on
// safety.
#pragma once

#include <cstdint>

#include "base/time.h"
#include "slots/fan.h"

namespace farlist {

// The shape of some fans that are laid together.
struct Plan {
  uint64_t shift = 0;
  size_t fans = 1;
};

// The inserts at the end of one price level. Their *front* is the last stone that any has used.
class Traffic {
 public:
  // `speed` is a guess at how fast the front will move, in offsets a nanosecond.
  Traffic(Offset front, double speed, uint64_t shift, Nanos now)
      : front_(front), speed_(speed), shift_(shift), window_{now, front}, busy_at_(now) {}

  // The plan for a first fan, before anything is known of how dense the inserts are.
  static Plan first_plan(double speed, Nanos round_trip);

  // Notes that `used` more stones have been used, the last of them `stone` of a fan with `slices`.
  void note(uint32_t used, const Slices& slices, uint32_t stone, Nanos now);

  Offset front() const { return front_; }
  // Whether the inserts have become too few to need stones.
  bool has_ebbed(Nanos now, Nanos round_trip) const;
  // How long it is until more fans should be laid, if they now end at `end`.
  Nanos time_to_spare(Offset end, Nanos round_trip) const;
  // Plans those fans, by what has been noted since the last plan.
  Plan plan(Nanos now, Nanos round_trip);

 private:
  struct Window {
    Nanos began = 0;
    Offset front = 0;
    uint32_t used = 0;
  };

  Offset front_;
  double speed_;
  uint64_t shift_;  // Of the fan that the front is in.
  Window window_;
  Nanos busy_at_;
  uint32_t used_since_busy_ = 0;
};

}  // namespace farlist
