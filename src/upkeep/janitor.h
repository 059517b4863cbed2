// Who keeps the era, sweeps and tends the regions. Every client runs this loop, and whoever
// advanced the era last does the work. There is no election: janitors merely step in sooner than
// the other clients, and two at once do no harm.
#pragma once

#include "upkeep/balancer.h"
#include "upkeep/sweep.h"

namespace farlist {

class Janitor {
 public:
  Janitor(Memory& memory, Eras& eras, Allocator& slots, Sweep& sweep, Balancer& balancer)
      : memory_(memory),
        scheduler_(memory.scheduler()),
        eras_(eras),
        slots_(slots),
        sweep_(sweep),
        balancer_(balancer) {}

  // Never ends.
  Task<> run();
  void volunteer() { janitor_ = true; }
  // Advances the era now, however young it is.
  Task<bool> tick();

 private:
  Nanos period();
  Nanos takeover_delay();
  bool on_duty();
  void take_duty();
  Task<Step<EraWord>> read_era();
  Task<> consider();
  Task<bool> advance(EraWord seen);
  Task<> keep_sweeping();
  Task<> keep_tending();

  Memory& memory_;
  Scheduler& scheduler_;
  Eras& eras_;
  Allocator& slots_;
  Sweep& sweep_;
  Balancer& balancer_;
  bool janitor_ = false;
  Nanos jitter_ = 0;
  Era advanced_to_ = 0;
  Nanos on_duty_until_ = 0;
  bool sweeping_ = false;
  bool tending_ = false;
};

}  // namespace farlist
