// How far a client's readers have come through long runs of marked nodes that they cannot unlink.
//
// A home on its last copy takes no writes, so such a run stays, and may take longer to pass than
// any attempt or call lasts. Marked links never change, and a node behind a marked one cannot be
// unlinked by itself. So whenever a link leads to the run's first node, all the rest is still in
// the list, and the reader may go on where an earlier one stopped, in whatever era that was (H13).
#pragma once

#include <vector>

#include "slots/slot.h"

namespace farlist {

class MarkedRuns {
 public:
  struct Run {
    Held first;    // Its claim tells it from other uses of its block.
    Key last;      // Of the last node that has been passed.
    Pointer next;  // To which that leads.
    // Only hints: the unmarked node before the run, and what the reader was looking for.
    List list;
    Pointer pred;
    Key after;
    Key sought;
  };

  // The same run as far as it is known, if that is further than `run`. Otherwise null.
  const Run* beyond(const Run& run) const;
  // A run that a search for the key probably has to pass, or null. The index would take long to
  // find its start.
  const Run* before(List list, const Key& key) const;
  bool empty() const { return runs_.empty(); }
  void forget(const Run& run);
  void note(const Run& run);

 private:
  std::vector<Run> runs_;  // The one that was noted last is at the end.
};

}  // namespace farlist
