#include "list/core/unlinker.h"

#include <algorithm>

#include "list/tuning.h"

namespace farlist {
namespace {

// A damaged list may have led to an entry whose slot was retired already (H5).
void retire(Allocator& slots, const Held& victim, bool keep = false) {
  if (victim.claim.held()) slots.retire(victim, keep);
}

void retire(Allocator& slots, const Unlinker::Victim& victim) {
  retire(slots, victim.slot.held(), !victim.own && victim.slot.may_settle_a_doubt());  // K4
}

}  // namespace

void Unlinker::unlink_later(const RecentInsert& insert, Link marked) {
  RecentInsert now = insert;
  now.link = marked;
  if (insert.hinted && !insert.leaf()) return enqueue(Victim{now.entry(), now.claim.era()});
  if (!insert.hinted && memory_.rtt().round_trip() >= tuning::kDearRoundTrip) [[unlikely]] {
    return memory_.scheduler().spawn_background(unlink_after_race(now));
  }
  memory_.scheduler().spawn_background(unlink_as_remembered(now, now.claim.era()));  // H3
}

// For a young entry among stones. The other inserts of its slice may still be racing for its link.
Task<> Unlinker::unlink_after_race(RecentInsert insert) {
  const Nanos round_trip = std::min(memory_.rtt().round_trip(), tuning::kLongestRoundTrip);
  co_await memory_.scheduler().sleep(tuning::kRoundTripsOfASlicesRace * round_trip);
  co_await unlink_as_remembered(insert, insert.claim.era());
}

void Unlinker::unlink_later(const Slot& victim, Pointer pred, Link pred_link, Era era) {
  if (pred_link.target() != victim.self || pred_link.marked()) return enqueue(Victim{victim, era});
  const RecentInsert peeked(victim, pred, pred_link, /*hinted=*/true, Pointer(), 0);
  memory_.scheduler().spawn_background(unlink_as_remembered(peeked, era));  // H3
}

// In a list that has a backlog the victim is probably part of a run, so what was seen of its
// neighbour will not hold.
void Unlinker::unlink_later(Position& at, Era era) {
  const Slot& victim = *at.found();
  const auto pred = std::ranges::find_if(at.seen, [&](const Slot& slot) {
    return slot.link.target() == victim.self && !slot.link.marked();
  });
  const bool hinted = at.leaf.at_key != Leaf::kNoCell;
  const bool knows_enough = pred != at.seen.end() && (hinted || at.in_fan || !at.leaf.indexed);
  if (!knows_enough || backlogs_.contains(at.list.id)) return enqueue(Victim{victim, era});
  const RecentInsert as_seen(victim, pred->self, pred->link, hinted, at.leaf.page, at.leaf.at_key);
  memory_.scheduler().spawn_background(unlink_as_remembered(as_seen, era));  // H3
  if (!hinted) return;
  const bool leftmost = !at.leaf.left.target();
  index_.tree().merge_if_sparse(at.list, at.leaf.page, at.leaf.occupied - 1, leftmost);
}

// Changes the link before the entry and then erases its hint, both as an attempt in `era` left
// them.
Task<> Unlinker::unlink_as_remembered(RecentInsert insert, Era era) {
  Operation operation = memory_.begin(Urgency::kSoon);
  const Attempt attempt(operation, era);
  Slot pred{.self = insert.pred()};
  pred.set_link(insert.pred_link);
  const Step<bool> won = co_await attempt.run(list_.bypass(attempt, pred, insert.link.target()));
  if (won != true) co_return enqueue(Victim{insert.entry(), era, insert.hinted != 0});
  retire(slots_, Held{insert.self(), insert.claim});  // I4
  if (!insert.hinted) co_return;
  Step<bool> erased = false;
  if (insert.leaf()) erased = co_await attempt.run(erase_as_remembered(attempt, insert));
  const Slot entry = insert.entry();
  if (erased != true) index_.remove_all(std::span(&entry, 1));
}

// False if a split has moved the hint.
Task<bool> Unlinker::erase_as_remembered(Attempt attempt, const RecentInsert& insert) {
  const CellRef hint{insert.leaf(), 0, static_cast<uint32_t>(insert.cell),
                     Cell::of(insert.entry())};
  std::array<uint64_t, 2> in_cell{};
  Round round(attempt);
  Index::remove(round, hint, in_cell);
  co_await round.run();
  co_return in_cell[0] == hint.cell.words[0];
}

void Unlinker::enqueue(Run run) {
  FARLIST_CHECK(run.back().slot.link.marked());
  const List list = run.back().slot.owner.list();
  if (HintQueue& queue = index_.queue(); !queue.empty()) [[unlikely]] {
    for (const Victim& victim : run) queue.forget(list, victim.slot.key, victim.slot.self);
  }
  Backlog& backlog = backlogs_[list.id];
  // A list has two workers, so that one whose CAS keeps losing to inserts does not stop the list's
  // other unlinks.
  if (backlog.workers < tuning::kUnlinkWorkersOfAList) {
    ++backlog.workers;
    memory_.scheduler().spawn_background(work_off_backlog(list, std::move(run)));
  } else {
    backlog.waiting.insert(backlog.waiting.end(), run.begin(), run.end());
  }
}

bool Unlinker::is_behind(List list) const {
  const auto found = backlogs_.find(list.id);
  if (found == backlogs_.end()) return false;
  const Backlog& backlog = found->second;
  return backlog.waiting.size() + backlog.stuck.size() + backlog.being_freed >=
         tuning::kLongestBacklog;
}

// Tens of thousands may be held back, and their looks must leave the processor to the unlinks.
// Half of the deadline is left to the key's next call, which may be waiting (O1).
Task<> Unlinker::hold_back(const Operation& operation, List list) {
  ++held_back_;
  while (is_behind(list) && memory_.time_left(operation) > memory_.deadline() / 2) {
    co_await memory_.pause(operation,
                           tuning::between_looks(memory_.rtt().round_trip(), held_back_));
  }
  --held_back_;
}

void Unlinker::forget_if_idle(List list) {
  const auto found = backlogs_.find(list.id);
  const Backlog& backlog = found->second;
  if (backlog.workers == 0 && !backlog.freeing_stuck) backlogs_.erase(found);
}

std::vector<Unlinker::Run> Unlinker::split_into_runs(std::vector<Victim> victims) {
  std::ranges::sort(victims, {}, [](const Victim& victim) {  // A replacement follows its original.
    return std::pair(victim.slot.key, victim.slot.link.mark() != Link::kSigned);
  });
  std::vector<Run> runs;
  for (const Victim& victim : victims) {
    // A slot is reused at most once an era, so between close eras a pointer names only one use.
    const Victim* const last = runs.empty() ? nullptr : &runs.back().back();
    const bool follows = last != nullptr && last->slot.link.target() == victim.slot.self &&
                         std::max(last->era, victim.era) - std::min(last->era, victim.era) + 1 <
                             Pointer::kGenerations;
    (follows ? runs.back() : runs.emplace_back()).push_back(victim);
  }
  return runs;
}

// One of a list's workers. It unlinks `first`, and then all that has arrived in the meantime. The
// map of backlogs may move its values whenever a task waits.
//
// Of a flood of runs it takes only the lowest. Searches for all would crowd out the cancels, and
// the others grow together meanwhile.
Task<> Unlinker::work_off_backlog(List list, Run first) {
  co_await unlink_or_set_aside(std::move(first));
  while (!backlogs_[list.id].waiting.empty()) {
    std::vector<Run> runs = split_into_runs(std::exchange(backlogs_[list.id].waiting, {}));
    if (runs.size() > tuning::kRunsOfAFlood) {
      const auto lowest = std::span(runs).first(
          std::max(tuning::kRunsOfAFlood, runs.size() / tuning::kPartsOfAFlood));
      std::vector<Victim>& waiting = backlogs_[list.id].waiting;
      for (const Run& run : std::span(runs).subspan(lowest.size()))
        waiting.insert(waiting.end(), run.begin(), run.end());
      Group group(memory_.scheduler());
      for (Run& run : lowest) group.spawn(unlink_or_set_aside(std::move(run)));
      co_await group.join();
      continue;
    }
    for (Run& run : std::span(runs).subspan(1)) {
      memory_.scheduler().spawn_background(unlink_or_set_aside(std::move(run)));
    }
    co_await unlink_or_set_aside(std::move(runs.front()));
  }
  --backlogs_[list.id].workers;
  forget_if_idle(list);
}

Task<> Unlinker::unlink_now(std::vector<Victim> victims, std::span<const Slot> others) {
  absl::flat_hash_map<uint64_t, const Slot*> by_target;
  for (const Slot& node : others) {
    if (!node.link.marked()) by_target[node.link.target().bits()] = &node;
  }
  std::vector<Stretch> stretches;
  for (Run& run : split_into_runs(std::move(victims))) {
    const Slot* const pred = by_target[run.front().slot.self.bits()];
    stretches.push_back({std::move(run), pred != nullptr ? std::optional(*pred) : std::nullopt});
  }
  return unlink_now(std::move(stretches));
}

Task<> Unlinker::unlink_now(std::vector<Stretch> stretches) {
  std::vector<Slot> unlinked;
  Group group(memory_.scheduler());
  for (auto& [run, pred] : stretches) {
    group.spawn(pred ? unlink_behind(*pred, std::move(run), unlinked)
                     : unlink_or_set_aside(std::move(run), Urgency::kNow));
  }
  co_await group.join();
  std::ranges::sort(unlinked, {}, &Slot::key);
  index_.remove_all(unlinked);
}

// Adds to `unlinked` the victims whose hints are left to the caller.
Task<> Unlinker::unlink_behind(const Slot& pred, Run run, std::vector<Slot>& unlinked) {
  Operation operation = memory_.begin();
  const Attempt attempt(operation, run.front().era);  // H3
  const Step<bool> won =
      co_await attempt.run(list_.bypass(attempt, pred, run.back().slot.link.target()));
  if (won != true) co_return co_await unlink_or_set_aside(std::move(run), Urgency::kNow);
  for (const Victim& victim : run) {
    retire(slots_, victim);  // I4
    if (victim.hinted) unlinked.push_back(victim.slot);
  }
}

Task<> Unlinker::unlink_or_set_aside(Run run, Urgency urgency) {
  const Result<void> done = co_await unlink(run, urgency, tuning::kRoundTripsUntilStuck);
  if (done || done.error() != Error::kNoSuchList) co_return set_aside(run);
  for (const Victim& victim : run) retire(slots_, victim);  // X4
}

// Unlinks the list's stuck victims. They are usually of one run, which one search passes. While
// most turn out to lie in other runs, twice as many get a search each time. What remains once even
// the most searches have failed is left to the sweep.
Task<> Unlinker::free_stuck(List list) {
  for (size_t at_once = 1; !backlogs_[list.id].stuck.empty();) {
    const size_t victims = backlogs_[list.id].being_freed = backlogs_[list.id].stuck.size();
    std::vector<Run> runs = split_into_runs(std::exchange(backlogs_[list.id].stuck, {}));
    const size_t parts = std::min(at_once, runs.size());
    Group group(memory_.scheduler());
    for (size_t i = 0; i < parts; ++i) {
      const size_t first = i * runs.size() / parts;
      group.spawn(
          free_below(std::span(runs).subspan(first, (i + 1) * runs.size() / parts - first)));
    }
    co_await group.join();
    backlogs_[list.id].being_freed = 0;

    size_t left = 0;
    for (const Run& run : runs) left += run.size();
    if (left == victims && at_once == tuning::kMostRunsAtOnce) continue;
    for (const Run& run : runs) set_aside(run);
    at_once = 2 * left > victims ? std::min(2 * at_once, tuning::kMostRunsAtOnce) : 1;
  }
  backlogs_[list.id].freeing_stuck = false;
  forget_if_idle(list);
}

// Unlinks the last of the runs, and with it those that lie between it and the entry before it.
// Their victims were marked before its search began, which has then left no node there (I4).
Task<> Unlinker::free_below(std::span<Run> runs) {
  const Slot first = runs.back().front().slot;
  std::optional<Key> after;
  const Result<void> done = co_await unlink(runs.back(), Urgency::kNow, UINT32_MAX, &after);
  if (!done && (done.error() == Error::kLost || closer_.knows_unproven_home())) {
    closer_.close_if_broken(first.owner.list(), first.key);  // H8, H9
  }
  if (!after) co_return;
  std::vector<Victim> passed;
  for (Run& run : runs.first(runs.size() - 1)) {
    if (run.front().slot.key <= *after || run.back().slot.key >= first.key) continue;
    passed.insert(passed.end(), run.begin(), run.end());
    run.clear();
  }
  bury(passed);
}

// Retires unlinked victims, which are given by rising key, and erases their hints.
void Unlinker::bury(std::span<const Victim> victims) {
  std::vector<Slot> hinted;
  for (const Victim& victim : victims) {
    retire(slots_, victim);
    if (victim.hinted) hinted.push_back(victim.slot);
  }
  index_.remove_all(hinted);
}

void Unlinker::take_over(List list, std::vector<Victim> victims) {
  if (has_stuck(list)) return;
  for (Victim& victim : victims) victim.own = false;
  set_aside(Run(victims.begin(), victims.end()));
}

bool Unlinker::has_stuck(List list) const {
  const auto found = backlogs_.find(list.id);
  return found != backlogs_.end() && found->second.freeing_stuck;
}

void Unlinker::set_aside(const Run& run) {
  if (run.empty()) return;
  const List list = run.front().slot.owner.list();
  Backlog& backlog = backlogs_[list.id];
  backlog.stuck.insert(backlog.stuck.end(), run.begin(), run.end());
  if (!std::exchange(backlog.freeing_stuck, true)) {
    memory_.scheduler().spawn_background(free_stuck(list));
  }
}

// Unlinks and retires the run. Leaves in it the victims that are still to do after `limit` round
// trips. A limit on time would take every unlink of a busy client for stuck. Leaves in `after` the
// key of a node that has been seen to lead past the run's first victim.
Task<Result<void>> Unlinker::unlink(Run& run, Urgency urgency, uint32_t limit,
                                    std::optional<Key>* after) {
  Operation operation = memory_.begin(urgency);
  operation.most_round_trips = limit;
  return memory_.retry(operation, [this, &run, after, first = true](Attempt attempt) mutable {
    if (!std::exchange(first, false)) return try_unlink(attempt, run, false, after);
    const Era of_marks = std::ranges::min(run, {}, &Victim::era).era;
    const bool as_marked = of_marks + kLag >= attempt.era();  // Or else that era has expired.
    return try_unlink(as_marked ? attempt.in_era(of_marks) : attempt, run, as_marked, after);
  });
}

// `as_marked` says that the attempt is in the era of the marks, so the victims need not be read
// again.
//
// Other searches unlink the first entries of a run as they pass (search.h). The search for the rest
// goes on from the same position, since they would have unlinked more before the index had
// answered.
Task<Result<void>> Unlinker::try_unlink(Attempt attempt, Run& run, bool as_marked,
                                        std::optional<Key>* after) {
  if (run.empty()) co_return Result<void>();
  Position at(run.front().slot.owner.list(), run.front().slot.key, Position::Goal::kGap);
  for (bool has_begun = false; !run.empty(); has_begun = true) {
    // To the search, the whole run is one entry that leads to whatever follows it. For as long as
    // its first entry is linked, all are, since nothing can come between them.
    const Slot first = run.front().slot;
    at.key = first.key;
    at.has_victims_hint = at.in_fan = false;
    at.victim = first.held();
    at.past_victim = run.back().slot.link.target();
    if (as_marked) put_in(at.seen, first);
    if (!has_begun) co_await search_.begin(attempt, at);
    co_await list_.unlink(attempt, at);
    search_.end(attempt, at);
    if (after != nullptr && !*after) *after = at.key_of_pred();

    // If somebody else had unlinked the first entry, the search ended at the next that is still
    // there. The victims before that were marked before it began, so none of them is linked now
    // (I4).
    const Slot* const next = at.passed_victim() || !at.next() ? nullptr : at.copy_of(at.next());
    const auto still_linked = std::find_if(run.begin() + 1, run.end(), [&](const Victim& victim) {
      return next != nullptr && victim.slot.key >= next->key;
    });
    if (at.has_victims_hint && run.size() == 1) index_.erase_victims_hint(attempt, at, first);
    const bool has_no_hint = run.size() == 1 && (at.has_victims_hint || at.in_fan);
    for (Victim& victim : std::span(run.begin(), still_linked)) {
      victim.hinted &= at.leaf.indexed && !has_no_hint;
    }
    bury(std::span(run.begin(), still_linked));
    run.erase(run.begin(), still_linked);
  }
  co_return Result<void>();
}

}  // namespace farlist
