#pragma once

#include <deque>

#include "floor/report/tally.h"
#include "redis_link.h"
#include "shards.h"

namespace farlist::bench {

// floor's checker, in front of Redis. It reads the replicas, which have every acknowledged update,
// and a page at a time, so that a long list holds up no WAIT.
class RedisChecker {
 public:
  RedisChecker(const Shards& shards, uint32_t number);

  void check(const floor::Schedule& schedule);

  uint64_t entries() const { return entries_; }
  // Entries that were out of order, or garbage.
  uint64_t violations() const { return violations_; }

 private:
  size_t walk(floor::BookId book, const floor::Schedule& schedule);

  const Shards& shards_;
  const floor::Workload::Checkers& settings_;
  Random random_;
  uint64_t turn_;
  std::deque<RedisLink> links_;
  uint64_t entries_ = 0;
  uint64_t violations_ = 0;
};

}  // namespace farlist::bench
