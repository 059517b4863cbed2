#include "upkeep/janitor.h"

#include <algorithm>

#include "base/log.h"

namespace farlist {
namespace {

constexpr Nanos kPeriod = 50 * kMillisecond;
constexpr Nanos kPeriodWhenLow = 5 * kMillisecond;
constexpr Nanos kIdlePeriod = 200 * kMillisecond;
constexpr Nanos kLongestExpectedPeriod = 500 * kMillisecond;
constexpr Era kErasUntilIdle = 4 * kLag;
constexpr Nanos kJanitorTakeover = 300 * kMillisecond;
constexpr Nanos kClientTakeover = 500 * kMillisecond;
constexpr Nanos kTakeoverWithoutDirectory = 2 * kClientTakeover;
constexpr Nanos kSweepDuration = 700 * kMillisecond;
constexpr Nanos kLongestSweep = 4 * kSecond;
constexpr Nanos kSweepRoundTrips = 200;
constexpr Nanos kBalancingPeriod = 400 * kMillisecond;
constexpr Nanos kLongestStandstill = kSecond;
constexpr size_t kHomesFilledAtOnce = 8;
// The sweep gives way while at least so many homes wait to be filled or to get a standby.
constexpr size_t kManyHomes = 32;
constexpr Nanos kGivingWay = 300 * kMillisecond;
constexpr int kSignsOfWork = 4;  // Filling regions on one node. A move makes one at most.

}  // namespace

// How long an era lasts. An attempt must end within a few eras, so on a slow network they are
// longer. When memory is short they are shorter, so that slots come free sooner.
Nanos Janitor::period() {
  const Nanos round_trip = memory_.rtt().round_trip();
  if (slots_.low_on_slots()) return std::max(kPeriodWhenLow, 8 * round_trip);
  const bool idle = eras_.last_change() + kErasUntilIdle < memory_.homes().era();
  const bool leads = advanced_to_ == memory_.homes().era();
  return std::max(idle && leads ? kIdlePeriod : kPeriod, 16 * round_trip);
}

// How long the era must stand still before this client advances it.
Nanos Janitor::takeover_delay() {
  // A pause can inflate the measured round trip, and an idle client never measures it again.
  const Nanos others_period = std::min(period(), kLongestExpectedPeriod);
  // The client on duty is the one that notices broken homes. One that cannot reach the directory
  // cannot repair them, so it waits longer and lets another client take over.
  if (memory_.repair().needs_directory() && !slots_.low_on_slots())
    return kTakeoverWithoutDirectory + 6 * others_period;
  if (slots_.low_on_slots() || advanced_to_ == memory_.homes().era()) return period();
  return janitor_ ? std::max(kJanitorTakeover, 3 * others_period)
                  : std::max(kClientTakeover, 6 * others_period) + jitter_;
}

bool Janitor::on_duty() { return scheduler_.now() < on_duty_until_ || slots_.low_on_slots(); }

Task<> Janitor::run() {
  Homes& homes = memory_.homes();
  jitter_ = static_cast<Nanos>(memory_.random().below(kClientTakeover / 2));
  for (;;) {
    const Nanos left = homes.era_since() + takeover_delay() - scheduler_.now();
    co_await scheduler_.sleep(std::clamp(left, kPeriodWhenLow, janitor_ ? kIdlePeriod : kPeriod));
    slots_.drop_stale_stock();
    // A busy client learns the era from the minimum eras in its replies, and need not read it.
    if (!janitor_ && scheduler_.now() - homes.era_since() < takeover_delay()) continue;
    if (homes.all_lost()) {  // Or none is made yet. Only the directory can tell of others.
      co_await scheduler_.sleep(kIdlePeriod);
      co_await homes.reload();
    } else {
      co_await consider();
    }
  }
}

Task<Step<EraWord>> Janitor::read_era() {
  return memory_.try_once(Urgency::kNow, kTimeless,
                          [this](Attempt attempt) { return eras_.read(attempt); });
}

Task<> Janitor::consider() {
  const Step<EraWord> seen = co_await read_era();
  if (!seen) {
    // The era's home may need a new copy for which only the balancer can make room. So a janitor
    // goes on duty even though it cannot read the era.
    if (janitor_) take_duty();
    Operation operation = memory_.begin();
    std::ignore = co_await memory_.recover(operation, seen.error());
    co_return;
  }
  const bool overdue = scheduler_.now() - memory_.homes().era_since() >= takeover_delay();
  if (overdue || (janitor_ && seen->by_stand_in())) co_await advance(*seen);
  if (janitor_ && !on_duty() && !std::exchange(filling_, true)) scheduler_.spawn(help_filling());
}

Task<bool> Janitor::tick() {
  const Step<EraWord> seen = co_await read_era();
  if (!seen) co_return false;
  co_return co_await eras_.advance(*seen, true);
}

Task<bool> Janitor::advance(EraWord seen) {
  const bool advanced = co_await eras_.advance(seen, !janitor_);
  // If the era's home has one copy, the era stands until a move makes room for another.
  if (!advanced && !memory_.homes().read_only(seen.home)) co_return false;
  if (advanced && advanced_to_ != seen.era()) {
    static log::RateLimit limit;
    log::info(limit, "This client takes over the upkeep in era {}.", seen.era() + 1);
  }
  if (advanced) advanced_to_ = seen.era() + 1;
  take_duty();
  co_return advanced;
}

void Janitor::take_duty() {
  on_duty_until_ = scheduler_.now() + 2 * std::max(kIdlePeriod, period());
  if (!std::exchange(sweeping_, true)) scheduler_.spawn(keep_sweeping());
  if (!std::exchange(balancing_, true)) scheduler_.spawn(keep_balancing());
  if (!std::exchange(filling_, true)) scheduler_.spawn(keep_filling());
}

Task<> Janitor::keep_sweeping() {
  while (on_duty()) {
    // A pass brings much of the cluster's memory through one machine, so on a slow network it is
    // spread over a longer time. The upper bound is for a measured round trip that a pause has
    // inflated.
    const Nanos duration =
        std::clamp(kSweepRoundTrips * memory_.rtt().round_trip(), kSweepDuration, kLongestSweep);
    co_await sweep_.pass(slots_.low_on_slots() ? 0 : duration);
    co_await scheduler_.sleep(period());
  }
  sweeping_ = false;
}

// Filling takes a janitor's whole processor, so those who are off duty help. They look at one node
// for a sign of work, and only then at all.
Task<> Janitor::help_filling() {
  Homes& homes = memory_.homes();
  std::vector<NodeInfo> nodes(1, homes.nodes()[memory_.random().below(homes.nodes().size())]);
  const std::vector<Inventory> sample = co_await memory_.regions().inventory(std::move(nodes));
  const auto fills = [](FenceKey key) { return key.stage() == Stage::kFilling; };
  if (sample.empty() || std::ranges::count_if(sample[0].keys, fills) < kSignsOfWork) {
    filling_ = false;
    co_return;
  }
  co_await memory_.regions().inventory(homes.nodes());
  co_await keep_filling();
}

// Each advance of the era asks after every home, and so finds those that have failed over.
Task<> Janitor::keep_filling() {
  const Homes& homes = memory_.homes();
  std::vector<HomeId> due;
  for (size_t home = 0; home < homes.count(); ++home) {
    if (homes.route(home).filling()) due.push_back(home);
  }
  Group group(scheduler_);
  for (size_t i = 0; i < kHomesFilledAtOnce; ++i) group.spawn(fill_some(due));
  co_await group.join();
  filling_ = false;
}

Task<> Janitor::fill_some(std::vector<HomeId>& due) {
  while (!due.empty()) {
    if (due.size() >= kManyHomes) sweep_.give_way_until(scheduler_.now() + kGivingWay);
    // In random order, so that two janitors seldom fill the same home.
    std::swap(due.back(), due[memory_.random().below(due.size())]);
    const HomeId home = due.back();
    due.pop_back();
    co_await memory_.failover().complete(home);
  }
}

// Usually each advance of the era finds the homes that need repair. If the era's own home is out of
// service, the others must not wait for it.
void Janitor::look_at_every_home() {
  for (size_t home = 0; home < memory_.homes().count(); ++home) {
    if (!memory_.homes().lost(home)) memory_.repair().start(home);
  }
}

Task<> Janitor::keep_balancing() {
  do {
    co_await scheduler_.sleep(kBalancingPeriod);
    if (scheduler_.now() - memory_.homes().era_since() > kLongestStandstill) look_at_every_home();
    for (bool more = true; more;) {
      more = co_await balancer_.run_once();
      if (balancer_.last_renewals() >= kManyHomes)
        sweep_.give_way_until(scheduler_.now() + kGivingWay);
      more &= scheduler_.now() < on_duty_until_;
    }
  } while (scheduler_.now() < on_duty_until_);
  balancing_ = false;
}

}  // namespace farlist
