// Frees the heads of dropped lists, and their indexes.
//
// A head's slot is its list's id. So the head stays held until no attempt is admitted anywhere that
// a sighting may have vouched for (index/sightings.h, X5). The heads are known only to this client.
// If it stops, the sweep finds them, and their quarantine begins anew.
//
// The pages go before their head, so that it is left to tell of them. They are found by their
// owners, and not through the index, which a client that stopped halfway would have cut apart.
// A page that may come too late for that gets no linked bit, and is the sweep's (X6).
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <vector>

#include "index/sightings.h"
#include "slots/allocator.h"

namespace farlist {

class Quarantine {
 public:
  Quarantine(Memory& memory, Eras& eras, Allocator& slots, Allocator& pages)
      : memory_(memory), eras_(eras), slots_(slots), pages_(pages) {}

  // Requires that the head's mark is decided, and that its name is gone.
  void admit(const Slot& head);
  bool has(const Slot& head) const { return lists_.contains(head.headed_list().number()); }

  // Raises the count of drops, so that every client soon looks at the heads of its lists.
  Task<Result<void>> announce_drop();
  // Ends once no call is served by a sighting from before this began. Fails if the safe era stands
  // still.
  Task<Result<void>> outlast_sightings();

 private:
  using Heads = std::vector<Slot>;
  struct Cohort {
    Heads heads;
    Era until = 0;  // The safe era has to pass this.
  };
  using Ids = absl::flat_hash_set<uint32_t>;

  Task<> run();
  Task<Result<void>> raise_count(Attempt attempt);
  Task<> release(Cohort cohort);
  Task<Result<void>> find_unfreed(Attempt attempt, std::span<Slot> heads, Ids& unfreed);
  Task<Result<void>> retire_pages(const Ids& lists, Era until);
  Task<> retire_pages_in(HomeId home, const Ids& lists, Era until, Result<void>& outcome);

  Memory& memory_;
  Eras& eras_;
  Allocator& slots_;
  Allocator& pages_;
  Heads arrivals_;
  std::deque<Cohort> cohorts_;           // Oldest first.
  absl::flat_hash_set<uint64_t> lists_;  // The numbers of all of them.
  bool runs_ = false;
};

}  // namespace farlist
