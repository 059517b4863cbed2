// The ladders (slots/fan.h) that this client has met, and the lists that may need more.
//
// A ladder has no hint in the index, since it is gone sooner than a leaf could follow it. So a
// client remembers those that it has laid or entered, and reads its key's stone beside the entries
// that the leaf proposes. All this is only a hint: the stones validate themselves (S2).
// A ladder is soon forgotten, or searches would go on needing its home long after the list has.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "slots/fan.h"

namespace farlist {

class Ladders {
 public:
  struct Ladder {
    Pointer first;  // The first stone that is known to have been linked.
    Slices slices;
  };
  // A stone that is worth reading.
  struct Stone {
    Pointer self;
    Key key;
  };
  // The nearest on either side of a key. Either may be null.
  struct Neighbours {
    Stone below;
    Stone above;
  };

  bool empty() const { return lists_.empty(); }
  Neighbours around(List list, const Key& key, Nanos now);
  void note(List list, const Ladder& ladder, Nanos now);
  void forget(List list, Pointer stone);

  // An insert has lost a race to one whose price was so far from its own.
  void note_contest(List list, uint64_t distance, Nanos until);
  bool is_any_contested(Nanos now) const { return now < contested_until_; }
  // The distance between the list's prices, if they are still contested. Otherwise zero.
  uint64_t contested_tick(List list, Nanos now);

 private:
  struct Placed : Ladder {
    int64_t lowest = 0;  // The prices of its first stone and its last.
    int64_t highest = 0;
    Nanos until = 0;
  };
  struct Known {
    std::vector<Placed> ladders;  // The oldest first.
    uint64_t tick = 0;
    Nanos contested_until = 0;
  };

  Known* find(List list, Nanos now);
  Known& make_room_for(List list);

  absl::flat_hash_map<uint32_t, Known> lists_;
  Nanos contested_until_ = 0;
};

}  // namespace farlist
