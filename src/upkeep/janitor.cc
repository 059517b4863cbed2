#include "upkeep/janitor.h"

#include <algorithm>

namespace farlist {
namespace {

constexpr Nanos kPeriod = 50 * kMillisecond;
constexpr Nanos kHungryPeriod = 5 * kMillisecond;
constexpr Nanos kIdlePeriod = 200 * kMillisecond;
constexpr Nanos kLongestExpectedPeriod = 500 * kMillisecond;
constexpr Era kErasUntilIdle = 4 * kLag;
constexpr Nanos kJanitorPatience = 300 * kMillisecond;
constexpr Nanos kClientPatience = 500 * kMillisecond;
constexpr Nanos kTakeoverWithoutDirectory = 2 * kClientPatience;
constexpr Nanos kSweepDuration = 700 * kMillisecond;
constexpr Nanos kLongestSweep = 4 * kSecond;
constexpr Nanos kSweepRoundTrips = 200;
constexpr Nanos kTendingPeriod = 400 * kMillisecond;

}  // namespace

// How long an era lasts. An operation has at least three of them, so a slow network stretches it.
Nanos Janitor::period() {
  const Nanos round_trip = memory_.rtt().round_trip();
  if (slots_.low_on_slots()) return std::max(kHungryPeriod, 8 * round_trip);
  const bool idle = eras_.last_touched() + kErasUntilIdle < memory_.homes().era();
  const bool leads = advanced_to_ == memory_.homes().era();
  return std::max(idle && leads ? kIdlePeriod : kPeriod, 16 * round_trip);
}

// How long this client lets an era stand (E2).
Nanos Janitor::patience() {
  // A pause can inflate the measured round trip, and an idle client never measures it again.
  const Nanos others_period = std::min(period(), kLongestExpectedPeriod);
  // Whoever keeps the era is the one who notices broken homes, so it had better be another.
  if (memory_.repair().needs_directory() && !slots_.low_on_slots())
    return kTakeoverWithoutDirectory + 6 * others_period;
  if (slots_.low_on_slots() || advanced_to_ == memory_.homes().era()) return period();
  return janitor_ ? std::max(kJanitorPatience, 3 * others_period)
                  : std::max(kClientPatience, 6 * others_period) + jitter_;
}

bool Janitor::on_duty() { return scheduler_.now() < on_duty_until_ || slots_.low_on_slots(); }

Task<> Janitor::run() {
  Homes& homes = memory_.homes();
  jitter_ = static_cast<Nanos>(memory_.random().below(kClientPatience / 2));
  for (;;) {
    const Nanos left = homes.era_since() + patience() - scheduler_.now();
    co_await scheduler_.sleep(std::clamp(left, kHungryPeriod, janitor_ ? kIdlePeriod : kPeriod));
    slots_.shed();
    // A busy client sees the floors rise in its answers, and never has to ask.
    if (!janitor_ && scheduler_.now() - homes.era_since() < patience()) continue;
    if (homes.all_lost()) {  // Or none is made yet. Only the directory can tell of others.
      co_await scheduler_.sleep(kIdlePeriod);
      co_await homes.reload();
    } else {
      co_await consider();
    }
  }
}

Task<> Janitor::consider() {
  Op op = memory_.begin();
  const std::optional<EraWord> seen = co_await eras_.read(op);
  if (!seen) {
    // The era's home may be waiting for a move to make room for a new copy.
    if (janitor_) take_duty();
    co_await memory_.recover(op);
    co_return;
  }
  const bool overdue = scheduler_.now() - memory_.homes().era_since() >= patience();
  if (overdue || (janitor_ && seen->by_stand_in())) co_await advance(*seen);
}

Task<bool> Janitor::tick() {
  Op op = memory_.begin();
  const std::optional<EraWord> seen = co_await eras_.read(op);
  if (!seen) co_return false;
  co_return co_await eras_.advance(*seen, true);
}

Task<bool> Janitor::advance(EraWord seen) {
  const bool advanced = co_await eras_.advance(seen, !janitor_);
  // If the era's home has one copy, the era stands until a move makes room for another.
  if (!advanced && memory_.homes().route(seen.home).mirrored()) co_return false;
  if (advanced) advanced_to_ = seen.era() + 1;
  take_duty();
  co_return advanced;
}

void Janitor::take_duty() {
  on_duty_until_ = scheduler_.now() + 2 * std::max(kIdlePeriod, period());
  if (!std::exchange(sweeping_, true)) scheduler_.spawn(keep_sweeping());
  if (!std::exchange(tending_, true)) scheduler_.spawn(keep_tending());
}

Task<> Janitor::keep_sweeping() {
  while (on_duty()) {
    // A pass brings much of the cluster's memory through one machine, which a slow network feels.
    // The bound is for a round trip that a pause has inflated.
    const Nanos duration =
        std::clamp(kSweepRoundTrips * memory_.rtt().round_trip(), kSweepDuration, kLongestSweep);
    co_await sweep_.pass(slots_.low_on_slots() ? 0 : duration);
    co_await scheduler_.sleep(period());
  }
  sweeping_ = false;
}

Task<> Janitor::keep_tending() {
  do {
    co_await scheduler_.sleep(kTendingPeriod);
    for (bool more = true; more;) {
      more = co_await balancer_.run_once();
      more &= scheduler_.now() < on_duty_until_;
    }
  } while (scheduler_.now() < on_duty_until_);
  tending_ = false;
}

}  // namespace farlist
