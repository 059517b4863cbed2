// The work of recovery.h on the nodes' memory: reading the fence keys, and carrying out a plan.
//
// Clients fail homes over meanwhile, and whoever has paused may go on at any time. So each step is
// a CAS from the key that the plan was made for (R2), and leaves keys from which plan.h can go on.
//
// A pair serves throughout. Twice it stays (B8) and is opened in the next epoch, as in a renewal,
// so clients can finish any step that is half done (B2). The lost directory can have accepted only
// the same pair for the first of those epochs, so a paused opener does no harm. A survivor is only
// sealed, and so is the second copy that is made of it. They are opened like any others, once the
// directory names them, since nothing but the directory keeps two survivors apart.
#pragma once

#include <set>

#include "mirror/memory.h"
#include "recovery/plan.h"

namespace farlist::recovery {

// What is to be recorded of a home that was moved on.
struct Salvaged {
  Route route;
  std::string transcript;  // If it has a fallback.
};

class Salvage {
 public:
  explicit Salvage(Memory& memory)
      : memory_(memory), regions_(memory.regions()), filler_(memory.filler()) {}

  struct Sight {
    std::set<NodeId> answered;
    std::vector<RegionFinding> regions;
    bool is_torn = false;  // Some copy changed its key, or fell silent, before its header was read.
  };
  Task<Sight> look(std::vector<NodeInfo> nodes);

  // Requires plans that are safe. Leaves out the homes that have changed since, or whose nodes have
  // fallen silent. Those need another look.
  Task<std::vector<Salvaged>> carry_out(std::vector<HomePlan> plans);

 private:
  Task<> work_off(std::vector<HomePlan>& plans, std::vector<Salvaged>& done);
  Task<bool> move_on(const HomePlan& plan);
  Task<bool> fail_over(const HomePlan& plan);
  Task<bool> move_pair(Route next, Copy primary, Copy mirror);
  Task<bool> rekey_pair(Copy& primary, Copy& mirror, Route to);
  Task<bool> move_survivor(const HomePlan& plan);
  Task<bool> rekey(Copy& copy, FenceKey next);
  Task<bool> give_last_key(const HomePlan& plan, Copy copy, Fallback partner);
  Task<bool> transcribe(const HomePlan& plan, Salvaged& home);

  Memory& memory_;
  Regions& regions_;
  Filler& filler_;
};

}  // namespace farlist::recovery
