#pragma once

#include "sim/caller.h"

namespace farlist::sim {

// As while the client's walks of other lists have all the turns. For as long as the result lasts,
// it passes entries without hints one in a round trip, so that a short list can stand for a vast
// one.
inline std::vector<std::unique_ptr<Trawl>> take_all_turns(Caller& client) {
  std::vector<std::unique_ptr<Trawl>> trawls;
  for (uint32_t i = 0; i < tuning::kMostTurns; ++i) {
    trawls.push_back(client.process().engine().search().trawl_for_a_walk({UINT32_MAX - i}, 0));
  }
  return trawls;
}

}  // namespace farlist::sim
