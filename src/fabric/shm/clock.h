#pragma once

#include <fstream>
#include <string>

#include "base/time.h"

namespace farlist::fabric::shm {

// How far this process's monotonic clock is ahead of the host's, which is not at all unless it is
// in a time namespace (time_namespaces(7)). Times in a segment are on the host's clock, since the
// node that writes one and the client that reads it may be in different containers.
inline Nanos clock_offset() {
  std::ifstream offsets("/proc/self/timens_offsets");
  std::string clock;
  for (Nanos seconds = 0, nanos = 0; offsets >> clock >> seconds >> nanos;) {
    if (clock == "monotonic") return seconds * kSecond + nanos;
  }
  return 0;
}

}  // namespace farlist::fabric::shm
