// A client's sweeps, and its takes with records. Those of one list would abort each other, so they
// stand in a line. The first makes a leg (leg.h), and if it is a take, the takes behind it share
// that.
//
// I1: An order waits only behind those whose deadlines are no later, so it needs no timer.
// I2: An order is in a leg only if it was made before that leg's walk began.
#pragma once

#include <absl/container/node_hash_map.h>

#include <array>
#include <list>

#include "batch/leg.h"

namespace farlist {

class Matcher {
 public:
  // What one leg has come to for one order. It has a fill unless it is the last.
  struct Share {
    std::vector<Taken> fills;
    std::optional<Taken> self;
    bool is_last = false;
  };

  // One call, through all its legs.
  class Order {
   public:
    Order(List list, const SweepTerms& terms, bool is_a_take)
        : list_(list), demand_{terms, is_a_take}, vigil_(list) {}
    // It must be ended after each leg.
    Vigil& vigil() { return vigil_; }

   private:
    friend class Matcher;

    const List list_;
    Demand demand_;
    bool has_met_full_memory_ = false;
    Tries tries_;
    Vigil vigil_;
    Operation* operation_ = nullptr;  // While it is in the line.
    Signal turn_;
    std::optional<Result<Share>> answer_;
  };

  Matcher(Scheduler& scheduler, Lists& lists) : scheduler_(scheduler), lists_(lists) {}

  // One attempt at the order's next leg, for Memory::retry to repeat. After the last, it must
  // `leave`.
  Task<Result<Share>> attempt(Attempt attempt, Order& order);
  void leave(Order& order);

 private:
  using Line = std::list<Order*>;
  struct LastLeg {
    List list;
    Leg::Memo memo{};
  };

  bool must_wait(Order& order, Operation& operation);
  std::vector<Order*> company_of(Order& order);
  Task<> lead(Attempt attempt, Order& order);
  void answer(Order& order, const Leg& leg, size_t taker, Operation& own,
              std::optional<Lists::Question> in_doubt);
  Task<Result<Share>> take_one(Attempt attempt, Order& order);
  LastLeg& last_leg_in(List list);

  Scheduler& scheduler_;
  Lists& lists_;
  absl::node_hash_map<uint64_t, Line> lines_;  // By their lists' numbers, and then by deadline.
  std::array<LastLeg, 32> last_legs_;          // A cache.
};

}  // namespace farlist
