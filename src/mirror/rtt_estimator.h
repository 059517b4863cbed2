#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace farlist {

// What this client has measured of the network. Every timeout and period derives from it (R5), and
// none of them bears on safety.
class RttEstimator {
 public:
  // The typical time from sending a message to reading its reply.
  Nanos round_trip() const { return round_trip_; }

  // How long a node may be silent before it is suspected. It is a multiple of the slowest recent
  // reply, so that an overloaded machine gets more time instead of a repair. It is also at least a
  // multiple of the round trip, to allow for stalls that are too rare to be among the recent
  // replies. Only a busy client has enough of those to justify the shortest timeout.
  Nanos timeout() const {
    const Nanos least = busy_ && may_be_hasty_ ? kLeastTimeout : kLeastPatience;
    return std::clamp(std::max(4 * slowest_, 40 * round_trip_), least, kMostTimeout);
  }

  // How long it must be silent before a step that stops a home. A failover does not, and so may be
  // hastier.
  Nanos patience() const { return std::max(timeout(), kLeastPatience); }

  // For a client that touches every home, and for which nobody waits.
  void never_be_hasty() { may_be_hasty_ = false; }

  void replied(Nanos took) {
    ++replies_;
    // A moving average. The sample is capped, so that one stall cannot move it far.
    round_trip_ += (std::min(took, 4 * round_trip_) - round_trip_) / 16;
    // But a stall with many messages open can, and every period would then be far too long.
    round_trip_ = std::clamp(round_trip_, kMicrosecond, kMostTimeout / 4);
    slowest_ = std::max(slowest_, std::min(took, kMostTimeout / 4));
  }

  // Lengthens the timeout, because a suspected node has answered after all.
  void suspected_wrongly() { slowest_ = std::max(slowest_, timeout() / 2); }

  // Forgets slow replies, by half in half a second of traffic.
  void age(Nanos now) {
    if (now < next_aging_) return;
    next_aging_ = now + 50 * kMillisecond;
    slowest_ -= slowest_ / 15;
    busy_ = std::exchange(replies_, 0) >= kRepliesWhenBusy;
  }

 private:
  static constexpr Nanos kLeastTimeout = 5 * kMillisecond;
  static constexpr uint64_t kRepliesWhenBusy = 500;  // Between two agings.
  static constexpr Nanos kLeastPatience = 15 * kMillisecond;
  static constexpr Nanos kMostTimeout = 600 * kMillisecond;

  Nanos round_trip_ = 20 * kMicrosecond;
  Nanos slowest_ = 30 * kMillisecond;  // Until connections are made and measured.
  Nanos next_aging_ = 0;
  uint64_t replies_ = 0;
  bool busy_ = false;
  bool may_be_hasty_ = true;
};

}  // namespace farlist
