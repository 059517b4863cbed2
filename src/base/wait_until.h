#pragma once

#include <algorithm>
#include <chrono>
#include <thread>

#include "base/time.h"

namespace farlist {

// Polls `condition` with growing pauses. Returns true once it holds, or false after `limit`.
template <typename Condition>
[[nodiscard]] bool wait_until(Nanos limit, const Condition& condition,
                              Nanos longest_pause = 50 * kMillisecond) {
  constexpr Nanos kFirstPause = 200 * kMicrosecond;
  const Nanos start = monotonic_now();
  while (!condition()) {
    const Nanos waited = monotonic_now() - start;
    if (waited >= limit) return false;
    std::this_thread::sleep_for(
        std::chrono::nanoseconds(std::clamp(waited / 4, kFirstPause, longest_pause)));
  }
  return true;
}

}  // namespace farlist
