#include "list/core/trawl.h"

#include <algorithm>
#include <bit>

#include "index/leaves.h"
#include "list/tuning.h"

namespace farlist {
namespace {

// The slot was linked and undecided when it was read before, in this era. If it has the same claim
// still, that witness was of this use. It had then not been unlinked, and cannot be reused (H16).
Task<> finish(Attempt attempt, Held before, std::vector<Slot>& finished) {
  Slot slot{.self = before.pointer};
  Round round(attempt);
  read_slot(round, slot);
  co_await round.run();
  if (slot.claim != before.claim || !slot.witnessed()) co_return;
  if (!slot.decided()) co_await finish_link(round, slot);
  finished.push_back(slot);
}

}  // namespace

bool Turns::is_taken(List list) const {
  return std::ranges::any_of(lists_, [list](const auto& taken) {
    const Turn turn = taken.lock();
    return turn && *turn == list.id;
  });
}

Turns::Turn Turns::take(List list) {
  std::erase_if(lists_, [](const auto& taken) { return taken.expired(); });
  if (lists_.size() == tuning::kMostTurns || is_taken(list)) return nullptr;
  Turn turn = std::make_shared<const uint32_t>(list.id);
  lists_.push_back(turn);
  return turn;
}

// A slot is reused at most once an era, and is parked after half of its generations until no home
// admits this attempt any more (E6).
Trawl* Trawl::resume(Attempt attempt, List list, const Key& to) {
  std::shared_ptr<void>& haul = attempt.operation().haul;
  Trawl* const trawl = of(attempt.operation());
  trawl->since_ = std::min(trawl->since_, attempt.era());
  if (trawl->list_ != list || trawl->to_ != to ||
      attempt.era() + 1 >= trawl->since_ + Pointer::kGenerations / 2) {  // H15
    haul.reset();
    return nullptr;
  }
  // Its window now ends with the last marked copy, or before the first other one ahead.
  Key last = Key::min();
  for (const Copy& copy : trawl->copies_) {
    if (copy.state == State::kUnknown || copy.slot.key <= trawl->from_) continue;
    if (copy.slot.link.marked()) last = std::max(last, copy.slot.key);
    if (!copy.slot.link.marked()) trawl->horizon_ = std::min(trawl->horizon_, {copy.slot.key});
  }
  trawl->horizon_ = std::min(trawl->horizon_, {last});
  std::erase_if(trawl->copies_, [](const Copy& copy) {
    return copy.state == State::kUnknown || !copy.slot.link.marked() || copy.via;  // I3
  });
  for (Copy& copy : trawl->copies_) copy.state = State::kHeld;
  trawl->undecided_.clear();
  trawl->leads_.clear();
  trawl->find_copies_again();
  return trawl;
}

// After some have been dropped.
void Trawl::find_copies_again() {
  by_pointer_.clear();
  loose_.clear();
  for (Copy& copy : copies_) {
    by_pointer_[copy.slot.self.bits()] = &copy;
    loose_.push_back(&copy);
  }
}

// Within a window it looks at the nearest leaf again now and then, which may be new or have new
// hints.
size_t Trawl::next_window(const Need& need, uint8_t expiries) const {
  if (!need.may_use_index || slots_read_ != 0) return 0;
  if (horizon_ && need.from < *horizon_) {
    return steps_ >= tuning::kHopsBeforeSeeking && std::has_single_bit(steps_) ? 1 : 0;
  }
  if (length_ < tuning::kLongRun) return 1;
  return std::min(length_, tuning::narrowed(tuning::kWidestWindow, expiries));
}

bool Trawl::wants_homes(const Need& need) const {
  return need.may_read_homes &&
         (!need.may_use_index || slots_read_ != 0 || steps_ >= tuning::kStepsOfADeepHole);
}

Task<> Trawl::plan(Attempt attempt, Need need) {
  from_ = need.from;
  asked_.clear();
  of_homes_.clear();
  if (copies_.size() > tuning::kMostTrawled) {
    std::erase_if(copies_, [this](const Copy& copy) {
      return copy.state == State::kUnknown || copy.slot.key < from_;
    });
    find_copies_again();
  }
  const bool is_undecided = std::ranges::count(undecided_, need.wanted, &Held::pointer) != 0;
  if (is_undecided && undecided_.size() >= tuning::kUndecidedWorthFinishing) {
    co_await finish_all(attempt);
  }
  const bool reads_homes = turn_ && wants_homes(need);
  size_t count = next_window(need, attempt.operation().expiries);
  if (!turn_) count = std::min(count, tuning::kWidestWithoutATurn);
  if (count != 0) {
    const std::vector<Page> leaves = co_await read_leaves(attempt, tree_, list_, from_, to_, count);
    if (!horizon_ || from_ >= *horizon_) {
      horizon_ = leaves.empty() ? Key::max() : leaves.back().high;
      steps_ = 0;
    }
    ask_for_hinted(leaves);
  }
  ++steps_;
  ask_for_targets();
  if (reads_homes) ask_for_homes(attempt.operation(), need.wanted);
}

// Gives too whether it is new.
std::pair<Trawl::Copy&, bool> Trawl::copy_for(Pointer slot) {
  const auto [known, is_new] = by_pointer_.try_emplace(slot.bits());
  if (is_new) known->second = &copies_.emplace_back();
  return {*known->second, is_new};
}

void Trawl::ask_for_hinted(std::span<const Page> leaves) {
  const KeyPrefix least = prefix_of(from_);
  for (const Page& leaf : leaves) {
    for_each_bit(leaf.occupied(), [&](uint32_t i) {
      const Hint hint = leaf.hint(i);
      if (hint.prefix() < least || hint.slot().is_stone()) return;
      const auto [copy, is_new] = copy_for(hint.slot());
      copy.is_hinted = true;
      if (is_new) asked_.push_back({.self = hint.slot()});
    });
  }
}

// Beyond the window, hints will be the quicker way.
void Trawl::ask_for_targets() {
  const Key end = horizon_ && slots_read_ == 0 ? std::min(*horizon_, to_) : to_;
  for (const Copy* const source : std::exchange(loose_, {})) {
    const Pointer target = source->slot.link.target();
    if (!target || target.is_stone() || source->slot.key < from_ || source->slot.key >= end)
      continue;
    // A hint may have led there in vain, if the entry lacks its linked bit.
    Copy& copy = copy_for(target).first;
    if (copy.state != State::kUnknown || copy.via) continue;
    copy.via = source->slot.self;
    asked_.push_back({.self = target});
  }
}

// The first home is read once a second link leads there. After that one link will do, and it reads
// the more at once the more it has had to read.
void Trawl::ask_for_homes(const Operation& operation, Pointer wanted) {
  const BlockRange& range = operation.memory->geometry().slots();
  const size_t most = std::min(tuning::kGrowthOfHomes * slots_read_,
                               tuning::narrowed(tuning::kMostSlotsAtOnce, operation.expiries));
  constexpr uint32_t kRead = UINT32_MAX;
  const auto lead_to = [&](HomeId home) {
    const bool has_room = of_homes_.empty() || of_homes_.size() + range.size() <= most;
    if (!has_room || leads_[home] == kRead) return;
    if (++leads_[home] == 1 && slots_read_ == 0) return;
    leads_[home] = kRead;
    for (uint32_t i = range.first; i < range.end; ++i) of_homes_.push_back({.self = {home, i, 0}});
  };
  lead_to(wanted.home());
  for (const Slot& slot : asked_) {
    if (slot.self != wanted) lead_to(slot.self.home());
  }
}

void Trawl::add_reads(Round& round) {
  // Adjacent ones of one home share a chain.
  std::ranges::stable_sort(asked_, {}, [](const Slot& slot) { return slot.self.home(); });
  read_hinted(round, asked_);
  read_hinted(round, of_homes_);
}

void Trawl::absorb() {
  for (const Slot& slot : asked_) {
    const bool was_led_to = copy_for(slot.self).first.via && slot.is_entry_of(list_);
    if (was_led_to || slot.is_linked_in(list_)) hold(slot);  // I2
  }
  slots_read_ += of_homes_.size();
  for (Slot& slot : of_homes_) {
    slot.self = Pointer::to_block(slot.self.block(), slot.claim.generation());
    const bool is_ahead = slot.key >= from_ && slot.key <= to_ && slot.claim.held();
    if (is_ahead && slot.is_linked_in(list_) && copies_.size() < 2 * tuning::kMostTrawled) {
      hold(slot);
    }
  }
}

Task<> Trawl::finish_all(Attempt attempt) {
  Memory& memory = attempt.memory();
  std::vector<Slot> finished;
  Group group(memory.scheduler());
  for (const Held& entry : std::exchange(undecided_, {})) {
    if (!memory.homes().writable(entry.pointer.home())) continue;
    const auto body = [entry, &finished](Attempt own) { return finish(own, entry, finished); };
    group.spawn(memory.try_once(Urgency::kNow, attempt.era(), body));
  }
  co_await group.join();
  for (const Slot& slot : finished) hold(slot);
}

void Trawl::hold(const Slot& slot) {
  if (!slot.witnessed()) return;  // V6
  if (!slot.decided()) {          // M1
    if (slot.owner.linked() && slot.claim.held()) undecided_.push_back(slot.held());
    return;
  }
  Copy& copy = copy_for(slot.self).first;
  if (copy.state != State::kUnknown) return;
  copy.slot = slot;
  copy.state = State::kHeld;
  if (slot.owner.linked()) copy.via = Pointer();
  loose_.push_back(&copy);
}

bool Trawl::has(Pointer wanted) const {
  const auto known = by_pointer_.find(wanted.bits());
  if (known == by_pointer_.end() || known->second->state != State::kHeld) return false;
  return !known->second->via || known->second->via == last_given_;  // I2
}

// Each copy is given once, so that a search which goes in circles comes to a round trip (D1).
void Trawl::give(Pointer wanted, ReadSet& seen, std::vector<Slot>& unhinted) {
  FARLIST_CHECK(has(wanted));
  const size_t known = seen.size();
  do {
    Copy& copy = copy_for(wanted).first;
    copy.state = State::kGiven;
    copy.via = Pointer();
    seen.push_back(copy.slot);
    if (!copy.is_hinted && !copy.slot.link.marked()) unhinted.push_back(copy.slot);
    last_given_ = std::exchange(wanted, copy.slot.link.target());
  } while (seen.size() < tuning::kLargestReadSet && seen.back().key <= to_ && has(wanted) &&
           copy_of(std::span(seen).first(known), wanted) == nullptr);
  length_ += seen.size() - known;
}

}  // namespace farlist
