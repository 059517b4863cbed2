#include "list/core/calls.h"

#include "list/crowd/carrier.h"
#include "list/members/members.h"
#include "list/tuning.h"

namespace farlist {
namespace {

// Of a slot to which only a handle has led. That exists only once its entry is linked, so it stands
// in for the linked bit.
bool is_still_there(const Slot& slot, const Handle& handle) {
  const bool same = slot.claim.held() && slot.claim == Claim(handle.claim) &&
                    slot.key == handle.key && slot.owner.list() == handle.list;
  return same && slot.witnessed() && !slot.link.marked();
}

}  // namespace

// One attempt at an insert. docs/architecture.md follows it round trip by round trip.
Task<Result<Handle>> Calls::insert(Attempt attempt, List list, Entry entry,
                                   std::optional<Held>* claimed) {
  if (intake_.must_wait(list) && attempt.operation().cost.round_trips == 0) [[unlikely]] {
    const Result<void> let_in = co_await intake_.wait(attempt.operation(), list);
    if (!let_in) co_return tl::unexpected(let_in.error());
    attempt = attempt.in_era(memory_.homes().era());  // It has read nothing yet.
  }
  if (closer_.may_be_closed(list)) [[unlikely]] {
    co_await closer_.fail_if_closed(attempt, list);
  } else {
    closer_.note_update(list);
  }
  std::optional<Held> block;
  // Usually the entry claims a slot during the search. Otherwise it takes one from the stock of
  // slots that this client has claimed in advance (slots/allocator.h).
  if (claimed != nullptr) [[unlikely]] {
    block = std::exchange(*claimed, std::nullopt);
  } else if (takes_from_stock()) [[unlikely]] {
    const Result<Held> taken = co_await slots_.take(attempt.operation());
    if (!taken && is_shortage(attempt.operation(), taken.error())) {
      const Result<uint64_t> present =
          co_await find_when_full(attempt.operation(), list, entry.key);
      if (present) co_return tl::unexpected(Error::kExists);
      const bool is_final =
          present.error() == Error::kNoSuchList || present.error() == Error::kLost;
      if (is_final) co_return tl::unexpected(present.error());
    }
    if (!taken) co_return tl::unexpected(taken.error());
    block = *taken;
  } else if (paver_.is_hot({list, entry.key.price})) [[unlikely]] {
    block = slots_.take_at_once();  // The crowd would race for the slots of one home too.
  }
  paver_.paces().note_insert(entry.key);
  // A slot may be written and linked only under an era that is no newer than its claim (E3).
  const Era latest = claimed != nullptr ? attempt.era() : kTimeless;
  const Attempt own = attempt.in_era(std::min(latest, block ? block->claim.era() : attempt.era()));
  NewEntry new_entry(own, locality_, list, entry, block);
  Position at(list, entry.key, Position::Goal::kGap);
  at.entry = &new_entry;
  Carrier carrier(paver_);
  at.carrier = &carrier;
  if (carrier.is_slow()) paver_.note_insert(list);

  // Round trips 1 and 2, and then the CAS. `run` catches an interruption (mirror/attempt.h), so
  // that the slot can be given back.
  const Intake::Ticket ticket = intake_.enter(list);
  at.has_company = intake_.has_company(list);
  const Step<void> begun = co_await own.run(search_.begin(own, at));
  Step<Change> step = tl::unexpected(begun ? Interruption() : begun.error());
  if (begun) step = co_await own.run(list_.insert(own, at, new_entry));
  if (step == Change::kRefused && members::has_found_one(at)) [[unlikely]] {
    step = co_await own.run(members::insert_past(own, list_, at, new_entry));
  }
  intake_.leave(list, ticket, at.hops);
  carrier.end(step.has_value());
  if (step == Change::kDone) [[likely]] {
    publish(own, at, new_entry.slot());
    co_return new_entry.slot().handle(list);
  }
  if (step && *step >= Change::kUnknownButOver) {
    step = co_await own.run(outcomes_.settle_link(own, new_entry.slot(), *step));
    if (step == Change::kDone) index_.add(own.era(), new_entry.slot(), Leaf(), Contention::kSome);
  }
  const Change change = co_await conclude(own, new_entry, step);
  if (change == Change::kDone) co_return new_entry.slot().handle(list);
  if (change == Change::kRefused) co_return tl::unexpected(Error::kExists);
  outcomes_.set_answer(own.operation(), new_entry.slot().handle(list));
  co_return tl::unexpected(Error::kUnknown);
}

// Whether the next entry takes its slot from the stock, and not from the home of its leaf. It does
// for a while after an insert has found no slot in that way, since memory may be nearly full, and
// while slots are short, since the stock is the cheaper place to wait.
bool Calls::takes_from_stock() {
  if (inserts_from_stock_ == 0) return slots_.is_short();
  --inserts_from_stock_;
  return true;
}

// Whether `take` gave up early because no slot was free, be it that some await reuse.
bool Calls::is_shortage(const Operation& operation, Error error) const {
  return error == Error::kFull || (error == Error::kUnavailable && !memory_.late(operation));
}

// Looks up the key of an update that found no slot, since an answer such as `exists` needs none.
// The search for a slot has left some of the deadline for this.
Task<Result<uint64_t>> Calls::find_when_full(Operation& operation, List list, const Key& key) {
  return memory_.retry<Operation&>(
      operation, [this, list, &key](Attempt attempt) { return find(attempt, list, key); });
}

// Gives the slot of a new entry back, unless that may be linked. Gives kDone, kRefused or kUnknown,
// or else interrupts the attempt.
Task<Change> Calls::conclude(Attempt attempt, NewEntry& entry, Step<Change> step) {
  if (step == Change::kDone || step == Change::kUnknown) co_return *step;
  entry.discard(slots_, step.has_value());
  if (step == Change::kNoSlot) inserts_from_stock_ = tuning::kInsertsFromStock;
  if (!step) co_await attempt.interrupt(step.error());
  if (step != Change::kRefused) co_await attempt.interrupt();
  co_return Change::kRefused;
}

// Starts what follows an insert in the background: the linked bit and a hint for `entry`, which has
// just been linked at the position. Also remembers the insert, for a quick cancel (recent.h).
void Calls::publish(Attempt attempt, Position& at, const Slot& entry) {
  if (at.carrier != nullptr) at.carrier->note_win(attempt, at);
  const Slot* const next = at.copy_of(at.next());
  const bool met_rivals = at.hops != 0 || attempt.operation().cost.failed_cas != 0;
  Contention contention = Contention::kNone;
  if (met_rivals) {
    const bool inside_level = next != nullptr && next->key.price == entry.key.price;
    contention = inside_level ? Contention::kSome : Contention::kAtEnd;
  }
  if (at.in_a_rush && !(at.ends_a_train && contention == Contention::kAtEnd))
    contention = Contention::kRush;
  if (at.in_a_rush && contention != Contention::kRush)
    index_.queue().add(at.list, entry.key, entry.self);
  // One client's rush can put hundreds into a slice, each with few hops, and a lifter hints only
  // six.
  const bool crowds_a_slice = at.in_fan && !at.in_a_rush && at.has_company &&
                              !at.next().is_stone() && index_.queue().has_a_rush(at.list);
  const bool needs_hint = !at.in_fan || at.in_a_rush || crowds_a_slice || at.fan.is_spine ||
                          at.hops >= tuning::kHopsInASliceWorthAHint;
  const bool in_vacant_cell = needs_hint && index_.add(attempt.era(), entry, at.leaf, contention);
  if (!needs_hint) {
    set_linked_bit(memory_, attempt.era(), Urgency::kSoon, entry.address(), entry.owner);
  }
  if (next != nullptr && !at.in_fan) index_.note_next(attempt, at.leaf, *next);
  search_.end(attempt, at);

  if (is_catalogue(at.list) || entry.is_conditional()) return;
  if (attempt.era() != entry.claim.era()) return own_.add_resting(entry);
  own_.add_recent(at.list, entry.key, attempt.era()) = {entry,
                                                        at.pred().self,
                                                        at.pred().link,
                                                        needs_hint,
                                                        in_vacant_cell ? at.leaf.page : Pointer(),
                                                        at.leaf.vacant};
}

// A client learns the era from replies, so an idle one's stands still. A CAS under that era would
// be too old, and if one of its two messages were lost too, its outcome could not be found out.
bool Calls::era_is_fresh() const {
  const Nanos limit = std::max(tuning::kEraStaysFresh,
                               tuning::kFreshEras * Eras::period_for(memory_.rtt().round_trip()));
  return memory_.scheduler().now() - memory_.homes().era_since() < limit;
}

// The oldest era whose links the call may change without another look (H3), if there is any (X2).
Era Calls::oldest_era_to_go_by(Attempt attempt, List list) {
  if (!search_.sightings().vouch_for(list, attempt) || !era_is_fresh()) return kTimeless;
  return attempt.era() - std::min(attempt.era(), kLag / 2);
}

// One round trip for an entry that this client has just inserted. Otherwise as `remove_entry`.
Task<Result<void>> Calls::cancel(Attempt attempt, const Handle& handle) {
  Change change = Change::kRefused;
  const std::optional<RecentInsert> recent =
      own_.take_recent(handle.list, handle.key, oldest_era_to_go_by(attempt, handle.list));
  if (memory_.scheduler().cold()) {
    const Pointer slot = recent ? recent->self() : Pointer::to_block(handle.slot, 0);
    if (slot) co_await memory_.prefetch_way_to(slot.home());
  }
  if (recent) {
    Slot victim = recent->entry();
    const Attempt as_inserted = attempt.in_era(recent->claim.era());  // H3
    change = co_await list_.mark(as_inserted, victim, Link::kSigned, nullptr);
    if (change == Change::kUnknown) [[unlikely]] {
      change = co_await outcomes_.settle_mark(as_inserted, victim, Link::kSigned, nullptr);
    }
    if (change == Change::kDone) unlinker_.unlink_later(*recent, victim.link);
  }
  if (change == Change::kRefused) {
    const bool may_be_resolved = attempt.operation().doubt != nullptr;
    Removal removal{may_be_resolved ? Remover::Signing::kAlways : Remover::Signing::kIfFree};
    const Handle by_key{.list = handle.list, .key = handle.key};
    const Handle& rest = recent ? by_key : handle;
    change = co_await remove_entry(attempt, rest, removal);
  }
  if (change == Change::kRefused) co_return tl::unexpected(Error::kAbsent);
  if (change == Change::kUnknown) co_return tl::unexpected(Error::kUnknown);

  // Backpressure: the answer waits while too many marked entries of this list await their unlink.
  if (unlinker_.is_behind(handle.list))
    co_await unlinker_.hold_back(attempt.operation(), handle.list);
  co_return Result<void>();
}

Task<Result<Removed>> Calls::remove(Attempt attempt, List list, const Key& key,
                                    std::optional<uint64_t> expected) {
  const Handle by_key{.list = list, .key = key};
  Removal removal{Remover::Signing::kAlways, expected};
  const Change change = co_await remove_entry(attempt, by_key, removal);
  if (!removal.found) co_return tl::unexpected(Error::kAbsent);
  const Removed removed{change != Change::kRefused, *removal.found};
  if (change == Change::kUnknown) {
    outcomes_.set_answer(attempt.operation(), removed);
    co_return tl::unexpected(Error::kUnknown);
  }
  if (unlinker_.is_behind(list)) co_await unlinker_.hold_back(attempt.operation(), list);
  co_return removed;
}

// Has the entry at once if `first` has just shown it, finds it in one round trip if this client
// wrote it or the handle tells, and otherwise in two by the index. Then it is the remover's.
Task<Change> Calls::remove_entry(Attempt attempt, const Handle& handle, Removal& removal) {
  const List list = handle.list;
  own_.prefetch_resting(list, handle.key);  // For the remover.
  Handle known = handle;
  if (handle.slot == 0) {
    const std::optional<Peek> peek =
        peeker_.find(list, handle.key, oldest_era_to_go_by(attempt, list));
    if (peek && removal.expected.value_or(peek->entry.value) == peek->entry.value) {
      const Step<std::optional<Change>> step = co_await attempt.run(
          remove_peeked(attempt.in_era(peek->era), list, *peek, removal));  // H3
      // Other callers may have been shown the same entry, and would lose as cheaply.
      if (step != Change::kRefused) peeker_.forget(list, *peek);
      if (!step) co_await attempt.interrupt(step.error());
      if (*step) co_return **step;
    }
    if (const std::optional<Held> own = own_.find(list, handle.key)) {
      known = {list, own->pointer.block(), handle.key, own->claim.word()};
    }
  }
  if (known.slot != 0) {
    // A handle leads past the head, which alone tells of a doom or of another birth (X2).
    if (!search_.sightings().vouch_for(list, attempt) &&
        !memory_.homes().lost(head_of(list).home())) {
      co_await search_.sight(attempt, list);
    }
    const Change change = co_await remove_at(attempt, known, removal);
    if (change != Change::kRefused) co_return change;
  }

  // The key may still be present in another entry, which replaced that one or came after it.
  Position at(list, handle.key, Position::Goal::kEntry);
  const Step<void> begun = co_await attempt.run(search_.begin(attempt, at));
  Step<Change> step = tl::unexpected(begun ? Interruption() : begun.error());
  if (begun) step = co_await attempt.run(search_and_remove(attempt, at, removal));
  if (!step && step.error().fatal == Error::kLost) closer_.close_if_broken(list, at.key);  // H8
  if (!step) co_await attempt.interrupt(step.error());
  if (!removal.found && known.slot != 0) own_.forget(list, at.key);
  search_.leave_stone(at);
  co_return *step;
}

// Gives nothing if the entry is gone, and its predecessor is no start for a search.
Task<std::optional<Change>> Calls::remove_peeked(Attempt attempt, List list, const Peek& peek,
                                                 Removal& removal) {
  Slot victim = peek.entry;
  Glance glance(peek.pred.self);
  const Change change =
      co_await remover_.remove(attempt, victim, removal.signing, Remover::Rivals::kLikely, &glance);
  if (victim.link.marked()) peeker_.note_gone(list, peek);
  if (change != Change::kRefused) {
    removal.found = victim.value;
    const Link pred_link = glance.settled().value_or(peek.pred.link);
    if (change == Change::kDone)
      unlinker_.unlink_later(victim, peek.pred.self, pred_link, peek.era);
    co_return change;
  }
  if (!glance.settled()) {
    Round round(attempt);
    glance.add_to(round);
    co_await round.run();
    glance.absorb(round);
  }
  if (!glance.settled() || glance.settled()->marked()) co_return std::nullopt;
  if (peek.proves_absence(victim.link, *glance.settled())) co_return change;

  Position at(list, victim.key, Position::Goal::kEntry);
  Slot pred = peek.pred;
  pred.set_link(*glance.settled(), /*is_settled=*/true);
  pred.self == head_of(list) ? put_head_in(at.seen, pred) : put_in(at.seen, pred);
  put_in(at.seen, victim);
  co_return co_await search_and_remove(attempt, at, removal);
}

// Refuses unless the handle's slot still has the entry, and that has the expected value.
Task<Change> Calls::remove_at(Attempt attempt, const Handle& handle, Removal& removal) {
  Slot victim{.self = Pointer::to_block(handle.slot, Claim(handle.claim).generation())};
  Round round(attempt);
  read_hinted(round, std::span(&victim, 1));
  co_await round.run();
  if (!is_still_there(victim, handle)) co_return Change::kRefused;
  if (victim.is_conditional()) co_return Change::kRefused;  // Z3. A search gets past it.
  if (removal.expected.value_or(victim.value) != victim.value) co_return Change::kRefused;
  if (!victim.decided()) co_await finish_link(round, victim);
  removal.found = victim.value;
  const Change change =
      co_await remover_.remove(attempt, victim, removal.signing, Remover::Rivals::kUnlikely);
  if (change == Change::kDone) unlinker_.unlink_later(victim, attempt.era());
  co_return change;
}

Task<Change> Calls::search_and_remove(Attempt attempt, Position& at, Removal& removal) {
  for (;;) {
    const bool matches = co_await find_with(attempt, at, removal.expected);
    removal.found = at.found() != nullptr ? std::optional(at.found()->value) : std::nullopt;
    if (!matches) co_return Change::kRefused;
    // A mark that only one copy refuses for its age ends unknown. So a call whose search has lasted
    // until its last era reads the entry again, and marks it in the present one.
    if (attempt.era() + kLag <= memory_.homes().era()) [[unlikely]] {
      const Handle found = at.found()->handle(at.list);
      const Change change =
          co_await remove_at(attempt.in_era(memory_.homes().era()), found, removal);
      if (change == Change::kRefused) co_await attempt.interrupt();
      co_return change;
    }
    const Change change =
        co_await remover_.remove(attempt, *at.found(), removal.signing, Remover::Rivals::kLikely);
    if (change == Change::kDone) unlinker_.unlink_later(at, attempt.era());
    if (change != Change::kRefused) co_return change;
  }
}

// Gives whether the key is present with the expected value. If not, that is settled (M6).
Task<bool> Calls::find_with(Attempt attempt, Position& at, std::optional<uint64_t> expected) {
  const auto matches = [&] {
    return at.found() != nullptr && (!expected || at.found()->value == *expected);
  };
  co_await list_.find(attempt, at);
  if (!matches()) co_await list_.find_settled(attempt, at);
  if (members::has_found_one(at)) [[unlikely]] {
    co_await members::get_past(attempt, list_, at);
  }
  search_.end(attempt, at);
  co_return matches();
}

// Replaces the entry with the key, if it has the expected value. After kRefused the position says
// why.
Task<Change> Calls::search_and_replace(Attempt attempt, Position& at, uint64_t expected,
                                       NewEntry& replacement) {
  // Among stones a search is slow. Elsewhere it is as quick, and serves the hint and the unlink
  // too.
  const std::optional<Held> own = own_.find_unhinted(at.list, at.key);
  if (own && search_.sightings().vouch_for(at.list, attempt)) {  // X2
    const Handle handle{at.list, own->pointer.block(), at.key, own->claim.word()};
    Slot entry{.self = own->pointer};
    Round round(attempt);
    read_hinted(round, std::span(&entry, 1));
    replacement.add_claim(round, entry.self.home());
    co_await round.run();
    if (is_still_there(entry, handle) && entry.decided()) put_in(at.seen, entry);
  }
  for (;;) {
    const bool matches = co_await find_with(attempt, at, expected);
    if (!matches) co_return Change::kRefused;
    replacement.become({at.key, replacement.slot().value, at.found()->account()});
    const Change change = co_await replace_by(attempt, *at.found(), replacement, at.leaf);
    if (change == Change::kDone) unlinker_.unlink_later(at, attempt.era());
    if (change != Change::kRefused) co_return change;
  }
}

Task<Change> Calls::replace_by(Attempt attempt, Slot& victim, NewEntry& replacement,
                               const Leaf& leaf) {
  Change change = co_await list_.mark(attempt, victim, Link::kSigned, &replacement);
  if (change == Change::kUnknown) [[unlikely]] {
    change = co_await outcomes_.settle_mark(attempt, victim, Link::kSigned, &replacement);
  }
  if (change != Change::kDone) co_return change;
  index_.add(attempt.era(), replacement.slot(), leaf, Contention::kSome);
  const Slot& entry = replacement.slot();
  own_.forget(victim.owner.list(), victim.key);
  if (attempt.era() != entry.claim.era()) {
    own_.add_resting(entry);
  } else {  // Without its leaf, its unlink will search for its predecessor too.
    own_.add_recent(victim.owner.list(), entry.key, attempt.era()) =
        RecentInsert(entry, Pointer(), Link(entry.self), /*hinted=*/true, Pointer(), 0);
  }
  co_return change;
}

Task<Result<Replaced>> Calls::replace(Attempt attempt, List list, const Entry& entry,
                                      uint64_t expected) {
  if (closer_.may_be_closed(list)) [[unlikely]] {
    co_await closer_.fail_if_closed(attempt, list);
  } else {
    closer_.note_update(list);
  }
  std::optional<Held> block;
  if (takes_from_stock()) {
    const Result<Held> taken = co_await slots_.take_in_exchange(attempt.operation());
    if (!taken && is_shortage(attempt.operation(), taken.error())) {
      const Result<uint64_t> value = co_await find_when_full(attempt.operation(), list, entry.key);
      if (!value) co_return tl::unexpected(value.error());
      if (*value != expected) co_return Replaced{false, *value, {list, 0, entry.key}};
    }
    if (!taken) co_return tl::unexpected(taken.error());
    block = *taken;
  }
  const Attempt own = attempt.in_era(block ? block->claim.era() : attempt.era());
  NewEntry new_entry(own, locality_, list, entry, block);
  Position at(list, entry.key, Position::Goal::kEntry);
  at.entry = &new_entry;

  const Step<Change> step = co_await own.run(search_and_replace(own, at, expected, new_entry));
  if (step == Change::kDone) co_return Replaced{true, entry.value, new_entry.slot().handle(list)};
  const Change change = co_await conclude(own, new_entry, step);
  if (change == Change::kUnknown) {
    outcomes_.set_answer(own.operation(),
                         Replaced{true, entry.value, new_entry.slot().handle(list)});
    co_return tl::unexpected(Error::kUnknown);
  }
  if (at.found() == nullptr) co_return tl::unexpected(Error::kAbsent);
  co_return Replaced{false, at.found()->value, {list, 0, entry.key}};
}

Task<Result<uint64_t>> Calls::find(Attempt attempt, List list, const Key& key, Outset* outset) {
  Position at(list, key, Position::Goal::kEntry);
  at.outset = outset;
  const bool present = co_await list_.find_settled(attempt, at);
  search_.end(attempt, at);
  if (!present) co_return tl::unexpected(Error::kAbsent);
  Slot& entry = *at.found();
  if (entry.is_conditional()) [[unlikely]] {
    co_await members::view(attempt, entry);
    if (entry.link.marked()) co_return tl::unexpected(Error::kAbsent);
  }
  co_return entry.value;
}

}  // namespace farlist
