// Who keeps the era, sweeps and tends the regions. Every client runs this loop, and whoever
// advanced the era last does the work. There is no election: janitors merely step in sooner than
// the other clients, and two at once do no harm.
#pragma once

#include "list/sweep.h"
#include "mirror/estate.h"

namespace farlist {

class Upkeep {
 public:
  Upkeep(Memory& memory, Eras& eras, Pool& slots, Sweep& sweep, Estate& estate)
      : memory_(memory),
        scheduler_(memory.scheduler()),
        eras_(eras),
        slots_(slots),
        sweep_(sweep),
        estate_(estate) {}

  // Never ends.
  Task<> run();
  void volunteer() { janitor_ = true; }
  // Advances the era now, however young it is.
  Task<bool> tick();

 private:
  Nanos period();
  Nanos patience();
  bool on_duty();
  void take_duty();
  Task<> consider();
  Task<bool> advance(EraWord seen);
  Task<> keep_sweeping();
  Task<> keep_tending();

  Memory& memory_;
  Scheduler& scheduler_;
  Eras& eras_;
  Pool& slots_;
  Sweep& sweep_;
  Estate& estate_;
  bool janitor_ = false;
  Nanos jitter_ = 0;
  Era advanced_to_ = 0;
  Nanos on_duty_until_ = 0;
  bool sweeping_ = false;
  bool tending_ = false;
};

}  // namespace farlist
