// The facts that all processes of a floor share: which books exist, how deep and how busy each is,
// and which value belongs to an order. All of it is computed from the workload alone.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/random.h"
#include "farlist/types.h"
#include "floor/workload/workload.h"

namespace farlist::floor {

// A book is one side (bids or asks) of one instrument. Books are numbered from the
// deepest, and instrument i has the books from i * sides on.
using BookId = uint32_t;

// An order's ID, high to low: | zero 10 | gateway 14 | serial number 40 |
using OrderId = uint64_t;
constexpr int kSerialBits = 40;
constexpr OrderId order_id(uint32_t gateway, uint64_t serial) {
  return (uint64_t{gateway} << kSerialBits) | serial;
}

// How often an order has been replaced.
using Revision = uint16_t;
constexpr int kRevisionBits = 10;
constexpr Revision kMaxRevision = (1 << kRevisionBits) - 1;

// An order's value is a checksum plus its revision, so that any reader can detect a torn or
// misplaced entry, and the check can detect a stale one.
constexpr uint64_t value_of(BookId book, const Key& key, Revision revision = 0) {
  return mix(mix(key.id + 0x9e3779b97f4a7c15 * (book + 1ULL)) ^
             (key.time + 0xd1b54a32d192ed03 * static_cast<uint64_t>(key.price))) +
         revision;
}

// Nothing if the entry is garbage.
constexpr std::optional<Revision> revision_of(BookId book, const Entry& entry) {
  const uint64_t revision = entry.value - value_of(book, entry.key);
  return revision <= kMaxRevision ? std::optional<Revision>(revision) : std::nullopt;
}

class Market {
 public:
  explicit Market(const Workload& workload);

  const Workload& workload() const { return workload_; }
  uint32_t books() const { return workload_.books.instruments * sides(); }
  uint32_t instrument_of(BookId book) const { return book >> (sides() - 1); }
  bool is_bid(BookId book) const { return (book & (sides() - 1)) == 0; }
  std::string name(BookId book) const;

  uint32_t depth(BookId book) const { return depths_[instrument_of(book)]; }
  uint64_t resting_orders() const { return resting_orders_; }
  // At least one, because a gateway must load the books even if the workload has no gateways.
  uint32_t gateway_processes() const { return std::max(workload_.gateways.count, 1U); }
  // How many of a book's resting orders belong to this gateway.
  uint32_t resting_share(uint32_t gateway, BookId book) const;

  // Draws a book in proportion to its traffic at `elapsed` since trading began.
  BookId draw(Random& random, Nanos elapsed) const;
  // The book that has this rank in traffic (0 is the busiest) at `elapsed`.
  BookId ranked(uint32_t rank, uint32_t side, Nanos elapsed) const;
  double share_of_rank(uint32_t rank) const { return shares_[rank] / sides(); }

 private:
  // One column of Walker's alias table, which makes a draw cost the same for any distribution.
  struct Column {
    uint32_t threshold;
    uint32_t alias;
  };

  uint32_t sides() const { return workload_.books.sides; }
  void build_alias_table();

  Workload workload_;
  std::vector<uint32_t> depths_;
  std::vector<double> shares_;
  std::vector<Column> columns_;
  std::vector<uint32_t> shuffled_;
  uint64_t resting_orders_ = 0;
  Nanos rerank_period_;
};

// The updates a second to reserve memory for: the workload's rate, or an estimate of what its
// gateways can do flat out.
double expected_rate(const Workload& workload);
// What `memory_mib = 0` stands for.
uint32_t enough_memory_mib(const Market& market);

}  // namespace farlist::floor
