#include "list/members/stake.h"

namespace farlist {
namespace {

// Or else the next node, or null.
Pointer replacement_of(const Slot& marked) {
  return marked.link.mark() == Link::kSigned ? marked.link.target() : Pointer();
}

}  // namespace

Operation share_of(Attempt of_the_call) {
  const Operation& call = of_the_call.operation();
  Operation share(of_the_call.memory(), call.deadline, Urgency::kNow);
  share.passes_doom = call.passes_doom;
  share.expiries = call.expiries;
  share.has_met_unproven_home = call.has_met_unproven_home;
  return share;
}

Stake::Stake(const BatchTools& tools, Attempt of_the_call, const BatchKey& key, bool claims_near)
    : tools_(tools),
      operation_(share_of(of_the_call)),
      at_(key.list, key.key, key.must_exist ? Position::Goal::kEntry : Position::Goal::kGap),
      walked_to_(key.walked_to) {
  // A crowd would race for the slots of one home too.
  if (!claims_near || !key.stays || tools.paver.is_hot({key.list, key.key.price})) return;
  at_.entry = &member_.emplace(Attempt(operation_, of_the_call.era()), tools.locality, key.list,
                               Entry{key.key}, std::nullopt);
}

Task<> Stake::look(Attempt attempt, Contender writer) {
  Closer& closer = tools_.calls.closer();
  if (closer.may_be_closed(list())) {  // H8
    co_await closer.fail_if_closed(attempt, list());
  } else {
    closer.note_update(list());
  }
  if (walked_to_) {
    if (!tools_.search.sightings().vouch_for(list(), attempt)) {  // X2
      co_await tools_.search.sight(attempt, list());
    }
    co_await follow_versions(attempt, walked_to_, writer);
  } else {
    co_await tools_.search.begin(attempt, at_);
    co_await find(attempt, writer);
  }
  if (at_.found() != nullptr) before_ = at_.found()->entry();
}

// A gap that is wanted need not be settled, since it leads to no refusal (M6).
Task<> Stake::find(Attempt attempt, Contender writer) {
  const bool is_present = co_await tools_.list.find(attempt, at_);
  if (is_present || at_.goal == Position::Goal::kEntry) {
    co_await tools_.list.find_settled(attempt, at_);
    co_await members::get_past(attempt, tools_.list, at_, writer);
  }
  tools_.search.end(attempt, at_);
}

// From an entry that had the key during this attempt. If it is marked, only its replacement can
// have kept the key present (M5). At a busy front a search would take dozens of round trips to
// tell.
Task<> Stake::follow_versions(Attempt attempt, Pointer next, Contender writer) {
  at_.stop_at(Pointer(), nullptr);
  for (Round round(attempt); next && !next.is_stone();) {
    Slot entry{.self = next};
    if (is_place_of_a_node(attempt.memory().geometry(), next)) read_slot(round, entry);
    if (member_ && state_ == State::kLooking) member_->add_claim(round, next.home());
    co_await round.run();
    if (!entry.is_entry_of(list())) co_await tools_.search.fail_as_damaged(attempt, list(), next);
    if (entry.key != key()) break;
    if (!entry.decided()) co_await finish_link(round, entry);
    if (!entry.link.marked()) {
      put_in(at_.seen, entry);
      co_return co_await find(attempt, writer);
    }
    next = replacement_of(entry);
  }
}

void Stake::give_slot(const Held& block, Era era) {
  at_.entry =
      &member_.emplace(Attempt(operation_, era), tools_.locality, list(), Entry{key()}, block);
}

void Stake::plan(const std::optional<Entry>& after, Pointer slip) {
  FARLIST_CHECK(state_ <= State::kWritten);
  FARLIST_CHECK(!after || !before_ || after->account == before_->account);
  const Condition condition(slip, before_.has_value(), after.has_value());
  const Entry entry = after.value_or(before_.value_or(Entry{key()}));
  const Slot& planned = member_->slot();
  if (planned.entry() == entry && planned.extra == condition.word_with(entry.account)) return;
  member_->become_member(entry, condition);
}

Task<> Stake::write() {
  const Slot* const found = at_.found();
  const HomeId near = found != nullptr ? found->self.home() : at_.home_for_entry();
  const Pointer next = found != nullptr ? found->link.target() : at_.next();
  const bool is_written = co_await member_->write(near, next);
  state_ = is_written ? State::kWritten : State::kLackedASlot;
}

Task<> Stake::link(Attempt attempt, Contender writer) {
  FARLIST_CHECK(state_ == State::kWritten);
  Task<Change> linking = before_ ? replace(attempt, writer) : insert(attempt, writer);
  const Change change = co_await linking;
  FARLIST_CHECK(change != Change::kNoSlot);
  state_ = change == Change::kRefused ? State::kOvertaken : State::kInDoubt;
  if (change != Change::kDone) co_return;
  state_ = State::kLinked;
  linked_ = member_->slot();
  linked_.set_link(linked_.link);
  if (!victim_) tools_.calls.publish(attempt, at_, linked_);  // Its neighbours may be members too.
  if (walked_to_) {  // So that a walk can read it ahead, though it may never get a hint (H1).
    set_linked_bit(attempt.memory(), attempt.era(), Urgency::kSoon, linked_.address(),
                   linked_.owner);
  }
}

void Stake::follow(const Stake& other) {
  FARLIST_CHECK(other.state_ == State::kLinked);
  put_in(at_.seen, *other.victim_);
  put_in(at_.seen, other.linked_);
}

Task<Change> Stake::insert(Attempt attempt, Contender writer) {
  Paver& paver = tools_.paver;
  paver.paces().note_insert(key());
  at_.carrier = &carrier_.emplace(paver);
  const Change change = co_await tools_.list.insert(attempt, at_, *member_);
  if (change != Change::kRefused) co_return change;
  co_return co_await members::insert_past(attempt, tools_.list, at_, *member_, writer);
}

// It follows the key through the members of rivals, or two batches could each make the other begin
// again for ever (Z7).
Task<Change> Stake::replace(Attempt attempt, Contender writer) {
  while (at_.found() != nullptr && at_.found()->entry() == *before_) {
    const Change change =
        co_await tools_.list.mark(attempt, *at_.found(), Link::kSigned, &*member_);
    if (change == Change::kDone) victim_ = *at_.found();
    if (change != Change::kRefused) co_return change;
    co_await follow_versions(attempt, replacement_of(*at_.found()), writer);
  }
  co_return Change::kRefused;
}

void Stake::release() {
  if (carrier_) carrier_->end(was_served_);
  if (member_ && state_ < State::kInDoubt) member_->discard(tools_.slots, was_served_);
}

Task<> Stake::finish(Attempt attempt, bool is_committed) {
  if (state_ != State::kLinked) co_return;
  const std::optional<uint64_t> value =
      linked_.value_if(is_committed, before_ ? before_->value : 0);
  OwnEntries& own = tools_.calls.own_entries();
  own.forget(list(), key());
  if (value == linked_.value) {
    own.add_resting(linked_);
    if (victim_) tools_.index.add(attempt.era(), linked_, at_.leaf, Contention::kSome);
  }
  unlinks_member_ = co_await tools_.finisher.finish(attempt, linked_, value);
  state_ = State::kFinished;
}

void Stake::add_remains(Era era, std::vector<Unlinker::Victim>& victims, std::vector<Slot>& preds) {
  if (victim_) victims.push_back({*victim_, era});
  if (unlinks_member_) victims.push_back({.slot = linked_, .era = era, .hinted = !victim_});
  const Pointer first = victim_ ? victim_->self : linked_.self;
  const auto pred = std::ranges::find_if(at_.seen, [first](const Slot& node) {
    return node.link.target() == first && !node.link.marked() && node.decided();
  });
  if (first && pred != at_.seen.end()) preds.push_back(*pred);
}

}  // namespace farlist
