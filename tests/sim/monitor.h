// Watches every change to memory and to the directory as it happens: for what must never be, for
// the rare things that should be, and for the bound that narrow tags rest on.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "sim/world.h"

namespace farlist::sim {

constexpr bool kNarrowTags = FARLIST_VERSION_BITS < 23;

class Monitor {
 public:
  explicit Monitor(World& world);
  Monitor(const Monitor&) = delete;

 private:
  void on_effect(const Effect& effect);
  void on_link(const Effect& effect);
  void on_claim(const Access& access);
  void on_key(const Effect& effect);
  void on_advance(ProcessId process, HomeId home, const Placement& next);
  void check_loss(HomeId home);
  bool holds(Site site, HomeId home);
  void trace(const Effect& effect);

  World& world_;
  Tally& tally_;
  Era newest_era_ = 0;
  // By home and offset: for each change of a link, the newest era that anyone had by then.
  absl::flat_hash_map<std::pair<HomeId, uint32_t>, std::vector<Era>> link_changes_;
  absl::flat_hash_map<uint64_t, ProcessId> sealers_;  // By the sealed key.
  bool gave_up_a_copy_ = false;
};

}  // namespace farlist::sim
