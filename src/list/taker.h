// `take`: one mark takes from a list's first entry. Without rivals that is three round trips.
//
//   1  read the head and the first entry (front.h), and propose the claim of a slot
//   2  commit that claim, and write what is left of the entry, or a receipt (amender.h)
//   3  mark the entry with a link to that slot
#pragma once

#include <vector>

#include "list/amender.h"
#include "list/front.h"
#include "list/take_lines.h"

namespace farlist {

class Taker {
 public:
  using Terms = TakeTerms;

  Taker(Search& search, HarrisList& list, Walker& walker, Amender& amender, Unlinker& unlinker,
        Outcomes& outcomes, TakeLines& lines)
      : search_(search),
        list_(list),
        walker_(walker),
        amender_(amender),
        unlinker_(unlinker),
        outcomes_(outcomes),
        lines_(lines) {}

  // One attempt. After the last, the operation must leave the `lines`.
  Task<Result<Taken>> take(Attempt attempt, List list, const Terms& terms);
  TakeLines& lines() { return lines_; }

 private:
  // What the last take from a list saw at its front. No answer depends on it.
  struct Memo {
    List list;
    std::optional<int64_t> price;  // Unless the list was empty.
    Front::Hints hints;
  };

  Task<Change> try_to_take(Attempt attempt, List list, const Terms& terms, NewEntry* successor,
                           std::optional<Taken>& taken);
  Task<std::optional<Change>> race(Attempt attempt, List list, const Terms& terms,
                                   NewEntry* successor, std::optional<Taken>& taken, bool has_lost);
  Memo& memo_of(List list);

  Search& search_;
  HarrisList& list_;
  Walker& walker_;
  Amender& amender_;
  Unlinker& unlinker_;
  Outcomes& outcomes_;
  TakeLines& lines_;
  std::vector<Memo> memos_;  // A cache by list, which is made for the first take.
};

}  // namespace farlist
