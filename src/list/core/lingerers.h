// Tells a marked entry that its remover has left at a list's front from one that is about to be
// unlinked. A passer who unlinked the latter would make the remover's CAS lose, and cost it a
// search. Nothing here bears on safety.
#pragma once

#include <array>

#include "slots/slot.h"

namespace farlist {

class Lingerers {
 public:
  // `link` leads to a marked entry of the list. Gives whether it did so an era ago or more.
  bool has_lingered(List list, Link link, Era now) {
    Sighting& known = sightings_[mix(list.id) % sightings_.size()];
    if (known.list == list && known.link == link) return known.era + 1 < now;
    if (known.list == list || known.era == 0 || known.era + kLag < now) known = {list, link, now};
    return false;
  }

 private:
  struct Sighting {
    List list;
    Link link;
    Era era = 0;
  };

  std::array<Sighting, 64> sightings_;
};

}  // namespace farlist
