// Removes an entry by a mark that its author can recognize later, and needs no slot for that (K2).
//
// Two marks of one link are the same word, unless only one call may write that word. There are two
// ways to be that call:
//
//   the entry's writer   marks at once. Its client has one such *right* to each entry (recent.h).
//   anybody else         first *reserves* the link, by a CAS that keeps its target. If it
//                        hears that it has won, it alone may mark that version.
//
// A reservation is no lock: it changes nothing, and the next change of the link ends it. One that
// goes unanswered is simply made again. But it shows in the link, and rivals *give way* to it for a
// few round trips. Otherwise the next of many would always reserve before the last had marked.
//
// I1: A mark is kSigned only by the call that has taken the right, or by one that replaces.
// I2: A mark is kReserved only by the call that is known to have written the value before it.
// I3: Rivals could end each other's reservations for ever. So a call that has often been overtaken
//     marks anonymously, which keeps the list lock-free (K3).
#pragma once

#include "list/core/glance.h"
#include "list/core/outcomes.h"
#include "list/core/recent.h"
#include "list/members/vigil.h"

namespace farlist {

class Remover {
 public:
  enum class Signing : uint8_t {
    kIfFree,  // For a call that nobody will resolve. It does not reserve.
    kAlways,
  };

  // What the caller expects of a reservation that it finds: a rival's mark soon, or nothing.
  enum class Rivals : uint8_t { kLikely, kUnlikely };

  Remover(HarrisList& list, OwnEntries& own, Outcomes& outcomes)
      : list_(list), own_(own), outcomes_(outcomes) {}

  // One round trip, or two with a reservation. Gives kDone, kRefused or kUnknown. Unless it gives
  // kUnknown, the victim's link is marked afterwards. Unlinking is left to the caller. A `glance`
  // shares the round trips before the mark, until it has been taken. So does a `vigil`. If its
  // pass does not count, this gives kRefused and leaves the victim unmarked.
  Task<Change> remove(Attempt attempt, Slot& victim, Signing signing, Rivals rivals,
                      Glance* glance = nullptr, Vigil* vigil = nullptr);

 private:
  Task<Change> reserve_and_mark(Attempt attempt, Slot& victim, Glance* glance, Vigil* vigil);
  Task<Change> mark_if_it_counts(Attempt attempt, Slot& victim, Link::Mark mark, Vigil* vigil);
  static Task<> give_way(Attempt attempt, Slot& victim, Glance* glance);

  HarrisList& list_;
  OwnEntries& own_;
  Outcomes& outcomes_;
};

}  // namespace farlist
