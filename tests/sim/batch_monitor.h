// Watches the rules of batches (docs/rules/batches.md) that can be seen as memory changes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "sim/world.h"

namespace farlist::sim {

class BatchMonitor {
 public:
  explicit BatchMonitor(World& world);
  BatchMonitor(const BatchMonitor&) = delete;

 private:
  void on_effect(const Effect& effect);
  void on_mark(const Effect& effect, const Slot& slot);
  void on_retirement(const Effect& effect, const Slot& status);
  bool is_owner(const Effect& effect, const Slot& status) const;

  World& world_;
  absl::flat_hash_map<uint32_t, ProcessId> owners_;  // Of statuses, by their blocks.
};

}  // namespace farlist::sim
