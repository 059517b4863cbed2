// Sees to it that every home has a standby (mirror/failover.h), as far as there is room. It is part
// of the balancer's run, and shares its inventory.
#pragma once

#include <functional>
#include <vector>

#include "mirror/memory.h"

namespace farlist {

class Standbys {
 public:
  using NodeFilter = std::function<bool(const Inventory&)>;

  explicit Standbys(Memory& memory) : memory_(memory), homes_(memory.homes()) {}

  // Reads the directory's record of each home that is known to have a newer epoch.
  Task<> read_new_records();
  // Renews some of the homes whose standby is missing, gone or in the wrong place, and returns
  // how many. Copies come before standbys: if a home's only copy is on
  // `lone_machine`, or a node is being drained, standbys give up their regions.
  Task<size_t> provide(std::vector<Inventory>& nodes, NodeFilter may_take,
                       std::optional<std::string> lone_machine);
  // A spare region for the standby of copies that are at `at`, on the emptiest node of a third
  // machine. The inventory then counts it as a standby.
  std::optional<Copy> choose(std::vector<Inventory>& nodes, const Placement& at,
                             const NodeFilter& may_take);

  // Whether so many homes are filling that they should get all of the janitor's time.
  bool many_are_filling() const;

 private:
  struct Renewal {
    Route record;
    std::optional<Copy> spare;
  };

  std::vector<HomeId> find_stale_reservations(const std::vector<Inventory>& nodes);
  Task<> renew_some(std::vector<Renewal>& due, size_t& renewed);

  Memory& memory_;
  Homes& homes_;
  std::vector<uint64_t> reservations_;  // The fence keys of those seen in the last run, sorted.
};

}  // namespace farlist
