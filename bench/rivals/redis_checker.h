#pragma once

#include <deque>

#include "floor/report/counters.h"
#include "redis_link.h"
#include "shards.h"

namespace farlist::bench {

// The floor's checker for Redis. It reads the replicas, which have every acknowledged update. It
// reads a page at a time, so that a long list does not delay a gateway's WAIT.
class RedisChecker {
 public:
  RedisChecker(const Shards& shards, uint32_t number);

  void check(const floor::Schedule& schedule);

  // Walks every list, and adds up the fingerprints of the entries.
  uint64_t sum_up();

  uint64_t entries() const { return entries_; }
  // Entries that were out of order, or garbage.
  uint64_t violations() const { return violations_; }

 private:
  size_t walk(floor::BookId book, const floor::Schedule& schedule, const auto& visit);

  const Shards& shards_;
  const floor::Workload::Checkers& settings_;
  Random random_;
  uint64_t turn_;
  std::deque<RedisLink> links_;
  uint64_t entries_ = 0;
  uint64_t violations_ = 0;
};

}  // namespace farlist::bench
