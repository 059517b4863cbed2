#pragma once

#include <queue>

#include "floor/workers/recording_client.h"

namespace farlist::floor {

// The body of a gateway process. It inserts its share of the resting orders (unless this is a
// restart), waits for the start, and trades until the measured seconds are over.
Answer<void> run_gateway(const SharedState& shared, GatewayState& state, UpdateCalls& calls);

// The steps of that, which the wind tunnel takes in a loop of its own.
class Gateway {
 public:
  Gateway(const SharedState& shared, GatewayState& state, UpdateCalls& calls);

  Task<Answer<void>> load_books(uint32_t most_in_flight);
  // Looks up one key in each book that this gateway is likely to trade, as a real gateway would
  // before the opening.
  Task<> warm_caches();
  void prefault_heap() const;

  // Opens, and takes turns and polls the client until trading is over.
  void trade(const Schedule& schedule);
  void open(const Schedule& schedule);
  // Starts the updates that are due. False: the measured seconds are over, and all have ended.
  bool take_turn(Nanos now);

 private:
  // The next update that is to follow an insert: a replace, which has another follow-up, or the
  // cancel.
  struct FollowUp {
    // Puts the earliest on top of a priority queue.
    bool operator<(const FollowUp& other) const { return due > other.due; }

    Nanos due = 0;
    OrderId order = 0;
    RecordId record = 0;
    BookId book = 0;
  };

  Task<Result<void>> warm_cache(BookId book);
  Task<Result<void>> insert_resting(Order order);
  void advance_arrival(Nanos previous);
  Nanos next_due(Nanos now) const;
  bool is_full();
  void start_due_updates(Nanos now);
  Task<> insert(Nanos due, Nanos now);
  void schedule(const FollowUp& follow_up);
  Task<> cancel(FollowUp follow_up, Nanos due, Nanos now);
  Task<> replace(FollowUp follow_up, Nanos due, Nanos now);
  std::optional<RecordId> find_own(const FollowUp& follow_up, Victim victim);
  void count(Update kind, Nanos due, const PendingUpdate& update);

  const SharedState& shared_;
  GatewayState& state_;
  AsyncClient& client_;
  RecordingClient recorder_;
  OrderFlow flow_;
  uint32_t in_flight_;
  size_t most_open_;
  bool has_been_full_ = false;
  std::priority_queue<FollowUp> follow_ups_;
  StatsMeter meter_;
  Schedule schedule_;
  Nanos next_insert_ = kNever;
  Nanos next_follow_up_ = kNever;  // Saves the loop a cache miss on the top of `follow_ups_`.
  uint32_t open_ = 0;
};

}  // namespace farlist::floor
