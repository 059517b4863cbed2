// The books whose full history is recorded and checked.
#pragma once

#include <vector>

#include "floor/workload/market.h"

namespace farlist::floor {

struct Sample {
  std::vector<bool> has;     // By book.
  uint32_t books = 0;        // How many it has.
  double traffic_share = 0;  // About how much of all traffic goes to them.
};

// At least 100 books, or all if there are no more. They are of every depth, and include the
// busiest.
Sample choose_sample(const Market& market);

}  // namespace farlist::floor
