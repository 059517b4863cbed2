// *Finishes* the members of a batch that has its verdict, so that they need its slips no more.
//
//   the member stands for    it is
//   nothing                  marked
//   its own value            *lifted*: its Condition gives way to a first link, on both copies
//   its key's old value      replaced by a plain entry
//
// The batch's owner does that in the background. Whatever it leaves, the sweep brings here.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "list/core/unlinker.h"
#include "list/members/members.h"

namespace farlist {

class Finisher {
 public:
  Finisher(Memory& memory, Allocator& slots, Locality& locality, Index& index, HarrisList& list,
           Unlinker& unlinker)
      : memory_(memory),
        slots_(slots),
        locality_(locality),
        index_(index),
        list_(list),
        unlinker_(unlinker) {}

  // `member` was linked and unmarked in the attempt's era, and stands for `value`. Gives whether
  // it is now for the caller to unlink.
  Task<bool> finish(Attempt attempt, Slot& member, std::optional<uint64_t> value);

  // For the sweep, which has read a slip whose claim every home's minimum era has passed.
  Task<> take_over(Attempt attempt, Slot slip);

 private:
  Task<bool> replace(Attempt attempt, Slot& member, uint64_t value);
  Task<> finish_batch(Slot status);
  Task<Result<void>> read_slip(Attempt attempt, Slot& slip);
  Task<> finish_key(Slot slip, bool& is_done);
  Task<Result<void>> try_to_finish_key(Attempt attempt, const Slot& slip);

  Memory& memory_;
  Allocator& slots_;
  Locality& locality_;
  Index& index_;
  HarrisList& list_;
  Unlinker& unlinker_;
  absl::flat_hash_set<uint64_t> taken_over_;  // Statuses.
};

}  // namespace farlist
