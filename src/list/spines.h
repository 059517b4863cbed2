// The spines (slots/fan.h) in which a client has lately met rivals. They lead a search to a hot
// price without the index, and tell how crowded that price is. They are hints, so a spine still has
// to validate itself (H1, S2).
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "slots/fan.h"

namespace farlist {

class Spines {
 public:
  struct Known {
    Slices slices;
    Pointer fan;  // Any of its stones.
    Nanos until = 0;
  };
  struct Advice {
    const Known* spine = nullptr;  // That covers the key. Valid until the next change.
    // How wide a slice of a spine would be at the key's price, or zero if that is not hot.
    Offset rib_width = 0;
  };

  // A price without a spine of its own is hot if it is better than the hottest, since it is then a
  // new best price.
  Advice advise(List list, const Key& key, Nanos now) const {
    return known_.empty() ? Advice() : look_up(list, key, now);
  }
  // The last used of those with the narrowest slices, or null.
  const Known* find_hottest(List list, Nanos now) const;
  void remember(List list, const Known& spine, Nanos now);
  void forget(List list, Pointer fan);

 private:
  Advice look_up(List list, const Key& key, Nanos now) const;

  absl::flat_hash_map<uint32_t, std::vector<Known>> known_;  // By list, oldest first.
  Nanos next_purge_ = 0;
};

}  // namespace farlist
