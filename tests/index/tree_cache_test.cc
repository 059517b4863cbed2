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
