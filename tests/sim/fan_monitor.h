// The monitor's part for fans (slots/fan.h): it watches who lays and lifts each, and checks S3.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "sim/world.h"

namespace farlist::sim {

class FanMonitor {
 public:
  explicit FanMonitor(World& world);
  FanMonitor(const FanMonitor&) = delete;

 private:
  // One use of a block.
  struct Use {
    uint64_t generation = 0;
    ProcessId paver = 0;
    std::optional<ProcessId> lifter;  // The last to mark a stone.
    bool linked = false;
  };

  void on_effect(const Effect& effect);
  void on_claim(const Effect& effect);
  void on_linked_bit(const Effect& effect);
  void on_mark(const Effect& effect);
  Use& use_of(const Effect& effect);
  Slot stone(const Effect& effect, uint32_t index);

  World& world_;
  absl::flat_hash_map<uint32_t, Use> uses_;            // By block.
  absl::flat_hash_map<ProcessId, Pointer> last_laid_;  // Its last stone.
};

}  // namespace farlist::sim
