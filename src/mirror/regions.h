// Whole regions: finding spare ones, and reserving, filling, sealing and opening them.
#pragma once

#include <optional>
#include <vector>

#include "mirror/homes.h"

namespace farlist {

// The fence keys of one node's regions, at about one time.
struct Inventory {
  NodeInfo node;
  std::vector<FenceKey> keys;

  size_t spare() const { return std::ranges::count_if(keys, &FenceKey::spare); }
  // Requires a spare region.
  Copy draw_spare(Random& random) const;
};

struct Spares {
  std::vector<Copy> regions;  // The best first.
  // If there are none: the homes for whose next epoch somebody has reserved one.
  std::vector<HomeId> reserved_for;
};

// A word in a region's header, which says that somebody is repairing its home in this epoch. It is
// no lock. It only spares the directory and the nodes a crowd of repairers. A repairer keeps
// changing it, and whoever sees it stand still takes the repair over (R4).
//
//   High to low: | epoch 32 | changed at every sign of life 32 |
class Intent {
 public:
  explicit constexpr Intent(uint64_t word) : word_(word) {}
  Intent(uint32_t epoch, Random& random) : word_(uint64_t{epoch} << 32 | random.next() >> 32) {}

  constexpr uint32_t epoch() const { return word_ >> 32; }
  constexpr uint64_t word() const { return word_; }

 private:
  uint64_t word_;
};

class Regions {
 public:
  Regions(Batcher& batcher, Homes& homes, const Geometry& geometry)
      : batcher_(batcher), homes_(homes), geometry_(geometry) {}

  // Leaves out the nodes that do not answer.
  Task<std::vector<Inventory>> inventory(std::vector<NodeInfo> nodes);
  // Frees those of the node's regions that no home uses any more.
  Task<> collect(Inventory& node);
  // Finds spare regions on any machine but that of `partner`, and prefers nodes that have many.
  Task<Spares> find_spares(NodeId partner);

  // Changes the fence key from exactly that of `copy` (R2). True if it is `next` afterwards.
  Task<bool> rekey(Copy copy, FenceKey next);
  // Copies all but the fence key, or without a source writes zeros. `source` must be sealed.
  Task<bool> fill(Copy target, std::optional<Copy> source);
  // Gives both copies the fence keys of the route's epoch. Anyone may, any number of times (R4),
  // but only with a route that came from the directory.
  Task<> open(Route route);

 private:
  std::vector<NodeInfo> candidates(NodeId partner);

  Batcher& batcher_;
  Homes& homes_;
  Geometry geometry_;
};

}  // namespace farlist
