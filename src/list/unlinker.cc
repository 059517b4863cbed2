#include "list/unlinker.h"

#include <algorithm>

#include "list/tuning.h"

namespace farlist {

void Unlinker::unlink_later(const RecentInsert& insert, Link marked) {
  RecentInsert now = insert;
  now.link = marked;
  if (!insert.leaf) return enqueue({now.entry(), now.claim.era()});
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
  Index::remove(round, hint, in_cell);
  const Link bypass = pred.link.pointing_to(insert.link.target());
  const Step<CasResult> cas = co_await attempt.run(list_.cas_link(round, pred, bypass));
  if (cas && cas->outcome == CasResult::kWon && in_cell[0] == hint.cell.words[0]) {
    slots_.retire({insert.self, insert.claim});  // I4
  } else {
    enqueue({insert.entry(), insert.claim.era()});
  }
}

void Unlinker::enqueue(const PendingUnlink& pending) {
  FARLIST_CHECK(pending.victim.link.marked());
  Backlog& backlog = backlogs_[pending.victim.owner.list().id];
  // With two, one search that keeps losing to inserts does not stop the list's other unlinks.
  if (backlog.workers < tuning::kUnlinkWorkersOfAList) {
    ++backlog.workers;
    memory_.scheduler().spawn_background(work_off_backlog(pending));
  } else {
    backlog.waiting.push_back(pending);
    ++backlog.size;
  }
}

bool Unlinker::is_behind(List list) const {
  const auto backlog = backlogs_.find(list.id);
  return backlog != backlogs_.end() && backlog->second.size >= tuning::kLongestBacklog;
}

// One of a list's workers. It unlinks `first`, and then all that has arrived in the meantime.
Task<> Unlinker::work_off_backlog(PendingUnlink first) {
  const uint32_t list = first.victim.owner.list().id;
  co_await unlink_alone(first);
  // The map may move its values whenever this task waits.
  while (!backlogs_[list].waiting.empty()) {
    std::vector<PendingUnlink> batch = std::exchange(backlogs_[list].waiting, {});
    const size_t size = batch.size();
    co_await unlink_batch(std::move(batch));
    backlogs_[list].size -= size;
  }
  const auto backlog = backlogs_.find(list);
  if (--backlog->second.workers == 0) backlogs_.erase(backlog);
}

// Takes the batch for one run, and unlinks it piece by piece from its lowest key. As soon as a
// piece proves not to be one run, every entry that is left gets a search of its own.
Task<> Unlinker::unlink_batch(std::vector<PendingUnlink> batch) {
  std::ranges::sort(batch, {}, [](const PendingUnlink& pending) { return pending.victim.key; });
  Scheduler& scheduler = memory_.scheduler();
  std::span<const PendingUnlink> rest = batch;
  for (bool one_run = true; one_run && !rest.empty();) {
    const auto piece = rest.first(std::min(tuning::kLongestRunAtOnce, rest.size()));
    rest = rest.subspan(piece.size());
    const Key last = piece.back().victim.key;
    const Result<Key> before = co_await unlink_run(piece.back(), memory_.begin(Urgency::kSoon));
    for (const PendingUnlink& pending : piece.first(piece.size() - 1)) {
      // These were marked before the search began, so it left none of them linked between its two
      // ends (I4). An entry with the last key may be a replacement, which lies beyond that end.
      if (before && *before < pending.victim.key && pending.victim.key < last) {
        slots_.retire(pending.victim.held());
      } else {
        one_run = false;
        scheduler.spawn_background(unlink_alone(pending));
      }
    }
  }
  for (const PendingUnlink& pending : rest) scheduler.spawn_background(unlink_alone(pending));
}

// Scattered entries grow together into runs as a list empties, and then many searches would each
// read the same run. So a slow search gives its entry back to the backlog, though only once.
Task<> Unlinker::unlink_alone(PendingUnlink pending) {
  Operation operation = memory_.begin(Urgency::kSoon);
  const bool may_return = !std::exchange(pending.was_alone, true);
  if (may_return) {
    operation.deadline = memory_.scheduler().active_time() +
                         tuning::kRoundTripsOfALoneUnlink * memory_.rtt().round_trip();
  }
  const Result<Key> before = co_await unlink_run(pending, operation);
  if (!before && may_return) enqueue(pending);
}

// Unlinks the run that ends with `last`, and retires that. Gives the key of the entry before the run.
Task<Result<Key>> Unlinker::unlink_run(const PendingUnlink& last, Operation operation) {
  return memory_.retry(operation, [this, &last, first = true](Attempt attempt) mutable {
    const bool as_marked = std::exchange(first, false);
    return try_unlink_run(as_marked ? attempt.in_era(last.era) : attempt, last, as_marked);
  });
}

// In a later era than that of its mark, the victim's slot may have another user. The search then goes
// by the key alone.
Task<Result<Key>> Unlinker::try_unlink_run(Attempt attempt, const PendingUnlink& last,
                                           bool as_marked) {
  Position at(last.victim.owner.list(), last.victim.key, Position::Goal::kGap);
  if (as_marked) {
    at.seen.push_back(last.victim);
    at.victim = last.victim.self;
  }
  co_await search_.begin(attempt, at);
  co_await list_.unlink(attempt, at);
  search_.end(attempt, at);
  slots_.retire(last.victim.held());  // I4
  co_return at.pred().self == head_of(at.list) ? Key::min() : at.pred().key;
}

}  // namespace farlist
