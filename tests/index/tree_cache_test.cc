#include "index/tree_cache.h"

#include <gmock/gmock.h>

#include "pages.h"

namespace farlist {
namespace {

constexpr size_t kRoomy = 16 << 20;

Root root_at(Pointer page, uint8_t level) { return Root().changed_to(page, level); }

TEST(TreeCache, GuessesNothingOfAnUnknownList) {
  TreeCache cache(kRoomy);
  EXPECT_FALSE(cache.root(kList).page());
  EXPECT_FALSE(cache.guess(kList, 0, at(1)));
}

TEST(TreeCache, KeepsTheRootsOfManyListsApart) {
  TreeCache cache(kRoomy);
  for (uint32_t id = 1; id <= 1000; ++id) cache.remember(List{id}, root_at(block(id), 0));
  for (uint32_t id = 1; id <= 1000; ++id) ASSERT_EQ(cache.guess({id}, 0, at(1)), block(id));
  EXPECT_FALSE(cache.guess(kList, 1, at(1)));
}

TEST(TreeCache, GuessesTheLeafThatCoversAKeyUnderARootOfAnySize) {
  for (uint32_t leaves = 1; leaves <= Page::capacity(1); ++leaves) {
    std::vector<Child> children = {{Key::max(), block(leaves)}};
    for (uint32_t i = 1; i < leaves; ++i) children.push_back({at(i), block(i)});
    TreeCache cache(kRoomy);
    cache.remember(kList, root_at(block(100), 1));
    EXPECT_FALSE(cache.guess(kList, 0, at(1)));
    cache.remember(branch_of(block(100), 1, children));
    for (uint32_t i = 1; i <= leaves; ++i) {
      ASSERT_EQ(cache.guess(kList, 0, {i - 1, 0, 1}), block(i));
      ASSERT_EQ(cache.guess(kList, 0, at(i)), block(i));
    }
  }
}

TEST(TreeCache, TellsLeavesApartWhoseKeysShareAPrefix) {
  const auto key = [](uint64_t id) { return Key{int64_t{1} << 62, uint64_t{1} << 63, id}; };
  TreeCache cache(kRoomy);
  cache.remember(kList, root_at(block(100), 1));
  cache.remember(
      branch_of(block(100), 1, {{key(10), block(1)}, {key(20), block(2)}, {Key::max(), block(3)}}));
  EXPECT_EQ(cache.guess(kList, 0, key(10)), block(1));
  EXPECT_EQ(cache.guess(kList, 0, key(11)), block(2));
  EXPECT_EQ(cache.guess(kList, 0, key(21)), block(3));
}

TEST(TreeCache, GoesDownAsFarAsItKnowsTheBranches) {
  TreeCache cache(kRoomy);
  cache.remember(kList, root_at(block(200), 2));
  cache.remember(branch_of(block(200), 2, {{at(20), block(100)}, {Key::max(), block(101)}}));
  cache.remember(branch_of(block(100), 1, {{at(10), block(1)}, {at(20), block(2)}}, at(20)));
  Key high;
  EXPECT_EQ(cache.guess(kList, 1, at(15), &high), block(100));
  EXPECT_EQ(high, at(20));
  EXPECT_EQ(cache.guess(kList, 0, at(15)), block(2));
  EXPECT_EQ(cache.guess(kList, 1, at(25)), block(101));
  EXPECT_FALSE(cache.guess(kList, 0, at(25)));
}

// The leaf at which a scout ends.
Pointer scouted(const TreeCache& cache, const Key& key) {
  TreeCache::Scout scout;
  bool more = cache.begin(scout, kList, key);
  while (more) more = cache.advance(scout);
  return scout.leaf;
}

TEST(TreeCache, ForgetsTheChildrenThatABranchHasLost) {
  TreeCache cache(kRoomy);
  cache.remember(kList, root_at(block(100), 1));
  std::vector<Child> children;
  for (uint32_t i = 1; i <= Page::capacity(1); ++i) children.push_back({at(i), block(i)});
  for (; !children.empty(); children.pop_back()) {
    cache.remember(branch_of(block(100), 1, children));
    ASSERT_EQ(cache.guess(kList, 0, children.back().high), children.back().page);
    ASSERT_EQ(scouted(cache, children.back().high), children.back().page);
    ASSERT_FALSE(cache.guess(kList, 0, at(children.size() + 1)));
    ASSERT_FALSE(scouted(cache, at(children.size() + 1)));
  }
}

TEST(TreeCache, ScoutComesToTheLeafThatWasGuessed) {
  TreeCache cache(kRoomy);
  EXPECT_FALSE(scouted(cache, at(5)));
  cache.remember(kList, root_at(block(1), 0));
  EXPECT_EQ(scouted(cache, at(5)), block(1));
  cache.remember(kList, root_at(block(200), 2));
  cache.remember(branch_of(block(200), 2, {{at(20), block(100)}, {Key::max(), block(101)}}));
  cache.remember(branch_of(block(100), 1, {{at(10), block(1)}, {at(20), block(2)}}, at(20)));
  for (const int64_t price : {5, 15, 25}) {
    const Pointer guess = cache.guess(kList, 0, at(price));
    EXPECT_EQ(scouted(cache, at(price)), guess);
  }
}

// Other tasks run between a scout's steps.
TEST(TreeCache, ScoutStopsIfTheCacheWasEmptiedMeanwhile) {
  TreeCache cache(16 << 10);
  cache.remember(kList, root_at(block(200), 2));
  cache.remember(branch_of(block(200), 2, {{Key::max(), block(100)}}));
  TreeCache::Scout scout;
  ASSERT_TRUE(cache.begin(scout, kList, at(5)));
  for (uint32_t id = 100; cache.root(kList).page(); ++id) cache.remember(List{id}, Root());
  EXPECT_FALSE(cache.advance(scout));
  EXPECT_FALSE(scout.leaf);
}

TEST(TreeCache, FollowsASplitAndThenTheLossOfTheIndex) {
  TreeCache cache(kRoomy);
  cache.remember(kList, root_at(block(100), 1));
  cache.remember(branch_of(block(100), 1, {{Key::max(), block(2)}}));
  EXPECT_EQ(cache.guess(kList, 0, at(5)), block(2));
  cache.remember(branch_of(block(100), 1, {{Key::max(), block(2)}, {at(10), block(1)}}));
  EXPECT_EQ(cache.guess(kList, 0, at(5)), block(1));
  cache.remember(kList, Root());
  EXPECT_FALSE(cache.guess(kList, 0, at(5)));
}

TEST(TreeCache, ForgetsWhatItHasNoRoomForAndMixesNothingUp) {
  constexpr uint32_t kLists = 10'000;
  TreeCache cache(16 << 10);
  for (uint32_t id = 1; id <= kLists; ++id) cache.remember(List{id}, root_at(block(id), 0));
  uint32_t kept = 0;
  for (uint32_t id = 1; id <= kLists; ++id) {
    const Pointer guess = cache.guess({id}, 0, at(1));
    ASSERT_TRUE(!guess || guess == block(id));
    kept += guess ? 1 : 0;
  }
  EXPECT_GT(kept, 0U);
  EXPECT_LT(kept, kLists / 4);
}

}  // namespace
}  // namespace farlist
