// Which parts of one home the sweep has yet to look at.
//
// A home is cut into *stripes*: runs of 32 slots, and one each for all its fans and all its pages.
// Each has a *note*. A chain that may leave a block unaccounted for first writes its client's era
// into the note of the block's stripe (mirror/round.h). Nobody clears a note.
//
// I1: A chain that runs after the notes were read writes an era no older than the safe era before
//     that reading. So a stripe is *open* if its note has reached the safe era of the last reading,
//     and it stays so until it is found clean (E8).
// I2: Most notes are on one copy, and a failover may lose them. So whenever the home has had new
//     copies, all its stripes are *unseen* (E9).
#pragma once

#include <vector>

#include "mirror/memory.h"

namespace farlist {

class ChangeMap {
 public:
  // Whether there may be anything to look at, in a home whose header notes `last_change`.
  bool has_work(const Route& route, Era last_change) const;
  // Reads the notes, in one round trip. `safe_era` must be known before.
  Task<> refresh(Attempt attempt, HomeId home, Era safe_era);

  // These require a `refresh`. Whoever takes a stripe must `reopen` it unless it is found clean.
  // Open stripes of slots come before unseen ones, and each kind takes turns.
  std::vector<uint32_t> take_slots(size_t most_open, size_t most_unseen);
  bool take(uint32_t stripe);
  void reopen(uint32_t stripe) { states_[stripe] = kOpen; }
  // Whether every attempt that had changed the stripe was over by the last `refresh`.
  bool is_quiet(uint32_t stripe) const { return !recent_[stripe]; }

 private:
  enum State : uint8_t { kClean, kUnseen, kOpen };

  bool may_have_lost_notes(const Route& route) const;
  void take_in_turn(State state, size_t most, uint32_t& cursor, std::vector<uint32_t>& taken);

  std::vector<State> states_;  // By stripe.
  std::vector<bool> recent_;
  Era read_in_ = 1;  // The safe era of the last reading. A note that was never written is zero.
  std::optional<uint64_t> route_serial_;
  uint32_t next_open_ = 0;
  uint32_t next_unseen_ = 0;
};

}  // namespace farlist
