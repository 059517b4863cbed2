// What has ended in one second, for the line that shows a run's progress.
#pragma once

#include <string>

#include "floor/report/counters.h"

namespace farlist::tunnel {

class Tally {
 public:
  void add_update(const floor::UpdateCounters::FinishedUpdate& update);
  void add_batch(size_t entries, const Cost& cost);
  void merge(const Tally& other);
  std::string describe() const;

 private:
  using Histogram = floor::BasicHistogram<5, uint32_t>;

  uint64_t errors_ = 0;
  uint64_t entries_ = 0;
  uint64_t trips_of_walks_ = 0;
  Histogram waits_;
  Histogram trips_;
  Histogram trips_of_inserts_;
};

}  // namespace farlist::tunnel
