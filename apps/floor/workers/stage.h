// All that a floor's processes share. The parent builds it, and then forks them.
#pragma once

#include <array>
#include <atomic>
#include <span>
#include <string>
#include <vector>

#include "farlist/lanes.h"
#include "floor/check/history.h"
#include "floor/check/verdict.h"
#include "floor/report/tally.h"
#include "floor/workers/blotter.h"
#include "floor/workers/seating.h"
#include "floor/workers/shared_memory.h"

namespace farlist::floor {

// The workload's processes that run on this machine: those numbered `index` modulo `count`.
struct Part {
  uint32_t index = 0;
  uint32_t count = 1;

  bool has(uint32_t number) const { return number % count == index; }
  uint32_t share_of(uint32_t numbers) const { return (numbers + count - 1 - index) / count; }
};

// A sentence in shared memory.
class Note {
 public:
  void set(std::string_view text) { text_.at(text.copy(text_.data(), text_.size() - 1)) = '\0'; }
  std::string get() const { return text_.data(); }
  bool empty() const { return text_[0] == '\0'; }

 private:
  std::array<char, 400> text_{};
};

// What the parent knows of any process that it forked, through all its lives.
struct Seat {
  // A wrong answer that the process saw for itself.
  void object(Breach breach, std::string_view why) {
    if (first_objection.empty()) first_objection.set(why);
    ++breaches.at(static_cast<size_t>(breach));
  }

  uint32_t number = 0;
  uint32_t life = 0;
  std::atomic<bool> ready = false;
  std::atomic<bool> cut_off = false;
  Hold hold;
  Note failure;  // Why it gave up.
  Note first_objection;
  std::array<uint64_t, kBreachNames.size()> breaches{};
};

// Says that the seat is ready, and returns at `start`, once the parent has set that.
Task<> await_opening(AsyncClient& client, Seat& seat, const std::atomic<Nanos>& start);

struct GatewaySeat {
  Log<Ticket> tickets;
  Log<LedgerLine> ledger;
  Log<Operation> operations;
  Seat seat;
  std::atomic<bool> filled = false;
  uint64_t next_serial = 0;
  Nanos operations_full_at = kNever;
  UpdateTally tally;
};

struct CheckerSeat {
  Log<Walk> walks;
  Log<OrderId> changes;
  Seat seat;
  WalkTally tally;
};

// How much a gateway will record, and so how much memory it touches beforehand.
struct Forecast {
  size_t tickets = 0;
  size_t ledger_lines = 0;
  size_t operations = 0;
};

class Stage {
 public:
  Stage(const Workload& workload, Part part);

  const Market& market() const { return market_; }
  const Workload& workload() const { return market_.workload(); }
  Part part() const { return part_; }
  Arena& arena() { return arena_; }

  std::span<List> lanes(BookId book) const {
    return lists_.subspan(market_.first_list(book), market_.lanes(book));
  }
  List& list(uint32_t number) const { return lists_[number]; }
  List list_of(const Order& order) const { return lane_for(lanes(order.book), order.key); }
  // Whether this book's full history is kept.
  bool is_sampled(BookId book) const { return sampled_[book]; }
  const Forecast& forecast() const { return forecast_; }
  // Far more than the lists can come to hold.
  size_t most_orders() const { return most_orders_; }

  const std::vector<GatewaySeat*>& gateways() const { return gateways_; }
  const std::vector<CheckerSeat*>& checkers() const { return checkers_; }

  const Seating& seating() const { return seating_; }
  void adopt(Seating seating) { seating_ = std::move(seating); }

  void open_at(Nanos start) { start_ = start; }
  // Requires: it has been opened.
  Schedule schedule() const;
  Schedule await_opening(AsyncClient& client, Seat& seat) const;

 private:
  double choose_sample();
  void seat_gateways(double sampled_share);
  void seat_checkers();

  Market market_;
  Part part_;
  Arena arena_;
  std::atomic<Nanos>& start_;
  std::span<List> lists_;
  std::vector<bool> sampled_;
  Seating seating_;
  Forecast forecast_;
  size_t most_orders_ = 0;
  std::vector<GatewaySeat*> gateways_;
  std::vector<CheckerSeat*> checkers_;
};

}  // namespace farlist::floor
