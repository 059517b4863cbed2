#pragma once

#include "floor/report/counters.h"

namespace farlist::floor {

// Hears of each of a worker's updates and batches as it ends, in the warm-up too. `cost` lies in
// the frame of the task that made the calls, and so tells a tracer which task that was.
class Onlooker {
 public:
  virtual void note_update(const UpdateCounters::FinishedUpdate& update, const Cost& cost) = 0;
  virtual void note_batch(size_t entries, const Cost& cost) = 0;

 protected:
  ~Onlooker() = default;
};

}  // namespace farlist::floor
