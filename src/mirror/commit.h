// The one way in which a home's placement changes: somebody prepares its regions and proposes it,
// the directory decides, and whatever that then holds is opened.
#pragma once

#include <span>
#include <vector>

#include "mirror/regions.h"

namespace farlist {

enum class Commit : uint8_t {
  kAccepted,
  kOvertaken,  // A rival's placement has that epoch, or a later one.
  kDeclined,   // See Directory::advance_each. Nothing has changed.
  kUnknown,    // The directory has not answered, or has gone back in time. It may yet land.
};

// A site that is new to the home needs its `donor`.
Task<Commit> commit_placement(Regions& regions, Route next, Donor donor = {}, Absence absence = {});
// The same for a bundle, in order and in one visit (R10). A `founder` has a directory of its own,
// which guards its writes (R19).
Task<std::vector<Commit>> commit_placements(Regions& regions, std::vector<Proposal> proposals,
                                            Directory* founder = nullptr);

// A home that is to be made empty, of spare regions.
struct Draft {
  // The `regions` are for the primary, the mirror and perhaps the standby.
  Draft(Homes& homes, HomeId home, uint32_t epoch, std::vector<Copy> regions);

  Proposal proposal;
  std::vector<Copy> spares;
  bool failed = false;  // One of them could not be prepared.
};
Task<> prepare_drafts(Regions& regions, std::span<Draft> drafts);

}  // namespace farlist
