// One book as several lists: the merged walk must keep the promises of a plain one.
#include "farlist/lanes.h"

#include "sim/story.h"

namespace farlist::sim {
namespace {

constexpr size_t kLanes = 3;
constexpr Shape kRoomy = {.slots_per_home = 64, .pages_per_home = 4};

Prices evens(int64_t below) {
  Prices prices;
  for (int64_t price = 0; price < below; price += 2) prices.push_back(price);
  return prices;
}

class LanesTest : public ::testing::Test {
 protected:
  LanesTest() {
    for (size_t i = 0; i < kLanes; ++i) {
      lanes_[i] = story_.run(gateway_, gateway_.create(lane_name("book", i, kLanes))).value();
    }
  }

  void insert(const Key& key) {
    ASSERT_TRUE(story_.run(gateway_, gateway_.insert(lane_for(lanes_, key), key, 0)));
  }
  void insert(const Prices& prices) {
    for (const int64_t price : prices) insert(at(price));
  }
  void cancel(int64_t price) {
    ASSERT_TRUE(story_.run(gateway_, gateway_.cancel(lane_for(lanes_, at(price)), at(price))));
  }

  MergedWalk walk(Key from = Key::min()) { return {checker_.process().client(), lanes_, from}; }
  Result<Entry> first() {
    return story_.run(checker_, first_of(checker_.process().client(), lanes_));
  }
  std::string_view advance(MergedWalk& walk, size_t limit) {
    const size_t before = shown_.size();
    const Result<void> outcome = story_.run(checker_, walk.advance(limit, shown_));
    EXPECT_LE(shown_.size() - before, limit);
    return answer(outcome);
  }
  // All the prices shown since the last call.
  Prices finish(MergedWalk walk, size_t limit) {
    while (!walk.at_end() && advance(walk, limit) == "ok") {
    }
    Prices prices;
    for (const Entry& entry : std::exchange(shown_, {})) prices.push_back(entry.key.price);
    return prices;
  }

  Story story_{{}, kRoomy};
  Caller& gateway_ = story_.new_client();
  Caller& checker_ = story_.new_client();
  std::array<List, kLanes> lanes_;
  std::vector<Entry> shown_;
};

TEST(Lanes, NamesAndTheHashNeverChange) {
  EXPECT_EQ(lane_name("ACME", 0, 8), "ACME.1of8");
  EXPECT_EQ(lane_name("ACME", 0, 1), "ACME");
  const std::array<List, 5> lanes = {{{0}, {1}, {2}, {3}, {4}}};
  std::vector<uint32_t> chosen;
  for (uint64_t id = 0; id < 8; ++id) chosen.push_back(lane_for(lanes, {-100, 5000, id}).id);
  EXPECT_THAT(chosen, ::testing::ElementsAre(1, 0, 4, 0, 0, 1, 4, 4));
}

TEST_F(LanesTest, WalkIsWholeAndInOrderWhateverTheBatch) {
  EXPECT_EQ(finish(walk(), 1), Prices());
  insert(evens(60));
  for (const size_t limit : {size_t{1}, size_t{2}, size_t{7}, size_t{30}, SIZE_MAX}) {
    EXPECT_EQ(finish(walk(), limit), evens(60)) << limit;
  }
  EXPECT_EQ(finish(walk(at(55)), 2), (Prices{56, 58}));
}

TEST_F(LanesTest, WalkReachesBothEndsOfTheKeys) {
  for (const Key& key : {Key::max(), at(0), Key::min()}) insert(key);
  EXPECT_EQ(finish(walk(), 1), (Prices{Key::min().price, 0, Key::max().price}));
}

TEST_F(LanesTest, FirstIsTheLeastOfAllLanes) {
  insert(evens(20));
  for (const int64_t price : evens(20)) {
    EXPECT_EQ(first().value().key, at(price));
    cancel(price);
  }
  EXPECT_EQ(answer(first()), "absent");
}

TEST_F(LanesTest, UpdatesBetweenBatchesHideNothingAndKeepTheOrder) {
  insert(evens(40));
  MergedWalk merged = walk();
  for (int64_t odd = 1; odd < 40; odd += 2) {
    ASSERT_EQ(advance(merged, 1), "ok");
    insert(at(40 - odd));
    if (odd > 1) cancel(42 - odd);
  }
  const Prices prices = finish(merged, 1);
  EXPECT_EQ(std::ranges::adjacent_find(prices, std::greater_equal()), prices.end());
  EXPECT_TRUE(std::ranges::includes(prices, evens(40)));
}

TEST_F(LanesTest, UnreadableLaneIsAnErrorAndNothingIsSkipped) {
  insert(evens(20));
  lanes_[1] = List{UINT32_MAX};
  MergedWalk merged = walk();
  EXPECT_EQ(advance(merged, SIZE_MAX), "no_such_list");
  EXPECT_TRUE(shown_.empty());
  EXPECT_FALSE(merged.at_end());
}

}  // namespace
}  // namespace farlist::sim
