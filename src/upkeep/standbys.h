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
  // how many. Copies come before standbys: if a home has only one copy, or a node is being drained,
  // standbys give up their regions.
  Task<size_t> provide(std::vector<Inventory>& nodes, NodeFilter may_take, bool some_copy_is_alone);
  // A spare region for the standby of copies that are at `at`, on the emptiest node of a third
  // machine. The inventory then counts it as a standby.
  enum class Margins : uint8_t { kKept, kUsed };  // The spare regions that nodes keep for repairs.
  std::optional<Copy> choose(std::vector<Inventory>& nodes, const Placement& at,
                             const NodeFilter& may_take, Margins margins = Margins::kKept);

  // Whether the node is on neither of the machines of the copies at `at`.
  bool is_third_machine(const NodeInfo& node, const Placement& at) const;
  // Whether the node has spare regions beyond those that it keeps for repairs.
  bool has_room(const Inventory& node) const { return node.spare() > margin(node); }

  // These two tell what the last `provide` found. A copy *waits* if its home has no other, or its
  // node is draining. A home is *stranded* if no third machine had room for its standby.
  bool copies_wait() const { return copies_wait_; }
  std::optional<Placement> take_stranded();

  // Whether so many homes are filling that they should get all of the janitor's time.
  bool many_are_filling() const;

 private:
  struct Renewal {
    Route record;
    std::optional<Copy> spare;
  };

  size_t margin(const Inventory& node) const;
  std::vector<Renewal> make_room(std::vector<Inventory>& nodes, const NodeFilter& may_take);
  std::vector<HomeId> find_stale_reservations(const std::vector<Inventory>& nodes);
  Task<> renew_some(std::vector<Renewal>& due, size_t& renewed);

  Memory& memory_;
  Homes& homes_;
  std::vector<uint64_t> reservations_;  // The fence keys of those seen in the last run, sorted.
  bool copies_wait_ = false;
  std::vector<Placement> stranded_;
};

}  // namespace farlist
