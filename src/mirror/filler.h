// Fills a standby while its home serves. This is post-copy migration (Hines and Gopalan, 2009),
// with the clients taking the faults.
//
// A standby begins with every word *blank*. After a failover it is the home's primary, and the
// surviving copy is the mirror. A chain for either is held back until the primary has every *line*
// of 64 bytes that the chain touches, and the header. The client copies what is missing from the
// mirror, and a janitor copies the rest. So to all the code above the batcher, a filling home looks
// as if it had been copied whole at the instant of the failover. Only hints go past (round.h).
//
// I1: A line of the mirror does not change before the primary has it (B4). So whatever has changed
//     since the failover is on both.
// I2: A word is copied by a CAS from blank, under the fence key of the filling primary, and no word
//     of a filling home is changed to blank (B5). So a late copier changes nothing.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <vector>

#include "mirror/homes.h"

namespace farlist {

class Filler {
 public:
  Filler(Batcher& batcher, const Homes& homes, const Geometry& geometry);

  // Gives every blank word of `target` the value that it has in `source`, a little at a time.
  Task<bool> fill(Copy target, Copy source);

 private:
  static constexpr uint32_t kLineWords = 8;
  using Line = std::array<uint64_t, kLineWords>;

  Task<> run();
  Task<bool> copy_all(Copy target, Copy source);
  Task<> admit(Route route, std::vector<HeldChain> chains);
  Task<Completion> copy_lines(Route route, std::span<const uint32_t> lines);

  Batcher& batcher_;
  const Homes& homes_;
  Geometry geometry_;
  uint32_t fills_ = 0;  // That are under way.
  // Some lines that this client knows a primary to have, each with its home and epoch.
  absl::flat_hash_set<uint64_t> present_;
};

}  // namespace farlist
