// The orders that a gateway has in the lists. Their records are in shared memory, so a restarted
// gateway takes over the orders of its previous incarnation, and the final check knows which
// updates were in flight when it was killed.
#pragma once

#include <cstdint>
#include <memory_resource>
#include <vector>

#include "floor/check/history.h"
#include "floor/workers/shared_memory.h"

namespace farlist::floor {

struct OrderRecord {
  enum class State : uint8_t { kFree, kResting, kInFlight };

  Handle handle;
  BookId book = 0;
  uint32_t place = 0;  // Its index in `OpenOrders::resting(book)`.
  State state = State::kFree;
};
using RecordId = uint32_t;

class OpenOrders {
 public:
  // Has room for about `expected_tickets` without allocating.
  OpenOrders(const Market& market, uint32_t gateway, AppendLog<OrderRecord>& records,
             size_t expected_records);

  const OrderRecord& operator[](RecordId id) const { return records_[id]; }
  bool is_resting(RecordId id, OrderId order) const {
    return records_[id].state == OrderRecord::State::kResting &&
           records_[id].handle.key.id == order;
  }
  const std::pmr::vector<RecordId>& resting(BookId book) const { return resting_[book]; }

  // The library's work evicts these tables from the cache, and the misses are most of the floor's
  // own cost for an update.
  void prefetch(BookId book) const { __builtin_prefetch(&resting_[book]); }
  void prefetch(BookId book, RecordId id) const {
    prefetch(book);
    __builtin_prefetch(&records_[id].handle);
    __builtin_prefetch(&records_[id].state);
  }

  // A record is kInFlight from `begin_insert` or `begin_cancel` until `set_resting` or `release`.
  RecordId begin_insert(const Order& order);
  void begin_cancel(RecordId id);
  void set_resting(RecordId id, const Handle& handle);
  void release(RecordId id);

 private:
  void add_to_book(RecordId id);

  AppendLog<OrderRecord>& records_;
  std::vector<RecordId> free_;
  std::vector<std::byte> buffer_;
  std::pmr::monotonic_buffer_resource pool_;
  std::vector<std::pmr::vector<RecordId>> resting_;  // By book.
};

}  // namespace farlist::floor
