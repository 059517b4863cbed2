#include "floor/workload/market.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include <fmt/format.h>

#include "floor/workload/draws.h"

namespace farlist::floor {

Market::Market(const Workload& workload)
    : workload_(workload), rerank_period_(from_seconds(workload.books.rerank_every_s)) {
  const Workload::Books& books = workload.books;
  for (uint32_t rank = 1; rank <= books.instruments; ++rank) {
    const double weight = std::pow(rank, -books.zipf);
    const auto depth = static_cast<uint32_t>(std::lround(books.deepest * weight));
    shares_.push_back(weight);
    depths_.push_back(std::max(depth, books.shallowest));
    resting_orders_ += uint64_t{depths_.back()} * books.sides;
  }
  const double total = std::accumulate(shares_.begin(), shares_.end(), 0.0);
  for (double& share : shares_) share /= total;
  build_alias_table();

  Random random(workload.seed);
  shuffled_.resize(books.instruments);
  std::iota(shuffled_.begin(), shuffled_.end(), 0);
  shuffle(shuffled_, random);
}

void Market::build_alias_table() {
  std::vector<double> height;
  std::vector<uint32_t> low;
  std::vector<uint32_t> high;
  for (uint32_t rank = 0; rank < shares_.size(); ++rank) {
    height.push_back(shares_[rank] * static_cast<double>(shares_.size()));
    (height.back() < 1 ? low : high).push_back(rank);
    columns_.push_back({.threshold = 0, .alias = rank});
  }
  while (!low.empty() && !high.empty()) {
    const uint32_t taker = low.back();
    const uint32_t giver = high.back();
    low.pop_back();
    columns_[taker] = {static_cast<uint32_t>(std::max(height[taker], 0.0) * 0x1p32), giver};
    height[giver] -= 1 - height[taker];
    if (height[giver] >= 1) continue;
    high.pop_back();
    low.push_back(giver);
  }
}

std::string Market::name(BookId book) const {
  return fmt::format("floor.{}.{}", instrument_of(book) + 1, is_bid(book) ? "bid" : "ask");
}

uint32_t Market::resting_share(uint32_t gateway, BookId book) const {
  // A different gateway comes first for each book, so that the remainders even out.
  const uint64_t turn = (gateway + mix(book) % gateway_processes()) % gateway_processes();
  return depth(book) / gateway_processes() + (turn < depth(book) % gateway_processes() ? 1 : 0);
}

BookId Market::draw(Random& random, Nanos elapsed) const {
  const auto index = static_cast<uint32_t>(random.below(columns_.size()));
  const uint64_t bits = random.next();
  const Column& column = columns_[index];
  const uint32_t rank = (bits >> 32) < column.threshold ? index : column.alias;
  return ranked(rank, bits & (sides() - 1), elapsed);
}

// With `rerank_every_s`, each period after the first reads one fixed permutation from a new
// starting point. A gateway therefore has nothing to recompute when the period changes.
BookId Market::ranked(uint32_t rank, uint32_t side, Nanos elapsed) const {
  if (rerank_period_ == 0 || elapsed < rerank_period_) return rank * sides() + side;
  const uint64_t start = mix(mix(workload_.seed) + elapsed / rerank_period_) >> 1;
  return shuffled_[(start + rank) % shuffled_.size()] * sides() + side;
}

double expected_rate(const Workload& workload) {
  constexpr double kMaxInAll = 6e6;
  constexpr double kMaxPerGateway = 1e6;
  constexpr double kMaxPerOpenOperation = 1e5;
  const Workload::Gateways& gateways = workload.gateways;
  const double each = std::min(kMaxPerGateway, gateways.in_flight * kMaxPerOpenOperation);
  const double flat_out = std::min(kMaxInAll, gateways.count * each);
  if (gateways.rate == 0) return flat_out;
  const double bursts = std::max(gateways.burst_factor - 1, 0.0) * gateways.burst_ms / 1000;
  return std::min(flat_out, gateways.rate * (1 + bursts));
}

// Aims for little spare memory, so that many clusters fit on one machine.
uint32_t enough_memory_mib(const Market& market) {
  constexpr double kSecondsAwaitingReuse = 1;
  constexpr double kOccupancy = 0.6;
  constexpr double kSlotsPerList = 4;
  constexpr double kSlotsInStock = 128;
  constexpr double kSlotsPerPage = 32;
  // A third of each region is for hints, and an eighth of all regions is a margin for repairs.
  constexpr double kSlotsPerMib = 9400;
  constexpr uint32_t kMinMib = 4;

  const Workload& workload = market.workload();
  const double open_seconds =
      std::min(workload.gateways.cancel_after_ms / 1000, workload.total_seconds());
  // Each insert and each replace takes a slot.
  const double slots_per_second = expected_rate(workload) * (1 + workload.gateways.replaces) / 2;
  const double in_passing = slots_per_second * (kSecondsAwaitingReuse + open_seconds);
  const double at_rest = static_cast<double>(market.resting_orders()) +
                         market.books() * kSlotsPerList +
                         market.gateway_processes() * kSlotsInStock;
  // Very many short lists run out of pages for their hints before they run out of slots.
  const double slots = std::max(at_rest + in_passing, market.books() * kSlotsPerPage);
  const uint32_t nodes = workload.cluster.nodes;
  const uint32_t largest_machine = (nodes + workload.machines() - 1) / workload.machines();
  // Two copies fit without the largest machine, and with it a standby too.
  const double nodes_per_copy = std::min((nodes - largest_machine) / 2.0, nodes / 3.0);
  const auto mib =
      static_cast<uint32_t>(std::ceil(slots / kOccupancy / kSlotsPerMib / nodes_per_copy));
  return std::max(mib, kMinMib);
}

}  // namespace farlist::floor
