// `take`: one mark takes from a list's first entry. Without rivals that is three round trips.
//
//      to take a part                                 to take all of it
//   1  read the head and the first entry (front.h)    the same
//      and propose the claim of a slot
//   2  commit that claim, and write the *rest*        reserve the entry's link (remover.h)
//   3  mark the entry with a link to the rest         mark it
//
// If it has passed anything on its way to that entry, its vigil shares the second (Z15).
#pragma once

#include <vector>

#include "list/core/calls.h"
#include "list/core/front.h"
#include "list/core/take_lines.h"

namespace farlist {

class Taker {
 public:
  using Terms = TakeTerms;

  Taker(Allocator& slots, Locality& locality, Search& search, HarrisList& list, Walker& walker,
        Calls& calls, TakeLines& lines)
      : slots_(slots),
        locality_(locality),
        search_(search),
        list_(list),
        walker_(walker),
        calls_(calls),
        lines_(lines) {}

  // One attempt. After the last, the operation must leave the `lines`.
  Task<Result<Taken>> take(Attempt attempt, List list, const Terms& terms);
  TakeLines& lines() { return lines_; }

 private:
  // What the last take from a list saw at its front. No answer depends on it.
  struct Memo {
    List list;
    std::optional<int64_t> price;  // Unless the list was empty.
    uint64_t size = 0;             // Of the last first entry that was not this client's rest.
    uint64_t left = 0;             // Of that entry, by this client.
    Front::Hints hints;
  };

  Task<Change> try_to_take(Attempt attempt, List list, const Terms& terms, NewEntry* rest,
                           std::optional<Taken>& taken, Vigil& vigil);
  Task<std::optional<Change>> race(Attempt attempt, List list, const Terms& terms, NewEntry* rest,
                                   std::optional<Taken>& taken, Vigil& vigil, bool has_lost);
  Task<Change> leave_rest(Attempt attempt, List list, Slot& first, uint64_t left, NewEntry* rest,
                          bool is_a_post, Vigil& vigil);
  Memo& memo_of(List list);

  Allocator& slots_;
  Locality& locality_;
  Search& search_;
  HarrisList& list_;
  Walker& walker_;
  Calls& calls_;
  TakeLines& lines_;
  std::vector<Memo> memos_;  // A cache by list, which is made for the first take.
};

}  // namespace farlist
