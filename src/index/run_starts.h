// Where the long runs begin that this client has lately met, one for each list.
//
// A *run* is a stretch of marked entries. Its leaves name no entry that a search could start from,
// and for a while after its unlink they still do not. So a lookup takes many round trips to get to
// its start, and the next ones need not. This is only a hint.
#pragma once

#include <array>

#include "base/random.h"
#include "base/time.h"
#include "slots/slot.h"

namespace farlist {

class RunStarts {
 public:
  // No start is known for the keys above `low` and up to `high` that is nearer than `node`.
  struct Start {
    List list;
    Pointer node;  // Null for the list's head.
    Key low;
    Key high;
    uint16_t leaves = 0;  // The run may have so many.
    Nanos until = 0;
  };

  const Start* before(List list, const Key& key, Nanos now) const {
    const Start& start = starts_[place_of(list)];
    const bool applies = start.list.id == list.id && now < start.until;
    return applies && start.low < key && key <= start.high ? &start : nullptr;
  }
  // A search that ends in the midst of a run leaves the start to those for greater keys too.
  void note(Start start, Nanos now) {
    if (const Start* const known = before(start.list, start.high, now)) start.high = known->high;
    starts_[place_of(start.list)] = start;
  }

 private:
  static constexpr size_t kLists = 16;
  static size_t place_of(List list) { return mix(list.id) % kLists; }

  std::array<Start, kLists> starts_;
};

}  // namespace farlist
