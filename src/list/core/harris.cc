#include "list/core/harris.h"

#include "list/changes/footprints.h"
#include "list/crowd/carrier.h"

namespace farlist {

Task<bool> HarrisList::find(Attempt attempt, Position& at) {
  if (at.outset != nullptr && !runs_.empty() && at.seen.empty()) [[unlikely]] {
    co_await start_before_run(attempt, at);
  }
  if (!at.has_entry() && !at.choose_start()) co_await search_.find_start(attempt, at);
  if (at.has_entry()) co_return true;

  at.trawl = Trawl::of(attempt.operation());
  if (at.trawl != nullptr) [[unlikely]] {
    at.trawl = Trawl::resume(attempt, at.list, at.last_key_wanted());
  }
  Era begun_in = attempt.era();
  for (Trail trail{.current = at.set_out(), .era = attempt.era()};;) {
    const Reach reach = follow_copies(at, trail);
    if (reach == Reach::kDamage) [[unlikely]] {
      co_await search_.fail_as_damaged(attempt, at.list, trail.current);  // H5
    }
    if (reach != Reach::kUnread) {
      if (at.trawl != nullptr || at.leaves_of_a_run != 0 || trail.marked >= tuning::kLongRun)
          [[unlikely]] {
        end_long_search(attempt, at, trail);
      }
      co_return reach == Reach::kPresent;
    }
    if (should_begin_anew(at, trail, begun_in)) [[unlikely]] {
      begun_in = memory_.homes().era();
      at.seen.clear();
      co_await search_.find_start(attempt, at);
      if (at.has_entry()) co_return true;
      trail = {.current = at.set_out(), .era = attempt.era()};
      continue;
    }
    const bool needs_round_trip = !at.has_trawled(trail.current);
    if (needs_round_trip && (search_.reaches_waymark(attempt, at) ||
                             trail.marked >= tuning::kRunUnlinkedOnTheWay)) [[unlikely]] {
      trail.marked = 0;
      trail.current = co_await unlink_up_to(attempt, at, trail.current);
      continue;
    }
    if (at.outset != nullptr && leaps_through_run(at, trail)) continue;
    // Reads the entry, or else finds a start nearer to the key, and says where to go on.
    trail.current = co_await search_.fetch(attempt, at, trail.current, trail.passed);
    if (at.has_entry()) {
      search_.leave_run(attempt, at);
      co_return true;
    }
  }
}

// A reader that chases the versions of a key falls ever further behind. So in each era after its
// outset it searches anew, which leads to a version that is newer than its call (H6).
bool HarrisList::should_begin_anew(Position& at, const Trail& trail, Era begun_in) {
  const Era now = memory_.homes().era();
  if (at.outset == nullptr || !trail.chase.is_on(now)) return false;
  at.outset->ask(memory_, eras_);
  return now > std::max(at.outset->era(), begun_in);
}

// The paper's search, as far as the entries have been read.
HarrisList::Reach HarrisList::follow_copies(Position& at, Trail& trail) {
  const auto ends = [](bool present) { return present ? Reach::kPresent : Reach::kAbsent; };
  for (size_t steps = 1; trail.current; ++steps) {  // In a sound list each is to another copy.
    const Pointer current = trail.current;
    Slot* const entry = at.copy_after(trail.last, current);
    if (entry == nullptr) return Reach::kUnread;
    if (steps > at.seen.size() || at.is_out_of_order(entry->key)) return Reach::kDamage;
    if (at.is_victim(*entry)) return ends(at.stop_past_victim());
    if (at.outset != nullptr && entry->link.marked()) [[unlikely]] {
      pass_as_a_reader(at, trail, *entry);
    }
    if (!entry->link.marked()) {
      trail.chase.end();
      if (!entry->before(at.key)) return ends(at.stop_at(current, entry));
      at.set_pred(*entry);
      trail.marked = 0;
    } else if (entry->key > at.key && !at.passes_all_marked) {
      return ends(at.stop_at(current, entry));
    } else {
      trail.passed = entry->key;
      trail.marked += current.is_stone() ? 0 : 1;
    }
    // A marked entry is gone, though its link may lead to a replacement with its key (M5).
    trail.current = entry->link.target();
  }
  return ends(at.stop_at(Pointer(), nullptr));
}

// Makes the copy what it was when it was linked, if that was during the call (H6).
void HarrisList::pass_as_a_reader(const Position& at, Trail& trail, Slot& marked) {
  if (marked.link.mark() == Link::kSigned) {
    if (is_newer_than_call(marked, at.outset->era(), trail.era)) {
      return marked.set_link(Link(FirstLink(marked.extra).target()), /*is_settled=*/true);
    }
    trail.chase.pass(marked);
  }
  if (marked.self == at.pred().link.target()) trail.run = marked.held();
}

// For a reader that may be in a run of marked nodes. Moves it on to where an earlier one has come
// (H13), or else notes how far it is itself.
bool HarrisList::leaps_through_run(const Position& at, Trail& trail) {
  const Pointer first = at.pred().link.target();
  if (trail.run.pointer != first || trail.current == first || !trail.run.claim.held()) return false;
  const MarkedRuns::Run run{trail.run,      trail.passed,     trail.current, at.list,
                            at.pred().self, at.key_of_pred(), at.key};
  if (const MarkedRuns::Run* const known = runs_.beyond(run)) {
    trail.passed = known->last;
    trail.current = known->next;
    return true;
  }
  // Elsewhere its waymarks unlink what it has passed.
  const bool may_last = at.passes_all_marked || memory_.homes().read_only(run.pred.home());
  if (may_last && at.hops >= tuning::kHopsBeforeSeeking) runs_.note(run);
  return false;
}

Task<> HarrisList::start_before_run(Attempt attempt, Position& at) {
  const MarkedRuns::Run* const known = runs_.before(at.list, at.key);
  if (known == nullptr || attempt.operation().has_met_unproven_home) co_return;
  const MarkedRuns::Run run = *known;
  Slot pred{.self = run.pred};
  if (run.pred == head_of(at.list) || !search_.sightings().vouch_for(at.list, attempt)) {  // X2
    const Slot head = co_await search_.sight(attempt, at.list);
    if (run.pred == head.self) put_head_in(at.seen, head);
  }
  if (run.pred.is_stone()) {
    co_await Index::propose_stone(attempt, at, run.pred);
  } else if (at.seen.empty()) {
    Round round(attempt);
    read_hinted(round, std::span(&pred, 1));
    co_await round.run();
    if (pred.is_linked_in(at.list) && pred.witnessed() && pred.decided())
      put_in(at.seen, pred);  // H1
  }
  if (at.choose_start() && at.pred().link.target() == run.first.pointer) co_return;
  runs_.forget(run);
  at.seen.clear();
}

// The usual case of `find` for a gap, without a coroutine. After false, `find` begins afresh.
[[gnu::flatten]] bool HarrisList::finds_gap_in_copies(Position& at) {
  if (at.goal != Position::Goal::kGap || !at.choose_start()) return false;
  Trail trail{at.set_out()};
  return follow_copies(at, trail) == Reach::kAbsent;
}

// The guard against wrapping needs the era's home, which a read must do without, and may get this
// very attempt refused (E5). So that step is left to whoever unlinks the first of these nodes.
bool HarrisList::may_bypass(const Slot& pred, Pointer next) const {
  return pred.link.target() != next && memory_.homes().writable(pred.self.home()) &&
         !Eras::begins_segment(pred.link.pointing_to(next));
}

// Whoever has read a long run unlinks it (H14). An insert or an unlink does so by its own CAS.
void HarrisList::end_long_search(Attempt attempt, Position& at, const Trail& trail) {
  search_.leave_run(attempt, at);
  const bool has_own_cas = at.carrier != nullptr || at.victim.pointer;
  if (trail.marked < tuning::kLongRun || has_own_cas || !may_bypass(at.pred(), at.next())) return;
  memory_.try_in_background(
      Urgency::kNow, attempt.era(),
      [this, pred = at.pred(), next = at.next()](Attempt own) { return bypass(own, pred, next); });
}

Task<bool> HarrisList::bypass(Attempt attempt, Slot pred, Pointer next) {
  Round round(attempt);
  const CasResult cas = co_await cas_past_marked(round, pred, pred.link.pointing_to(next));
  co_return cas.outcome == CasResult::kWon;
}

// Unlinks the marked nodes that a search has passed between `pred` and `next` (I3), and gives the
// node at which it goes on. Retiring them is left to whoever marked them, or to the sweep.
Task<Pointer> HarrisList::unlink_up_to(Attempt attempt, Position& at, Pointer next) {
  Slot& pred = at.pred();
  if (!may_bypass(pred, next)) co_return next;
  const Link bypass = pred.link.pointing_to(next);
  Round round(attempt);
  const CasResult cas = co_await cas_past_marked(round, pred, bypass);
  if (cas.outcome > CasResult::kLost) co_await attempt.interrupt();
  const Link now = cas.outcome == CasResult::kWon ? bypass : Link(cas.found);
  if (now.marked()) co_return next;  // The position is as good as if it had not tried.
  pred.set_link(now);
  co_return now.target();
}

// Settles the deciding link, and only once. A CAS that was left half done before this attempt began
// has blocked its link ever since, so the first search ends at that link. Any later change is
// concurrent with this call, which may therefore ignore it.
Task<bool> HarrisList::find_settled(Attempt attempt, Position& at) {
  const bool present = co_await find(attempt, at);
  if (at.deciding_entry().settled()) co_return present;
  const uint64_t link = co_await memory_.settle(attempt, link_of(at.deciding_entry().self));
  at.deciding_entry().set_link(Link(link), /*is_settled=*/true);
  co_return co_await find(attempt, at);
}

Task<Change> HarrisList::insert(Attempt attempt, Position& at, NewEntry& entry) {
  for (Round round(attempt);;) {
    if (!finds_gap_in_copies(at)) {
      bool present = co_await find(at.carrier->under(attempt), at);
      if (present) present = co_await find_settled(attempt, at);
      if (present) co_return Change::kRefused;
    }
    // The gap is found, so the index is not to blame for any expiries (Search::may_use_index).
    attempt.operation().expiries = std::min<uint8_t>(attempt.operation().expiries, 1);
    if (gives_up_before_cas(attempt)) co_await attempt.interrupt();
    if (at.is_overtaken()) [[unlikely]] {
      at.carrier->note_loss(attempt, at);
      continue;
    }
    if (at.has_company && entry.written() && may_share_gap(attempt, at)) [[unlikely]] {
      const Trains::Ride ride = co_await trains_.ride(attempt, at);
      if (ride == Trains::Ride::kLeft) continue;
      if (ride == Trains::Ride::kLinked) co_return Change::kDone;
      if (ride == Trains::Ride::kUnknown) co_return Change::kUnknown;
      if (ride == Trains::Ride::kUnknownButOver) co_return Change::kUnknownButOver;
    }
    // In a crowd, a fan goes first.
    if (!avoids_fans(attempt) && at.carrier->should_offer(attempt, at)) [[unlikely]] {
      co_await at.carrier->offer(attempt, at);
      continue;
    }
    if (!entry.leads_to(at.next())) {  // I1. Usually the search has written it already.
      if (entry.written() && at.carrier->is_slow()) {
        entry.add_step(round, at.home_for_entry(), at.next());
        at.add_glance(round);
        co_await round.run();
        continue;
      }
      const bool written = co_await entry.write(at.home_for_entry(), at.next());
      if (!written) co_return Change::kNoSlot;
    }

    // The linearization point, if it wins. It also unlinks the marked entries that `find` passed.
    // A crash before it leaves a slot that the sweep recovers.
    const Link desired = at.pred().link.pointing_to(entry.slot().self);
    if (gives_up_before_cas(attempt)) co_await attempt.interrupt();
    const CasResult cas = co_await cas_link(round, at.pred(), desired);
    if (cas.outcome == CasResult::kWon) {
      at.pred().set_link(desired);
      co_return Change::kDone;
    }
    if (cas.outcome == CasResult::kUnknown) co_return Change::kUnknown;
    if (cas.outcome != CasResult::kLost) co_return Change::kUnknownButOver;
    at.note_loss(Link(cas.found));
    at.carrier->note_loss(attempt, at);
  }
}

// Whether other inserts of this client may want the same gap.
bool HarrisList::may_share_gap(Attempt attempt, const Position& at) const {
  return attempt.operation().cost.failed_cas != 0 || at.hops != 0 || at.queued || at.in_a_rush ||
         trains_.any();
}

// Every take has to pass the stones at a list's front. That costs a few matchers far more than
// their races do (journal/outcomes.md), so the inserts of one who takes race for longer.
bool HarrisList::avoids_fans(Attempt attempt) const {
  constexpr Era kErasRemembered = 20;
  constexpr uint32_t kLossesOfACrowd = 6;
  return took_in_ != 0 && attempt.era() < took_in_ + kErasRemembered &&
         attempt.operation().cost.failed_cas < kLossesOfACrowd;
}

Task<Change> HarrisList::mark(Attempt attempt, Slot& victim, Link::Mark mark, NewEntry* replacement,
                              const std::vector<uint32_t>* footprints) {
  for (Round round(attempt); !victim.link.marked();) {
    Pointer target = victim.link.target();
    if (replacement != nullptr) {
      const bool written = co_await replacement->write(victim.self.home(), target);
      if (!written) co_return Change::kNoSlot;
      target = replacement->slot().self;
    }

    // The linearization point, if it wins. A crash after it leaves a marked entry, which every
    // search passes over, and which an insert beside it or the sweep unlinks.
    const Link marked = victim.link.pointing_to(target, mark);
    const bool anonymous = mark == Link::kAnonymous;
    if (gives_up_before_cas(attempt)) co_await attempt.interrupt();
    const CasResult cas = co_await cas_link(round, victim, marked, anonymous, footprints);
    if (cas.outcome >= CasResult::kUnknownButSent) co_return Change::kUnknown;
    // The link has changed since, which a marked link never does (I3). So this mark was not set.
    if (cas.outcome == CasResult::kUnknownButOver) co_await attempt.interrupt();
    victim.set_link(cas.outcome == CasResult::kWon ? marked : Link(cas.found));
    if (cas.outcome == CasResult::kWon) co_return Change::kDone;
    ++attempt.operation().cost.failed_cas;
    if (mark == Link::kReserved) break;  // A reservation is for one version (K2).
  }
  co_return Change::kRefused;
}

Task<> HarrisList::unlink(Attempt attempt, Position& at) {
  for (Round round(attempt);;) {
    if (!finds_gap_in_copies(at)) co_await find(attempt, at);
    if (!at.passed_marked()) co_return;
    const Link desired = at.pred().link.pointing_to(at.next());
    const CasResult cas = co_await cas_past_marked(round, at.pred(), desired);
    if (cas.outcome > CasResult::kLost) co_await attempt.interrupt();  // Another search will tell.
    at.pred().set_link(cas.outcome == CasResult::kWon ? desired : Link(cas.found));
    if (cas.outcome == CasResult::kWon) co_return;
    if (memory_.late(attempt.operation())) co_await attempt.interrupt();  // D1
  }
}

// A CAS that only one copy refuses for its age ends unknown. So an attempt that has come to its
// last era makes way for another, if it has lost races, or if its call has only just begun: then
// its era is one that the client remembered from before a rest. A call that is merely slow has
// nothing to gain. A race can also go on without a `Round::run`, which would notice the deadline
// (D1).
inline bool HarrisList::gives_up_before_cas(Attempt attempt) const {
  Operation& operation = attempt.operation();
  const bool is_in_last_era = attempt.era() + kLag <= memory_.homes().era();
  if (operation.cost.failed_cas != 0) return is_in_last_era || memory_.late(operation);
  if (!is_in_last_era || operation.expiries != 0) return false;
  if (memory_.deadline() - memory_.time_left(operation) > tuning::kEraStaysFresh) return false;
  ++operation.expiries;
  return true;
}

Memory::Cas HarrisList::cas_link(Round& round, const Slot& from, Link desired, bool anonymous,
                                 const std::vector<uint32_t>* footprints) {
  // A node that is being linked or unlinked is unaccounted for, and leads the sweep here (E8).
  const bool is_noted = desired.marked() || desired.target() == from.link.target();
  VersionedCas request{link_of(from.self), from.link.word(), desired.word(), anonymous, is_noted};
  const bool changes_an_entry = desired.marked() ? !from.self.is_stone() : !is_noted;
  if (changes_an_entry) {
    // Nobody writes the owner of a catalogue's head.
    const bool heads_names = !from.self.is_stone() && is_catalogue({from.self.block()});
    const List list = heads_names ? List{from.self.block()} : from.owner.list();
    request.footprints = Footprint::offsets_of(list, from.self.home(), memory_.geometry());
    request.more_footprints = footprints;
  }
  return send_cas(round, from, request);
}

Memory::Cas HarrisList::cas_past_marked(Round& round, const Slot& from, Link desired) {
  const bool is_noted = desired.target() == from.link.target();
  return send_cas(round, from,
                  {link_of(from.self), from.link.word(), desired.word(), false, is_noted});
}

inline Memory::Cas HarrisList::send_cas(Round& round, const Slot& from,
                                        const VersionedCas& request) {
  FARLIST_CHECK(!from.link.marked() && from.decided());  // I3, and M1
  if (Eras::begins_segment(Link(request.desired))) [[unlikely]] {
    return {round, cas_into_new_segment(round, from.self, request)};
  }
  return {round, request};
}

Task<CasResult> HarrisList::cas_into_new_segment(Round& round, Pointer slot, VersionedCas request) {
  // Sends the caller's chains first, so that an interrupted guard leaves none of them waiting.
  co_await round.run();
  co_await eras_.guard_against_wrap(round.attempt(), slot, Link(request.desired));
  co_return co_await memory_.cas(round, request);
}

}  // namespace farlist
