// The monitor's part for links. It asserts what must hold at the moment when a link changes: that
// keys still rise (S1), and that a new entry or fan is ready to be reached (E3, S2). It also
// asserts that only a list that a loss has broken is closed (H8), and that a link is marked as
// reserved only by the client that wrote its last value (K2).
#pragma once

#include "sim/world.h"

namespace farlist::sim {

class LinkMonitor {
 public:
  explicit LinkMonitor(World& world);
  LinkMonitor(const LinkMonitor&) = delete;

 private:
  // kUnseen: the way leads through a home that is being repaired, or is too long to follow.
  enum class Way : uint8_t { kLeadsThere, kDoesNot, kUnseen };

  void on_effect(const Effect& effect);
  void check_newcomer(const Effect& effect, const Slot& pred, const Slot& newcomer);
  Pointer check_train(const Effect& effect, Slot last, Pointer rest);
  void check_rest_is_kept(Pointer newcomer, Pointer rest);
  // Whether `from` is `to`, or leads there through marked nodes alone.
  Way way(Pointer from, Pointer to);

  World& world_;
};

}  // namespace farlist::sim
