// Whether the calls on one key could have happened one at a time, each between its two ends.
#pragma once

#include <optional>
#include <span>

#include "sim/timeline.h"

namespace farlist::sim {

constexpr Moment kForever = UINT64_MAX;

// A key is absent, or holds a value. Entries never hold these three. A move that is in doubt leaves
// any value, and a take of unknown outcome may then leave anything.
constexpr uint64_t kNothing = UINT64_MAX;
constexpr uint64_t kAnyValue = UINT64_MAX - 1;
constexpr uint64_t kAnything = UINT64_MAX - 2;

// What one call claims: that it found `before`, and perhaps left `after`.
struct Step {
  Moment began = 0;
  Moment ended = kForever;
  uint64_t before = kNothing;
  std::optional<uint64_t> after;
  // False: nobody knows whether it took effect. It may do so even after `ended`, by which time its
  // messages have all landed, but not after a call that began later and settled the key (M6).
  bool certain = true;
  bool settles = true;  // Walks do not.
  // If it is not zero, this much was taken from whatever value it found, and `after` is left only
  // if that was all.
  uint64_t takes = 0;
  Moment batch = 0;  // If it is not zero, all steps that have it take effect together.
};

// The index of a step that no order explains, if there is one.
std::optional<size_t> find_unexplained(std::span<const Step> steps);

}  // namespace farlist::sim
