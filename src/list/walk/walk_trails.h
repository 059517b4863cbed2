// What a client remembers of its walks from one batch to the next, to notice one that is *outrun*:
// others add entries ahead of it faster than it delivers them. Each of its batches then succeeds,
// and yet it never ends, and a caller that keeps the entries grows for ever (H7).
//
// A `scan` does not say which walk it belongs to. So a *trail* is known by the list and the key at
// which its next batch will begin. No entry that a walk shows or skips depends on anything here.
#pragma once

#include <optional>
#include <vector>

#include "base/time.h"
#include "farlist/types.h"
#include "mirror/geometry.h"

namespace farlist {

struct Trail {
  List list;
  Key next;
  Era began = 0;  // An entry with a later claim is newer than the walk.
  // How long its batches have taken since it last delivered an older entry. The time between them
  // is the caller's.
  Nanos chased = 0;
  Nanos left_at = 0;  // In Scheduler::active_time.
};

class WalkTrails {
 public:
  // Takes out the trail that has stopped at `key`, unless it was left before `not_before`.
  std::optional<Trail> take(List list, const Key& key, Nanos not_before);
  void leave(const Trail& trail);

 private:
  static constexpr size_t kMost = 256;

  std::vector<Trail> trails_;  // The oldest first.
};

}  // namespace farlist
