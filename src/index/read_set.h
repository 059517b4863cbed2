#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <span>

#include "slots/slot.h"

namespace farlist {

// Copies of the entries of one list that one attempt has read. Each was read after it had been
// linked, and its link is decided. A copy keeps its place in the set, even when a newer one
// replaces it.
using ReadSet = absl::InlinedVector<Slot, 5>;

inline Slot* copy_of(std::span<Slot> slots, Pointer slot) {
  const auto found = std::ranges::find(slots, slot, &Slot::self);
  return found != slots.end() ? &*found : nullptr;
}

inline void put_in(ReadSet& seen, const Slot& slot) {
  Slot* const older = copy_of(seen, slot.self);
  (older != nullptr ? *older : seen.emplace_back()) = slot;
}

inline void put_head_in(ReadSet& seen, Slot head) {
  head.key = Key::max();  // So that it is never chosen for its key.
  put_in(seen, head);
}

// Whether a search for `key` can start from `slot`.
inline bool precedes(const Slot& slot, const Key& key) {
  return !slot.link.marked() && slot.before(key);
}

// The last entry from which a search for `key` can start, or null.
inline const Slot* last_before(std::span<const Slot> slots, const Key& key) {
  const Slot* best = nullptr;
  for (const Slot& slot : slots) {
    if (precedes(slot, key) && (best == nullptr || slot.key >= best->key)) best = &slot;
  }
  return best;
}

}  // namespace farlist
