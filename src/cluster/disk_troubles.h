// The latest thing that has gone wrong with each node's disk, for `status`. Nothing else goes by
// it.
//
//   disks/ID    when, a clause that says what, and optionally that room is lacking
#pragma once

#include <map>

#include "base/time.h"
#include "directory/directory.h"
#include "directory/store.h"

namespace farlist {

struct DiskTrouble {
  UnixTime at = 0;
  std::string text;
  bool lacks_room = false;  // The disk is full, or the chronicle cannot be saved, and that lasts.

  Answer<void> put(Store& store, NodeId node) const;
  static Answer<std::map<NodeId, DiskTrouble>> list(Store& store);
};

}  // namespace farlist
