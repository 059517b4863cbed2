// How a thread with nothing to do spends its time: spinning while it has a core to itself, yielding
// while it shares one, and sleeping once it is really idle. journal/waiting.md has the reasons.
#pragma once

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
  Nanos relax(Nanos now);

  bool shares_core() const { return quick_yields_ < kQuickYieldsWhenAlone; }

 private:
  static constexpr uint32_t kQuickYieldsWhenAlone = 4;

  bool busy() const;

  Nanos last_work_ = 0;
  uint64_t worked_ = 0;  // Bit i: there was work i milliseconds before the last.
  uint32_t yields_since_work_ = 0;

  uint32_t quick_yields_ = 0;  // In a row, and so quick that nobody else can have run.
  Nanos spin_until_ = 0;
  bool has_yielded_ = false;
};

inline timespec to_timespec(Nanos span) { return {span / kSecond, span % kSecond}; }

}  // namespace farlist::fabric
