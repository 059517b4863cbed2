#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "fabric/shm/layout.h"
#include "fabric/shm/segment_file.h"

namespace farlist::fabric::shm {

// A client's hold on one place of a segment, and its private record of which blocks are free.
class Tenancy {
 public:
  struct Loan {
    uint32_t offset;  // Of the block in the place.
    uint32_t pool;
  };

  // Takes over a place that an earlier client has left, or else opens a new one.
  static Answer<Tenancy> begin(const std::string& segment);

  Lobby& lobby() const { return file_.lobby(); }
  Place place() const { return {id_, mapping_.data()}; }

  // A block with room for `bytes`, for a node that has `held` already. Nothing if it must wait.
  std::optional<Loan> borrow(size_t bytes, size_t held);
  void give_back(Loan loan) { free_[loan.pool].push_back(loan.offset); }

 private:
  static constexpr size_t kPools = 5;

  Tenancy(SegmentFile file, PlaceId id, Mapping mapping);

  bool open_spare_block();

  SegmentFile file_;
  PlaceId id_;
  Mapping mapping_;
  // Stacks, so that the few blocks in use stay in the caches however many nodes there are.
  std::array<std::vector<uint32_t>, kPools> free_;
  size_t spares_opened_ = 0;
};

}  // namespace farlist::fabric::shm
