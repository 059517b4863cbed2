// A gap of a list, and how a fan is cut to it.
#pragma once

#include <optional>

#include "list/crowd/crowd.h"
#include "slots/fan.h"

namespace farlist {

// The keys between two adjacent nodes.
struct Gap {
  Key after = Key::min();     // Of the node before it. The least key stands for the head.
  std::optional<Key> before;  // Of the node behind it, if there is one.
  bool is_in_a_fan = false;   // Whose hint leads searches to it.

  // The stone from which on a fan is linked here, or Slices::kCount if none lies beyond `after`.
  uint32_t first_stone(const Slices& slices) const { return slices.count_up_to(after); }
  bool reaches_beyond(const Key& key) const { return !before || *before > key; }
  // Whether a fan's stones from `first_stone` on all lie strictly within the gap (S1).
  bool admits(const Slices& slices) const {
    return first_stone(slices) != Slices::kCount && reaches_beyond(slices.key_of(Slices::kLast));
  }
};

// How freely fans are laid.
struct Thrift {
  static Thrift of(bool is_slow, bool blocks_are_scarce);

  double inserts_in_a_fan() const { return inserts_in_a_slice * Slices::kCount; }

  double inserts_in_a_slice = 0;       // That a fine fan is made for.
  double least_inserts_in_a_beat = 0;  // With fewer, a level needs no fan,
  double least_inserts_in_a_gap = 0;   // and nor does a gap.
  bool beats_are_short = false;        // Then even the longest fan is soon gone.
};

// The fan for a crowd in a gap. It bears on speed alone.
struct Cut {
  enum Kind : uint8_t {
    kClosed,  // It fills the gap, so all rivals cut it alike.
    kOpen,    // The gap goes on beyond it, as at a level's end.
    kLadder,
  };

  // Gives nothing if no fan would fit, or the gap is closed and too few will come to it.
  static std::optional<Cut> plan(const Key& key, const Gap& gap, const Crowd& crowd,
                                 const Thrift& thrift);
  // A ladder around the key, for prices that are `tick` apart. Gives nothing unless the gap has so
  // many `rungs` of it.
  static std::optional<Cut> plan_ladder(const Key& key, const Gap& gap, uint64_t tick,
                                        uint32_t rungs);

  Slices slices;
  Kind kind = kClosed;
};

}  // namespace farlist
