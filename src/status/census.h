// Counts the slots, index pages and fans of a cluster, for its status. Nodes keep no counts, so
// this reads claims. Its cost is bounded in two ways. It skips the stripes in which nothing was
// ever claimed (E8). And once its allowance of bytes is spent, it only samples the remaining homes.
// A home that may have lost its notes has all its claims read instead, outside the allowance.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "inspect/observer.h"
#include "status/status.h"

namespace farlist {

class Census {
 public:
  // Visits wait for each other while many bytes are on their way, so this many may be open.
  static constexpr size_t kHomesAtOnce = 2048;

  Census(Observer& observer, StatusDepth depth);

  // An Observer::Visit, of at most seven round trips.
  Task<bool> visit(HomeId home);
  // Call it after the last visit, and before the getters.
  void finish();

  const SlotCounts& slots() const { return slots_; }
  const PageCounts& pages() const { return pages_; }
  const FanCounts& fans() const { return fans_; }
  uint64_t live_entries(NodeId node) const { return live_by_node_[node]; }

 private:
  // Which blocks of a home are read: every `step`-th of each run.
  struct Selection {
    std::vector<BlockRange> runs;
    uint32_t step = 1;

    uint32_t count_in(const BlockRange& run) const { return (run.size() + step - 1) / step; }
    size_t size() const;
  };
  struct Plan {
    Selection slots;
    Selection pages;
    Selection fans;

    size_t size() const { return slots.size() + pages.size() + fans.size(); }
  };
  struct Claims {
    std::vector<Held> held;
    uint32_t retired = 0;
    uint32_t spares = 0;            // Of the slots that are either.
    std::vector<uint32_t> stripes;  // Of the blocks that are either.
  };
  // The first words of a slot.
  struct State {
    Owner owner;
    Link link;
  };
  // An entry without its linked bit. It may be in its list, since that bit is written later, and is
  // left to the sweep if the home has moved meanwhile.
  struct Candidate {
    Pointer next;
    NodeId node;
  };

  Task<std::optional<Plan>> plan(HomeId home);
  // Both leave a note zero only if its stripe has no block in use.
  Task<bool> read_notes(HomeId home, std::vector<Era>& notes);
  Task<bool> infer_notes(HomeId home, const Plan& whole, std::vector<Era>& notes);
  bool has_all_notes(HomeId home) const;
  Selection sample_of(const BlockRange& blocks, StatusDepth depth) const;
  Task<std::optional<Claims>> read_claims(Copy copy, const Selection& blocks);
  Task<std::optional<std::vector<State>>> read_states(Copy copy, std::span<const Held> slots);
  Task<bool> read_and_count(Copy copy, const Plan& plan);
  void count(const Held& slot, State state, NodeId node, uint32_t weight);
  void count_live(NodeId node, uint32_t weight);

  Task<> enter_window(size_t bytes);
  void leave_window(size_t bytes);

  Observer& observer_;
  const StatusDepth depth_;
  int64_t allowance_;  // In bytes.
  size_t bytes_in_window_ = 0;
  Signal window_has_room_;

  SlotCounts slots_;
  PageCounts pages_;
  FanCounts fans_;
  uint64_t slots_visited_ = 0;
  std::vector<uint64_t> live_by_node_;
  absl::flat_hash_map<uint32_t, Candidate> candidates_;  // By block.
  std::vector<uint32_t> targets_;  // The blocks to which the links of live slots lead.
};

}  // namespace farlist
