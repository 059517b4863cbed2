#include "batch/leg.h"

#include <algorithm>

namespace farlist {
namespace {

constexpr size_t kMoreEntriesOfASweep = 8;  // Than it probably needs.

}  // namespace

Leg::Leg(List list, std::span<Demand* const> demands, size_t most_fills, const Memo& memo,
         Vigil& vigil)
    : list_(list),
      demands_(demands),
      needs_all_(demands.front()->terms.all),
      memo_(memo),
      vigil_(vigil),
      plan_(list, demands, most_fills, static_cast<size_t>(2 * memo.gone)) {
  FARLIST_CHECK(demands.size() == 1 || demands.front()->is_a_take);
}

Task<> Leg::run(Attempt attempt, Lists& lists, Tries& tries) {
  co_await read_front(attempt, lists);
  const SweepPlan::End end = taker(0).end;
  if (plan_.makers().empty() || (needs_all_ && end != SweepPlan::End::kSatisfied)) {
    co_await begin_again_unless_it_counts(attempt);
    if (needs_all_ && end == SweepPlan::End::kNotYet) co_await attempt.fail(Error::kInvalid);
    // The two may have come one after the other, unless two walks in a row have shown them.
    const std::optional<Clash> clash = needs_all_ ? plan_.clash() : std::nullopt;
    if (clash && std::exchange(demands_.front()->clash, clash) != clash)
      co_await attempt.interrupt();
    co_return;
  }
  const auto body = [this, attempt](BatchTry& batch) { return try_with(attempt, batch); };
  const BatchTry::Outcome outcome =
      co_await tries.make<BatchTry::Outcome>(attempt, lists, plan_.keys(), {}, body);
  is_in_doubt_ = outcome == BatchTry::Outcome::kInDoubt;
  if (is_in_doubt_ || outcome == BatchTry::Outcome::kCommitted) co_return;
  if (outcome == BatchTry::Outcome::kOvertaken) {  // A mover could win that race every time (Z16).
    vigil_.extend();
    const bool counts = co_await vigil_.counts(attempt);
    if (!counts) vigil_.note_failure(attempt.memory());
  }
  co_await tries.begin_again(attempt, outcome);
}

Task<> Leg::begin_again_unless_it_counts(Attempt attempt) {
  const bool counts = co_await vigil_.counts(attempt);
  if (counts) co_return;
  vigil_.note_failure(attempt.memory());
  co_await attempt.interrupt();
}

// The last leg's makers are still being unlinked. Young ones have no hints, and would cost a round
// trip each.
Task<> Leg::read_front(Attempt attempt, Lists& lists) {
  std::span<const Pointer> marked = memo_.makers;
  if (marked.size() == 1) marked = {};
  const size_t more = demands_.front()->is_a_take ? 0 : kMoreEntriesOfASweep;
  Cursor cursor{list_, Key::min(), {plan_.limit_price(), Key::max().time, Key::max().id}};
  Result<void> walked;
  lists.begin_pass(attempt.memory(), vigil_);
  bool is_straight = false;
  size_t offered = 0;
  while (walked && cursor.from && plan_.wants_more()) {
    std::vector<Entry> entries;
    std::vector<Pointer> slots;
    const WalkExtras extras{.slots = &slots,
                            .statuses = &vigil_.statuses(),
                            .marked = std::exchange(marked, {}),
                            .is_straight = offered == 0 ? &is_straight : nullptr};
    const size_t wanted = plan_.makers_likely_lacking(memo_.size) + more;
    walked = co_await lists.advance(attempt, cursor, wanted, entries, extras);
    for (size_t i = 0; i < entries.size() && plan_.wants_more(); ++i) {
      plan_.offer(entries[i], slots[i]);
      ++offered;
    }
  }
  lists.forget(cursor);
  if (!walked) co_await attempt.fail(walked.error());
  // Whether all that it rests on is what lies first: one entry, or else the end.
  if (is_straight && offered + (plan_.wants_more() ? 1 : 0) == 1) vigil_.vouch();
  if (plan_.wants_more()) plan_.end_of_list();
}

Task<BatchTry::Outcome> Leg::try_with(Attempt attempt, BatchTry& batch) {
  const std::vector<std::optional<Entry>> found = co_await batch.look(&vigil_);
  co_await begin_again_unless_it_counts(attempt);
  if (has_a_record(found) || !plan_.update(found)) co_return BatchTry::Outcome::kOvertaken;
  const std::vector<const SweepPlan::Maker*> wave = plan_.next_wave();
  if (wave.empty()) co_return BatchTry::Outcome::kOvertaken;
  const bool is_written = co_await batch.write(plan_.after());
  if (!is_written) co_return BatchTry::Outcome::kLackedASlot;
  const bool is_linked = co_await link(batch, wave);
  if (!is_linked) co_return BatchTry::Outcome::kOvertaken;
  if (std::ranges::any_of(plan_.makers(), &SweepPlan::Maker::is_gone)) {
    vigil_.extend();
    co_await begin_again_unless_it_counts(attempt);
  }
  co_return co_await batch.conclude();
}

// It tells the takers of those that exist, for the next plan.
bool Leg::has_a_record(std::span<const std::optional<Entry>> found) {
  bool has_one = false;
  for (const SweepPlan::Maker& maker : plan_.makers()) {
    for (size_t i = 0; demands_.front()->terms.into && i < maker.fills.size(); ++i) {
      const std::optional<Entry>& record = found[maker.place + 1 + i];
      if (record) demands_[maker.fills[i].taker]->records.insert(record->key);
      has_one |= record.has_value();
    }
  }
  return has_one;
}

// Gives false if the try must be given up. A lone maker's records need not wait for it.
Task<bool> Leg::link(BatchTry& batch, std::vector<const SweepPlan::Maker*> wave) {
  std::vector<size_t> places;
  if (plan_.makers().size() == 1) {
    places.push_back(wave.front()->place);
    linked_ = std::exchange(wave, {});
  }
  for (; !wave.empty(); wave = plan_.next_wave()) {
    for (const SweepPlan::Maker* const maker : wave) places.push_back(maker->place);
    co_await link_places(batch, places);
    places.clear();
    for (const SweepPlan::Maker* const maker : wave) {
      if (batch.is_linked(maker->place)) {
        linked_.push_back(maker);
        continue;
      }
      if (!batch.has_lost_its_entry(maker->place)) co_return false;  // Z12
      plan_.lose(*maker);
    }
  }
  if (linked_.empty() || (needs_all_ && !plan_.is_satisfied())) co_return false;
  for (const SweepPlan::Maker* const maker : linked_) add_records(*maker, places);
  co_return co_await link_places(batch, places);
}

void Leg::add_records(const SweepPlan::Maker& maker, std::vector<size_t>& places) const {
  for (size_t i = 0; demands_.front()->terms.into && i < maker.fills.size(); ++i) {
    places.push_back(maker.place + 1 + i);
  }
}

Task<bool> Leg::link_places(BatchTry& batch, std::span<const size_t> places) {
  for (const size_t place : places) batch.revise(place, plan_.after()[place]);
  return batch.link(places);
}

// Losses are remembered for a few legs, and the sizes of makers until there are others.
Leg::Memo Leg::memo() const {
  Memo memo{.gone = memo_.gone * 3 / 4, .size = memo_.size};
  if (linked_.empty()) return memo;
  const auto passed = static_cast<size_t>(linked_.back() - plan_.makers().data()) + 1;
  memo.gone = std::max(memo.gone, static_cast<double>(passed - linked_.size()));
  for (const SweepPlan::Maker& maker : std::span(plan_.makers()).first(passed)) {
    memo.makers.push_back(plan_.keys()[maker.place].walked_to);
  }
  __uint128_t sum = 0;
  for (const SweepPlan::Maker* const maker : linked_) sum += maker->entry.value;
  memo.size = static_cast<uint64_t>(sum / linked_.size());
  return memo;
}

// What a taker's own order has left may rest on the fills of earlier takers.
SweepPlan::End Leg::end_of(size_t taker) const {
  const SweepPlan::Taker& one = plan_.takers()[taker];
  const bool rests_on_a_plan =
      one.self_as_maker && std::ranges::count(linked_, &plan_.makers()[*one.self_as_maker]) == 0;
  return rests_on_a_plan ? SweepPlan::End::kNotYet : one.end;
}

std::vector<Taken> Leg::fills_of(size_t taker) const {
  std::vector<Taken> fills;
  for (const SweepPlan::Maker* const maker : linked_) {
    for (const SweepPlan::Fill& fill : maker->fills) {
      if (fill.taker == taker) fills.push_back(fill.taken);
    }
  }
  return fills;
}

}  // namespace farlist
