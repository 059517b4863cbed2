// How many inserts come to a price level, as its guests tell (index/board.h). It is counted in keys
// and not in time, so it needs no common clock, and a backlog shows as what it is: the usual
// density over a wider stretch. Nothing here bears on safety.
#pragma once

#include <optional>

#include "index/board.h"

namespace farlist {

// All lengths are in offsets.
struct Crowd {
  // `stride` is how far keys advance in a beat (list/tuning.h), or zero if that is not known. Gives
  // nothing if no guest is near.
  static std::optional<Crowd> count(const Notice::Guests& guests, double stride);
  // From an insert's own losses alone. The last winner's key was so far from its own.
  static Crowd of_rivals(uint32_t rivals, double distance, double stride);

  // A price that is better than the list's `hottest` is a new best price, whose guests are still to
  // come. One that is nearly as hot may be the next.
  void expect(double hottest, bool is_better);

  double inserts_in(double length) const { return density * length; }
  double inserts_in_a_beat() const { return density * stride; }

  double inserts = 0;  // That were counted.
  double density = 0;  // Inserts for each offset.
  double stride = 0;   // Never zero. Where it is not known, the crowd's own width stands in.
  // Inserts that are under way lie so far behind one's own key, and ahead of it.
  double behind = 0;
  double ahead = 0;
  double density_ahead = 0;  // It may soon be so dense.
  bool moves = false;        // By the client's own stride.
  bool is_current = true;    // Without a stride, only a guest with a later key shows that.
};

}  // namespace farlist
