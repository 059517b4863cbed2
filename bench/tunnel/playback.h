// Recorded order flow in the wind tunnel: what `farlist replay` does around its replayers, and a
// check of what the lists hold in the end, which is possible since they began empty.
#pragma once

#include <deque>

#include "floor/replay/replayer.h"
#include "floor/report/results.h"

namespace farlist::tunnel {

class Playback {
 public:
  Playback(const floor::Trace& trace, uint32_t gateways, double speed);

  Task<Answer<void>> create_lists(AsyncClient& client);
  const floor::ReplayState& replay() const { return replay_; }
  floor::ReplayerState& state_of(size_t gateway) { return states_[gateway]; }

  void collect(const floor::Schedule& schedule, floor::Results& results) const;
  // Requires that no row has failed.
  Task<Answer<void>> check_lists(AsyncClient& client, floor::CheckResult& findings) const;

 private:
  std::vector<List> lists_;
  std::vector<std::atomic<bool>> finished_;
  floor::ReplayState replay_;
  std::deque<floor::ReplayerState> states_;
};

}  // namespace farlist::tunnel
