// What a relay has seen of one neighbour's timing. Among hundreds of machines some are always slow,
// and differ from minute to minute. journal/slow-machines.md has the measurements.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace farlist::fabric::relay {

// Silence is counted in *checks*, so that a node does not take its own pause for its neighbours'.
class Pulse {
 public:
  void checked() {
    ++silent_checks_;
    if (++checks_since_longest_ < kChecksUntilHalved) return;
    checks_since_longest_ = 0;
    longest_silence_ /= 2;
  }
  // Envelopes have left, which the neighbour answers at once (Y5).
  void asked(Nanos now) {
    if (asked_at_ == 0) asked_at_ = now;
  }
  void heard(Nanos now) {
    if (silent_checks_ >= longest_silence_) {
      longest_silence_ = std::min(silent_checks_, kMostAllowed);
      checks_since_longest_ = 0;
    }
    silent_checks_ = 0;
    if (asked_at_ != 0) round_trip_ += (now - std::exchange(asked_at_, 0) - round_trip_) / 16;
  }

  uint32_t silent_checks() const { return silent_checks_; }
  // A neighbour that has lately come back from a silence is allowed a few times as long. To give up
  // on it would send every client there directly, just when it can least bear that.
  bool is_silent(uint32_t least_allowed) const {
    const uint32_t unusual = longest_silence_ - std::min(longest_silence_, kUsualSilence);
    return silent_checks_ >
           std::max(least_allowed, std::min(least_allowed + 8 * unusual, kMostAllowed));
  }
  // A moving average. Zero until the link has carried something.
  Nanos round_trip() const { return round_trip_; }

 private:
  static constexpr uint32_t kUsualSilence = 2;  // Between two heartbeats.
  static constexpr uint32_t kMostAllowed = 20;
  static constexpr uint32_t kChecksUntilHalved = 400;

  uint32_t silent_checks_ = 0;
  uint32_t longest_silence_ = 0;  // That has ended.
  uint32_t checks_since_longest_ = 0;
  Nanos asked_at_ = 0;
  Nanos round_trip_ = 0;
};

}  // namespace farlist::fabric::relay
