// The orders that a gateway has in the lists. Their records are in shared memory, so a restarted
// gateway takes over the orders of its previous incarnation, and the final check knows which
// updates were in flight when it was killed.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "base/prefetch.h"
#include "floor/check/history.h"
#include "floor/workers/shared_memory.h"

namespace farlist::floor {

using RecordId = uint32_t;

struct alignas(64) OrderRecord {
  enum class State : uint8_t {
    kFree,
    kResting,
    kInFlight,   // It is being inserted or cancelled, so it may or may not be in its list.
    kReplacing,  // It is in its list, with `revision` or the next one.
  };

  Handle handle;
  BookId book = 0;
  // If resting, its index in `OpenOrders::resting(book)`. If free, the next free record.
  uint32_t place = 0;
  Revision revision = 0;
  State state = State::kFree;
};

// The library's work evicts these tables from the cache, so they are laid out for an update to
// touch only two cache lines: its order's record, and its book's entry.
class OpenOrders {
 public:
  // Prefaults the memory of `expected_records`.
  OpenOrders(const Market& market, uint32_t gateway, AppendLog<OrderRecord>& records,
             size_t expected_records);

  const OrderRecord& operator[](RecordId id) const { return records_[id]; }
  bool is_resting(RecordId id, OrderId order) const {
    return records_[id].state == OrderRecord::State::kResting &&
           records_[id].handle.key.id == order;
  }
  std::span<const RecordId> resting(BookId book) const { return books_[book].resting; }

  void prefetch(BookId book) const { prefetch_line(&books_[book]); }
  void prefetch(BookId book, RecordId id) const {
    prefetch(book);
    prefetch_line(&records_[id]);
  }

  // Each `begin_` call is followed by `set_resting`, `set_replaced` or `release`, unless the update
  // stays in doubt. Until then the record is not among its book's resting ones.
  RecordId begin_insert(const Order& order);
  void begin_cancel(RecordId id);
  void begin_replace(RecordId id);
  void set_resting(RecordId id, const Handle& handle);
  void set_replaced(RecordId id, const Handle& handle);
  void release(RecordId id);

 private:
  static constexpr RecordId kNone = ~RecordId{0};

  // In all but the few deepest books, a gateway's orders fit into the entry itself.
  struct alignas(32) Book {
    absl::InlinedVector<RecordId, 6> resting;
  };

  void add_to_book(RecordId id);
  void remove_from_book(RecordId id);

  AppendLog<OrderRecord>& records_;
  RecordId first_free_ = kNone;
  std::vector<Book> books_;
};

}  // namespace farlist::floor
