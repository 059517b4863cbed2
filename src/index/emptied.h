// The stretches of keys from which this client has lately unlinked long runs.
//
// Their leaves hold dead hints for some round trips more, and then stay empty until they are
// merged. A lookup that finds no start near its key skips such a stretch, or each unlink of a mass
// cancel would pass all that the ones before it have left. This is only a hint: a start that is
// missed costs hops.
#pragma once

#include <vector>

#include "base/time.h"
#include "index/read_set.h"

namespace farlist {

class Emptied {
 public:
  // The list has just had no entry above `low` and up to `high`.
  void note(List list, Key low, Key high, Nanos now);
  // Gives the key from which a lookup goes on to the left that has come to `key`, and has read
  // `seen`.
  Key skip(List list, Key key, const ReadSet& seen, Nanos now) const;

 private:
  struct Stretch {
    List list;
    Key low;
    Key high;
    Nanos until = 0;

    bool has(const Key& key) const { return low < key && key <= high; }
  };

  std::vector<Stretch> stretches_;  // Oldest first. Those of one list do not touch.
};

}  // namespace farlist
