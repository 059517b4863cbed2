#include "index/leaf_scan.h"

#include <algorithm>
#include <set>

#include <gmock/gmock.h>

#include "pages.h"

namespace farlist {
namespace {

using testing::ElementsAre;

// One scan, with all that it refers to.
struct Scanned {
  Scanned(const Page& page, const Key& wanted) : key(wanted), leaf{.page = page.self} {
    scan.scan(page);
  }
  // The slots of the hints at the key, below it and second below it. Zero stands for none.
  std::vector<uint32_t> slots() const {
    std::vector<uint32_t> indexes;
    for (const Hint& hint : scan.hints) indexes.push_back(hint.slot().index());
    return indexes;
  }

  Key key;
  Leaf leaf;
  LeafScan scan{kList, key, leaf, 0};
};

TEST(LeafScan, AgreesWithASortedSetOnLeavesOfEverySize) {
  Random random(1);
  std::vector<int64_t> cells;
  std::set<int64_t> prices;
  while (cells.size() < Page::capacity(0)) {
    const auto added = static_cast<int64_t>(1 + random.below(200));
    if (!prices.insert(added).second) continue;
    cells.push_back(added);
    const Page page = leaf_of(cells);
    for (int64_t price = 1; price <= 200; ++price) {
      auto below = prices.lower_bound(price);
      const auto step_down = [&] { return below == prices.begin() ? 0 : *--below; };
      const int64_t nearest = step_down();
      const int64_t second = step_down();
      const auto above = prices.upper_bound(price);

      const Scanned found(page, at(price));
      ASSERT_TRUE(found.scan.covers);
      ASSERT_THAT(found.slots(), ElementsAre(prices.contains(price) ? price : 0, nearest, second));
      ASSERT_EQ(found.scan.next, above == prices.end() ? Pointer() : block(*above));
      ASSERT_EQ(found.leaf.occupied, cells.size());
      ASSERT_GE(found.leaf.vacant, cells.size());
      ASSERT_EQ(found.leaf.has_vacancy(), cells.size() < Page::capacity(0));
    }
  }
}

TEST(LeafScan, RefusesAPageThatIsNotTheKeysLeaf) {
  Page page = leaf_of({15}, at(20));
  set_low(page, at(10));
  EXPECT_TRUE(Scanned(page, at(15)).scan.covers);
  EXPECT_FALSE(Scanned(page, at(10)).scan.covers);
  EXPECT_FALSE(Scanned(page, at(21)).scan.covers);
  page.claim = page.claim.retired_in(2);
  EXPECT_FALSE(Scanned(page, at(15)).scan.covers);
}

TEST(LeafScan, IgnoresHintsThatASplitLeftBehind) {
  Page page = leaf_of({5, 12}, at(20));
  set_low(page, at(10));
  EXPECT_THAT(Scanned(page, at(15)).slots(), ElementsAre(0, 12, 0));
}

TEST(LeafScan, AfterTheLastHintComesTheEntryBeyondTheLeaf) {
  Page page = leaf_of({12, 16}, at(20));
  page.beyond = block(25);
  EXPECT_EQ(Scanned(page, at(14)).scan.next, block(16));
  EXPECT_EQ(Scanned(page, at(18)).scan.next, block(25));
}

TEST(LeafScan, SaysWhenHintsShareAPrefix) {
  Page page = leaf_of({10, 20});
  EXPECT_FALSE(Scanned(page, at(20)).scan.tied);
  page.set(2, Cell::of(Hint{prefix_of(at(20)) | block(21).bits()}));
  EXPECT_TRUE(Scanned(page, at(20)).scan.tied);
  EXPECT_TRUE(Scanned(page, at(30)).scan.tied);
}

}  // namespace
}  // namespace farlist
