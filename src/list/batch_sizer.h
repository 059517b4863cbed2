// How many entries a walk reads at once. journal/walks.md has the measurements.
//
// A batch waits for several round trips one after another, however long it is. So on a slow link it
// has to be long. On a fast link a long batch gains nothing, and its copies fall out of the cache.
// A long batch also touches more homes and takes more time, so it is more easily interrupted.
#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>

#include "base/time.h"

// The simulator narrows this, so that most of its long walks are eager.
#ifndef FARLIST_BATCH_ON_SLOW_LINK
#define FARLIST_BATCH_ON_SLOW_LINK 16384
#endif

namespace farlist {

class BatchSizer {
 public:
  static constexpr size_t kLeast = 64;
  static constexpr size_t kOnFastLink = 4096;
  static constexpr size_t kOnSlowLink = FARLIST_BATCH_ON_SLOW_LINK;  // From about 3 ms on.
  static constexpr size_t kMost = 131072;
  // The batches that one client has open share this, which bounds their memory and their bursts.
  static constexpr size_t kMostInAll = kMost;

  // An attempt begins, and may read about so many entries. The client's `usual_round_trip` counts
  // only until the first attempt has been timed.
  size_t begin(Nanos usual_round_trip) {
    ++open_;
    const Nanos round_trip = quickest_.value_or(usual_round_trip);
    const auto by_link = std::clamp<size_t>(round_trip / kNanosOfAnEntry, kOnFastLink, kMost);
    return std::max(kLeast, std::min(by_link, kMostInAll / open_) >> halvings_);
  }
  // It got through. This doubles a size that interruptions have cut. Waits for the core do not
  // count as the link's, and a round trip has about two: a long one takes more than one turn.
  void succeeded(Nanos took, uint32_t round_trips, Nanos wait_for_core = 0) {
    --open_;
    halvings_ = std::max(halvings_ - 1, 0);
    const Nanos each = std::max(took / std::max(round_trips, 1U) - 2 * wait_for_core, kQuick);
    quickest_ = quickest_ ? std::min(each, *quickest_ + *quickest_ / 8 + 1) : each;
  }
  // This cuts the size to a quarter, unless the attempt failed before its size could matter.
  void interrupted(uint32_t round_trips) {
    --open_;
    if (round_trips > 1) halvings_ = std::min(halvings_ + 2, kMostHalvings);
  }

 private:
  // With this, the work on a batch takes about as long as one round trip.
  static constexpr Nanos kNanosOfAnEntry = 200;
  static constexpr Nanos kQuick = 10 * kMicrosecond;  // No link counts as quicker.

  static constexpr int kMostHalvings = 11;
  static_assert(kMost >> kMostHalvings == kLeast);

  size_t open_ = 0;
  int halvings_ = 0;
  // The round trip of the quickest recent attempt. The usual one is no guide to the link: it is
  // also long on a crowded machine, where long batches only add to the work.
  std::optional<Nanos> quickest_;
};

}  // namespace farlist
