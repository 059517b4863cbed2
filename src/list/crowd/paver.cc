#include "list/crowd/paver.h"

#include <algorithm>

#include "list/crowd/carrier.h"
#include "list/tuning.h"

namespace farlist {

// Ribs are many, and those that are laid too early are left empty when the price moves.
std::optional<Key> Paver::draw_key_ahead(Attempt attempt, const Position& at,
                                         const Thrift& thrift) {
  const bool is_among_ribs = at.fan.is_spine || !at.fan.has_hint;
  const Nanos beats = is_among_ribs ? tuning::kBeatsAheadOfARib : tuning::kBeatsAheadOfAFan;
  const Nanos age = memory_.scheduler().active_time() - memory_.began(attempt.operation());
  const double lead = paces_.keys_in(at.list, age + beats * paces_.beat());
  const Offset own = offset_of(at.key);
  if (lead == 0 || lead >= static_cast<double>(~own) / 2) return std::nullopt;
  const Key key = key_at(at.key.price, own + static_cast<Offset>(lead));
  if (!at.fan.is_spine && at.fan.covers(key)) return std::nullopt;

  // So many slices' winners have the chance to lay the same fan.
  const double slices = is_among_ribs ? Slices::kCount : lead / static_cast<double>(at.fan.width());
  const double winners = thrift.inserts_in_a_slice * std::min<double>(slices, Slices::kCount);
  const auto one_in = static_cast<uint64_t>(winners / tuning::kCarriersAhead);
  if (!memory_.random().one_in(std::max<uint64_t>(one_in, 1))) return std::nullopt;
  const auto post = Notice::start_for(at.level(), at.notice->posts, key);
  const bool is_laid = post && post->slices_beyond == 0 && !post->is_in_a_spine;
  return is_laid ? std::nullopt : std::optional(key);
}

void Paver::go_ahead(const Position& at, const Key& key, Crowd crowd) {
  crowd.behind += static_cast<double>(offset_of(key) - offset_of(at.key));
  memory_.scheduler().spawn_background(pave_at(at.list, key, crowd, *at.notice));
}

Task<> Paver::pave_at(List list, Key key, Crowd crowd, Notice notice) {
  Position at(list, key, Position::Goal::kGap);
  at.notice = std::make_unique<Notice>(notice);
  Carrier carrier(*this, crowd);
  at.carrier = &carrier;
  const auto body = [&](Attempt attempt) { return offer_fans(attempt, at); };
  const Step<void> step = co_await memory_.try_once(Urgency::kNow, memory_.homes().era(), body);
  carrier.end(step.has_value());
}

Task<> Paver::offer_fans(Attempt attempt, Position& at) {
  attempt.operation().most_round_trips = tuning::kRoundTripsUntilStuck;
  for (int offers = 0; offers < tuning::kOffersAhead; ++offers) {
    const bool is_present = co_await list_.find(at.carrier->under(attempt), at);
    if (is_present || !at.carrier->should_offer(attempt, at)) break;
    co_await at.carrier->offer(attempt, at);
  }
}

// Most inserts that a closed fan is for are there already. Only a spine lasts long enough to be
// worth a post all the same.
void Paver::look_after(const Position& at, const Laid& fan, const Cut& cut, bool is_nested) {
  if (cut.kind == Cut::kLadder) {
    ladders().note(at.list, {Pointer::to_stone(fan.block.pointer, fan.first), fan.slices},
                   memory_.scheduler().now());
    const Rest rest{std::max(tuning::stillness(paces_.round_trip()), tuning::kStillnessOfALadder)};
    return memory_.scheduler().spawn_background(lift_when_still(at.list, fan, rest));
  }
  const double stride = paces_.keys_in(at.list, paces_.beat());
  const auto width = static_cast<double>(fan.slices.width());
  const double beats_of_a_slice = stride != 0 ? width / stride : 0;
  const bool lasts = beats_of_a_slice * (Slices::kCount - fan.first) >= 2;
  if (fan.slices.has_hint) index_.add_fan(at.list, fan.block, fan.slices, fan.first);
  if (at.notice != nullptr && (cut.kind == Cut::kOpen || (cut.slices.is_spine && lasts))) {
    const Pointer first = Pointer::to_stone(fan.block.pointer, fan.first);
    board().put_up(at.level(), *at.notice, at.key, first, fan.slices);
  }

  // Hundreds of lifters, each with the hints of one rib, would defeat each other's splits.
  const Nanos least = tuning::stillness(paces_.round_trip());
  const Nanos now = memory_.scheduler().now();
  if (is_nested && cut.kind == Cut::kClosed) {
    nested_.push_back({fan, at.list, now});
    if (nested_.size() == 1) memory_.scheduler().spawn_background(await_outer_lifters());
    return;
  }

  // A fan is idle once the time of a fifth of its slices, or of three ribs, has passed unused.
  const auto time_for = [&](double slices, double most_beats) {
    const double beats = std::min(slices * beats_of_a_slice, most_beats);
    return static_cast<Nanos>(beats * static_cast<double>(paces_.beat()));
  };
  const uint32_t ahead = Slices::kCount - std::min(fan.slices.count_up_to(at.key), Slices::kLast);
  const Nanos reached_at =
      now + (at.entry == nullptr ? tuning::kBeatsAheadOfAFan * paces_.beat() : 0);
  const Rest rest{.between_looks =
                      std::max(least, time_for(fan.slices.is_spine ? 3 : Slices::kCount / 5.0, 32)),
                  .passed_at = reached_at + time_for(ahead, tuning::kBeatsOfTheLongestFan),
                  .reached_at = reached_at};
  memory_.scheduler().spawn_background(lift_when_still(at.list, fan, rest));
}

// One task for all, since a client with many tasks takes them for uncached.
Task<> Paver::await_outer_lifters() {
  Scheduler& scheduler = memory_.scheduler();
  while (!nested_.empty()) {
    const uint64_t resignations = resignations_;
    const Nanos stillness = tuning::stillness(paces_.round_trip());
    co_await scheduler.sleep(stillness);
    // A round trip may have been far longer when the fan was laid.
    const Nanos wait = tuning::kStillnessesOfANestedFan * tuning::stillness(paces_.round_trip());
    const Nanos until = resignations_ == resignations ? scheduler.now() - wait : INT64_MAX;
    for (; !nested_.empty() && nested_.front().laid_at <= until; nested_.pop_front()) {
      const Nested& first = nested_.front();
      scheduler.spawn_background(lift_when_still(first.list, first.fan, {stillness, 0}));
    }
  }
}

void Paver::add_look(Round& round, Usage& usage) {
  constexpr Results::Scanner kCount = [](void* target, std::span<const uint64_t> words) {
    Usage& usage = *static_cast<Usage*>(target);
    usage = {usage.fan, Claim(words.front())};
    for (uint32_t i = 0; i < Slices::kCount; ++i) {
      const Link link(words[1 + i]);
      if (link.marked()) continue;
      if (link.target().is_stone() && link.target().block() != usage.fan.block()) {
        usage.later.push_back(link.target());
      }
      if (i != Slices::kLast) usage.changes += link.version();
    }
  };
  const Address first = link_of(Pointer::to_stone(usage.fan.fan(), 0));
  round.read_hints(first.home, {&usage, kCount})
      .read(first.offset - kWordBytes, 1 + Slices::kCount);
}

Task<Result<void>> Paver::look(Attempt attempt, Usage& usage) {
  Round round(attempt);
  add_look(round, usage);
  co_await round.run();
  co_return Result<void>();
}

// Most orders are cancelled young. Those that go before their fan does never need a hint.
Task<> Paver::lift_when_still(List list, Laid fan, Rest rest) {
  Usage usage{Pointer::to_stone(fan.block.pointer, 0)};
  const uint64_t resignations = resignations_;
  for (int looks = 0; looks < tuning::kMostLooksBeforeLifting;) {
    if (resignations_ == resignations) co_await memory_.scheduler().sleep(rest.between_looks);
    const Nanos now = memory_.scheduler().now();
    if (now < rest.reached_at + rest.between_looks && resignations_ == resignations) continue;
    const bool is_passed = now >= rest.passed_at;
    looks += is_passed ? 1 : 0;
    const uint64_t before = usage.changes;
    const auto body = [&](Attempt attempt) { return look(attempt, usage); };
    const Result<void> seen = co_await memory_.retry(memory_.begin(), body);
    if (seen && usage.claim != fan.block.claim) co_return;
    const bool is_still = usage.changes <= before + (is_passed ? before / 16 : 0);
    if (!seen || is_still || resignations_ != resignations) break;
  }
  // A search leaps over the fans within one that still stands, but would pass them one by one once
  // that has gone. So the inner ones go first, until a look finds no more. Some show only then,
  // since they lay behind an entry or are new.
  std::vector<Pointer> stones;
  for (int pass = 0; pass < tuning::kMostPassesOfALift; ++pass) {
    if (pass != 0) {
      const auto body = [&](Attempt attempt) { return look(attempt, usage); };
      std::ignore = co_await memory_.retry(memory_.begin(), body);
    }
    stones.insert(stones.end(), usage.later.begin(), usage.later.end());
    const bool has_found_none = co_await lift_nested(list, fan, stones);
    if (has_found_none) break;
  }
  const std::vector<Held> own{fan.block};
  co_await lift(own, stones);
  co_await lift_nested(list, fan, stones);
}

// Leaves in `stones` those of the further fans that it has met. True if there was none to lift.
Task<bool> Paver::lift_nested(List list, Laid around, std::vector<Pointer>& stones) {
  if (around.slices.is_ladder) co_return true;  // A crowd may outlast its ladder.
  if (stones.empty()) co_return true;
  std::vector<Laid> fans;
  const auto body = [&](Attempt attempt) {
    return find_nested(attempt, list, around, stones, fans);
  };
  const Result<void> found = co_await memory_.retry(memory_.begin(), body);
  if (!found) co_return false;
  stones.clear();
  std::ranges::stable_sort(fans, {}, [](const Laid& one) { return one.slices.key_of(one.first); });
  std::vector<Held> blocks;
  for (const Laid& one : fans) blocks.push_back(one.block);
  if (!blocks.empty()) co_await lift(blocks, stones, around.block);
  const bool has_found_none = blocks.empty();
  co_return has_found_none;
}

Task<> Paver::lift(const std::vector<Held>& blocks, std::vector<Pointer>& others, Held around) {
  const uint64_t resignations = resignations_;
  for (int tries = 0; tries < tuning::kTriesToLift; ++tries) {
    const Result<void> lifted = co_await lifter_.lift(blocks, &others, around);
    if (lifted || resignations_ != resignations) break;
  }
}

// Gives the fans that lie within `around`, and to which `stones` lead or those of others of them.
Task<Result<void>> Paver::find_nested(Attempt attempt, List list, Laid around,
                                      std::vector<Pointer> stones, std::vector<Laid>& fans) {
  fans.clear();
  const Slices outer = around.slices;
  absl::flat_hash_set<uint32_t> known{Pointer::to_stone(around.block.pointer, 0).block()};
  Round round(attempt);
  for (int depth = 0; !stones.empty() && depth < tuning::kDeepestNestLifted; ++depth) {
    std::deque<std::pair<Fan, Usage>> nested;
    for (const Pointer stone : std::exchange(stones, {})) {
      if (!could_be_stone(memory_, stone) || !known.insert(stone.block()).second) continue;
      auto& [fan, usage] = nested.emplace_back(Fan(stone, Slices::kLast), Usage{stone});
      round.read_array(fan);
      add_look(round, usage);
    }
    co_await round.run();
    for (const auto& [fan, usage] : nested) {
      if (!fan.is_linked_in(list) || !fan.claim().held()) continue;  // S2
      if (fan.slices().has_hint) continue;  // It may be in use, and its own client knows.
      if (!outer.covers(fan.slices().key_of(Slices::kLast))) continue;
      fans.push_back({fan.held(), fan.slices(), fan.owner().first_stone()});
      stones.insert(stones.end(), usage.later.begin(), usage.later.end());
    }
  }
  co_return Result<void>();
}

}  // namespace farlist
