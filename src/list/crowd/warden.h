// Watches fans (slots/fan.h) until they are still, and then has them lifted. No call waits for it.
//
// A fan's first *warden* is the client that laid it. A warden *signs* the fan's header with the era
// now and then. If it dies, or gives up on a slow network, every reader of that part of the list
// would pay for the fan until the sweep came, which under load takes minutes. So whoever passes a
// fan that nobody has signed for long *adopts* it, and becomes its warden.
//
// The signature is only a hint. It keeps a thousand passers from all lifting the same fans, which
// would be safe.
#pragma once

#include <deque>

#include "list/crowd/nest_lifter.h"
#include "list/tuning.h"

namespace farlist {

class Warden {
 public:
  // How a fan is watched until it is still.
  struct Rest {
    Nanos between_looks = 0;
    Nanos passed_at = 0;  // By the keys. Until then it is lifted only if nothing at all changes.
    // By the keys. One that was laid ahead is idle until then, and not still.
    Nanos reached_at = 0;
  };

  Warden(Memory& memory, NestLifter& nests) : memory_(memory), nests_(nests) {}

  // These two are for a fan that this client has just linked. One that is nested in another is
  // usually lifted with that one.
  void watch(List list, const Laid& fan, const Rest& rest);
  void watch_nested(List list, const Laid& fan);
  // For a fan that is known to have been linked, of which a reader has a copy of any stones.
  void note_passed(const Fan& fan) {
    if (is_long_ago(fan.claim().era())) [[unlikely]]
      consider_adopting(fan);
  }
  // Has this client's fans lifted without waiting for them to be still, which they may not be for
  // as long as anybody's inserts come.
  void resign() { nests_.resign(); }

  // For so long a fan must be unchanged, at least.
  Nanos stillness() const;

 private:
  // A fan that the lifter of the one around it should take.
  struct Nested {
    Laid fan;
    List list;
    Nanos laid_at = 0;
  };
  // An old fan that has been passed in `passed_in_`.
  struct Outer {
    List list;
    Slices slices;
  };

  bool is_long_ago(Era era) const {
    return era + tuning::kErasUntilAdoption <= memory_.homes().era();
  }
  void consider_adopting(const Fan& fan);
  bool goes_with_another(const Fan& fan);
  Task<> adopt(List list, Laid fan, Era signature);
  Task<> await_outer_lifters();
  Task<> lift_when_still(List list, Laid fan, Rest rest, FanUsage usage);

  Memory& memory_;
  NestLifter& nests_;
  std::deque<Nested> nested_;      // While there are any, `await_outer_lifters` is running.
  std::vector<uint32_t> adopted_;  // Blocks.
  std::vector<Outer> outers_;
  Era passed_in_ = 0;
};

}  // namespace farlist
