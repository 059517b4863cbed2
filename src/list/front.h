// Finds a list's first entry for one who wants to change it, and the next if a rival was quicker.
//
// It follows links from the head, as a walk does. But it reads with the head the slots to which the
// client's last call led, so without rivals one round trip is enough. A long way is left to the
// walker, which has the index.
//
// I1: Every link followed was that of a node in the list at some time during this attempt. So no
//     entry that was present all along lies before the one that is found.
#pragma once

#include <array>
#include <forward_list>

#include "list/harris.h"
#include "list/walker.h"

namespace farlist {

class Front {
 public:
  // What has been at the list's front. Any may be null.
  struct Hints {
    std::array<Held, 3> slots;      // Each with its claim, if that is known.
    std::array<Pointer, 4> stones;  // By which fans were entered.
  };

  Front(Attempt attempt, Search& search, HarrisList& list, Walker& walker, List of,
        int64_t limit_price)
      : attempt_(attempt),
        search_(search),
        list_(list),
        walker_(walker),
        of_(of),
        limit_price_(limit_price) {}

  // Reads the head and the hinted slots. The claim of `entry`, if any, shares the round trip.
  Task<> begin(const Hints& hints, NewEntry* entry);
  // The first entry that is not known to be marked, or null if there is none up to the limit. It is
  // valid until the next call.
  Task<Slot*> find();
  // The node at which the last `find` ended, if it read one.
  const Slot* last() { return at_ ? copy_of(seen_, at_) : nullptr; }
  // The first stones to which links have led.
  const auto& stones() const { return entered_; }

 private:
  void check_hinted(Slot& slot, Claim known = Claim()) const;
  const Fan* fan_of(Pointer stone) const;
  Slot pass_stones(const Fan& fan);
  Task<> fetch();
  Task<> skip_by_walking();
  void unlink_passed();

  Attempt attempt_;
  Search& search_;
  HarrisList& list_;
  Walker& walker_;
  const List of_;
  const int64_t limit_price_;
  ReadSet seen_;
  std::forward_list<Fan> fans_;  // Each is decided, and was linked from its `first` on.
  decltype(Hints::stones) entered_;
  std::optional<Slot> pred_;  // The last unmarked node, unless its link has probably changed.
  Pointer at_;
  Pointer beyond_;  // What probably follows, if `at_` is a receipt.
  Key reached_ = Key::min();
};

}  // namespace farlist
