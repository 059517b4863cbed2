#pragma once

#include <cstdint>
#include <ctime>

namespace farlist {

// A span of time, or an instant on the monotonic clock. No answer rests on the wall clock.
using Nanos = int64_t;

constexpr Nanos kMicrosecond = 1'000;
constexpr Nanos kMillisecond = 1'000'000;
constexpr Nanos kSecond = 1'000'000'000;

inline Nanos monotonic_now() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * kSecond + now.tv_nsec;
}

// Seconds since 1970, for telling people when something happened.
using UnixTime = uint32_t;

inline UnixTime unix_now() { return static_cast<UnixTime>(std::time(nullptr)); }

}  // namespace farlist
