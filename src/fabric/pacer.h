// How a thread with nothing to do spends its time: spinning while it has a core to itself, yielding
// while it shares one, and sleeping once it is really idle. journal/waiting.md has the reasons.
#pragma once

#include <bit>
#include <cstdint>
#include <ctime>

#include "base/time.h"

namespace farlist::fabric {

class Pacer {
 public:
  // Long enough for the next round trip of the same operation to arrive.
  static constexpr Nanos kShortPatience = 50 * kMicrosecond;

  void note_work(Nanos now);

  // Whether to stop polling and sleep. A thread that has been busy lately polls on well beyond
  // `patience`, which counts from its last work.
  bool tired(Nanos now, Nanos patience = kShortPatience) const;

  // How long a thread that has nothing to do for `idle` can sleep without being late. May be zero.
  Nanos safe_sleep(Nanos now, Nanos idle) const;

  // Passes a moment between two polls, and returns the time. The first call shortens the thread's
  // time slice.
  Nanos relax(Nanos now, bool awaits_reply = false);

  // Whether to relax even though there may be work. Among many, a thread that went on would hold
  // the core until the kernel's next tick, and then wait for a tick of each of the others.
  bool owes_yield(Nanos now) const;

  // Whether `relax` would spin for a reply, crowded though the core is.
  bool keeps_core(Nanos now) const;
  // The thread has its core back, after a yield or a sleep.
  void begin_turn(Nanos now);

  bool shares_core() const { return quick_yields_ < kQuickYieldsWhenAlone; }
  // Whether most recent yields lasted long enough for others to empty the caches.
  bool crowded() const { return std::popcount(long_yields_) > 4; }

 private:
  static constexpr uint32_t kQuickYieldsWhenAlone = 4;

  bool busy() const;

  Nanos last_work_ = 0;
  uint64_t worked_ = 0;  // Bit i: there was work i milliseconds before the last.
  uint32_t yields_since_work_ = 0;

  uint32_t quick_yields_ = 0;  // In a row, and so quick that nobody else can have run.
  uint8_t long_yields_ = 0;    // A bit for each of the last eight.
  Nanos spin_until_ = 0;
  Nanos turn_began_ = 0;
  Nanos spun_ = 0;  // In this turn.
  Nanos away_ = 0;  // The length of the last yield.
  bool has_yielded_ = false;
};

inline timespec to_timespec(Nanos span) { return {span / kSecond, span % kSecond}; }

}  // namespace farlist::fabric
