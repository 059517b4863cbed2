// A gateway's own orders. The tickets are in shared memory, so a restarted gateway takes up the
// orders of its earlier life, and the final check knows which were open when it was killed.
#pragma once

#include <cstdint>
#include <memory_resource>
#include <vector>

#include "floor/check/history.h"
#include "floor/workers/shared_memory.h"

namespace farlist::floor {

struct Ticket {
  enum class State : uint8_t { kFree, kResting, kOpen };

  Handle handle;
  BookId book = 0;
  uint32_t place = 0;  // Among its book's resting tickets.
  State state = State::kFree;
};
using TicketId = uint32_t;

class Blotter {
 public:
  // Has room for about `expected_tickets` without allocating.
  Blotter(const Market& market, uint32_t gateway, Log<Ticket>& tickets, size_t expected_tickets);

  const Ticket& operator[](TicketId id) const { return tickets_[id]; }
  bool is_resting(TicketId id, OrderId order) const {
    return tickets_[id].state == Ticket::State::kResting && tickets_[id].handle.key.id == order;
  }
  const std::pmr::vector<TicketId>& resting(BookId book) const { return resting_[book]; }

  // The client's own work pushes the blotter out of the cache, and its misses are most of what the
  // harness costs.
  void prefetch(BookId book) const { __builtin_prefetch(&resting_[book]); }
  void prefetch(BookId book, TicketId id) const {
    prefetch(book);
    __builtin_prefetch(&tickets_[id].handle);
    __builtin_prefetch(&tickets_[id].state);
  }

  // A ticket is open while an insert or a cancel of its order is.
  TicketId open_new(const Order& order);
  void open(TicketId id);
  void rest(TicketId id, const Handle& handle);
  void free(TicketId id);

 private:
  void list(TicketId id);

  Log<Ticket>& tickets_;
  std::vector<TicketId> free_;
  std::vector<std::byte> buffer_;
  std::pmr::monotonic_buffer_resource pool_;
  std::vector<std::pmr::vector<TicketId>> resting_;  // By book.
};

}  // namespace farlist::floor
