// A client that uses the C interface from an epoll loop, and lists that last for a *day*, which is
// a second. Each day all day traders race to create a day book, rush into it with large batches,
// add it up, clear it and drop it. They also go on calling the book of the day before.
#pragma once

#include <atomic>

#include "record.h"

namespace outside {

struct DayTrading {
  const char* cluster;
  uint64_t deadline_ms;
  Record record;
  uint64_t seed;
  uint64_t calls_per_s;  // Roughly.
};

void trade_by_the_day(const DayTrading& how, const std::atomic<bool>& stopping);

}  // namespace outside
