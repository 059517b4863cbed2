#include "fabric/idle_strategy.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <utility>

#include "base/cgroup.h"
#include "base/log.h"

namespace farlist::fabric {
namespace {

// A thread is busy if it had work in this many of the last 64 milliseconds. A count of messages
// would not do: the upkeep of an idle cluster comes in bursts of many.
constexpr int kBusyMilliseconds = 16;
constexpr Nanos kBusyPollTime = 20 * kMillisecond;

constexpr Nanos kQuickYield = 1'500;
constexpr Nanos kLongYield = 100 * kMicrosecond;
constexpr Nanos kSpinBetweenYields = 20 * kMicrosecond;

// On a crowded core one yield can outlast any `poll_time`. Sleeping then would only add the cost of
// waking to the overload, so idleness is also counted in turns.
constexpr uint32_t kYieldsBeforeSleep = 4;

// The time slice that this thread asks for. The kernel charges a whole slice for a yield, 3 ms by
// default, and a thread that never yields then keeps the core for as long. This one is much
// shorter, but still longer than a usual turn, so that turns stay equal.
constexpr Nanos kTimeSlice = 300 * kMicrosecond;

constexpr Nanos kLongestTurn = 100 * kMicrosecond;  // On a core that does not seem crowded.
constexpr Nanos kShortTurn = 80 * kMicrosecond;     // About a round trip on a crowded machine.
constexpr Nanos kWorthKeeping = kMillisecond;
constexpr Nanos kLongestKeeping = 3 * kMillisecond;
constexpr Nanos kShareOfAbsence = 64;  // Fewer threads than this cannot keep each other spinning.

constexpr int kMostVainSpins = 2;  // Of the last eight. After more it only tries now and then.
constexpr int kWaitsForATry = 32;
constexpr Nanos kLongestSpinningTurn = 50 * kMicrosecond;

// A sleep ends late by the timer's slack and the time to wake a core.
constexpr Nanos kOversleep = 80 * kMicrosecond;
constexpr Nanos kWorstOversleep = 250 * kMicrosecond;

std::atomic<bool> has_cpu_quota = false;

void pause_core() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#elif defined(__aarch64__)
  asm volatile("yield");
#endif
}

// Linux 6.12 and later let any thread ask this for itself. Earlier kernels ignore it.
void shorten_time_slice() {
  struct {
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t runtime, deadline, period;
  } attributes{};  // The kernel's sched_attr, which glibc 2.36 does not declare.
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) != 0) return;
  if (attributes.policy != SCHED_OTHER) return;
  attributes.runtime = kTimeSlice;
  // This flag keeps the slice from what the thread starts later. But it would keep a negative nice
  // value from that too, and an ordinary user's plain call for a real-time policy would fail.
  constexpr uint64_t kResetOnFork = 1;  // SCHED_FLAG_RESET_ON_FORK
  rlimit real_time{};
  getrlimit(RLIMIT_RTPRIO, &real_time);
  if (attributes.nice >= 0 && real_time.rlim_cur == 0) attributes.flags |= kResetOnFork;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace

void heed_cpu_quota() {
  const std::optional<double> cores = cgroup::cpu_quota();
  if (has_cpu_quota.exchange(cores.has_value()) || !cores) return;
  log::warn(
      "This process has a CPU quota of {:.3g} cores, so it sleeps where it would poll. If the "
      "quota "
      "still runs out, its calls stall. A cpuset is the better limit.",
      *cores);
}

void IdleStrategy::note_work(Nanos now) {
  const Nanos passed = now / kMillisecond - last_work_ / kMillisecond;
  worked_ = (passed < 64 ? worked_ << passed : 0) | 1;
  last_work_ = now;
  yields_since_work_ = 0;
}

bool IdleStrategy::busy() const { return std::popcount(worked_) >= kBusyMilliseconds; }

bool IdleStrategy::should_sleep(Nanos now, Nanos poll_time) const {
  // A longer time is asked for where nothing would wake the thread.
  if (poll_time <= kShortPollTime && has_cpu_quota.load(std::memory_order_relaxed)) return true;
  if (yields_since_work_ < kYieldsBeforeSleep) return false;
  const Nanos idle = now - last_work_;
  return idle > poll_time && (idle > kBusyPollTime || !busy());
}

Nanos IdleStrategy::safe_sleep(Nanos now, Nanos idle) const {
  if (idle <= kOversleep) return 0;
  if (should_sleep(now, 0)) return idle;
  return idle > 2 * kWorstOversleep ? idle - kWorstOversleep : 0;
}

// On a crowded core a long turn shows that the thread is behind, so it may keep the core, and its
// warm caches, up to kLongestKeeping. journal/cache-misses.md has it with and without.
bool IdleStrategy::owes_yield(Nanos now) const {
  const Nanos turn = now - turn_began_;
  return crowded() ? turn < kShortTurn || turn > kLongestKeeping : turn > kLongestTurn;
}

bool IdleStrategy::expects_prompt_reply(Nanos now) {
  if (!shares_core() || now - turn_began_ > kLongestSpinningTurn) return false;
  return std::popcount(vain_spins_) <= kMostVainSpins || ++spins_forgone_ % kWaitsForATry == 0;
}

// Yielding a crowded core loses the caches. So a thread that has worked long in this turn spins for
// its replies, for at most as long as it has worked. So does a thread whose last yield was very
// long, since its era could expire before its next turn.
bool IdleStrategy::keeps_core(Nanos now) const {
  const Nanos turn = now - turn_began_;
  const Nanos worth = std::max(turn - spun_, away_ / kShareOfAbsence);
  return crowded() && worth > kWorthKeeping && spun_ < worth && turn < kLongestKeeping;
}

void IdleStrategy::begin_turn(Nanos now) {
  turn_began_ = now;
  spun_ = 0;
}

Nanos IdleStrategy::spin_or_yield(Nanos now, bool awaits_reply) {
  if (now < spin_until_ || (awaits_reply && keeps_core(now))) {
    pause_core();
    const Nanos after = monotonic_now();
    spun_ += after - now;
    return after;
  }
  if (!std::exchange(has_yielded_, true)) shorten_time_slice();
  sched_yield();
  const Nanos after = monotonic_now();
  begin_turn(after);
  away_ = after - now;
  yields_since_work_ = std::min(yields_since_work_ + 1, kYieldsBeforeSleep);
  quick_yields_ =
      after - now < kQuickYield ? std::min(quick_yields_ + 1, kQuickYieldsWhenAlone) : 0;
  long_yields_ = 2 * long_yields_ + (after - now > kLongYield ? 1 : 0);
  if (!shares_core()) spin_until_ = after + kSpinBetweenYields;
  return after;
}

// A short time slice lets the thread go first when it wakes on a busy core.
LoopbackPolling::LoopbackPolling(bool on_loopback, Core core)
    : on_loopback_(on_loopback), core_(core) {
  if (core == Core::kSpare) shorten_time_slice();
}

bool LoopbackPolling::has_a_core_for_it() const {
  return on_loopback_ && !idle_.crowded() && !has_cpu_quota.load(std::memory_order_relaxed);
}

bool LoopbackPolling::goes_on(Nanos now) {
  constexpr Nanos kTurnOfAnother = kMillisecond;
  constexpr Nanos kTimeBetweenTries = 20 * kMillisecond;
  if (!on_loopback_ || idle_.should_sleep(now) || now < next_try_at_) return false;
  const Nanos after = idle_.spin_or_yield(now);
  if (core_ == Core::kSpare && after - now > kTurnOfAnother) {
    next_try_at_ = after + kTimeBetweenTries;
  }
  return true;
}

std::unique_lock<std::mutex> lock_soon(std::mutex& mutex) {
  constexpr Nanos kLongestSpin = 30 * kMicrosecond;
  std::unique_lock lock(mutex, std::try_to_lock);
  if (lock) return lock;
  for (const Nanos until = monotonic_now() + kLongestSpin; monotonic_now() < until; pause_core()) {
    if (lock.try_lock()) return lock;
  }
  lock.lock();
  return lock;
}

}  // namespace farlist::fabric
