// One look at the whole cluster, told as the planner understands it (placement/layout.h). It also
// turns the planner's nodes back into regions.
#pragma once

#include "mirror/commit.h"
#include "placement/layout.h"

namespace farlist {

class Survey {
 public:
  Survey(Homes& homes, std::vector<Inventory> answered);

  std::vector<Inventory>& nodes() { return nodes_; }
  // Null if it has not answered.
  const Inventory* node(NodeId id) const;

  // Every node that has answered counts as settled, and every home as fixed.
  placement::Layout layout() const;
  // How many more homes would fit.
  size_t room_for_homes() const { return farlist::room_for_homes(homes_, nodes_); }

  // A spare region that `shunned` does not name (R8). It then counts as taken.
  std::optional<Copy> take(NodeId id, const Placement& shunned = {});
  // The same for all regions of an empty home, which is to follow the placement `before`.
  std::optional<Draft> draft(HomeId home, const Placement& before, const placement::Home& at);

 private:
  Homes& homes_;
  std::vector<Inventory> nodes_;  // By rising id.
};

}  // namespace farlist
