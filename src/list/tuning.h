// The numbers of src/list. They bear on speed alone.
#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"

namespace farlist::tuning {

// Searching. journal/hints.md
constexpr size_t kLargestReadSet = 512;  // Copies. It is searched at every hop.
constexpr uint32_t kHopsBeforeSeeking = 4;
constexpr uint32_t kMostHopsInARow = 12;  // Asking the index again costs as much as two.
constexpr uint32_t kHopsFromAFreshHint = 2;
constexpr size_t kHopsWorthAnIndex = 6;  // A shorter list is searched as fast without one.
constexpr size_t kHintsRestoredAtOnce = 64;
constexpr uint8_t kExpiriesUntilNoIndex = 3;

// Unlinking. journal/unlinking.md
constexpr size_t kUnlinkWorkersOfAList = 2;
constexpr size_t kLongestBacklog = 256;  // Victims, before cancels are answered late.
constexpr uint32_t kRoundTripsUntilStuck = 16;
constexpr size_t kStuckRunsAtOnce = 8;
constexpr uint32_t kLongestUnlink = 4096;  // Round trips.

// Laying fans. journal/stones.md
// A fan costs the same on any network, but a rival costs a round trip. So on a slow network fans
// are laid more readily.
constexpr bool is_slow(Nanos round_trip) { return round_trip >= kMillisecond; }
constexpr uint32_t rivals_worth_a_fan(Nanos round_trip) { return is_slow(round_trip) ? 3 : 4; }
constexpr Nanos kLongestRoundTrip = 50 * kMillisecond;
constexpr Nanos kRoundTripsForAPace = 8;
constexpr size_t kMostPaces = 16384;
constexpr uint32_t kAppendsWorthAFan = 16;  // By one client, within the longest streak.
constexpr Nanos kLongestStreak = 4 * kMillisecond;
// How far on in time the first fan reaches.
constexpr Nanos first_fan(Nanos round_trip) { return std::max(24 * round_trip, 4 * kMillisecond); }
constexpr size_t kMostFirstFans = 16;
constexpr Nanos kHeatRemembered = 2 * kSecond;
constexpr int kWaitsBeforeJoiningRace = 3;       // Round trips.
constexpr uint32_t kLongestSearchForTheEnd = 4;  // Likewise.
constexpr int kTriesToLinkFans = 3;
constexpr double kInsertsInASlice = 0.6;
// More fans are laid when the last will be reached this soon, and they last as long again.
constexpr Nanos kLeadRoundTrips = 24;
constexpr Nanos kLeastLead = 10 * kMillisecond;  // The paver may have to wait for a core.
constexpr size_t kMostFansAtOnce = 48;
constexpr Nanos longest_fan(Nanos round_trip) { return std::max(160 * round_trip, kSecond / 2); }
// The inserts have ebbed if there are fewer than this in so long.
constexpr uint32_t kFewestInsertsWhileBusy = 8;
constexpr Nanos kRoundTripsUntilEbb = 64;
constexpr Nanos kLeastEbb = 4 * kMillisecond;
constexpr Nanos longest_glance(Nanos round_trip) { return std::max(16 * round_trip, kMillisecond); }

// Lifting fans.
constexpr Nanos stillness(Nanos round_trip) { return std::max(8 * round_trip, 10 * kMillisecond); }
constexpr int kMostLooksBeforeLifting = 8;
constexpr uint32_t kDeepestSliceHinted = 6;  // Entries.
constexpr uint32_t kHopsInASliceWorthAHint = 16;

// Remembering inserts. journal/young-orders.md
constexpr size_t kMostRecentInserts = 8192;

}  // namespace farlist::tuning
