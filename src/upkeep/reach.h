// Tells a client that does the upkeep whether it is *cut off*: whether some node is silent towards
// it, and yet answers the roll call. Another client may then do the upkeep better (U1).
#pragma once

#include <absl/container/flat_hash_map.h>

#include "mirror/roll_call.h"

namespace farlist {

class Reach {
 public:
  explicit Reach(Homes& homes)
      : homes_(homes), batcher_(homes.batcher()), roll_call_(batcher_, homes) {}

  // Calls the roll for the nodes that this client suspects, unless they are known to be gone.
  void call_silent_nodes();
  // Asks the nodes that it is cut off from whether they are back, without visiting the directory.
  void probe();
  bool is_cut_off() const;

 private:
  struct Call {
    Nanos next_at = 0;
    bool answered = false;
  };

  bool is_silent(NodeId node) const;
  Task<> call(NodeId node);

  Homes& homes_;
  Batcher& batcher_;
  RollCall roll_call_;
  absl::flat_hash_map<NodeId, Call> calls_;
};

}  // namespace farlist
