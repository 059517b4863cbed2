// A gap of a list, and how a fan is cut to it.
#pragma once

#include <optional>

#include "slots/fan.h"

namespace farlist {

// The keys between two adjacent nodes.
struct Gap {
  Key after = Key::min();     // Of the node before it. The least key stands for the head.
  std::optional<Key> before;  // Of the node behind it, if there is one.

  // The stone from which on a fan is linked here, or Slices::kCount if none lies beyond `after`.
  uint32_t first_stone(const Slices& slices) const { return slices.count_up_to(after); }
  bool reaches_beyond(const Key& key) const { return !before || *before > key; }
  // Whether a fan's stones from `first_stone` on all lie strictly within the gap (S1).
  bool admits(const Slices& slices) const {
    return first_stone(slices) != Slices::kCount && reaches_beyond(slices.key_of(Slices::kLast));
  }
};

// The part of a gap, within one price level, that rivals are racing in or soon will be.
struct Contest {
  // How far keys advance, in offsets, in the time that matters on either side of an insert's key.
  struct Reach {
    Offset back = 0;
    Offset ahead = 0;
  };

  // Without a `reach`, it is the whole gap. Gives nothing if that has no end, or is too narrow to
  // be worth a fan.
  static std::optional<Contest> around(const Key& key, const Gap& gap, std::optional<Reach> reach);

  Offset width() const { return high - low; }
  // Whether they reach nearly as far ahead as it does.
  bool is_nearly_spanned_by(const Slices& slices) const {
    return offset_of(slices.end()) >= high - (high - own) / 4;
  }
  // Slices that cover it and end with its gap, for one that is not open.
  std::optional<Slices> cut(Grain grain) const;
  // The first fan of one that is open, unless that would overflow its price level. It is a spine if
  // it is known how wide a rib should be.
  std::optional<Slices> cut_open(Offset rib_width) const;

  int64_t price = 0;
  Offset low = 0;
  Offset own = 0;  // Of the insert.
  Offset high = 0;
  Offset end_of_gap = 0;
  // Whether most of the gap lies beyond it. Later keys will then need more fans.
  bool open = false;
};

}  // namespace farlist
