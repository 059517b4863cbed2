// The monitor's part for reuse. It asserts each rule at the moment when a block is retired, claimed
// again or unparked. A broken rule leads to a wrong answer only if some client happens to be paused
// in just the wrong place, which is too rare to wait for.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "sim/world.h"

namespace farlist::sim {

class ReuseMonitor {
 public:
  explicit ReuseMonitor(World& world);
  ReuseMonitor(const ReuseMonitor&) = delete;

 private:
  // The eras in which a link entered its last two segments, and its version at the last.
  struct Crossings {
    Era before_last = 0;
    Era last = 0;
    uint64_t version = UINT64_MAX;
  };

  void on_effect(const Effect& effect);
  void check_writer(const Effect& effect);
  void note_claimant(const Effect& effect);
  void check_retirer(ProcessId retirer, Pointer block, Claim held);
  void on_safe_era(Era safe);
  void note_if_safe(Era era);
  void on_era(const Access& access);
  bool is_at_a_status(const Effect& effect);
  void on_link(const Access& access);
  void note_unlinked(Link before, Link after);
  void on_new_segment(const Access& access);
  void on_retirement(Pointer block, Claim claim);
  void on_claim(Pointer block, Claim before, Claim after);
  void check_out_of_list(Pointer block, std::string_view deed);

  // The block whose claim an access is at, if any. A fan is given as its first stone.
  std::optional<Pointer> claimed_block(const Access& access) const;
  // Whether some copy of the home would still serve an attempt of this era.
  bool serves(HomeId home, Era era);
  bool any_home_serves(Era era);

  World& world_;
  Era era_ = 0;
  Era safe_era_ = 0;                        // The latest that every home has been seen to reach.
  absl::flat_hash_set<HomeId> used_homes_;  // Those in which something has been claimed.
  absl::flat_hash_set<std::tuple<uint32_t, uint64_t, ProcessId>> claimants_;  // Block, claim, who.
  absl::flat_hash_map<uint32_t, Era> reachable_in_;     // By block: when a link last led to it.
  absl::flat_hash_map<uint64_t, Crossings> crossings_;  // By link.
};

}  // namespace farlist::sim
