// The updates that mark an entry with a link to a slot of their own, which is its *successor*.
//
//   replace, or take a part    ... -> entry, marked -> the same key, with a new value -> next
//   remove, or take the rest   ... -> entry, marked -> a *receipt*, born marked -> next
//
// A receipt is no entry, and is unlinked with the one before it. It is there to *sign* the mark: no
// rival can write the same word, so the link shows whose mark it is (K2).
//
// Removing makes room, so it must not depend on finding any. Where memory is short, or the list
// takes no slots (H8, H9), it goes without a receipt.
#pragma once

#include <absl/functional/function_ref.h>

#include "list/outcomes.h"
#include "list/unlinker.h"

namespace farlist {

class Amender {
 public:
  // One attempt to find an entry and to `amend` it. It is given a slot for the successor, or null.
  using Body = absl::FunctionRef<Task<Change>(Attempt, NewEntry*)>;

  Amender(Allocator& slots, Locality& locality, Index& index, HarrisList& list, Closer& closer,
          Unlinker& unlinker, Outcomes& outcomes)
      : slots_(slots),
        locality_(locality),
        index_(index),
        list_(list),
        closer_(closer),
        unlinker_(unlinker),
        outcomes_(outcomes) {}

  // Runs `body`, and gives its slot back unless that may be linked. Gives kDone, kRefused or
  // kUnknown. `key` is the entry's, if that is known.
  Task<Change> run(Attempt attempt, List list, Key key, Body body);
  // Whether the operation's next `run` may wait for slots to come free.
  static bool may_wait_for_memory(const Operation& operation);
  // Leaves `value` in the victim's place, or nothing. After kRefused the victim has a rival's mark.
  Task<Change> amend(Attempt attempt, Slot& victim, std::optional<uint64_t> value,
                     NewEntry* successor);

 private:
  Task<Change> run_with_a_slot(Attempt attempt, List list, Key key, Body body);

  Allocator& slots_;
  Locality& locality_;
  Index& index_;
  HarrisList& list_;
  Closer& closer_;
  Unlinker& unlinker_;
  Outcomes& outcomes_;
};

}  // namespace farlist
