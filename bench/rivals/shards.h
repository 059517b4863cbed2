// How the floor's books are kept in Redis: a sorted set for each, in one of several servers.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "floor/workload/order_flow.h"

namespace farlist::bench {

struct Shard {
  std::string primary;  // Their sockets, as RedisLink takes them.
  std::string replica;
};

// Assigns the books to shards so that all are equally busy. This uses advance knowledge of the
// traffic, which farlist does not get, and balances better than Redis Cluster's hashing.
class Shards {
 public:
  Shards(const floor::Market& market, std::vector<Shard> shards);

  const floor::Market& market() const { return market_; }
  const std::vector<Shard>& all() const { return shards_; }
  uint32_t shard_of(floor::BookId book) const { return shard_of_[book]; }
  const std::string& name_of(floor::BookId book) const { return names_[book]; }

 private:
  const floor::Market& market_;
  std::vector<Shard> shards_;
  std::vector<uint32_t> shard_of_;
  std::vector<std::string> names_;
};

// A member of a set is a whole entry, in bytes that sort as its key does. Its score is its price
// again, which spares Redis most comparisons of members, and which a walk need not ask for.
class SetMember {
 public:
  static constexpr size_t kBytes = sizeof(Key) + sizeof(Entry::value);

  explicit SetMember(const floor::Order& order);
  static Entry decode(std::string_view bytes);
  // Sums of these tell sets of keys apart, in whatever order they were added up.
  static uint64_t fingerprint(floor::BookId book, const Key& key);

  std::string_view bytes() const { return {reinterpret_cast<const char*>(words_.data()), kBytes}; }

 private:
  std::array<uint64_t, 4> words_;
};

}  // namespace farlist::bench
