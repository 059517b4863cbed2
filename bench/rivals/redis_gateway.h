#pragma once

#include <deque>
#include <queue>

#include "floor/report/counters.h"
#include "floor/workers/open_orders.h"
#include "redis_link.h"
#include "shards.h"

namespace farlist::bench {

// The floor's gateway for Redis, with the same order flow and the same way of counting.
//
// Each shard has one batch under way: any number of commands and then one WAIT, whose answer
// acknowledges them all. What falls due meanwhile makes up the next batch, so the pipeline is as
// deep as the load makes it, up to the workload's `in_flight`. A fill is a single ZPOPMIN.
class RedisGateway {
 public:
  RedisGateway(const Shards& shards, uint32_t number);

  void load_books();
  void trade(const floor::Schedule& schedule);

  const floor::UpdateCounters& counters() const { return counters_; }
  // The fingerprints of the entries that it has added, less those of the ones that it has removed.
  uint64_t balance() const { return balance_; }

 private:
  struct Update {
    floor::Update kind;
    Nanos due;  // For an insert, until it is acknowledged; then for the cancel that it owes.
    floor::OrderId order;
    floor::RecordId record;
    floor::BookId book;
    floor::Victim victim;
    bool missed = false;
    uint64_t fingerprint = 0;  // Of the entry that it adds or removes.

    bool operator<(const Update& other) const { return due > other.due; }  // Earliest on top.
  };

  struct Pipe {
    explicit Pipe(const std::string& socket) : link(socket) {}

    RedisLink link;
    std::vector<Update> queued;
    std::vector<Update> sent;
    size_t answered = 0;
  };

  Nanos next_due(Nanos now) const;
  void admit(Nanos now);
  void insert(const floor::Order& order, Nanos due);
  void cancel(Update update);
  void exchange(Nanos limit);
  void take_replies(Pipe& pipe);
  void acknowledge(Update update, Nanos now);

  const Shards& shards_;
  const uint32_t in_flight_;
  floor::OrderFlow flow_;
  floor::Arena arena_;
  floor::AppendLog<floor::OrderRecord> records_;
  floor::OpenOrders open_orders_;
  std::deque<Pipe> pipes_;
  std::vector<pollfd> interests_;
  std::priority_queue<Update> scheduled_;
  floor::Schedule schedule_;  // All zero while the books are filled.
  floor::UpdateCounters counters_;
  Nanos next_insert_ = floor::kNever;
  uint64_t serial_ = 0;
  uint32_t open_ = 0;
  uint64_t balance_ = 0;
};

}  // namespace farlist::bench
