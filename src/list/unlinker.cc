#include "list/unlinker.h"

#include <algorithm>

#include "list/tuning.h"

namespace farlist {

void Unlinker::unlink_later(const RecentInsert& insert, Link marked) {
  RecentInsert now = insert;
  now.link = marked;
  if (insert.hinted && !insert.leaf) return enqueue({now.entry(), now.claim.era()});
  memory_.scheduler().spawn_background(unlink_as_remembered(now));
}

// Erases the hint and changes the link before the entry, both as the insert left them.
Task<> Unlinker::unlink_as_remembered(RecentInsert insert) {
  Operation operation = memory_.begin(Urgency::kSoon);
  const Attempt attempt(operation, insert.claim.era());  // H3
  const CellRef hint{insert.leaf, 0, insert.cell,
                     Cell::of(Hint{prefix_of(insert.key) | insert.self.bits()})};
  std::array<uint64_t, 2> in_cell{};
  Slot pred{.self = insert.pred};
  pred.set_link(insert.pred_link);
  Round round(attempt);
  if (insert.hinted) Index::remove(round, hint, in_cell);
  const Link bypass = pred.link.pointing_to(insert.link.target());
  const Step<CasResult> cas = co_await attempt.run(list_.cas_link(round, pred, bypass));
  const bool hint_is_gone = !insert.hinted || in_cell[0] == hint.cell.words[0];
  if (cas && cas->outcome == CasResult::kWon && hint_is_gone) {
    slots_.retire({insert.self, insert.claim});  // I4
  } else {
    enqueue({insert.entry(), insert.claim.era()});
  }
}

void Unlinker::enqueue(const Victim& victim) {
  FARLIST_CHECK(victim.slot.link.marked());
  const List list = victim.slot.owner.list();
  Backlog& backlog = backlogs_[list.id];
  // A list has two workers, so that one whose CAS keeps losing to inserts does not stop the list's
  // other unlinks.
  if (backlog.workers < tuning::kUnlinkWorkersOfAList) {
    ++backlog.workers;
    memory_.scheduler().spawn_background(work_off_backlog(list, {victim}));
  } else {
    backlog.waiting.push_back(victim);
  }
}

bool Unlinker::is_behind(List list) const {
  const auto found = backlogs_.find(list.id);
  if (found == backlogs_.end()) return false;
  return found->second.waiting.size() + found->second.stuck.size() >= tuning::kLongestBacklog;
}

void Unlinker::forget_if_idle(List list) {
  const auto found = backlogs_.find(list.id);
  if (found->second.workers == 0 && !found->second.freeing_stuck) backlogs_.erase(found);
}

std::vector<Unlinker::Run> Unlinker::split_into_runs(std::vector<Victim> victims) {
  std::ranges::sort(victims, {}, [](const Victim& victim) { return victim.slot.key; });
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
Task<> Unlinker::work_off_backlog(List list, Run first) {
  co_await unlink_or_set_aside(std::move(first));
  while (!backlogs_[list.id].waiting.empty()) {
    std::vector<Run> runs = split_into_runs(std::exchange(backlogs_[list.id].waiting, {}));
    for (Run& run : std::span(runs).subspan(1)) {
      memory_.scheduler().spawn_background(unlink_or_set_aside(std::move(run)));
    }
    co_await unlink_or_set_aside(std::move(runs.front()));
  }
  --backlogs_[list.id].workers;
  forget_if_idle(list);
}

Task<> Unlinker::unlink_or_set_aside(Run run) {
  std::ignore = co_await unlink(run, Urgency::kSoon, tuning::kRoundTripsUntilStuck);
  set_aside(run);
}

// Unlinks the list's stuck victims, from the lowest key up. Even the lowest run may be held up by a
// lower one that gets stuck later, so each try has a limit, which doubles after a try that
// unlinked nothing. What remains in the end is left to the sweep.
Task<> Unlinker::free_stuck(List list) {
  constexpr uint32_t kShortest = tuning::kRoundTripsUntilStuck;
  for (uint32_t limit = kShortest; !backlogs_[list.id].stuck.empty();) {
    std::vector<Run> runs = split_into_runs(std::exchange(backlogs_[list.id].stuck, {}));
    const auto lowest = std::span(runs).first(std::min(runs.size(), tuning::kStuckRunsAtOnce));
    for (const Run& run : std::span(runs).subspan(lowest.size())) set_aside(run);
    Group group(memory_.scheduler());
    for (Run& run : lowest) group.spawn(unlink(run, Urgency::kNow, limit));
    co_await group.join();

    const bool progress = std::ranges::any_of(lowest, &Run::empty);
    limit = progress ? kShortest : 2 * limit;
    if (limit > tuning::kLongestUnlink) break;
    for (const Run& run : lowest) set_aside(run);
  }
  backlogs_[list.id].stuck.clear();
  backlogs_[list.id].freeing_stuck = false;
  forget_if_idle(list);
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
// trips. A limit on time would take every unlink of a busy client for stuck.
Task<Result<void>> Unlinker::unlink(Run& run, Urgency urgency, uint32_t limit) {
  Operation operation = memory_.begin(urgency);
  operation.most_round_trips = limit;
  return memory_.retry(operation, [this, &run, first = true](Attempt attempt) mutable {
    if (!std::exchange(first, false)) return try_unlink(attempt, run, false);
    return try_unlink(attempt.in_era(std::ranges::min(run, {}, &Victim::era).era), run, true);
  });
}

// `as_marked` says that the attempt is in the era of the marks, so the victims need not be read
// again.
Task<Result<void>> Unlinker::try_unlink(Attempt attempt, Run& run, bool as_marked) {
  while (!run.empty()) {
    // To the search, the whole run is one entry that leads to whatever follows it. For as long as
    // its first entry is linked, all are, since nothing can come between them.
    const Slot first = run.front().slot;
    Position at(first.owner.list(), first.key, Position::Goal::kGap);
    at.victim = first.held();
    at.past_victim = run.back().slot.link.target();
    if (as_marked) at.seen.push_back(first);
    co_await search_.begin(attempt, at);
    co_await list_.unlink(attempt, at);
    search_.end(attempt, at);

    // If somebody else had unlinked the first entry, the search ended at the next that is still
    // there. The victims before that were marked before it began, so none of them is linked now
    // (I4).
    const Slot* const next = at.passed_victim() || !at.next() ? nullptr : at.copy_of(at.next());
    const auto still_linked = std::find_if(run.begin() + 1, run.end(), [&](const Victim& victim) {
      return next != nullptr && victim.slot.key >= next->key;
    });
    std::vector<Slot> unlinked;
    for (const Victim& victim : std::span(run.begin(), still_linked)) {
      slots_.retire(victim.slot.held());
      if (run.size() > 1 || !(at.erased_hint || at.in_fan)) unlinked.push_back(victim.slot);
    }
    if (at.leaf.indexed) index_.remove_all(unlinked);
    run.erase(run.begin(), still_linked);
  }
  co_return Result<void>();
}

}  // namespace farlist
