#pragma once

#include <absl/container/flat_hash_map.h>

#include <queue>

#include "tunnel/floor.h"

namespace farlist::tunnel {

// Trades as the floor's gateway does: it makes each call when it is due, however many are open.
class Gateway final : public Process {
 public:
  Gateway(Floor& floor, uint32_t number) : floor_(floor), flow_(floor.market, number) {}

  Task<> load_books();
  Task<> warm_caches();
  void begin_due_calls() override;

 private:
  struct Resting {
    Handle handle;
    uint64_t value = 0;
  };
  // The cancel or replacement that follows an insert after a while.
  struct FollowUp {
    bool operator<(const FollowUp& other) const { return due > other.due; }
    Nanos due;
    floor::OrderId order;
    floor::BookId book;
  };

  Task<> insert_resting(floor::Order order);
  Task<> look_up(floor::BookId book);
  Task<bool> enter(floor::Order order, Cost& cost);
  Task<> insert(floor::Order order, Nanos due);
  Task<> cancel(FollowUp follow_up);
  Task<> replace(FollowUp follow_up);
  void rest(floor::BookId book, const Resting& order);
  std::optional<Resting> take_own(const FollowUp& follow_up, floor::Victim victim);
  void count(Update kind, Nanos due, const Cost& cost, bool failed);

  Floor& floor_;
  floor::OrderFlow flow_;
  std::optional<Nanos> next_insert_;  // From the start.
  uint64_t serial_ = 0;
  absl::flat_hash_map<floor::BookId, std::vector<Resting>> resting_;
  absl::flat_hash_map<floor::OrderId, size_t> places_;  // In `resting_`.
  std::priority_queue<FollowUp> follow_ups_;
};

}  // namespace farlist::tunnel
