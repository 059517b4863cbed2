// The calls on one key. Each function is one attempt, for Memory::retry to repeat. It gives the
// algorithm (harris.h) a position to start from, and afterwards tells the index and the unlinker.
#pragma once

#include "list/core/peeker.h"
#include "list/core/remover.h"
#include "list/core/unlinker.h"
#include "list/crowd/intake.h"
#include "list/crowd/paver.h"

namespace farlist {

class Calls {
 public:
  Calls(Memory& memory, Allocator& slots, Locality& locality, Index& index, Search& search,
        HarrisList& list, Paver& paver, Walker& walker)
      : memory_(memory),
        slots_(slots),
        locality_(locality),
        index_(index),
        search_(search),
        list_(list),
        paver_(paver),
        peeker_(search, list),
        intake_(memory, index),
        closer_(memory, search, list, walker),
        unlinker_(memory, slots, index, search, list, closer_),
        outcomes_(memory, list),
        remover_(list, own_, outcomes_) {}

  // If it is given a `claimed` slot, it takes that over, and no chain is newer than the attempt.
  Task<Result<Handle>> insert(Attempt attempt, List list, Entry entry,
                              std::optional<Held>* claimed = nullptr);
  // The handle's slot, if it is not null, says where the entry was put.
  Task<Result<void>> cancel(Attempt attempt, const Handle& handle);
  Task<Result<Removed>> remove(Attempt attempt, List list, const Key& key,
                               std::optional<uint64_t> expected);
  Task<Result<Replaced>> replace(Attempt attempt, List list, const Entry& entry, uint64_t expected);
  // With an `outset`, which may be that of an earlier attempt, replaces cannot outrun it (H6).
  Task<Result<uint64_t>> find(Attempt attempt, List list, const Key& key, Outset* outset = nullptr);

  // What follows the linking of `entry` at the position.
  void publish(Attempt attempt, Position& at, const Slot& entry);
  // Marks `victim` with a link to `replacement`, which has its key. `leaf` is that of the key, if
  // the caller has read it. Unlinking is left to the caller.
  Task<Change> replace_by(Attempt attempt, Slot& victim, NewEntry& replacement, const Leaf& leaf);

  OwnEntries& own_entries() { return own_; }
  Peeker& peeker() { return peeker_; }
  Remover& remover() { return remover_; }
  Outcomes& outcomes() { return outcomes_; }
  Closer& closer() { return closer_; }
  Unlinker& unlinker() { return unlinker_; }

  // What a client knows of one list among thousands is seldom in the processor's cache.
  void prefetch(List list, const Key& key) {
    index_.tree().prefetch(list);
    search_.sightings().prefetch(list);
    own_.prefetch(list, key);
  }

 private:
  // What `cancel` and `remove` have in common.
  struct Removal {
    Remover::Signing signing;
    std::optional<uint64_t> expected;
    std::optional<uint64_t> found;  // The value of the entry that it marked or refused to, if any.
  };

  bool takes_from_stock();
  bool is_shortage(const Operation& operation, Error error) const;
  Task<Result<uint64_t>> find_when_full(Operation& operation, List list, const Key& key);
  Task<Change> conclude(Attempt attempt, NewEntry& entry, Step<Change> step);
  bool era_is_fresh() const;
  Era oldest_era_to_go_by(Attempt attempt, List list);
  Task<Change> remove_entry(Attempt attempt, const Handle& handle, Removal& removal);
  Task<std::optional<Change>> remove_peeked(Attempt attempt, List list, const Peek& peek,
                                            Removal& removal);
  Task<Change> remove_at(Attempt attempt, const Handle& handle, Removal& removal);
  Task<Change> search_and_remove(Attempt attempt, Position& at, Removal& removal);
  Task<bool> find_with(Attempt attempt, Position& at, std::optional<uint64_t> expected);
  Task<Change> search_and_replace(Attempt attempt, Position& at, uint64_t expected,
                                  NewEntry& replacement);

  Memory& memory_;
  Allocator& slots_;
  Locality& locality_;
  Index& index_;
  Search& search_;
  HarrisList& list_;
  Paver& paver_;
  OwnEntries own_;
  Peeker peeker_;
  uint32_t inserts_from_stock_ = 0;  // Still to come, since one found no slot near its leaf.
  Intake intake_;
  Closer closer_;
  Unlinker unlinker_;
  Outcomes outcomes_;
  Remover remover_;
};

}  // namespace farlist
