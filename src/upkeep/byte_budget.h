// Holds some background work to a number of bytes a second. It is a leaky bucket.
#pragma once

#include <algorithm>
#include <cstddef>

#include "runtime/scheduler.h"

namespace farlist {

class ByteBudget {
 public:
  explicit ByteBudget(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Spends `bytes`, and gives how long it is until all that was spent before is paid for.
  Nanos spend(size_t bytes, size_t bytes_per_s) {
    const Nanos now = scheduler_.now();
    const Nanos turn = std::max(paid_at_, now - kLongestSaving);
    paid_at_ = turn + static_cast<Nanos>(bytes * kSecond / bytes_per_s);
    return std::max<Nanos>(0, turn - now);
  }

 private:
  // Timers are coarse, so a little time that went unused may be made up for.
  static constexpr Nanos kLongestSaving = 5 * kMillisecond;

  Scheduler& scheduler_;
  Nanos paid_at_ = 0;
};

}  // namespace farlist
