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

constexpr uint32_t kHintsNearFront = 6;   // So few entries are reached as soon from the head.
constexpr uint32_t kHintsInWiderTry = 6;  // After the nearest two were dead.
// A lookup goes on by samples after so many leaves without a start, or so many dead entries.
constexpr int kLeavesPassedOneByOne = 4;
constexpr size_t kCopiesOfARun = 32;
constexpr uint8_t kHighestLevelOfAGuess =
    2;                                      // Below a higher page, a run's start is sampled again.
constexpr uint32_t kMostMarkedLinks = 128;  // That are followed as if they were hints.
constexpr Nanos kRunIsRemembered = kSecond;
constexpr size_t kMostRestoring = 8;  // Batches of hints, side by side.
constexpr uint64_t kMovesLeftBeforeTellingParent = 8;
constexpr int kPutTries = 10;
constexpr int kWaitsForSplit = 3;
constexpr Nanos kSplitRoundTrips = 8;

// The ladders that a client remembers. journal/real-flow.md
constexpr size_t kMostListsWithLadders = 1024;
constexpr size_t kMostLaddersOfAList = 64;
constexpr Nanos kLadderIsRemembered = kSecond;
constexpr uint64_t kMostTicksBetweenRivals = 64;

// The board. journal/counted-crowds.md
constexpr size_t kWatchedLevels = 256;
constexpr size_t kWatchedLists = 256;
constexpr uint64_t kFindersOfAPost = 4;  // One of so many puts up a missing one.

}  // namespace farlist::tuning
