// What follows a mark: unlinking the entry, and retiring its slot. It happens in the background,
// and the sweep does whatever is left undone. A *victim* is an entry that this client has marked.
//
// A *run* is a sequence of adjacent marked entries. One CAS can unlink a whole run, but a search
// has to read through any run that lies just before its key. So many searches in one run would each
// repeat the others' work. A marked link never changes, so a client can tell without reading
// anything which of its own victims are adjacent, and searches only for the first of them.
//
// For that, victims gather in a *backlog* while their list's workers are busy. Runs are then
// unlinked side by side. One whose search meets a long run, or takes long, is set aside as *stuck*.
// Of those only the highest gets a search, which reads the run before it in bulk (trawl.h). Its CAS
// unlinks the other victims in that run too, whoever has marked the entries between them.
//
// A hint outlives its entry's unlink, or others could pass a run only one link at a time.
//
// Lists share no backlog, worker or limit, so a busy or unreachable list delays no other.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "list/core/closer.h"
#include "list/core/harris.h"
#include "list/core/recent.h"

namespace farlist {

class Unlinker {
 public:
  struct Victim {
    Slot slot;
    Era era = 0;         // `slot` may be relied on only in an attempt of this era.
    bool hinted = true;  // False if its hint is known to be gone.
    bool own = true;     // False if another client may have marked it, and may be in doubt.
  };
  // Victims of one list, by rising key, each of whose links leads to the next, or to marked nodes
  // that do.
  using Run = absl::InlinedVector<Victim, 1>;
  struct Stretch {
    Run run{};
    std::optional<Slot> pred{};  // Unmarked in the run's era, with only marked nodes in between.
  };

  Unlinker(Memory& memory, Allocator& slots, Index& index, Search& search, HarrisList& list,
           Closer& closer)
      : memory_(memory),
        slots_(slots),
        index_(index),
        search_(search),
        list_(list),
        closer_(closer) {}

  // `victim` is an entry that this client has marked in `era`.
  void unlink_later(const Slot& victim, Era era) { enqueue(Victim{victim, era}); }
  // The same for a recent insert, whose link is now `marked`. Usually one round trip.
  void unlink_later(const RecentInsert& insert, Link marked);
  // The same for a victim that may follow `pred`, whose link was `pred_link` in that era.
  void unlink_later(const Slot& victim, Pointer pred, Link pred_link, Era era);
  // The same for the entry that a search in `era` has found, and whose predecessor it has usually
  // read too.
  void unlink_later(Position& at, Era era);

  // For many victims of one list, whose marker waits for their unlinks or for their being stuck.
  // `others` are nodes of the list that it has read in the same attempt. A run that one of them
  // leads to needs no search.
  Task<> unlink_now(std::vector<Victim> victims, std::span<const Slot> others);
  Task<> unlink_now(std::vector<Stretch> stretches);

  // Marking is quicker than unlinking, and every search has to read through a run. So cancels in a
  // list that is behind are answered late, which slows a mass cancel to the pace of its unlinks.
  bool is_behind(List list) const;
  Task<> hold_back(const Operation& operation, List list);

  // For the sweep: unlinks and retires marked entries of the list, whoever has marked them, unless
  // it is still busy with stuck ones. Each was read in its `era`, with its claim held and its mark
  // decided.
  void take_over(List list, std::vector<Victim> victims);
  bool has_stuck(List list) const;

  // Puts victims of one list together into runs, and gives those by rising key.
  static std::vector<Run> split_into_runs(std::vector<Victim> victims);

 private:
  // It exists only while the list has workers.
  struct Backlog {
    std::vector<Victim> waiting;
    std::vector<Victim> stuck;
    // Stuck victims whose unlinks are being tried. They too hold cancels back, or new runs below
    // them would take their turn again and again.
    size_t being_freed = 0;
    size_t workers = 0;
    bool freeing_stuck = false;
  };

  Task<> unlink_after_race(RecentInsert insert);
  Task<> unlink_as_remembered(RecentInsert insert, Era era);
  static Task<bool> erase_as_remembered(Attempt attempt, const RecentInsert& insert);
  void enqueue(Run run);
  void enqueue(const Victim& victim) { enqueue(Run{victim}); }
  Task<> unlink_behind(const Slot& pred, Run run, std::vector<Slot>& unlinked);
  Task<> work_off_backlog(List list, Run first);
  Task<> unlink_or_set_aside(Run run, Urgency urgency = Urgency::kSoon);
  void set_aside(const Run& run);
  Task<> free_stuck(List list);
  Task<> free_below(std::span<Run> runs);
  Task<Result<void>> unlink(Run& run, Urgency urgency, uint32_t limit,
                            std::optional<Key>* after = nullptr);
  Task<Result<void>> try_unlink(Attempt attempt, Run& run, bool as_marked,
                                std::optional<Key>* after);
  void bury(std::span<const Victim> victims);
  void forget_if_idle(List list);

  Memory& memory_;
  Allocator& slots_;
  Index& index_;
  Search& search_;
  HarrisList& list_;
  Closer& closer_;
  absl::flat_hash_map<uint32_t, Backlog> backlogs_;  // By list.
  size_t held_back_ = 0;
};

}  // namespace farlist
