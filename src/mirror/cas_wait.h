#pragma once

#include <algorithm>

#include "mirror/memory.h"

namespace farlist {

// For so long a CAS in doubt is repeated, and for as long again its outcome is sought, whatever the
// deadline. What shows the outcome must be kept until the caller has had time to ask (K4).
constexpr Nanos kLongestDoubt = 30 * kSecond;

// A node may go on answering a long queue for ever, so even a round trip of CASes has to be given
// up. It gets one timeout more than a read, since it is then in doubt (D1).
inline void limit_wait(Batch& batch, Attempt attempt) {
  const Nanos timeout = attempt.memory().rtt().timeout();
  batch.give_up_after(std::min(attempt.operation().deadline, INT64_MAX - timeout) + timeout);
}

}  // namespace farlist
