// Recovers the blocks that crashed or idle clients left claimed, marked, or linked but not flagged.
//
// I1: A slot is judged only once every floor has passed its claim, so no CAS can link it (E4).
// I2: It is retired only if a search for its key, settled on the mirror too, does not lead to it.
//     Otherwise a slot that is linked on the mirror alone would be freed.
#pragma once

#include <vector>

#include "list/catalogue.h"

namespace farlist {

class Sweep {
 public:
  Sweep(Memory& memory, Eras& eras, Allocator& slots, Tree& tree, Index& hints, HarrisList& chains)
      : memory_(memory), eras_(eras), slots_(slots), tree_(tree), index_(hints), chains_(chains) {}

  // Visits every home that has changed since it was last found tidy, spread over about `duration`.
  Task<> pass(Nanos duration);

 private:
  struct HomeState {
    Era tidy_below = 1;              // A home that was never touched needs no visit.
    std::vector<uint64_t> suspects;  // Those loose at the last visit, sorted.
  };

  Task<> work_on(std::vector<HomeId>& due, Nanos pause);
  Task<> visit(HomeId home);
  Task<bool> inspect(HomeId home, BlockRange run, std::vector<Held>& loose);
  Task<bool> inspect_pages(HomeId home, std::vector<Held>& loose);
  Task<> judge(Held block);
  // Nothing, from these three, means that they were interrupted.
  Task<std::optional<bool>> is_linked(Op& op, const Slot& slot);
  Task<std::optional<bool>> is_named(Op op, const Slot& head);
  Task<std::optional<bool>> leads_to(Search& search, const Slot& entry);
  Task<bool> keeps_its_claim(Op& op, const Slot& slot);

  Memory& memory_;
  Eras& eras_;
  Allocator& slots_;
  Tree& tree_;
  Index& index_;
  HarrisList& chains_;
  std::vector<HomeState> homes_;
};

}  // namespace farlist
