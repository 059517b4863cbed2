// Watches every change to memory and to the directory as it happens: for what must never be, for
// the rare things that should be, and for the bounds that tags rest on:
//
// B1: A link changes fewer than 2^version bits times while one attempt is admitted to its home.
// B2: A slot is reused fewer than 2^generation bits times while one attempt is admitted to any
// home.
//
// The shipped tags leave room by the million and by the thousand. The narrow ones do not, so a
// schedule that is about to break a bound ends there, and is judged on what it has done.
#pragma once

#include <absl/container/flat_hash_map.h>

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
  void on_claim(const Access& access);
  void keep_to_bound(std::vector<Era>& changes, size_t values, Era floor, Rare wrap);
  Era floor_of(HomeId home);
  void on_key(const Effect& effect);
  void on_advance(ProcessId process, HomeId home, const Placement& next);
  void check_loss(HomeId home);
  bool holds(Site site, HomeId home);
  void trace(const Effect& effect);

  World& world_;
  Tally& tally_;
  Era era_ = 0;
  Era newest_era_ = 0;                               // The same, or one more on the mirror.
  absl::flat_hash_map<uint32_t, Era> reachable_in_;  // By slot: when a link last led to it.
  // By home and offset: the era at each change of a link, and at each claim of a slot.
  absl::flat_hash_map<std::pair<HomeId, uint32_t>, std::vector<Era>> changes_;
  absl::flat_hash_map<uint64_t, ProcessId> sealers_;  // By the sealed key.
  bool gave_up_a_copy_ = false;
};

}  // namespace farlist::sim
