// Hands out blocks of one kind, and takes them back. They come from a *stock*, which the client
// claims in advance. There are no free lists, which a crash could tear: a client reads adjacent
// claim words somewhere, and claims the free blocks among them.
//
// Most entries do not come from the stock, but from the home of their leaf: see new_entry.h.
//
// I1: A block is claimed before anything else is written to it (E3).
// I2: Chains that write or link a block carry an era no newer than its claim's (E3).
// I3: A block is retired only with an era that was read after it could no longer be reached (E1).
#pragma once

#include <optional>
#include <vector>

#include "base/ring.h"
#include "slots/block_scan.h"
#include "slots/eras.h"

namespace farlist {

class Allocator {
 public:
  enum class Need : uint8_t {
    kRequired,
    kOptional,  // Leaves the last quarter of a home's blocks to those who require one.
  };

  Allocator(Memory& memory, Eras& eras, BlockRange range, size_t least_batch)
      : memory_(memory),
        scheduler_(memory.scheduler()),
        homes_(memory.homes()),
        eras_(eras),
        range_(range),
        least_batch_(least_batch),
        batch_(least_batch) {}

  // From the stock, which is refilled ahead of need, so usually without a round trip. Waits for
  // blocks that await reuse before it fails with kFull.
  Task<Result<Held>> take(Operation& operation);
  // The same, but it never waits for reuse, and does not search all memory.
  Task<std::optional<Held>> take_if_handy();
  // One block of `home`, if it has any, in three round trips.
  Task<std::optional<Held>> take_in(Attempt attempt, HomeId home, Need need);

  // Puts a block that was never linked, and has no write on its way, into the stock.
  void put_back(const Held& block) { stock_.push(block); }
  // From the stock alone, which it does not refill.
  std::optional<Held> take_put_back();

  // Requires that no link leads to the block, and that none ever will. Harmless if done twice.
  void retire(const Held& block);
  // Retires stock that has grown too old to be used.
  void drop_stale_stock();
  void drop_stock();
  // Retiring is batched. This writes what is waiting for a batch to fill.
  Task<> flush_retired();

  // Whether a `take` has lately had to wait for reuse.
  bool low_on_slots() { return scheduler_.now() < low_until_; }
  const BlockRange& range() const { return range_; }

 private:
  // One search of all memory for a free block.
  struct FullScan {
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
  Task<bool> sample_homes();
  Task<> scan_everywhere();
  Task<> scan_homes(FullScan& full);
  Task<Step<BlockScan>> scan(HomeId home, BlockRange blocks, BlockScan::Depth depth);
  Task<bool> knows_every_home();
  Task<bool> claim_from(const BlockScan& scan);
  Task<> flush_later();
  Task<Result<void>> write_retirements(Attempt attempt, std::vector<Held>& blocks);
  Urgency urgency() const { return stock_.empty() ? Urgency::kNow : Urgency::kSoon; }

  Memory& memory_;
  Scheduler& scheduler_;
  Homes& homes_;
  Eras& eras_;
  BlockRange range_;

  std::vector<Held> retired_;
  bool flush_planned_ = false;

  Ring<Held> stock_;
  size_t least_batch_;
  size_t batch_;
  bool refilling_ = false;
  Nanos refilled_at_ = 0;
  Signal refilled_;

  uint64_t full_scans_ = 0;  // Counted as they begin.
  uint64_t found_full_ = 0;  // The last of those that found every block live.
  Error shortage_ = Error::kUnavailable;
  Nanos low_until_ = 0;
  Nanos no_refill_until_ = 0;
};

}  // namespace farlist
