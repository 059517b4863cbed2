// The short way of `first`, which *peeks*: it follows links from the head (front.h), and does not
// read the index. Where a batch or a long run of marked entries lies at the front, it leaves the
// call to the walker.
//
// A matcher cancels what `first` has shown it. So the entry and the node before it are remembered
// as they were seen, and that cancel needs no search, whether it wins or finds that a rival has.
//
// I1: A Peek's links may be used without another look only in its era (H3).
#pragma once

#include <vector>

#include "list/core/front.h"

namespace farlist {

struct Peek {
  Slot entry;
  Slot pred;  // Only marked nodes lay between the two.
  Era era = 0;

  // Whether the key has been absent during a call that has found the entry's link to be `mark`, and
  // the predecessor's to be settled at `of_pred` (H17).
  bool proves_absence(Link mark, Link of_pred) const;
};

class Peeker {
 public:
  Peeker(Search& search, HarrisList& list) : search_(search), list_(list) {}

  // False for the next few calls after a peek at this list has given up.
  bool is_worth_trying(List list);
  // Two round trips, or one if the entry is the same as last time. Gives nothing if it gives up.
  // It begins a pass, which the caller must have the vigil judge.
  Task<std::optional<Result<Entry>>> peek(Attempt attempt, List list, Vigil& vigil);
  // The list's last peek, if it has shown that key in `since` or later.
  std::optional<Peek> find(List list, const Key& key, Era since);
  void forget(List list, const Peek& peek);
  // The entry that it has shown has been marked.
  void note_gone(List list, const Peek& peek) { memo_of(list).hints.gone = peek.entry.held(); }

 private:
  struct Memo {
    List list;
    uint32_t calls_to_skip = 0;
    Front::Hints hints;
    Peek last;
  };

  Task<std::optional<Result<Entry>>> look(Attempt attempt, List list, Vigil& vigil);
  Memo& memo_of(List list);

  Search& search_;
  HarrisList& list_;
  std::vector<Memo> memos_;  // A cache by list, which is made for the first peek.
};

}  // namespace farlist
