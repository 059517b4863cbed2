// Decides which nodes hold the homes, as part of the upkeep (janitor.h). Nothing here is needed for
// a right answer, and any number of clients may do it at once.
#pragma once

#include <vector>

#include "mirror/memory.h"

namespace farlist {

class Balancer {
 public:
  explicit Balancer(Memory& memory) : memory_(memory), homes_(memory.homes()) {}

  // Frees the regions that no home uses any more, makes homes while there is room, and moves copies
  // off nodes that are draining or have more than their share. Returns whether more remains to do.
  Task<bool> run_once();
  // Makes homes for as long as they would all still have two copies after any machine's loss.
  // With `needs_every_node`, it makes none unless they all answer.
  Task<bool> grow(bool needs_every_node);

 private:
  struct Plan {
    Copy primary;
    Copy mirror;
  };
  struct Move {
    HomeId home;
    Site from;
    Copy to;
  };

  std::optional<Plan> plan_home(std::vector<size_t>& primaries);
  Task<bool> prepare(Route route, Plan plan);
  Task<> free_uncommitted();
  Task<bool> make_homes();
  Task<bool> rebalance();
  std::optional<Move> choose_move();
  std::optional<Move> make_room_beside(const std::string& machine);
  std::optional<Move> even_out();
  std::optional<std::string> lone_machine() const;
  bool can_take_a_copy(const Inventory& node) const;
  std::optional<Move> choose_copy(const Inventory& from, const Inventory& to);
  size_t room_for_homes() const;

  Memory& memory_;
  Homes& homes_;
  std::vector<Inventory> nodes_;  // Those that answered.
  // The fence keys of regions that were reserved for homes that did not exist, in the last run.
  std::vector<FenceKey> uncommitted_;
  std::vector<FenceKey> revoked_;  // Those of which a region has been taken back.
  std::vector<int> answered_;      // By node: how many inventories in a row.
};

}  // namespace farlist
