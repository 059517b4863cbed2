// Burial is what follows a mark: unlinking the entry, and retiring its slot. It happens in the
// background, and the sweep does whatever is left undone.
//
// A run is a stretch of adjacent marked entries. A search for any of them reads the run up to that
// entry, and one CAS then unlinks all that it has read. So the entries of a run should share one
// search, while scattered entries should each have their own, side by side. Which of the two a
// client is cancelling shows only in a search. Hence each list has a backlog: entries wait there
// while the list's workers are searching, and the next search decides what becomes of them.
//
// Lists share no backlog, worker or limit, so a busy or unreachable list delays no other.
#include <algorithm>

#include "list/harris.h"

namespace farlist {
namespace {

// With two, one search that keeps losing to inserts does not stop the list's other unlinks.
constexpr size_t kWorkersOfAList = 2;
// A search must end within its era, so a long run is unlinked in pieces of this many entries.
constexpr size_t kLongestPiece = 512;
constexpr size_t kLongestBacklog = kLongestPiece / 2;
// A search for one entry that takes longer than this has probably met a run.
constexpr Nanos kRoundTripsAlone = 24;

}  // namespace

void HarrisList::bury(const Burial& burial) {
  Backlog& backlog = backlogs_[burial.victim.owner.list().id];
  if (backlog.workers < kWorkersOfAList) {
    ++backlog.workers;
    memory_.scheduler().spawn_background(work_off_backlog(burial));
  } else {
    backlog.waiting.push_back(burial);
    ++backlog.size;
  }
}

// Marking is quicker than unlinking, and every search has to read through a run. So cancels in a
// list with a long backlog are answered late, which slows a mass cancel to the pace of its unlinks.
bool HarrisList::is_behind(List list) const {
  const auto backlog = backlogs_.find(list.id);
  return backlog != backlogs_.end() && backlog->second.size >= kLongestBacklog;
}

// One of a list's workers. It buries `first`, and then all that has arrived in the meantime.
Task<> HarrisList::work_off_backlog(Burial first) {
  const uint32_t list = first.victim.owner.list().id;
  co_await bury_alone(first);
  // The map may move its values whenever this task waits.
  while (!backlogs_[list].waiting.empty()) {
    std::vector<Burial> batch = std::exchange(backlogs_[list].waiting, {});
    const size_t size = batch.size();
    co_await bury_batch(std::move(batch));
    backlogs_[list].size -= size;
  }
  const auto backlog = backlogs_.find(list);
  if (--backlog->second.workers == 0) backlogs_.erase(backlog);
}

// Takes the batch for one run, and unlinks it piece by piece from its lowest key. As soon as a
// piece proves not to be one run, every entry that is left gets a search of its own.
Task<> HarrisList::bury_batch(std::vector<Burial> batch) {
  std::ranges::sort(batch, {}, [](const Burial& burial) { return burial.victim.key; });
  std::span<const Burial> rest = batch;
  for (bool one_run = true; one_run && !rest.empty();) {
    const std::span<const Burial> piece = rest.first(std::min(kLongestPiece, rest.size()));
    rest = rest.subspan(piece.size());
    const Key last = piece.back().victim.key;
    const std::optional<Key> before =
        co_await bury_run(piece.back(), memory_.begin(Urgency::kSoon));
    for (const Burial& burial : piece.first(piece.size() - 1)) {
      // These were marked before the search began, so it left none of them linked between its two
      // ends (I4). An entry with the last key may be a replacement, which lies beyond that end.
      if (before && *before < burial.victim.key && burial.victim.key < last) {
        slots_.retire(burial.victim.held());
      } else {
        one_run = false;
        memory_.scheduler().spawn_background(bury_alone(burial));
      }
    }
  }
  for (const Burial& burial : rest) memory_.scheduler().spawn_background(bury_alone(burial));
}

// Scattered entries grow together into runs as a list empties, and then many searches would each
// read the same run. So a slow search gives its entry back to the backlog, though only once.
Task<> HarrisList::bury_alone(Burial burial) {
  Op op = memory_.begin(Urgency::kSoon);
  const bool may_return = !std::exchange(burial.was_alone, true);
  if (may_return) {
    op.deadline = memory_.scheduler().active_time() + kRoundTripsAlone * memory_.rtt().round_trip();
  }
  const std::optional<Key> before = co_await bury_run(burial, op);
  if (!before && may_return) bury(burial);
}

// Unlinks the run that ends with the victim, and retires the victim. Returns the key of the entry
// before that run, or nothing if the operation's deadline passes first.
Task<std::optional<Key>> HarrisList::bury_run(const Burial& burial, Op op) {
  const Slot& victim = burial.victim;
  op.era = burial.era;
  Search search(memory_, index_, op, victim.owner.list(), victim.key);
  search.stop_after(victim);
  for (;;) {
    const bool unlinked = co_await unlink(search);
    if (unlinked) break;
    search.reset();
    const Result<void> ready = co_await memory_.recover(op);
    if (!ready) co_return std::nullopt;
  }
  slots_.retire(victim.held());  // I4
  co_return search.pred().owner.kind() == Owner::kEntry ? search.pred().key : Key::min();
}

}  // namespace farlist
