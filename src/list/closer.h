// Keeps a broken list from using up the memory of the others (H8).
//
// An unlink needs an unmarked predecessor. If that was in a lost home, the marked entry is
// *stranded*: nobody can unlink it, and nobody can prove that nothing leads to it, so its slot
// never comes back. Nor do those of the entries that are marked right behind it. Hints still lead
// there, so a queue would go on taking slots at its tail and stranding them at its front.
//
// So whoever fails to unlink for that reason *closes* the list, by a bit in its head. A closed list
// answers `lost` to whatever would take a slot. Only clients that suspect a loss look at the bit.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "list/search.h"

namespace farlist {

class Closer {
 public:
  Closer(Memory& memory, const Search& search) : memory_(memory), search_(search) {}

  // The head is changed in the background. If that fails, the sweep comes here again.
  void close(List list);

  bool may_be_closed(List list) const {
    return (memory_.homes().some_may_be_lost() || search_.has_found_damage()) &&
           !is_catalogue(list);
  }
  // For an update that takes a slot. Reads the head before the first such, and then now and again.
  Task<> fail_if_closed(Attempt attempt, List list);

 private:
  struct Knowledge {
    bool closed = false;
    Era told_in = 0;  // When this client last set out to change the head.
    uint32_t updates_until_look = 0;
  };

  static Task<> close_head(Attempt attempt, List list);

  Memory& memory_;
  const Search& search_;
  absl::flat_hash_map<uint32_t, Knowledge> lists_;
};

}  // namespace farlist
