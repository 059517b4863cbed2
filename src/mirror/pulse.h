// Tells a repairer that has paused, died or been cut off from one that is only slow (R26).
//
// While a client has the turn at a repair, it keeps changing one word of the surviving copy: its
// *pulse*. It does so by its clock and awaits no answer, so neither a long round trip nor a slow
// directory makes a gap. It leaves a zero when it has done. Nothing but speed depends on the word.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace farlist {

// What one waiter has seen of a pulse.
class PulseWatch {
 public:
  static constexpr Nanos kPeriod = 2 * kMillisecond;  // Of the pulse.
  static constexpr Nanos kLeastStandstill = 5 * kPeriod;

  // A gap between two looks that is longer than usual may be a stall of the waiter's own machine,
  // which the repairer may share. So it counts only in part.
  void saw(uint64_t word, Nanos since_last_look, Nanos round_trip) {
    constexpr Nanos kRoundTripsOfALook = 5;
    const Nanos usual = std::max(kLeastStandstill / 2, kRoundTripsOfALook * round_trip);
    still_for_ = word != 0 && word == word_ ? still_for_ + std::min(since_last_look, usual) : 0;
    word_ = word;
  }
  bool has_stopped(Nanos round_trip) const {
    return still_for_ >= std::max(kLeastStandstill, 2 * round_trip);
  }

  // A value that differs from the last, and is not zero.
  static constexpr uint64_t beat_at(Nanos now) { return static_cast<uint64_t>(now) | 1; }

 private:
  uint64_t word_ = 0;
  Nanos still_for_ = 0;
};

}  // namespace farlist
