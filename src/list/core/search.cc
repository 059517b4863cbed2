#include "list/core/search.h"

#include <algorithm>
#include <bitset>

#include "base/log.h"
#include "list/crowd/carrier.h"
#include "list/tuning.h"

namespace farlist {
namespace {

// As `put_in` for each stone, but in one pass over the read set.
void put_stones_in(ReadSet& seen, const Fan& fan) {
  std::bitset<Slices::kCount> known;
  for (Slot& older : seen) {
    const uint32_t i = older.self.stone();
    if (!fan.has(older.self) || i < fan.first || i >= fan.end) continue;
    older = fan.stone(i);
    known[i] = true;
  }
  for (uint32_t i = fan.first; i < fan.end; ++i) {
    if (!known[i]) seen.push_back(fan.stone(i));
  }
}

// Whether it has passed a long stretch, or has had to turn to whole homes.
bool has_come_far(const Trawl* trawl) {
  return trawl != nullptr && (trawl->length() >= tuning::kLongRun || trawl->has_turn());
}

// Whole homes are the last resort of a slow search. The inserts of an overloaded list are slow too,
// and by the hundred, so their reads would feed the overload. An insert or an unlink therefore has
// to be in a very long run, and to have met no crowd.
bool may_read_homes(Memory& memory, const Index& index, const Operation& operation,
                    const Position& at, Pointer wanted) {
  if (operation.cost.round_trips < tuning::kRoundTripsBeforeReadingHomes) return false;
  if (memory.homes().read_only(wanted.home())) return true;
  if (!index.lacks_hint_for_long(at.seen.back())) return false;
  if (at.in_fan || at.fans_entered != 0 || operation.cost.failed_cas != 0) return false;
  const bool is_one_of_many = at.carrier != nullptr || at.victim.pointer;
  return !is_one_of_many || at.trawl->length() >= tuning::kLongRun * tuning::kLongRun;
}

// In round trips. On a slow network the deadline can come before the first waymark is due, and
// every later call would then fail at the same place. journal/filling-at-scale.md
uint32_t gap_between_waymarks(Memory& memory, const Operation& operation) {
  const bool is_pressed = operation.cost.round_trips < 2 * tuning::kRoundTripsBetweenWaymarks &&
                          memory.time_left(operation) < memory.deadline() / 2;
  return is_pressed ? tuning::kRoundTripsBetweenLateWaymarks : tuning::kRoundTripsBetweenWaymarks;
}

}  // namespace

bool Search::may_use_index(Attempt attempt, List list) const {
  if (attempt.operation().has_met_unproven_home) return false;
  const uint8_t expiries = attempt.operation().expiries;
  if (expiries >= tuning::kExpiriesUntilNoIndex && expiries % 2 == 1) return false;
  return !memory_.homes().lost(head_of(list).home());
}

Attempt::Interrupt Search::fail_as_damaged(Attempt attempt, List list, Pointer node) {
  static log::RateLimit limit;
  log::error(limit, "The list {} is damaged at {}. Run `farlist check`.", list.id, node);
  has_found_damage_ = true;
  return attempt.fail(Error::kLost);
}

void Search::note_passed(const Fan& fan) { warden_->note_passed(fan); }

bool Search::is_vouched_for(Attempt attempt, const Position& at) {
  return sightings_.vouch_for(at.list, attempt);  // X2
}

Task<> Search::begin(Attempt attempt, Position& at) {
  at.just_begun = true;
  const bool repeats = left_stone_.node && left_stone_.key == at.key && left_stone_.list == at.list;
  if (repeats && may_use_index(attempt, at.list) && is_vouched_for(attempt, at)) {
    return begin_at_stone(attempt, at, std::exchange(left_stone_.node, {}));
  }
  if (index_.board().watches(at.level())) [[unlikely]] {
    const std::optional<Notice::Start> start = index_.board().remembered_start(at.level(), at.key);
    if (start && may_use_index(attempt, at.list) && is_vouched_for(attempt, at)) {
      return begin_at_post(attempt, at, *start);
    }
  }
  return begin_in_index(attempt, at);
}

Task<> Search::begin_at_stone(Attempt attempt, Position& at, Pointer stone) {
  const bool is_start = co_await Index::propose_stone(attempt, at, stone);
  if (!is_start) co_await begin_in_index(attempt, at);
}

Task<> Search::begin_at_post(Attempt attempt, Position& at, Notice::Start start) {
  const bool is_start = co_await index_.propose_post(attempt, at, start);
  if (!is_start) co_await begin_in_index(attempt, at);
}

Task<> Search::begin_in_index(Attempt attempt, Position& at) {
  const bool has_index = index_.tree().root(at.list).page() && may_use_index(attempt, at.list) &&
                         is_vouched_for(attempt, at);
  if (has_index && at.key != Key::min() && attempt.operation().progress == 0) [[likely]] {
    return index_.propose(attempt, at);
  }
  return begin_at_head(attempt, at);
}

// The slow form of `begin`. If the client knows of no index, it reads the list's head, which tells
// whether there is one by now. So it does if the list may have been dropped.
Task<> Search::begin_at_head(Attempt attempt, Position& at) {
  if (!is_vouched_for(attempt, at) ||
      (!index_.tree().root(at.list).page() && may_use_index(attempt, at.list))) {
    co_await read_head(attempt, at);
    at.leaf.indexed = static_cast<bool>(index_.tree().root(at.list).page());
  }
  // An earlier attempt may have followed many links before it was interrupted. The entry that it
  // reached serves as one more hint. Without an index, so does one that an earlier call reached.
  Slot reached{.self = Pointer(attempt.operation().progress)};
  const Foothold& foothold = foothold_of(at.list);
  if (!reached.self && !at.leaf.indexed && foothold.list == at.list && foothold.key < at.key) {
    reached.self = foothold.node;
  }
  Round round(attempt);
  read_hinted(round, std::span(&reached, 1));
  co_await round.run();
  if (reached.is_linked_in(at.list) && reached.witnessed() && reached.decided()) {
    put_in(at.seen, reached);
  }
  // Behind a long run, the index would take as long as before to lead to the same start.
  const Trawl* const trawl = Trawl::of(attempt.operation());
  const bool resumes = has_come_far(trawl) && (reached.self == head_of(at.list) ||
                                               last_before(at.seen, at.key) != nullptr);
  if (!resumes && at.leaf.indexed && at.key != Key::min() && may_use_index(attempt, at.list)) {
    co_await index_.propose(attempt, at);
  }
}

Task<> Search::find_start(Attempt attempt, Position& at) {
  // Right after `begin`, asking the index again would bring nothing new.
  if (!std::exchange(at.just_begun, false)) co_await begin(attempt, at);
  at.just_begun = false;
  if (at.has_entry() || at.choose_start()) co_return;
  co_await read_head(attempt, at);
  FARLIST_CHECK(at.choose_start());
}

Task<> Search::read_head(Attempt attempt, Position& at) {
  Slot head{.self = head_of(at.list)};
  Round round(attempt);
  read_slot(round, head);
  if (at.entry != nullptr) at.entry->add_claim(round, at.home_for_entry());
  co_await round.run();
  if (at.entry != nullptr) at.entry->absorb();  // So that its slot is given back after a failure.
  co_await take_head(round, at.list, head);
  if (head.is_closed() && at.entry != nullptr) co_await attempt.fail(Error::kLost);  // H8
  put_head_in(at.seen, head);
}

Task<Slot> Search::sight(Attempt attempt, List list) {
  Slot head{.self = head_of(list)};
  Round round(attempt);
  read_slot(round, head);
  co_await round.run();
  co_await take_head(round, list, head);
  co_return head;
}

Task<> Search::take_head(const Round& read, List list, Slot& head) {
  if (!is_catalogue(list) && !head.heads(list)) co_await read.attempt().fail(Error::kNoSuchList);
  const bool may_be_marked = !head.link.target() && !is_catalogue(list);
  if (head.link.marked() && !may_be_marked) {
    co_await fail_as_damaged(read.attempt(), list, head.self);
  }
  if (!head.decided()) co_await finish_link(read, head);
  if (head.link.marked()) co_await read.attempt().fail(Error::kNoSuchList);
  sightings_.note(list, read.era(), head.is_doomed());
  const bool is_refused = head.is_doomed() && !read.attempt().operation().passes_doom;  // X3
  if (is_refused) co_await read.attempt().fail(Error::kNoSuchList);
  has_seen_a_closed_list_ |= head.is_closed();
  const Blockage blockage(head.value);
  has_seen_a_closed_list_ |= blockage.may_hold_in(memory_.homes().route(blockage.home()).at.epoch);
  index_.tree().note_root(list, Root(head.extra));
}

// The round trips are the operation's, so that even very short attempts leave some waymarks.
bool Search::reaches_waymark(Attempt attempt, Position& at) const {
  const uint32_t round_trips = attempt.operation().cost.round_trips;
  const bool is_due = at.waymark_at != 0 && round_trips >= at.waymark_at;
  const uint32_t gap = gap_between_waymarks(memory_, attempt.operation());
  at.waymark_at = (round_trips / gap + 1) * gap;
  at.owes_hint |= is_due && may_use_index(attempt, at.list);
  // Young nodes are left to whoever marked them, whose CAS would otherwise lose to this search's.
  // A retired one only looks young. Its run has been unlinked, and the CAS finds what lies behind.
  const Slot& last = at.seen.back();
  return is_due && (index_.lacks_hint_for_long(last) || !last.claim.held());
}

Task<Pointer> Search::fetch(Attempt attempt, Position& at, Pointer wanted, Key passed) {
  passed = std::max(passed, at.key_of_pred());
  if (at.seen.size() >= tuning::kLargestReadSet) at.forget_passed(passed, wanted);
  if (at.has_trawled(wanted)) return take_trawled(attempt, at, wanted);
  if (!index_.queue().empty() && may_use_index(attempt, at.list)) [[unlikely]] {
    if (const Pointer start = queued_start(at, wanted)) {
      at.queued = start;
      return leap(attempt, at, wanted);
    }
  }
  if (at.notice != nullptr && may_use_index(attempt, at.list)) [[unlikely]] {
    const std::optional<Notice::Start> start = Index::posted_start(at);
    if (start && start->is_near() && start->stone.block() != wanted.block()) {
      return leap_to_post(attempt, at, *start, wanted);
    }
  }
  // The entries of a crowd have no hints yet, and its splits make the index slow.
  if (at.carrier != nullptr && at.carrier->is_in_a_crowd(at)) {
    at.hops_until_seek = std::max(at.hops_until_seek, tuning::kHopsInASliceWorthAHint);
  }
  if (!wanted.is_stone() && (is_in_a_run(at, wanted) || is_without_hints(at))) {
    return trawl_and_hop(attempt, at, wanted, passed);
  }
  if (at.hops >= at.hops_until_seek) return seek_again(attempt, at, wanted);
  return wanted.is_stone() ? enter_fan(attempt, at, wanted) : hop(attempt, at, wanted);
}

// Whether the index has no nearer start for the search, which is better served by reading ahead. A
// few marked entries are no sign of that, since any crowd has them. The first hop shows whether a
// run is still there.
bool Search::is_in_a_run(const Position& at, Pointer wanted) {
  if (has_come_far(at.trawl)) return true;
  if (at.leaves_of_a_run != 0 || at.marked_ahead != 0) return at.hops != 0;
  return at.pred().link.target() != wanted &&
         (at.trawl != nullptr || at.hops >= at.hops_until_seek);
}

// Whether it has asked the index again in vain, and the hints are not just late.
bool Search::is_without_hints(const Position& at) const {
  return at.hops >= tuning::kHopsWithoutHints && index_.lacks_hint_for_long(at.seen.back());
}

Task<Pointer> Search::trawl_and_hop(Attempt attempt, Position& at, Pointer to, Key passed) {
  Operation& operation = attempt.operation();
  operation.urgency = Urgency::kNow;  // A run grows meanwhile.
  if (at.trawl == nullptr) {
    const auto trawl =
        std::make_shared<Trawl>(index_.tree(), at.list, at.last_key_wanted(), attempt.era());
    trawl->expect(at.marked_ahead);
    if (at.leaves_of_a_run > 1)
      trawl->expect(std::max<size_t>(at.leaves_of_a_run, tuning::kLongRun));
    operation.haul = trawl;
    at.trawl = trawl.get();
  }
  if (!at.pred().self.is_stone()) operation.progress = at.pred().self.bits();
  const Trawl::Need need{.wanted = to,
                         .from = passed,
                         .may_use_index = at.leaf.indexed && may_use_index(attempt, at.list),
                         .may_read_homes = may_read_homes(memory_, index_, operation, at, to)};
  const size_t leaves = at.trawl->next_window(need, operation.expiries);
  if (stops_at_a_run(operation)) {
    if (leaves > tuning::kWidestOfAnUnlink) co_await attempt.fail(Error::kUnavailable);
  } else if (!at.trawl->has_turn() &&
             (at.trawl->wants_homes(need) || leaves > tuning::kWidestWithoutATurn)) {
    co_await await_turn(attempt, at);
  }
  co_await at.trawl->plan(attempt, need);
  co_return co_await hop(attempt, at, to, at.trawl);
}

// The search that has the turn may be held up itself, or be in another run. So this one waits only
// during the first half of its deadline. It then begins again, since what it has read is old. It
// also does so each time that its age has doubled, since somebody else may have unlinked its run.
Task<> Search::await_turn(Attempt attempt, Position& at) {
  constexpr Nanos kLeastRoundTripsOfAWait = 32;
  Operation& operation = attempt.operation();
  const auto may_wait = [&] {
    return turns_.is_taken(at.list) && memory_.time_left(operation) > memory_.deadline() / 2;
  };
  if (!may_wait()) co_return at.trawl->take_turn(turns_);
  if (at.entry != nullptr) at.entry->absorb();  // So that its slot is given back.
  at.trawl = nullptr;
  operation.haul.reset();
  operation.progress = 0;
  const Nanos left = memory_.time_left(operation);
  const Nanos patience =
      std::max(memory_.deadline() - left, kLeastRoundTripsOfAWait * memory_.rtt().round_trip());
  while (may_wait() && left - memory_.time_left(operation) < patience) {
    co_await memory_.pause(operation, memory_.rtt().round_trip());
  }
  co_await attempt.interrupt();
}

Task<Pointer> Search::take_trawled(Attempt attempt, Position& at, Pointer wanted) {
  std::vector<Slot> unhinted;
  at.trawl->give(wanted, at.seen, unhinted);
  Operation& operation = attempt.operation();
  // It gets on, so the index is not to blame for any expiries (`may_use_index`).
  if (at.trawl->length() >= tuning::kLongRun) {
    operation.expiries = std::min<uint8_t>(operation.expiries, 1);
  }
  std::erase_if(unhinted, [&](const Slot& slot) { return slot.key > at.key; });
  for (const Slot& slot : unhinted) note_unhinted(attempt, at, slot);
  if (at.unhinted.size() >= tuning::kHintsRestoredAtOnce) end(attempt, at);
  co_return wanted;
}

void Search::leave_run(Attempt attempt, Position& at) {
  const bool was_long = at.trawl != nullptr && at.trawl->length() >= tuning::kLongRun;
  if (was_long || at.leaves_of_a_run != 0) index_.note_start(at, &at.pred());
  at.leaves_of_a_run = 0;
  if (std::exchange(at.trawl, nullptr) == nullptr) return;
  attempt.operation().haul.reset();
  attempt.operation().progress = 0;
}

std::unique_ptr<Trawl> Search::trawl_for_a_walk(List list, Era era) {
  auto trawl = std::make_unique<Trawl>(index_.tree(), list, Key::max(), era);
  trawl->take_turn(turns_);
  return trawl->has_turn() ? std::move(trawl) : nullptr;
}

// Whether an update that takes a slot has come to a lost home. It must end before its next round,
// which would fail, and leave a written slot that the sweep could never judge (H8).
bool Search::is_dead_end(Position& at, Pointer to) const {
  if (at.entry == nullptr || !memory_.homes().lost(to.home())) return false;
  at.entry->absorb();
  return true;
}

Task<Pointer> Search::hop(Attempt attempt, Position& at, Pointer to, Trawl* trawl) {
  if (!is_place_of_a_node(memory_.geometry(), to)) co_await fail_as_damaged(attempt, at.list, to);
  if (is_dead_end(at, to)) co_await attempt.fail(Error::kLost);
  Slot& slot = at.seen.emplace_back();
  slot.self = to;
  Round round(attempt);
  read_slot(round, slot);
  if (trawl == nullptr) add_visit_if_held_up(round, at);
  // On its first hop an insert guesses that this entry will be its successor, and writes its own
  // link to it in the same round trip. A wrong guess costs only another write.
  const bool first = at.hops++ == 0 && attempt.operation().cost.failed_cas == 0 && !at.in_fan;
  const bool follows = first || (at.carrier != nullptr && at.carrier->expects_behind(to));
  if (at.entry != nullptr && (follows || !at.entry->written())) {
    at.entry->add_step(round, at.home_for_entry(), to);
  }
  if (at.carrier != nullptr) {
    at.carrier->add_step(round, at.list);
    if (at.carrier->is_slow()) at.add_glance(round);
  }
  if (trawl != nullptr) trawl->add_reads(round);
  co_await round.run();
  if (trawl != nullptr) trawl->absorb();
  // The attempt was admitted, so nothing that it can reach has been reused.
  if (!slot.is_entry_of(at.list)) co_await fail_as_damaged(attempt, at.list, to);
  if (!slot.decided()) co_await finish_link(round, slot);
  ++memory_.stats().hops;

  if (slot.link.marked() || slot.key > at.key) co_return to;
  note_unhinted(attempt, at, slot);
  if (at.unhinted.size() >= tuning::kHintsRestoredAtOnce) end(attempt, at);
  co_return to;
}

// For an unmarked entry before the key, to which no hint has led.
void Search::note_unhinted(Attempt attempt, Position& at, const Slot& slot) {
  const Pointer to = slot.self;
  const bool lacks_hint = index_.lacks_hint_for_long(slot);
  if (!at.in_fan && (lacks_hint || !at.leaf.indexed)) {
    const Pointer reached = at.pred().self.is_stone() ? to : at.pred().self;
    if (at.hops >= tuning::kHopsWorthAnIndex) attempt.operation().progress = reached.bits();
    if (!at.leaf.indexed && memory_.time_left(attempt.operation()) < memory_.deadline() / 2) {
      foothold_of(at.list) = {at.list, slot.key, to};
    }
    if (!lacks_hint || !at.owes_hint) at.unhinted.push_back(slot);
  }
  if (lacks_hint && std::exchange(at.owes_hint, false)) {
    index_.add_waymark(attempt, slot);
  }
}

// Reads the stones from `to` on, which a link has led to. The search can go straight to the last
// unmarked one before its key, since that is in the list too (S2).
Task<Pointer> Search::enter_fan(Attempt attempt, Position& at, Pointer to) {
  if (!is_place_of_a_node(memory_.geometry(), to)) co_await fail_as_damaged(attempt, at.list, to);
  if (is_dead_end(at, to)) co_await attempt.fail(Error::kLost);
  // A fan behind a stone most likely fills its slice. Then the key's stone and the next will do.
  const Pointer pred = at.pred().self;
  const bool follows_a_stone = at.in_fan && pred.is_stone() && pred.block() != to.block() &&
                               at.pred().link.target() == to &&
                               at.fan.count_up_to(at.key) == pred.stone() + 1;
  std::optional<Slices> foreseen = std::exchange(at.next_fan, std::nullopt);
  if (follows_a_stone) foreseen = at.fan.filling(at.key, to.stone());
  const uint32_t next = foreseen && foreseen->covers(at.key) ? foreseen->count_up_to(at.key) : 0;
  const bool reads_two = next > to.stone() && follows_a_stone && pred.stone() != Slices::kLast &&
                         at.victim_fans.empty() && to != at.misjudged_fan;
  const auto fan = reads_two
                       ? std::make_unique<Fan>(to, next - 1, std::min(next + 1, Slices::kCount))
                       : std::make_unique<Fan>(to, to.stone());
  Round round(attempt);
  round.read_array(*fan);
  add_visit_if_held_up(round, at);
  if (at.carrier != nullptr && at.entry != nullptr && foreseen) {
    const Pointer guess =
        next != Slices::kCount ? fan->pointer(std::max(next, to.stone())) : at.next();
    at.entry->add_step(round, at.home_for_entry(), guess);
  }
  if (at.carrier != nullptr) at.carrier->add_step(round, at.list);
  // Fans that are being lifted may follow each other by the dozen, and one CAS unlinks them all.
  // So a search that is among marked nodes also looks whether that has happened.
  Link link = at.pred().link;
  Witness witness;
  if (link.target() != to) round.read_each(link_of(at.pred().self), 1, 0, &witness.word, &link);
  co_await round.run();
  ++at.hops;
  ++memory_.stats().hops;
  const bool has_changed = link != at.pred().link && witness.decides(link.word());  // M1
  if (has_changed && !link.marked() && fan->link(fan->first).marked()) {
    at.pred().set_link(link);
    co_return link.target();
  }

  if (!fan->is_fan_of(at.list) || at.is_out_of_order(fan->slices().key_of(to.stone()))) {
    co_await fail_as_damaged(attempt, at.list, to);
  }
  // Its own waymarks unlink marked fans by the dozen, and would lose to lifters of single ones.
  if (!fan->link(fan->first).marked()) note_passed(*fan);
  if (reads_two && (fan->slices().count_up_to(at.key) != next || fan->link(next - 1).marked())) {
    at.misjudged_fan = to;
    co_return to;
  }
  const uint32_t beyond = std::max(fan->first, fan->slices().count_up_to(at.key));
  uint32_t start = beyond;
  while (start > fan->first && fan->link(start - 1).marked()) --start;
  const bool has_start = start > fan->first;

  // Only the stones that the search may need are worth deciding.
  fan->first = has_start ? start - 1 : start;
  if (!at.passes_all_marked) fan->end = std::min(beyond + 1, Slices::kCount);
  if (!fan->decided()) co_await finish_links(round, *fan);
  put_stones_in(at.seen, *fan);
  if (fan->slices().is_ladder) {
    const Pointer first = fan->pointer(fan->first_known_linked());
    if (!fan->link(fan->first).marked()) {
      index_.ladders().note(at.list, {first, fan->slices()}, memory_.scheduler().now());
    }
  } else if (fan->slices().covers(at.key)) {
    ++at.fans_entered;
    if (!at.in_fan && has_start) index_.post_if_missing(at, *fan);
    at.enter(fan->slices());
    at.in_fan = !fan->link(fan->end - 1).marked();
  }
  if (has_start) {
    at.set_pred(*at.copy_of(fan->pointer(fan->first)));
    to = at.pred().link.target();
    // Without its linked bit a fan's first stone is unknown. The sweep soon lifts such a fan.
    if (fan->owner().linked() && !fan->slices().is_ladder &&
        index_.lacks_hint_for_long(at.pred()) && std::exchange(at.owes_hint, false)) {
      index_.add_waymark(*fan);
    }
  }
  co_return to;
}

// An entry nearer to the key whose hint this client has yet to store, if there is a new one.
Pointer Search::queued_start(Position& at, Pointer wanted) const {
  const Pointer start = index_.queue().last_within(at.list, at.key_of_pred(), at.key);
  return start == wanted || start == at.queued || at.copy_of(start) != nullptr ? Pointer() : start;
}

// Reads `at.queued`, and gives the slot at which to go on.
Task<Pointer> Search::leap(Attempt attempt, Position& at, Pointer wanted) {
  Slot slot{.self = at.queued};
  Round round(attempt);
  read_hinted(round, std::span(&slot, 1));
  co_await round.run();
  const bool is_in_list = slot.is_linked_in(at.list) && slot.witnessed() && !slot.link.marked();
  if (!is_in_list) co_return wanted;  // H1, V6
  if (!slot.decided()) co_await finish_link(round, slot);
  put_in(at.seen, slot);
  if (!precedes(slot, at.key)) co_return wanted;
  at.set_pred(*at.copy_of(slot.self));
  co_return slot.link.target();
}

// A search that is held up may be in a crowd, which goes on laying fans. An insert that has lost
// also needs to count that crowd.
void Search::add_visit_if_held_up(Round& round, Position& at) {
  const bool recounts = at.carrier != nullptr && at.carrier->needs_a_count();
  const bool is_long = (!at.in_fan || at.hops >= tuning::kHopsBeforeAVisit) &&
                       (at.notice != nullptr || index_.board().watches(at.level()));
  if ((recounts || is_long) && may_use_index(round.attempt(), at.list)) {
    index_.add_visit(round, at, recounts);
  }
}

// Reads that stone, and gives the node at which to go on.
Task<Pointer> Search::leap_to_post(Attempt attempt, Position& at, Notice::Start start,
                                   Pointer wanted) {
  const Slot pred = at.pred();
  const bool is_start = co_await index_.propose_post(attempt, at, start);
  if (is_start) {
    ++at.fans_entered;
    at.next_fan.reset();
  } else {
    at.notice->posts = {};  // Its linked bit may be on its way.
  }
  co_return co_await resume(attempt, at, pred, wanted);
}

// Asks the index again in the midst of a search, and gives the slot at which to go on. A busy list
// can grow ahead of a search faster than the search follows links.
Task<Pointer> Search::seek_again(Attempt attempt, Position& at, Pointer wanted) {
  at.hops_until_seek = at.hops + std::clamp(at.hops, 1U, tuning::kMostHopsInARow);
  if (!may_use_index(attempt, at.list)) co_return wanted;
  const Slot pred = at.pred();
  NewEntry* const entry = std::exchange(at.entry, nullptr);  // Another guess would cost a rewrite.
  co_await index_.propose(attempt, at);
  at.entry = entry;
  const Pointer next = co_await resume(attempt, at, pred, wanted);
  // The index gave a newer start. If a few hops from it do not reach the key, inserts are
  // outrunning the search, so the index is soon asked again.
  if (at.pred().self != pred.self) at.hops_until_seek = at.hops + tuning::kHopsFromAFreshHint;
  co_return next;
}

// Gives the node at which to go on once the read set has new copies. One of them may be a newer
// copy of `pred`, whose link says nothing about the nodes that the older one led to (I2).
Task<Pointer> Search::resume(Attempt attempt, Position& at, Slot old_pred, Pointer wanted) {
  if (at.has_entry()) co_return wanted;
  if (!at.choose_start()) co_await find_start(attempt, at);
  if (at.has_entry() || (at.pred().self == old_pred.self && at.pred().link == old_pred.link))
    co_return wanted;
  co_return at.pred().link.target();
}

void Search::leave_stone(const Position& at) {
  const Slot* const last = last_before(at.seen, at.key);
  if (last != nullptr && last->self.is_stone()) left_stone_ = {at.list, at.key, last->self};
}

void Search::end(Attempt attempt, Position& at) {
  if (at.unhinted.size() >= (at.leaf.indexed ? 1 : tuning::kHopsWorthAnIndex)) {
    index_.restore(attempt.era(), std::exchange(at.unhinted, {}));
  }
}

}  // namespace farlist
