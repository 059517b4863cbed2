// Keeps a copy of each list, as a publisher of market data would, and reads again only those that
// `changed` names. Any other copy is entered in the history as a walk that the call has just made,
// so the history's check convicts a call that misses a change.
#pragma once

#include "sim/caller.h"

namespace farlist::sim {

// It outlives its process, so that the next one goes on with its token.
class Publisher {
 public:
  using Lists = std::map<std::string, List>;

  explicit Publisher(World& world) : world_(world) {}

  // One call of `changed`, and the walks. `lists` were all created before it.
  Task<> publish(Caller& caller, Lists lists);

 private:
  World& world_;
  uint64_t token_ = 0;
  // Of each list that has ever been named. Nothing until it has been read since.
  std::map<std::string, std::optional<std::vector<Entry>>> copies_;
};

}  // namespace farlist::sim
