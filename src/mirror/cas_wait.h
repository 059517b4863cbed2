#pragma once

#include <algorithm>

#include "mirror/memory.h"

namespace farlist {

// A node may go on answering a long queue for ever, so even a round trip of CASes has to be given
// up. It gets one timeout more than a read, since it is then in doubt (D1).
inline void limit_wait(Batch& batch, Attempt attempt) {
  const Nanos timeout = attempt.memory().rtt().timeout();
  batch.give_up_after(std::min(attempt.operation().deadline, INT64_MAX - timeout) + timeout);
}

}  // namespace farlist
