// The numbers of src/index. They bear on speed alone, and journal/hints.md has the measurements.
#pragma once

#include "base/time.h"
#include "index/page.h"

namespace farlist::tuning {

// In cells. A page splits before it is full, so that it has room for what arrives meanwhile.
constexpr uint32_t split_at(uint8_t level) { return Page::capacity(level) * 4 / 5; }
constexpr uint32_t sparse_at(uint8_t level) { return Page::capacity(level) / 5; }
constexpr uint32_t most_after_merge(uint8_t level) { return Page::capacity(level) * 3 / 5; }
// When pages are short, the sweep tries to free those with no more cells than this.
constexpr uint32_t underused_at(uint8_t level) { return Page::capacity(level) / 4; }
// A list this long has more slots than memory has for each page. It gets a page however short they
// are, and keeps it.
constexpr uint32_t kEntriesThatEarnAPage = most_after_merge(0);

// When many hints come at once, new leaves are made for them.
constexpr uint32_t kHintsOfANewLeaf = split_at(0) - 1;
constexpr size_t kMostNewLeaves = 16;

// The queue of hints. journal/trains.md
constexpr size_t kMostHintsOfASplit = (kMostNewLeaves - 2) * kHintsOfANewLeaf;
constexpr size_t kQueuedHintsOfARush = 16;    // With so many, the list's other hints join them.
constexpr size_t kMostQueuedHints = 1 << 17;  // Of one list.
constexpr int kPassesInVain = 8;
constexpr size_t kEntriesOfAHintInAShortage = 16;

// A page costs as much as 16 slots, so a list gets its first after about this many inserts.
constexpr uint64_t kInsertsBeforeIndex = 4;
// A list whose root is no higher than this keeps its pages in the home of its head.
constexpr uint8_t kHighestRootInOneHome = 1;

constexpr uint32_t kHintsNearFront = 6;     // So few entries are reached as soon from the head.
constexpr uint32_t kHintsInWiderTry = 6;    // After the nearest two were dead.
constexpr int kLeavesPassedOneByOne = 4;    // Then by branches.
constexpr uint32_t kMostMarkedLinks = 128;  // That are followed as if they were hints.
constexpr size_t kCopiesOfALongRun = 512;
constexpr size_t kMostPassed = 16;
constexpr size_t kMostEmptied = 64;
constexpr size_t kRunThatEmptiesLeaves = 32;  // Entries.
constexpr Nanos kPassedIsRemembered = kSecond;
constexpr size_t kMostRestoring = 8;  // Batches of hints, side by side.
constexpr uint64_t kMovesLeftBeforeTellingParent = 8;
constexpr int kPutTries = 10;
constexpr int kWaitsForSplit = 3;
constexpr Nanos kSplitRoundTrips = 8;

// Signposts. journal/signposts.md
constexpr int kSizesOfSpans = 8;       // That a scout reads,
constexpr int kSizesAboveAStride = 2;  // of which so many are wider than a round trip's keys.
constexpr uint8_t kMostScouts = 48;    // Of one search.

}  // namespace farlist::tuning
