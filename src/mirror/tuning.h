// The numbers of src/mirror that bear on speed alone. None of them can make an answer wrong.
#pragma once

#include <cstddef>

#include "base/time.h"

namespace farlist::tuning {

// How long a chain that nobody waits for is held back to share a message. journal/hints.md
constexpr Nanos kRoundTripsSoon = 3;
constexpr Nanos kRoundTripsLater = 64;
constexpr Nanos kLongestHold = 20 * kMillisecond;

// A message of so many bytes, or whose reply will have twice as many, leaves at once: a node serves
// one at a time, and others are waiting. Where round trips are long that wait is of no account, and
// a transport carries more in fewer messages. journal/unlinking.md
constexpr size_t kFullBytesWhenFast = 2000;
constexpr size_t kFullBytesWhenSlow = 8000;
constexpr Nanos kSlowRoundTrip = kMillisecond;

// How much of the target of a chain's results is prefetched. journal/cache-misses.md
constexpr size_t kResultBytesPrefetched = 192;

// The least time between two looks, by a waiting call, at whether a home's repair has ended.
constexpr Nanos kShortestRepairWait = 100 * kMicrosecond;

// The least time between two tries of the directory by a client that it does not answer.
constexpr Nanos kReloadPause = 250 * kMillisecond;

// How much of a filling home a janitor copies in one round trip, and how many lines a client
// remembers to have been copied. journal/standby.md
constexpr uint32_t kWordsFilledAtOnce = 4096;
constexpr size_t kMostLinesRemembered = size_t{1} << 15;

}  // namespace farlist::tuning
