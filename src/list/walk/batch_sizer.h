// How many entries a walk reads at once. journal/walks.md has the measurements.
//
// A batch waits for several round trips one after another, however long it is. So on a slow link it
// has to be long. On a fast link a long batch gains nothing, and its copies fall out of the cache.
// A long batch also touches more homes and takes more time, so it is more easily interrupted.
//
// Between machines it is far worse to err on the short side: a busy list then takes a dozen round
// trips for each of many windows (journal/crawling-walks.md).
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <optional>
#include <span>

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

  explicit BatchSizer(bool crosses_a_network = false) : crosses_a_network_(crosses_a_network) {}

  // An attempt begins, and may read about so many entries. The client's `usual_round_trip` counts
  // only until the first attempt has been timed.
  size_t begin(Nanos usual_round_trip) {
    ++open_;
    const Nanos round_trip = round_trip_.value_or(usual_round_trip);
    auto by_link = std::clamp<size_t>(round_trip / kNanosOfAnEntry, kOnFastLink, kMost);
    if (crosses_a_network_ && by_link >= kOnSlowLink) by_link = kMost;
    return std::max(kLeast, std::min(by_link, kMostInAll / open_) >> halvings_);
  }
  // It got through. This doubles a size that interruptions have cut. Waits for the core do not
  // count as the link's, and a round trip has about two: a long one takes more than one turn.
  void succeeded(Nanos took, uint32_t round_trips, Nanos wait_for_core = 0) {
    --open_;
    halvings_ = std::max(halvings_ - 1, 0);
    const Nanos each = std::max(took / std::max(round_trips, 1U) - 2 * wait_for_core, kQuick);
    round_trip_ = crosses_a_network_ ? third_quickest(each) : quickest(each);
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

  // These two take one more attempt's round trip into account.
  Nanos quickest(Nanos latest) const {
    return round_trip_ ? std::min(latest, *round_trip_ + *round_trip_ / 8 + 1) : latest;
  }
  // One lucky attempt, or one long wait for the core, does not make a network fast.
  Nanos third_quickest(Nanos latest) {
    recent_[timed_++ % recent_.size()] = latest;
    auto sorted = recent_;
    const auto known = std::span(sorted).first(std::min(timed_, sorted.size()));
    std::ranges::sort(known);
    return known[std::min<size_t>(2, known.size() - 1)];
  }

  bool crosses_a_network_;
  size_t open_ = 0;
  int halvings_ = 0;
  // That of a quick recent attempt. The usual one is no guide to the link: it is also long on a
  // crowded machine, where long batches only add to the work.
  std::optional<Nanos> round_trip_;
  std::array<Nanos, 8> recent_{};
  size_t timed_ = 0;
};

}  // namespace farlist
