// When a relay sends to a neighbour. The two take *turns*: each sends all that has gathered as soon
// as it has heard from the other. So a reply never waits, a link has about one packet on its way,
// and the packets get fewer just as the network gets slower. There is no period to suit to the
// network or to the cluster's size. journal/relay-round-trip.md has the measurements.
//
// Y5: An end that has no use for its turn soon says so by a heartbeat. That needs no answer, and
//     leaves both ends free to send. So neither waits for the other for much over a round trip.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace farlist::fabric::relay {

// One end of a link.
class Turn {
 public:
  static constexpr Nanos kNever = INT64_MAX;
  static constexpr Nanos kLongestUnused = 500 * kMicrosecond;

  // When to send what has gathered, or a heartbeat if nothing has.
  Nanos due() const { return is_mine_ && has_gathered_ ? 0 : answer_by_; }

  void gathered() { has_gathered_ = true; }
  void heard_heartbeat() { is_mine_ = true; }
  void heard_envelope(Nanos now) {
    is_mine_ = true;
    answer_by_ = std::min(answer_by_, now + kLongestUnused);
  }
  // It may also be called before it is due.
  void sent() {
    if (has_gathered_) is_mine_ = false;
    has_gathered_ = false;
    answer_by_ = kNever;
  }

 private:
  bool is_mine_ = true;
  bool has_gathered_ = false;
  Nanos answer_by_ = kNever;
};

}  // namespace farlist::fabric::relay
