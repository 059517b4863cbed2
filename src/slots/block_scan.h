#pragma once

#include <optional>
#include <vector>

#include "mirror/memory.h"
#include "slots/slot.h"

namespace farlist {

// The state of a run of blocks in one home. Not a snapshot: it only ever nominates blocks.
class BlockScan {
 public:
  enum State : uint8_t {
    kFree,
    kRetired,      // Retired, and waiting for the floor.
    kLive,         // Flagged and not marked.
    kUnaccounted,  // Claimed and not live: in someone's hands, or left behind.
  };
  enum Depth : uint8_t {
    kClaims,  // Enough to tell kFree and kRetired from the rest.
    kStates,
    kBothLinks,  // Also the mirror's links.
  };

  // One round trip, for the blocks from `first` up to `end`.
  static Task<std::optional<BlockScan>> take(Memory& memory, Op& op, HomeId home, BlockRange blocks,
                                             Depth depth);

  size_t size() const { return claims_.size(); }
  State state(size_t i) const;
  Held block(size_t i) const {
    return {Pointer(home_, first_ + i, claims_[i].generation()), claims_[i]};
  }
  Owner owner(size_t i) const { return owners_[i]; }
  Link link(size_t i) const { return links_[i]; }
  bool copies_differ(size_t i) const { return links_[i] != mirror_links_[i]; }

 private:
  HomeId home_ = 0;
  uint32_t first_ = 0;
  Era floor_ = kTimeless;  // The lower of the two copies' (E2).
  std::vector<Claim> claims_;
  std::vector<Owner> owners_;
  std::vector<Link> links_;
  std::vector<Link> mirror_links_;
};

}  // namespace farlist
