// The Harris/Michael list, over mirrored words.
//
// I1: An entry is on two machines before any link leads to it.
// I2: An entry is in the list from the CAS that links it until the CAS that marks its own link.
//     Each is one swap, so a crash leaves it wholly present or wholly absent.
// I3: A marked link never changes. Any CAS on the link before it may unlink it.
// I4: An entry is retired only by one who has seen that the list no longer leads to it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "list/recent.h"
#include "list/search.h"
#include "slots/allocator.h"

namespace farlist {

class HarrisList {
 public:
  HarrisList(Memory& memory, Allocator& slots, Index& hints)
      : memory_(memory), slots_(slots), index_(hints) {}

  // No chain that links the entry is newer than `latest`; once that era has expired, kUnavailable.
  Task<Result<Handle>> insert(Op& op, List list, Entry entry, Era latest = kTimeless);
  // `hint`, if its slot is not null, says where the entry was put.
  Task<Result<void>> cancel(Op& op, Handle hint);
  Task<Result<Replaced>> replace(Op& op, List list, Entry entry, uint64_t expected);
  Task<Result<uint64_t>> find(Op& op, List list, Key key);

  // Searches, and completes any change that was left half done where the key belongs (M6).
  Task<bool> settle(Search& search);
  // Unlinks the marked entries at the key.
  Task<bool> unlink(Search& search);

 private:
  // What one attempt at an update came to.
  enum class Try : uint8_t {
    kDone,
    kRefused,      // Nothing changed, and the list says why.
    kInterrupted,  // Nothing changed, and another attempt may do.
    kOvertaken,    // It may have been done. The link has moved on, so looking can tell.
    kInDoubt,      // It may have been done, or may yet be.
  };

  // An entry that this client has marked, and has yet to unlink and retire.
  struct Burial {
    Slot victim;
    Era era = 0;  // `victim` was read in this era, and may be relied on only in an attempt of it.
    bool was_alone = false;  // It has had a search of its own.
  };
  // The burials of one list that wait for a worker. It exists only while the list has workers.
  struct Backlog {
    std::vector<Burial> waiting;
    size_t size = 0;  // Those, and the batches that workers have taken and not finished.
    size_t workers = 0;
  };

  // chains.cc: the algorithm.
  Task<bool> write(Op& op, NewEntry& draft, Pointer next);
  Task<Swap> swing(Search& search, Pointer target);
  Task<Try> link(Search& search, NewEntry& draft);
  Task<Try> mark(Search& search, std::optional<uint64_t> expected, NewEntry* replacement);
  Task<Try> mark_at(Op& op, Slot& victim, NewEntry* replacement, OnLoss on_loss = OnLoss::kHelp);

  // chains_calls.cc: seeing a call through faults.
  Scheduler::Pass warm_up(List list, const Key& key);
  Task<Result<NewEntry>> draft(Op& op, List list, Entry entry);
  Task<Result<uint64_t>> find_when_full(Op& op, List list, Key key);
  Task<Try> was_linked(Search& search, const NewEntry& draft);
  Task<Try> mark_by_key(Op& op, List list, Key key);

  // chains_burial.cc: what follows a mark.
  void bury(const Burial& burial);
  bool is_behind(List list) const;
  Task<> work_off_backlog(Burial first);
  Task<> bury_batch(std::vector<Burial> batch);
  Task<> bury_alone(Burial burial);
  Task<std::optional<Key>> bury_run(const Burial& burial, Op op);

  // chains_shortcuts.cc: cancels that need no search.
  void remember(const Search& search, const Slot& entry);
  Task<Try> mark_without_search(Op& op, Handle& handle);
  Task<> bury_as_placed(RecentInsert placing);

  Memory& memory_;
  Allocator& slots_;
  Index& index_;
  Recent recent_;
  absl::flat_hash_map<uint32_t, Backlog> backlogs_;  // By list.
};

}  // namespace farlist
