#include "floor/check/sample.h"

#include <algorithm>

namespace farlist::floor {
namespace {

constexpr uint32_t kMinBooks = 100;
constexpr int kMaxRerankPeriods = 32;

}  // namespace

// The check costs in proportion to the sample's traffic, and a few deep books have most of that.
// So the sample takes deep books sparsely, and makes up its number with shallow ones.
Sample choose_sample(const Market& market) {
  const Workload::Books& books = market.workload().books;
  Sample sample = {.has = std::vector<bool>(market.books())};
  const auto add = [&](BookId book) {
    if (sample.has[book]) return;
    sample.has[book] = true;
    ++sample.books;
    sample.traffic_share += market.share_of_rank(market.instrument_of(book));
  };

  // Ranks 1, 2, 4, 8 and so on, on alternate sides.
  for (uint32_t rank = 1, turn = 0; rank <= books.instruments; rank *= 2, ++turn) {
    add(market.ranked(rank - 1, turn % books.sides, 0));
  }
  // Divides the books into 100 equal ranges, and takes a bid or an ask from the end of each.
  const uint64_t ranges = std::min(kMinBooks, market.books());
  for (uint64_t range = 0; range < ranges; ++range) {
    const uint64_t first = range * market.books() / ranges;
    const uint64_t last = (range + 1) * market.books() / ranges - 1;
    add(static_cast<BookId>(last > first ? last - range % 2 : last));
  }
  // Each book that becomes the busiest later.
  const Nanos period = from_seconds(books.rerank_every_s);
  const Nanos end = from_seconds(market.workload().total_seconds());
  for (int turn = 1; period > 0 && turn * period < end && turn <= kMaxRerankPeriods; ++turn) {
    add(market.ranked(0, 0, turn * period));
  }
  return sample;
}

}  // namespace farlist::floor
