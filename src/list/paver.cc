#include "list/paver.h"

#include <algorithm>

#include "list/tuning.h"

namespace farlist {
namespace {

// Whether the offsets of `fans` fans from `slices` on can be counted without overflow.
bool fits_its_level(const Slices& slices, size_t fans) {
  return ~offset_of(slices.base) >> slices.shift > fans * Slices::kCount;
}

// Whether the gap at the position reaches beyond `key`.
bool has_room(Position& at, const Key& key) {
  const Slot* const next = at.copy_of(at.next());
  return !at.next() || (next != nullptr && next->key > key);
}

}  // namespace

// A client that was paused with many messages open measures seconds for a while. Sleeps and
// deadlines that followed from that would outlast the mistake by far.
Nanos Paver::typical_round_trip() const {
  return std::min(memory_.rtt().round_trip(), tuning::kLongestRoundTrip);
}

Era Paver::Stretch::era() const {
  const auto era_of = [](const Laid& fan) { return fan.block.claim.era(); };
  return era_of(std::ranges::min(fans, {}, era_of));
}

Paver::Pace& Paver::measure_pace(Attempt attempt, const Position& at) {
  if (paces_.size() >= tuning::kMostPaces) paces_.clear();
  const Nanos began = memory_.began(attempt.operation());
  const Offset offset = offset_of(at.key);
  Pace& pace = paces_.try_emplace(at.list.id, Pace{offset, began}).first->second;
  if (began - pace.least_shift_at > tuning::kHeatRemembered) pace.least_shift = Pace().least_shift;
  const Nanos elapsed = began - pace.at;
  if (elapsed < tuning::kRoundTripsForAPace * typical_round_trip()) return pace;
  const bool advanced = offset > pace.offset;
  if (advanced)
    pace.speed = static_cast<double>(offset - pace.offset) / static_cast<double>(elapsed);
  if (!advanced || elapsed > kSecond) {
    pace.offset = offset;
    pace.at = began;
  }
  return pace;
}

void Paver::note_slice(Attempt attempt, const Position& at) {
  Pace& pace = measure_pace(attempt, at);
  if (at.fan_shift > pace.least_shift) return;
  pace.least_shift = at.fan_shift;
  pace.busiest_price = at.key.price;
  pace.least_shift_at = memory_.scheduler().active_time();
}

// The plan has no fans if this client cannot tell yet how fast keys advance.
Plan Paver::first_plan(Attempt attempt, const Position& at) {
  const Pace& pace = measure_pace(attempt, at);
  if (pace.speed == 0) return {.fans = 0};
  const Nanos age = memory_.scheduler().active_time() - memory_.began(attempt.operation());
  return Traffic::first_plan(
      {pace.speed, typical_round_trip()}, age,
      at.key.price <= pace.busiest_price ? pace.least_shift : Pace().least_shift);
}

// At the front of a list that is known to be very busy, one loss is sign enough of a crowd.
void Paver::note_loss(Attempt attempt, Position& at) {
  if (at.in_fan) return;
  const Plan plan = first_plan(attempt, at);
  // A hop is a sign of a rival too, but many hops may only mean that hints are missing.
  const uint32_t losses = attempt.operation().cost.failed_cas;
  const uint32_t rivals = losses + std::min(at.hops, losses + 1);
  if (rivals >= tuning::rivals_worth_a_fan(typical_round_trip()) || plan.fans > 1) {
    consider(at, plan);
  }
}

// One client that appends fast has no rival. But it starves slower clients, which need the level's
// last link to hold still for a round trip, to insert behind it or to walk past it.
void Paver::note_append(Attempt attempt, Position& at) {
  const Level level(at.list.id, at.key.price);
  Streak& streak = streaks_[mix(at.list.id ^ at.key.price) % streaks_.size()];
  const Nanos now = memory_.scheduler().now();
  if (streak.level != level || now - streak.began > tuning::kLongestStreak)
    streak = {level, 0, now};
  if (++streak.appends % tuning::kAppendsWorthAFan == 0) consider(at, first_plan(attempt, at));
}

// Prepares a level's first fans, if the position has room for them.
void Paver::consider(Position& at, Plan plan) {
  fans_.drop_stale_stock();
  if (plan.fans == 0 || is_catalogue(at.list) || fans_.range().size() == 0) return;
  const auto [shift, fans] = plan;
  const Slices slices{key_at(at.key.price, offset_of(at.key) >> shift << shift), shift};
  if (!fits_its_level(slices, fans) || !has_room(at, slices.key_of(fans * Slices::kCount))) return;
  const auto [site, is_new] = sites_.try_emplace(Level(at.list.id, at.key.price), Site{{at.list}});
  if (is_new) memory_.scheduler().spawn_background(tend(site->second, slices, fans, at.next()));
}

// The whole life of a site.
Task<> Paver::tend(Site& site, Slices slices, size_t fans, Pointer next) {
  Stretch& first = site.first;
  co_await claim(memory_.homes().era(), first, slices, fans);
  Step<void> written = tl::unexpected(Interruption());
  if (!first.fans.empty()) {
    const auto body = [&](Attempt attempt) { return write(attempt, first, next); };
    written = co_await memory_.try_once(Urgency::kNow, first.era(), body);
  }
  if (written) co_await await_link(site);
  if (!written) discard(first, first.fans.size());

  std::deque<Stretch> ahead;
  if (site.linking == Linking::kDone) {
    ahead.push_back(first);
    co_await keep_ahead(site, ahead);
  } else {
    for (const Laid& fan : first.fans) fans_.put_back(fan.block);
  }
  sites_.erase(Level(first.list.id, slices.base.price));
  for (const Stretch& stretch : ahead) {
    memory_.scheduler().spawn_background(lift_when_still(stretch));
  }
}

// Keeps the first fans ready for a while, or until they are linked or of no use.
Task<> Paver::await_link(Site& site) {
  Scheduler& scheduler = memory_.scheduler();
  const Nanos until = scheduler.now() + tuning::first_fan(typical_round_trip()) / 2;
  site.busy = false;
  ++unlinked_sites_;
  for (int waits = 1; site.busy || (site.ready() && !site.resigned && scheduler.now() < until);
       ++waits) {
    co_await scheduler.sleep(typical_round_trip());
    const bool joins =
        tuning::is_slow(typical_round_trip()) && waits % tuning::kWaitsBeforeJoiningRace == 0;
    if (site.ready() && joins) co_await join_race(site);
  }
  --unlinked_sites_;
}

// Tries once for the level's last link, unless the search for it has to chase a crowd.
Task<> Paver::join_race(Site& site) {
  Position at(site.first.list, site.first.last_key(), Position::Goal::kGap);
  const Era era = site.first.era();
  const auto body = [&](Attempt attempt) {
    attempt.operation().most_round_trips = tuning::kLongestSearchForTheEnd;
    return list_.find(attempt, at);
  };
  const Step<bool> found = co_await memory_.try_once(Urgency::kNow, era, body);
  if (!found || !site.ready()) co_return;
  // If no insert has come since the race that led to the fans, that race was mere chance.
  const bool goes_on = at.pred().key > site.first.fans.front().slices.key_of(Slices::kCount / 8);
  if (goes_on) co_await link_first(site, at.seen, era);
}

void Paver::link_if_ready(Attempt attempt, Position& at, const Slot& entry) {
  const auto found = sites_.find(Level(at.list.id, at.key.price));
  if (found == sites_.end() || !found->second.ready()) return;
  Site& site = found->second;
  if (entry.key >= site.first.last_key() || !has_room(at, site.first.last_key())) return;
  ReadSet neighbours{entry};
  neighbours.back().set_link(entry.link);
  if (at.next()) neighbours.push_back(*at.copy_of(at.next()));
  const Era era = std::min(attempt.era(), site.first.era());
  memory_.scheduler().spawn_background(link_first(site, neighbours, era));
}

Task<> Paver::link_first(Site& site, ReadSet neighbours, Era era) {
  site.busy = true;
  Position at(site.first.list, site.first.last_key(), Position::Goal::kGap);
  at.seen = neighbours;
  const auto body = [&](Attempt attempt) { return link(attempt, site.first, at); };
  const Step<Linking> linking = co_await memory_.try_once(Urgency::kNow, era, body);
  if (!linking) discard(site.first, site.first.fans.size());  // A write may be on its way (M4).
  site.linking = linking.value_or(Linking::kFutile);
  site.busy = false;
}

// The paver's loop. `ahead` holds the fans that the inserts have not passed yet.
Task<> Paver::keep_ahead(const Site& site, std::deque<Stretch>& ahead) {
  Scheduler& scheduler = memory_.scheduler();
  const Laid& first = ahead.front().fans.front();
  Traffic traffic(offset_of(first.slices.key_of(first.first)), first.slices.shift, scheduler.now());
  Nanos round_trip = typical_round_trip();
  for (Nanos spare = 0; !site.resigned;) {
    co_await scheduler.sleep(
        std::clamp(spare / 2, 2 * round_trip, tuning::longest_glance(round_trip)));

    std::vector<Laid*> fans;
    std::vector<uint32_t> used_before;
    for (Stretch& stretch : ahead) {
      for (Laid& fan : stretch.fans) {
        if (offset_of(fan.slices.end()) <= traffic.front()) continue;
        fans.push_back(&fan);
        used_before.push_back(fan.used);
      }
    }
    const auto body = [&](Attempt attempt) { return look(attempt, fans); };
    const Nanos asked_at = scheduler.now();
    const Result<void> seen = co_await memory_.retry(memory_.begin(), body);
    if (!seen) co_return;
    // What counts is how long this task waits, which in a busy client is more than a message takes.
    round_trip += (std::min(scheduler.now() - asked_at, 4 * round_trip) - round_trip) / 2;
    round_trip = std::clamp(round_trip, typical_round_trip(), tuning::kLongestRoundTrip);
    for (size_t i = 0; i < fans.size(); ++i) {
      if (fans[i]->used <= used_before[i]) continue;
      traffic.note(fans[i]->used - used_before[i], fans[i]->slices, fans[i]->last_used,
                   scheduler.now());
    }
    if (traffic.has_ebbed(scheduler.now(), round_trip)) co_return;
    while (offset_of(ahead.front().last_key()) < traffic.front()) {
      scheduler.spawn_background(lift_when_still(ahead.front()));
      ahead.pop_front();
    }

    const Tempo tempo{paces_[ahead.front().list.id].speed, round_trip};
    if (tempo.speed == 0) co_return;
    spare = traffic.time_to_spare(offset_of(ahead.back().last_key()), tempo);
    if (spare > 0) continue;
    const bool extended = co_await extend(ahead, traffic.plan(tempo));
    if (!extended) co_return;
  }
}

// Lays more fans behind the last. Gives whether it did.
Task<bool> Paver::extend(std::deque<Stretch>& ahead, Plan plan) {
  const Key end = ahead.back().fans.back().slices.end();
  const Slices slices{key_at(end.price, offset_of(end) >> plan.shift << plan.shift), plan.shift};
  if (!fits_its_level(slices, plan.fans)) co_return false;
  Stretch stretch{ahead.back().list};
  const auto body = [&](Attempt attempt) { return lay(attempt, stretch, slices, plan.fans); };
  const Step<bool> laid = co_await memory_.try_once(Urgency::kNow, memory_.homes().era(), body);
  if (laid != true) discard(stretch, stretch.fans.size());
  if (laid == true) ahead.push_back(stretch);
  co_return laid == true;
}

Task<bool> Paver::lay(Attempt attempt, Stretch& stretch, Slices slices, size_t fans) {
  // The blocks are claimed while the search finds the level's end.
  Group group(memory_.scheduler());
  group.spawn(claim(attempt.era(), stretch, slices, fans));
  Position at(stretch.list, slices.key_of(fans * Slices::kCount - 1), Position::Goal::kGap);
  const Step<bool> found = co_await attempt.run(list_.find(attempt, at));
  co_await group.join();
  if (!found || stretch.fans.empty()) co_return false;
  const Attempt as_claimed = attempt.in_era(std::min(attempt.era(), stretch.era()));
  Linking linking = Linking::kLost;
  for (int tries = 0; tries < tuning::kTriesToLinkFans && linking == Linking::kLost; ++tries) {
    linking = co_await link(as_claimed, stretch, at);
  }
  co_return linking == Linking::kDone;
}

// Gives the stretch up to `fans` blocks, and their slices.
Task<> Paver::claim(Era era, Stretch& stretch, Slices slices, size_t fans) {
  std::vector<Held> blocks;
  Group group(memory_.scheduler());
  for (size_t i = 0; i < fans; ++i) group.spawn(claim_one(era, blocks));
  co_await group.join();
  for (const Held& block : blocks) {
    stretch.fans.push_back({block, slices});
    slices.base = slices.end();
  }
}

// Adds a block to `blocks`: one that was prepared in vain, or else one of a random home, if that
// has any to spare.
Task<> Paver::claim_one(Era era, std::vector<Held>& blocks) {
  if (const std::optional<Held> spare = fans_.take_put_back()) co_return blocks.push_back(*spare);
  const auto body = [this](Attempt attempt) {
    return fans_.take_in(attempt, memory_.homes().draw_writable(), Allocator::Need::kRequired);
  };
  const Step<std::optional<Held>> block = co_await memory_.try_once(Urgency::kNow, era, body);
  if (block && *block) blocks.push_back(**block);
}

Task<> Paver::write(Attempt attempt, Stretch& stretch, Pointer next) {
  Round round(attempt);
  Pointer after = next;
  for (auto fan = stretch.fans.rbegin(); fan != stretch.fans.rend(); ++fan) {
    Fan::write(round, fan->block, stretch.list, fan->slices, after);
    if (stretch.written_next) break;  // Only the last fan has changed.
    after = Pointer::to_stone(fan->block.pointer, 0);
  }
  co_await round.run();
  stretch.written_next = next;
}

// Tries to link the stones that lie beyond the last node before the position. If it is interrupted,
// the fans that are still in the stretch were never linked.
Task<Paver::Linking> Paver::link(Attempt attempt, Stretch& stretch, Position& at) {
  co_await list_.find(attempt, at);
  // S1: every stone that is linked lies strictly between the two neighbours.
  const bool at_head = at.pred().self == head_of(at.list);
  const Key after = at_head ? Key::min() : at.pred().key;
  if (after >= stretch.last_key() || !has_room(at, stretch.last_key())) co_return Linking::kFutile;
  // A stone that far on is another paver's.
  if (at.pred().self.is_stone() && after > stretch.fans.front().slices.key_of(1)) {
    co_return Linking::kFutile;
  }
  while (stretch.fans.front().slices.count_up_to(after) == Slices::kCount) discard(stretch, 1);
  if (stretch.written_next != at.next()) co_await write(attempt, stretch, at.next());  // S2

  Laid& front = stretch.fans.front();
  front.first = front.slices.count_up_to(after);
  const Link desired =
      at.pred().link.pointing_to(Pointer::to_stone(front.block.pointer, front.first));
  Round round(attempt);
  const CasResult cas = co_await list_.cas_link(round, at.pred(), desired);
  if (cas.outcome == CasResult::kLost) {
    at.pred().set_link(Link(cas.found));
    co_return Linking::kLost;
  }
  if (cas.outcome != CasResult::kWon) {
    stretch.fans.clear();  // They may be linked, so they are left to the sweep.
    co_return Linking::kFutile;
  }
  for (const Laid& fan : stretch.fans) {
    index_.add_fan(attempt.era(), stretch.list, fan.block, fan.slices, fan.first);
  }
  memory_.stats().fans_laid += stretch.fans.size();
  co_return Linking::kDone;
}

// Retires the first fans of a stretch, which were never linked.
void Paver::discard(Stretch& stretch, size_t fans) {
  for (const Laid& fan : std::span(stretch.fans).first(fans)) fans_.retire(fan.block);
  stretch.fans.erase(stretch.fans.begin(), stretch.fans.begin() + static_cast<ptrdiff_t>(fans));
}

// Notes how the fans have been used. The last stone of each is not counted, since it also changes
// when more fans are laid, or the next price level changes.
Task<Result<void>> Paver::look(Attempt attempt, std::span<Laid* const> fans) {
  constexpr Results::Scanner kCount = [](void* target, std::span<const uint64_t> words) {
    Laid& fan = *static_cast<Laid*>(target);
    fan.used = fan.changes = 0;
    for (uint32_t i = 0; i < words.size(); ++i) {
      const Link link(words[i]);
      if (link.version() == 0 || link.marked()) continue;
      ++fan.used;
      fan.last_used = i;
      fan.changes += link.version();
    }
  };
  Round round(attempt);
  for (Laid* const fan : fans) {
    const Address first = link_of(Pointer::to_stone(fan->block.pointer, 0));
    round.read_hints(first.home, {fan, kCount}).read(first.offset, Slices::kLast);
  }
  co_await round.run();
  co_return Result<void>();
}

// Most orders are cancelled young. Those that go before their fan does never need a hint.
Task<> Paver::lift_when_still(Stretch stretch) {
  std::vector<Laid*> fans;
  std::vector<Held> blocks;
  for (Laid& fan : stretch.fans) {
    fans.push_back(&fan);
    blocks.push_back(fan.block);
  }
  const auto changes = [&] {
    uint64_t sum = 0;
    for (const Laid& fan : stretch.fans) sum += fan.changes;
    return sum;
  };
  const uint64_t resignations = resignations_;
  for (int i = 0; i < tuning::kMostLooksBeforeLifting && resignations_ == resignations; ++i) {
    const uint64_t before = changes();
    co_await memory_.scheduler().sleep(tuning::stillness(typical_round_trip()));
    const auto body = [&](Attempt attempt) { return look(attempt, fans); };
    const Result<void> seen = co_await memory_.retry(memory_.begin(), body);
    if (!seen || changes() <= before + before / 16) break;
  }
  std::ignore = co_await lifter_.lift(blocks);
}

}  // namespace farlist
