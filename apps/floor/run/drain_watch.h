// Decides how long a floor waits for memory to drain, before it counts what remains as leaked.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace farlist::floor {

// The sweep takes longer the more a run has left behind, so no fixed time would do. The wait goes
// on for as long as slots keep coming back. A slot that never does is counted all the same.
class DrainWatch {
 public:
  explicit DrainWatch(Nanos round_trip) : round_trip_(round_trip) {}

  // Takes in a count of the slots that are neither free nor in a list, which was begun at `began`.
  // Gives whether that count is final.
  bool is_final(uint64_t slots, uint32_t homes, Nanos began) {
    if (slots < fewest_) {
      fewest_ = slots;
      fewest_since_ = began;
    }
    return slots == 0 || began - fewest_since_ >= patience(homes);
  }

 private:
  // Nothing need come back for two passes of the sweep, which slow down with the network. Up to so
  // many homes, the sweep makes up for their number with more workers.
  static constexpr Nanos kLeastPatience = 10 * kSecond;
  static constexpr Nanos kRoundTripsOfPatience = 5000;
  static constexpr Nanos kFewHomes = 2048;

  Nanos patience(Nanos homes) const {
    const Nanos round_trips = kRoundTripsOfPatience * std::max(homes, kFewHomes) / kFewHomes;
    return std::max(kLeastPatience, round_trips * round_trip_);
  }

  Nanos round_trip_;
  uint64_t fewest_ = UINT64_MAX;
  Nanos fewest_since_ = 0;
};

}  // namespace farlist::floor
