// Keeps the walkers of one core from starving each other. journal/walks.md has the measurements.
//
// If a hundred of them are in a batch at once, each round trip waits for a turn of every one. Their
// copies fall out of the cache, the lists change faster than they are read, and attempts outlive
// their eras. So they share the core as stations share an Ethernet, by carrier sense and random
// backoff, and need know nothing of each other. Between two batches, where it holds nothing, a
// walker *looks*: it gives up the core for a moment, and sees how long it takes to get it back. If
// that is long, it sleeps and looks again. About ten are then in a batch at once.
#pragma once

#include <algorithm>
#include <optional>

#include "base/random.h"
#include "base/time.h"

namespace farlist {

class WalkBackoff {
 public:
  // A look is a sleep so short that the transport yields, and does not nap.
  static constexpr Nanos kLook = 50 * kMicrosecond;

  // One wait for a free core, which may last until `until`.
  struct Wait {
    Nanos began = 0;
    Nanos until = 0;
  };

  // An attempt has ended. It was `crowded` if others had the core during its last round trip.
  void note_attempt(Nanos took, uint32_t round_trips, bool crowded) {
    if (round_trips <= 1) return;  // It was refused at once, as is usual after a sleep.
    round_trip_ = took / round_trips;
    is_slow_ = crowded && round_trip_ > kFreeCore;
    if (!is_slow_) wait_for_core_ = 0;
  }
  // Whether to look before the next batch.
  bool should_look() const { return is_slow_; }

  // A look has ended `now`, and had to wait so long for the core. Gives how long to sleep before
  // the next, or nothing if the batch may begin.
  std::optional<Nanos> after_look(const Wait& wait, Nanos now, Nanos waited, Random& random) {
    wait_for_core_ = waited;
    if (waited <= 2 * kFreeCore) vain_waits_ = 0;
    // On a slow link, a wait for the core that is a small part of a round trip does no harm.
    if (waited > std::max(kFreeCore, round_trip_ / 8) && now >= insists_until_) {
      // Long sleeps would leave the core of a few walkers idle, and short ones would spend that of
      // many on looks. The waits so far show which it is.
      const Nanos mean = std::max({2 * waited, now - wait.began, usual_wait_ / 2});
      if (now < wait.until) return std::min<Nanos>(random.below(2 * mean), wait.until - now);
      // The core is taken by work that does not back off, so waiting is in vain. The walkers of a
      // machine have one clock, and so try again together: one by one they could never free it.
      if (++vain_waits_ >= kVainWaits) insists_until_ = now - now % kPeriod + kPeriod;
    }
    usual_wait_ += (now - wait.began - usual_wait_) / 4;
    return std::nullopt;
  }

  // About how much of a round trip is spent waiting for the core.
  Nanos wait_for_core() const { return wait_for_core_; }

 private:
  static constexpr Nanos kFreeCore = 500 * kMicrosecond;  // About ten turns of others.
  static constexpr uint32_t kVainWaits = 3;  // A crowd of walkers can take longer than one to thin.
  static constexpr Nanos kPeriod = 4 * kSecond;

  uint32_t vain_waits_ = 0;  // That have run out since a look found the core nearly free.
  Nanos round_trip_ = 0;     // Of the last attempt.
  bool is_slow_ = false;
  Nanos usual_wait_ = 0;
  Nanos wait_for_core_ = 0;
  Nanos insists_until_ = 0;  // Until then it does not wait.
};

}  // namespace farlist
