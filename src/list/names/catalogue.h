// The names of the lists. The catalogue is itself a few lists, whose entries have a name for a key
// and a List for a value, so names are mirrored, repaired and found like everything else.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "list/core/calls.h"
#include "list/names/dropper.h"
#include "list/names/name.h"
#include "list/walk/walker.h"

namespace farlist {

class Catalogue {
 public:
  struct Listing {
    std::vector<std::pair<Name, List>> names;
    Result<void> outcome;
  };

  Catalogue(Memory& memory, Allocator& slots, Search& search, HarrisList& list, Calls& calls,
            Walker& walker, Dropper& dropper, uint64_t cluster_id)
      : memory_(memory),
        slots_(slots),
        search_(search),
        list_(list),
        calls_(calls),
        walker_(walker),
        dropper_(dropper),
        salt_(mix(cluster_id) & Slot::Salt::kMax) {}

  uint64_t salt() const { return salt_; }

  // These two are one attempt each.
  Task<Result<List>> create(Attempt attempt, Name name);
  Task<Result<List>> open(Attempt attempt, Name name);
  // These three get more time beyond `deadline` as they read more names.
  Task<Listing> read_all(Nanos deadline);
  Task<Result<std::vector<std::string>>> names(Nanos deadline);
  // If it fails, `lists` has those whose names could be read.
  Task<Result<void>> lists(Nanos deadline, std::vector<List>& lists);

 private:
  struct Slots {
    Held head;
    std::optional<Held> name;  // Until its insert takes it over.
  };

  Task<> add_names(uint32_t part, Nanos deadline, Listing& listing);
  Task<> move_head(Attempt attempt, Name name, Held& head);
  HomeId first_home_for(Name name);
  Task<Result<List>> create_in(Attempt attempt, Name name, Slots& slots, bool hurries);

  Memory& memory_;
  Allocator& slots_;
  Search& search_;
  HarrisList& list_;
  Calls& calls_;
  Walker& walker_;
  Dropper& dropper_;
  const uint64_t salt_;
  std::optional<HomeId> last_home_;  // Of the last list that this client made.
};

}  // namespace farlist
