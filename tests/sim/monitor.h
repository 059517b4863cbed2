// Watches every change to memory and to the directory as it happens: for what must never be, and
// for the rare things that should be.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "sim/fan_monitor.h"
#include "sim/world.h"

namespace farlist::sim {

class Monitor {
 public:
  explicit Monitor(World& world);
  Monitor(const Monitor&) = delete;

 private:
  void on_effect(const Effect& effect);
  void check_writer(const Effect& effect);
  void on_primary(const Access& access);
  void on_link(const Effect& effect);
  void on_page_link(const Access& access);
  void on_claim(const Access& access);
  void on_key(const Effect& effect);
  void on_advance(ProcessId process, HomeId home, const Placement& next);
  void check_loss(HomeId home);
  bool holds(Site site, HomeId home);
  void trace(const Effect& effect);

  World& world_;
  Tally& tally_;
  FanMonitor fans_{world_};
  Era era_ = 0;
  absl::flat_hash_map<uint32_t, Era> reachable_in_;   // By block: when a link last led to it.
  absl::flat_hash_map<uint64_t, ProcessId> sealers_;  // By the sealed key.
  bool gave_up_a_copy_ = false;
};

}  // namespace farlist::sim
