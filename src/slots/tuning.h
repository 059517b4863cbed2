// The numbers of src/slots that bear on speed alone. journal/slots.md has the measurements.
#pragma once

#include <cstddef>

#include "base/time.h"

namespace farlist::tuning {

// Claiming beside a leaf.
constexpr uint32_t kSlotsSampled = 6;  // Adjacent claims that one insert reads, to find free ones.
constexpr uint32_t kLeastCandidates = 2;    // Of a home. With fewer, an insert there samples.
constexpr double kLeastFreeShare = 0.25;    // Of a home's slots. With less it is crowded.
constexpr uint32_t kOverflowSlots = 256;    // Taken from one other home before the next is drawn.
constexpr uint32_t kMostClaimRounds = 8;    // Before an insert turns to the stock.
constexpr uint32_t kInsertsFromStock = 16;  // After that, before the next tries its leaf's home.

// The stock.
constexpr size_t kLargestBatch = 256;  // Blocks.
constexpr int kSamplesBeforeFullScan = 6;
constexpr size_t kRetiredInAWideSample = 4;  // With so many, the next sample is no wider.
constexpr double kScarceShare = 0.5;         // Of the blocks that are sampled. journal/crowds.md
constexpr uint64_t kErasAheadOfAFansClaim = 8;
constexpr uint32_t kBlocksInAShortRun = 32;
constexpr size_t kHomesScannedAtOnce = 8;
constexpr Nanos kShortageLasts = 100 * kMillisecond;

// Retiring.
constexpr size_t kRetireBatch = 256;  // Blocks.
constexpr Nanos kRetireDelay = 40 * kMillisecond;

}  // namespace farlist::tuning
