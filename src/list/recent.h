// Where this client has just put its entries. Most orders are cancelled within milliseconds by
// whoever entered them, and in a quiet part of a list nothing has changed around them by then. So
// such a cancel needs no search, and neither does its unlink.
//
// I1: A RecentInsert's pointers and links are those of an attempt in the era of its claim. Without
//     another look they may be used only in that era (H3).
#pragma once

#include <optional>
#include <vector>

#include "base/prefetch.h"
#include "slots/slot.h"

namespace farlist {

struct RecentInsert {
  List list;
  uint8_t cell = 0;  // Of its hint.
  bool hinted = true;
  Key key;
  Pointer self;
  Link link;
  Claim claim;
  Pointer pred;
  Link pred_link;
  Pointer leaf;  // Of its hint, or null if that is not known.

  // The entry as it was inserted, but for its value.
  Slot entry() const {
    Slot slot{.owner = Owner(list, Owner::kEntry, claim), .key = key, .claim = claim, .self = self};
    slot.set_link(link);
    return slot;
  }
};

// A cache that forgets whatever is in the way, and grows with the rate of inserts.
class RecentInserts {
 public:
  // The room for an insert, to be filled at once.
  RecentInsert& add(List list, const Key& key, Era now);
  // Forgets the insert, and returns it. So only one cancel ever has it.
  std::optional<RecentInsert> take(List list, const Key& key);

  void prefetch(List list, const Key& key) {
    farlist::prefetch(&room_for(list, key), sizeof(RecentInsert));
  }

 private:
  RecentInsert& room_for(List list, const Key& key);

  std::vector<RecentInsert> inserts_ = std::vector<RecentInsert>(1);
  Era counted_in_ = 0;
  size_t added_ = 0;  // In that era.
};

}  // namespace farlist
