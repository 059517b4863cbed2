#include "floor/check/sample.h"

#include <gtest/gtest.h>

namespace farlist::floor {
namespace {

Market harlow_with(uint32_t instruments, uint32_t sides = 2) {
  Workload workload = load_workload(WORKLOADS "/harlow.toml", {}).value();
  workload.books.instruments = instruments;
  workload.books.sides = sides;
  return Market(workload);
}

TEST(Sample, HasAHundredBooksOrAllAndTheBusiest) {
  for (const uint32_t sides : {1, 2}) {
    for (uint32_t instruments = 1; instruments < 300; ++instruments) {
      const Sample sample = choose_sample(harlow_with(instruments, sides));
      EXPECT_GE(sample.books, std::min(instruments * sides, 100U));
      EXPECT_TRUE(sample.has[0]);
    }
  }
}

TEST(Sample, HasEveryDepthButLittleOfTheTraffic) {
  const Market market = harlow_with(5000);
  const Sample sample = choose_sample(market);
  uint32_t previous = market.depth(0);
  for (BookId book = 0; book < market.books(); ++book) {
    if (!sample.has[book]) continue;
    EXPECT_GE(2 * market.depth(book), previous);
    previous = market.depth(book);
  }
  EXPECT_EQ(previous, market.workload().books.shallowest);
  EXPECT_LT(sample.traffic_share, 0.125);
}

}  // namespace
}  // namespace farlist::floor
