// A fan (slots/fan.h) on its way into a list, in the hands of a carrier or a paver.
//
// I1: When it is offered, it is written on both copies, its last stone leads to the node behind the
//     gap, and the stones that the CAS would link lie within the gap (S1, S2).
// I2: Every chain that writes or links it has an era no newer than its claim's (E3).
// I3: Its block goes back to the stock only if every write was answered (M4), and is given up to
//     the sweep if a CAS may have linked it (M3).
#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>

#include "list/core/harris.h"

namespace farlist {

// A fan that this client has linked.
struct Laid {
  Held block;
  Slices slices;
  uint32_t first = 0;  // The stone from which on it was linked.
};

// The blocks that a client has claimed for fans. Most offers lose, so a block is offered many
// times, and only the first has to write all its stones.
class FanStock {
 public:
  explicit FanStock(Allocator& blocks) : blocks_(blocks) {}

  Allocator& blocks() { return blocks_; }
  void put_back(const Held& block, bool has_stones);
  // Of a block that has just been taken: whether it was put back with its stones written.
  bool take_note(const Held& block) { return with_stones_.erase(use_of(block)) != 0; }

 private:
  using Use = std::pair<uint64_t, uint64_t>;
  static Use use_of(const Held& block) { return {block.pointer.bits(), block.claim.word()}; }

  Allocator& blocks_;
  absl::flat_hash_set<Use> with_stones_;
};

class FanDraft {
 public:
  FanDraft(FanStock& stock, HarrisList& list) : stock_(stock), list_(list) {}

  // From the stock, without waiting. Gives whether it now has a block that is young enough.
  bool take_block(Era now);
  // For a block that the caller has taken from the stock. Requires that it has none.
  void adopt(const Held& block);
  bool has_block() const { return block_.has_value(); }
  // Gives up its block, if it has one. `served` is whether the attempt's last round was.
  void end(bool served) {
    if (block_) give_back(served);
  }
  // The attempt, in an era in which the fan may be written and linked.
  Attempt under(Attempt attempt) const {
    return block_ ? attempt.in_era(std::min(attempt.era(), block_->claim.era())) : attempt;
  }

  // Requires a block. Its last stone is to lead to `next`.
  void cut(const Slices& slices, Pointer next);
  const Slices& slices() const { return slices_; }
  // Whether it could be offered for this gap as it is written.
  bool is_ready_for(const Gap& gap, Pointer next) const {
    return stage_ == Stage::kWritten && next_ == next && gap.admits(slices_);
  }
  // Adds its writing to a round, if that is due.
  void add_step(Round& round, List list) {
    if (stage_ == Stage::kCut && round.era() <= block_->claim.era()) write(round, list);
  }
  // One try to link it. Requires that it was cut for the position, whose `pred` then has its new
  // link. Gives nothing if a rival was quicker.
  Task<std::optional<Laid>> offer(Attempt attempt, Position& at, bool is_for_the_entry = true);

 private:
  enum class Stage : uint8_t { kBlank, kCut, kWritten };

  void write(Round& round, List list);
  void enter(Position& at, const Laid& fan) const;
  void give_back(bool served);

  FanStock& stock_;
  HarrisList& list_;
  std::optional<Held> block_;
  Stage stage_ = Stage::kBlank;
  bool has_stones_ = false;
  Pointer next_;
  Slices slices_;
};

}  // namespace farlist
