// The numbers of src/list. They bear on speed alone.
#pragma once

#include <cstddef>

#include "base/time.h"

namespace farlist::tuning {

// Searching. journal/hints.md
constexpr size_t kLargestReadSet = 512;   // Copies. It is searched at every hop.
constexpr uint32_t kMostHopsInARow = 12;  // Asking the index again costs as much as two.
constexpr uint32_t kHopsFromAFreshHint = 2;
constexpr size_t kHopsWorthAnIndex = 6;  // A shorter list is searched as fast without one.
constexpr size_t kHintsRestoredAtOnce = 64;
constexpr uint8_t kExpiriesUntilNoIndex = 3;

// Unlinking. journal/unlinking.md
constexpr size_t kUnlinkWorkersOfAList = 2;
constexpr size_t kLongestBacklog = 256;  // Victims, before cancels are answered late.
constexpr Nanos kRoundTripsUntilStuck = 24;
constexpr size_t kStuckRunsAtOnce = 8;
constexpr Nanos kLongestUnlink = 2 * kSecond;

// Remembering inserts. journal/young-orders.md
constexpr size_t kMostRecentInserts = 8192;

}  // namespace farlist::tuning
