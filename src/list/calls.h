// The calls on one key. Each function is one attempt, for Memory::retry to repeat. It gives the
// algorithm (harris.h) a position to start from, and afterwards tells the index and the unlinker.
#pragma once

#include "list/amender.h"
#include "list/clearer.h"
#include "list/intake.h"
#include "list/paver.h"
#include "list/unlinker.h"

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
        intake_(memory, index),
        closer_(memory, search, list, walker),
        unlinker_(memory, slots, index, search, list, closer_),
        clearer_(memory, index, unlinker_),
        outcomes_(memory, list),
        amender_(slots, locality, index, list, closer_, unlinker_, outcomes_) {}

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

  Amender& amender() { return amender_; }
  Outcomes& outcomes() { return outcomes_; }
  Clearer& clearer() { return clearer_; }
  Closer& closer() { return closer_; }
  Unlinker& unlinker() { return unlinker_; }

  // What a client knows of one list among thousands is seldom in the processor's cache.
  void prefetch(List list, const Key& key) {
    index_.tree().prefetch(list);
    recent_.prefetch(list, key);
  }

 private:
  bool takes_from_stock();
  bool is_shortage(const Operation& operation, Error error) const;
  Task<Result<uint64_t>> find_when_full(Operation& operation, List list, const Key& key);
  Task<Change> conclude(Attempt attempt, NewEntry& entry, Step<Change> step);
  void publish(Attempt attempt, Position& at, const Slot& entry);
  bool era_is_fresh() const;
  Task<Change> cancel_by_handle(Attempt attempt, Handle handle, Link::Mark mark);
  Task<Change> cancel_by_key(Attempt attempt, List list, const Key& key);
  Attempt::Interrupt interrupt_cancel(Attempt attempt, List list, const Key& key,
                                      const Interruption& why);
  Task<Change> remove_with_receipt(Attempt attempt, List list, const Key& key,
                                   std::optional<uint64_t> expected,
                                   std::optional<uint64_t>& found);
  Task<Change> remove_if(Attempt attempt, List list, const Key& key,
                         std::optional<uint64_t> expected, NewEntry* receipt,
                         std::optional<uint64_t>& found);
  Task<bool> find_with(Attempt attempt, Position& at, std::optional<uint64_t> expected);
  Task<Change> mark_if(Attempt attempt, Position& at, std::optional<uint64_t> expected,
                       NewEntry* replacement);

  Memory& memory_;
  Allocator& slots_;
  Locality& locality_;
  Index& index_;
  Search& search_;
  HarrisList& list_;
  Paver& paver_;
  RecentInserts recent_;
  uint32_t inserts_from_stock_ = 0;  // Still to come, since one found no slot near its leaf.
  Intake intake_;
  Closer closer_;
  Unlinker unlinker_;
  Clearer clearer_;
  Outcomes outcomes_;
  Amender amender_;
};

}  // namespace farlist
