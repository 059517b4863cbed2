// Where this client has just put its entries. Most orders are cancelled within milliseconds by
// whoever entered them, and in a quiet part of a list nothing has changed around them by then.
//
// I1: A placing's pointers and links were those of an attempt in `era`. They may be compared and
//     swapped, without another look, by chains of that era and no other (H3).
#pragma once

#include <optional>
#include <vector>

#include "base/prefetch.h"
#include "slots/slot.h"

namespace farlist {

struct RecentInsert {
  Slot entry;
  Era era = 0;
  Pointer pred;
  Link pred_link;
  Pointer leaf;  // Where its hint went, or null.
  uint32_t cell = 0;
};

// Forgets whatever is in the way, and grows with the rate of inserts.
class Recent {
 public:
  // The room for an entry's placing, to be filled at once.
  RecentInsert& note(List list, const Key& key, Era now);
  // Forgets the placing, and returns it.
  std::optional<RecentInsert> take(List list, const Key& key);

  void prefetch(List list, const Key& key) {
    farlist::prefetch(&room_for(list, key), sizeof(RecentInsert));
  }

 private:
  RecentInsert& room_for(List list, const Key& key);

  std::vector<RecentInsert> placings_ = std::vector<RecentInsert>(1);
  Era counted_in_ = 0;
  size_t noted_ = 0;  // In that era.
};

}  // namespace farlist
