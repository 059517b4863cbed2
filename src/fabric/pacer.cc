#include "fabric/pacer.h"

#include <sched.h>

#include <algorithm>
#include <bit>

namespace farlist::fabric {
namespace {

// Busy means work in this many of the last 64 milliseconds. A count of messages would not do: the
// upkeep of an idle cluster comes in bursts of many.
constexpr int kBusyMilliseconds = 16;
constexpr Nanos kBusyPatience = 20 * kMillisecond;

constexpr Nanos kQuickYield = 1'500;
constexpr Nanos kSpinBetweenYields = 20 * kMicrosecond;

// A yield is no use against a thread that never yields, or one in another scheduling group: each
// then keeps the core for a whole tick. Sleepers are let in sooner, so among such neighbours we
// sleep.
constexpr Nanos kLostTurn = 2 * kMillisecond;
constexpr uint32_t kLostTurnsWhenCrowded = 4;
constexpr Nanos kLostTurnWindow = 50 * kMillisecond;
constexpr Nanos kCrowdedFor = 500 * kMillisecond;
constexpr uint32_t kYieldsWhenCrowded = 8;

// A sleep ends late by the timer's slack and the time to wake a core.
constexpr Nanos kOversleep = 80 * kMicrosecond;
constexpr Nanos kWorstOversleep = 250 * kMicrosecond;

void pause_core() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#elif defined(__aarch64__)
  asm volatile("yield");
#endif
}

}  // namespace

void Pacer::note_work(Nanos now) {
  const Nanos passed = now / kMillisecond - last_work_ / kMillisecond;
  worked_ = (passed < 64 ? worked_ << passed : 0) | 1;
  last_work_ = now;
  yields_since_work_ = 0;
}

bool Pacer::busy() const { return std::popcount(worked_) >= kBusyMilliseconds; }

bool Pacer::tired(Nanos now, Nanos patience) const {
  if (now < crowded_until_ && yields_since_work_ >= kYieldsWhenCrowded) return true;
  const Nanos idle = now - last_work_;
  return idle > patience && (idle > kBusyPatience || !busy());
}

Nanos Pacer::safe_sleep(Nanos now, Nanos idle) const {
  if (idle <= kOversleep) return 0;
  if (tired(now, 0)) return idle;
  return idle > 2 * kWorstOversleep ? idle - kWorstOversleep : 0;
}

Nanos Pacer::relax(Nanos now) {
  if (now < spin_until_) {
    pause_core();
    return monotonic_now();
  }
  sched_yield();
  const Nanos after = monotonic_now();
  note_yield(now, after);
  return after;
}

void Pacer::note_yield(Nanos began, Nanos ended) {
  ++yields_since_work_;
  const Nanos took = ended - began;
  quick_yields_ = took < kQuickYield ? std::min(quick_yields_ + 1, kQuickYieldsWhenAlone) : 0;
  if (!shares_core() && ended >= crowded_until_) spin_until_ = ended + kSpinBetweenYields;
  if (took < kLostTurn) return;
  if (ended - first_lost_turn_ > kLostTurnWindow) {
    first_lost_turn_ = ended;
    lost_turns_ = 0;
  }
  if (++lost_turns_ >= kLostTurnsWhenCrowded) crowded_until_ = ended + kCrowdedFor;
}

}  // namespace farlist::fabric
