// Hands out blocks of one kind, and takes them back. There are no free lists, which a crash could
// tear: a client reads a run of claim words somewhere, and claims the free ones in one batch.
//
// I1: A block is claimed on both copies before anything else is written to it (E3).
// I2: HarrisList that write or link a block carry an era no newer than its claim's (E3).
// I3: A block is stamped only with an era that was read after it could no longer be reached (E1).
#pragma once

#include <optional>
#include <vector>

#include "base/ring.h"
#include "slots/block_scan.h"
#include "slots/eras.h"

namespace farlist {

class Allocator {
 public:
  Allocator(Memory& memory, Eras& eras, BlockRange range, size_t least_batch)
      : memory_(memory),
        scheduler_(memory.scheduler()),
        homes_(memory.homes()),
        eras_(eras),
        range_(range),
        least_batch_(least_batch),
        batch_(least_batch) {}

  // From the stock, which is refilled ahead of need, so usually no round trip. Waits for blocks
  // that await reuse before it fails with kFull.
  Task<Result<Held>> take(Op& op);
  // Never waits for reuse, and looks only so far.
  Task<std::optional<Held>> take_if_handy();

  // Says that a block will be wanted in a few round trips.
  void stock_up();

  // Requires that no link leads to the block, and that none ever will. Harmless if done twice.
  void retire(const Held& block);
  // Retires stock that has grown too old to be used.
  void shed();
  // Stamps what is waiting for a batch to fill.
  Task<> stamp();

  // Whether a `take` has lately had to wait for reuse.
  bool low_on_slots() { return scheduler_.now() < hungry_until_; }
  const BlockRange& range() const { return range_; }

 private:
  struct Survey {
    size_t homes = 0;
    size_t start = 0;
    size_t begun = 0;
    bool all_seen = true;
    bool all_live = true;
    bool claimed = false;
  };

  bool usable(const Held& block) const;
  std::optional<Held> pop();
  void start_refill(bool thorough);
  Task<> refill(bool thorough);
  Task<bool> glance();
  Task<> search_everywhere();
  Task<> survey_homes(Survey& survey);
  Task<bool> knows_every_home();
  Task<bool> claim_from(const BlockScan& scan);
  Task<> stamp_later();
  Urgency urgency() const { return stock_.empty() ? Urgency::kNow : Urgency::kSoon; }

  Memory& memory_;
  Scheduler& scheduler_;
  Homes& homes_;
  Eras& eras_;
  BlockRange range_;

  Ring<Held> stock_;
  size_t least_batch_;
  size_t batch_;
  bool refilling_ = false;
  Nanos refilled_at_ = 0;
  Signal refilled_;

  uint64_t searches_ = 0;  // Of all memory, counted as they begin.
  uint64_t found_full_ = 0;
  Error shortage_ = Error::kUnavailable;
  Nanos hungry_until_ = 0;
  Nanos barren_until_ = 0;

  std::vector<Held> retired_;
  bool stamp_planned_ = false;
};

}  // namespace farlist
