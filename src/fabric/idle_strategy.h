// How a thread with nothing to do spends its time: spinning while it has a core to itself, yielding
// while it shares one, and sleeping once it is really idle. journal/waiting.md has the reasons.
#pragma once

#include <bit>
#include <cstdint>
#include <ctime>
#include <mutex>

#include "base/time.h"

namespace farlist::fabric {

// Looks whether the process has a CPU quota. Polling would use that up, and the kernel would then
// stop the whole group for the rest of its period. So under a quota all threads sleep early
// (journal/surroundings.md). Not for the data path, since it reads files.
void heed_cpu_quota();

class IdleStrategy {
 public:
  // Long enough for the next round trip of the same operation to arrive.
  static constexpr Nanos kShortPollTime = 50 * kMicrosecond;
  // A reply that comes so soon costs less to spin for than the core costs to give up and get back.
  static constexpr Nanos kPromptReply = 6 * kMicrosecond;

  IdleStrategy() { heed_cpu_quota(); }

  void note_work(Nanos now);

  // Whether to stop polling and sleep: true once `poll_time` has passed since the last work. A
  // thread that has been busy lately polls for much longer.
  bool should_sleep(Nanos now, Nanos poll_time = kShortPollTime) const;

  // How long a thread that has nothing to do for `idle` can sleep without being late. May be zero.
  Nanos safe_sleep(Nanos now, Nanos idle) const;

  // Passes a moment between two polls, and returns the time. The first call shortens the thread's
  // time slice.
  Nanos spin_or_yield(Nanos now, bool awaits_reply = false);

  // Whether to yield even though there may be work. When many threads share a core, one that never
  // yields keeps it until the kernel's next tick, and then waits a tick for each of the others.
  bool owes_yield(Nanos now) const;

  // Whether to spin for a prompt reply although the core is shared. The outcome must be noted.
  bool expects_prompt_reply(Nanos now);
  void note_prompt_reply(bool has_come) { vain_spins_ = 2 * vain_spins_ + (has_come ? 0 : 1); }

  // Whether `spin_or_yield` would spin for a reply although the core is crowded.
  bool keeps_core(Nanos now) const;
  // Begins a *turn*: the time for which the thread has its core, after a yield or a sleep.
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
  uint8_t vain_spins_ = 0;     // Likewise.
  uint8_t spins_forgone_ = 0;
  Nanos spin_until_ = 0;
  Nanos turn_began_ = 0;
  Nanos spun_ = 0;  // In this turn.
  Nanos away_ = 0;  // The length of the last yield.
  bool has_yielded_ = false;
};

// For a node's threads on TCP. On loopback, waking one takes longer than its work, so it polls.
// One that has only a *spare* core sleeps if that is in demand, since a thread that wakes goes
// first, and one that yields goes last.
class LoopbackPolling {
 public:
  enum class Core : uint8_t { kOwn, kSpare };

  LoopbackPolling(bool on_loopback, Core core);

  void note_work(Nanos now) { idle_.note_work(now); }
  // False if the thread should sleep. Otherwise it has passed a moment.
  bool goes_on(Nanos now);
  // Whether the thread polls for as long as it stays busy, and is seldom away for long.
  bool has_a_core_for_it() const;

 private:
  const bool on_loopback_;
  const Core core_;
  IdleStrategy idle_;
  Nanos next_try_at_ = 0;  // Whether its core has become free.
};

// For a mutex that is held for microseconds. It spins for about as long as a sleep would take.
std::unique_lock<std::mutex> lock_soon(std::mutex& mutex);

inline timespec to_timespec(Nanos span) { return {span / kSecond, span % kSecond}; }

}  // namespace farlist::fabric
