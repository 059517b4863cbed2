#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "fabric/shm/layout.h"
#include "fabric/shm/segment_file.h"

namespace farlist::fabric::shm {

using BlockId = uint16_t;

// A client's hold on one place of a segment, and its private record of which blocks are free.
class Tenancy {
 public:
  struct alignas(8) Loan {
    uint32_t offset = 0;  // Of the block in the place.
    BlockId id = 0;
    uint16_t pool = 0;

    explicit operator bool() const { return offset != 0; }
  };

  // Takes over a place that an earlier client has left, or else opens a new one.
  static Answer<Tenancy> begin(const std::string& segment);

  Lobby& lobby() const { return file_.lobby(); }
  Place place() const { return {id_, mapping_.data()}; }

  // A block with room for `bytes`, for a node that has `held` already. Null if it must wait.
  Loan borrow(size_t bytes, size_t held);
  void give_back(Loan loan) { free_[loan.pool].push_back(loan); }
  // Every block's id is below this.
  static size_t blocks();

 private:
  static constexpr size_t kPools = 5;

  Tenancy(SegmentFile file, PlaceId id, Mapping mapping);

  bool open_spare_block();

  SegmentFile file_;
  PlaceId id_;
  Mapping mapping_;
  // Stacks, so that the few blocks in use stay in the caches however many nodes there are.
  std::array<std::vector<Loan>, kPools> free_;
  size_t spares_opened_ = 0;
};

}  // namespace farlist::fabric::shm
