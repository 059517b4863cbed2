// Spoils the pages of the index, which may cost time but never a right answer.
#pragma once

#include <vector>

#include "sim/world.h"

namespace farlist::sim {

class Scribbler {
 public:
  explicit Scribbler(World& world) : world_(world), dice_(world.timeline().dice()) {}

  // Spoils one page that is in use, if there is any, on one copy or on both.
  void scribble();

 private:
  std::vector<Page> pages_in_use();
  void spoil(Page& page);
  void forge_hints(Page& page);
  Slot any_slot();
  Hint any_fan(Hint was);

  World& world_;
  Dice& dice_;
  std::vector<Page> seen_;
};

}  // namespace farlist::sim
