// Which relays a client goes round. Its entry calls some neighbours slow (relay.cc), and a path
// through one of those takes the other way. It returns once that relay has had a rest, or all paths
// would in time gather on a few relays.
#pragma once

#include <algorithm>
#include <map>
#include <span>
#include <vector>

#include "base/rest.h"
#include "fabric/wire.h"

namespace farlist::fabric::relay {

class Detours {
 public:
  // Takes note of the neighbours that the entry calls slow now. Gives those whose rests have ended.
  std::vector<NodeId> hear(std::span<const uint64_t> slow, Nanos now) {
    slow_.assign(slow.begin(), slow.end());
    for (const uint64_t node : slow) {
      if (node < kMaxNodes) rests_[static_cast<NodeId>(node)].note_slow(now);
    }
    std::vector<NodeId> rested;
    for (auto& [node, rest] : rests_) {
      if (rest.end_if_due(now)) rested.push_back(node);
    }
    return rested;
  }

  bool is_slow(NodeId relay) const { return std::ranges::count(slow_, relay) != 0; }
  bool any_is_slow() const { return !slow_.empty(); }

 private:
  std::vector<uint64_t> slow_;
  std::map<NodeId, Rest> rests_;
};

}  // namespace farlist::fabric::relay
