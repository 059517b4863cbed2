// What follows a mark: unlinking the entry, and retiring its slot. It happens in the background, and
// the sweep does whatever is left undone.
//
// A *run* is a stretch of adjacent marked entries. A search for any of them reads the run up to that
// entry, and one CAS then unlinks all that it has read. So the entries of a run should share one
// search, while scattered entries should each have their own, side by side. Which of the two a
// client is cancelling shows only in a search. Hence each list has a *backlog*: entries wait there
// while the list's workers are searching, and the next search decides what becomes of them.
//
// Lists share no backlog, worker or limit, so a busy or unreachable list delays no other.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "list/harris.h"
#include "list/recent.h"

namespace farlist {

class Unlinker {
 public:
  Unlinker(Memory& memory, Allocator& slots, Search& search, HarrisList& list)
      : memory_(memory), slots_(slots), search_(search), list_(list) {}

  // `victim` is an entry that this client has marked in `era`.
  void unlink_later(const Slot& victim, Era era) { enqueue({victim, era}); }
  // The same for a recent insert, whose link is now `marked`. Usually one round trip.
  void unlink_later(const RecentInsert& insert, Link marked);

  // Marking is quicker than unlinking, and every search has to read through a run. So cancels in a
  // list that is behind are answered late, which slows a mass cancel to the pace of its unlinks.
  bool is_behind(List list) const;

 private:
  struct PendingUnlink {
    Slot victim;
    Era era = 0;             // `victim` may be relied on only in an attempt of this era.
    bool was_alone = false;  // It has had a search of its own.
  };
  // It exists only while the list has workers.
  struct Backlog {
    std::vector<PendingUnlink> waiting;
    size_t size = 0;  // Those, and the batches that workers have taken and not finished.
    size_t workers = 0;
  };

  Task<> unlink_as_remembered(RecentInsert insert);
  void enqueue(const PendingUnlink& pending);
  Task<> work_off_backlog(PendingUnlink first);
  Task<> unlink_batch(std::vector<PendingUnlink> batch);
  Task<> unlink_alone(PendingUnlink pending);
  Task<Result<Key>> unlink_run(const PendingUnlink& last, Operation operation);
  Task<Result<Key>> try_unlink_run(Attempt attempt, const PendingUnlink& last, bool as_marked);

  Memory& memory_;
  Allocator& slots_;
  Search& search_;
  HarrisList& list_;
  absl::flat_hash_map<uint32_t, Backlog> backlogs_;  // By list.
};

}  // namespace farlist
