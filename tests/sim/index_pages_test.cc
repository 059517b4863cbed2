// However the other lists have used up the index's pages, a list that grows gets some, for as long
// as there are free slots. Memory has 32 slots for each page here, as in a real cluster.
#include <fmt/format.h>

#include "sim/story.h"

namespace farlist::sim {
namespace {

constexpr Shape kShape{.slots_per_home = 16 * 32, .pages_per_home = 16};

// Lists that each grow to `inserted` entries, and then keep the first `kept` of every `period`.
struct Others {
  const char* name;
  int lists;
  int inserted;
  int kept;
  int period = inserted;
};

class IndexPages : public testing::TestWithParam<Others> {
 protected:
  void fill(const Others& others) {
    for (int n = 0; n < others.lists; ++n) {
      const List list = story_.run(client_, client_.create(fmt::format("other{}", n))).value();
      others_.push_back(list);
      for (int price = 0; price < others.inserted; ++price) {
        ASSERT_EQ(answer(story_.run(client_, client_.insert(list, at(price), price))), "ok");
      }
      for (int price = 0; price < others.inserted; ++price) {
        if (price % others.period < others.kept) continue;
        ASSERT_EQ(answer(story_.run(client_, client_.cancel(list, at(price)))), "ok");
      }
    }
  }

  // A search through the whole of a list that has no index makes it ask for one again.
  void search_others() {
    for (const List list : others_) {
      EXPECT_FALSE(story_.run(client_, client_.find(list, at(INT32_MAX))));
    }
  }

  double share_of_pages_in_use() {
    World& world = story_.world();
    const BlockRange& pages = world.geometry().pages();
    double in_use = 0;
    for (HomeId home = 0; home < world.homes(); ++home) {
      for (uint32_t index = pages.first; index < pages.end; ++index) {
        const Page page = world.page(world.route(home).at.primary, Pointer(home, index, 0));
        if (page.claim.held()) ++in_use;
      }
    }
    return in_use / static_cast<double>(world.homes() * pages.size());
  }

  // Fills the story's own list, and returns how many links an insert had to follow on average. That
  // is about 75 without an index.
  double hops_of_an_insert() {
    constexpr int kEntries = 300;
    const uint64_t before = stats(client_).hops;
    for (int i = 0; i < kEntries; ++i) EXPECT_EQ(story_.insert(client_, i * 113 % kEntries), "ok");
    return static_cast<double>(stats(client_).hops - before) / kEntries;
  }

  Story story_{{}, kShape};
  Caller& client_ = story_.new_client();
  std::vector<List> others_;
};

TEST_P(IndexPages, GrowingListGetsThemOnceTheSweepHasRun) {
  story_.new_client().process().engine().become_janitor();
  fill(GetParam());
  for (int round = 0; round < 5; ++round) {
    search_others();
    story_.world().timeline().run_for(5 * kSecond);
  }
  EXPECT_LE(share_of_pages_in_use(), 7.0 / 8);
  EXPECT_LT(hops_of_an_insert(), 3);
}

INSTANTIATE_TEST_SUITE_P(After, IndexPages,
                         testing::Values(Others{"EmptiedLists", 200, 12, 0},
                                         Others{"ListsOfThree", 600, 3, 3},
                                         Others{"ListsOfTwenty", 150, 20, 20},
                                         Others{"ListsThatHaveJustSplit", 60, 50, 50},
                                         Others{"ListsThatHaveShrunk", 150, 60, 16},
                                         Others{"ListsThatHaveShrunkToOneLeaf", 80, 60, 40},
                                         Others{"SparseLeaves", 10, 750, 2, 5},
                                         Others{"HalfFullLeaves", 7, 750, 3, 5}),
                         [](const auto& info) { return info.param.name; });

TEST_F(IndexPages, SmallListsLeaveSomeWithoutWaitingForTheSweep) {
  fill({"", 150, 20, 20});
  EXPECT_LT(hops_of_an_insert(), 3);
}

// Orders join the ends of many prices, which leaves the leaves half full, so the pages run out.
TEST(IndexOfAFullCluster, HasNoLongStretchWithoutAHint) {
  constexpr uint64_t kOrders = 16'000;
  Story story({}, {.slots_per_home = 2100, .pages_per_home = 48});
  story.new_client().process().engine().become_janitor();
  Caller& caller = story.new_client();
  AsyncClient& client = caller.process().client();  // They are too many for the history.
  const List list = story.run(caller, client.create("asks")).value();
  const auto key_of = [](uint64_t order) {
    return Key{static_cast<int64_t>(order % 10), order, 0};
  };
  for (uint64_t order = 0; order < kOrders; ++order) {
    ASSERT_TRUE(story.run(caller, client.insert(list, key_of(order), 1)));
    story.world().timeline().run_for(2 * kMillisecond);
  }
  story.world().timeline().run_for(10 * kSecond);
  uint32_t longest = 0;
  for (uint64_t order = 0; order < kOrders; order += 97) {
    Cost cost;
    ASSERT_TRUE(story.run(caller, client.find(list, key_of(kOrders - 1 - order), &cost)));
    longest = std::max(longest, cost.round_trips);
  }
  // So many round trips of 20 ms fit into a deadline.
  EXPECT_LE(longest, 100U) << "a find followed many links";
}

// No search lasts long enough to collect a batch of hints, so only its waymarks ask for a page.
TEST_F(IndexPages, LongListGetsOneFromSearchesThatRunOutOfTime) {
  constexpr int kEntries = 200;
  for (int price = kEntries; price > 0; --price) ASSERT_EQ(story_.insert(client_, price), "ok");
  story_.run(client_, client_.process().client().settle());
  story_.forge(slot_word(head_of(story_.list()), Slot::kRootWord),
               story_.root().changed_to(Pointer(), 0).word());
  World& world = story_.world();
  const BlockRange& pages = world.geometry().pages();
  for (HomeId home = 0; home < world.homes(); ++home) {  // Each keeps three free pages at most.
    for (uint32_t index = pages.first + 3; index < pages.end; ++index) {
      const Pointer page(home, index, 0);
      const Claim claim = world.page(world.route(home).at.primary, page).claim;
      if (claim.held()) continue;
      story_.forge(Page::word(page, Slot::kClaimWord), claim.taken_in(claim.era()).word());
    }
  }
  story_.pass_eras(kLag + 1);
  client_.process().crash();  // Or its sweep would free them.

  Caller& reader = story_.new_puppet();
  Engine& engine = reader.process().engine();
  const Key last = at(kEntries);
  const auto find = [&](Attempt attempt) {
    return engine.calls().find(attempt, story_.list(), last);
  };
  int tries = 0;
  for (bool found = false; !found; ++tries) {
    ASSERT_LT(tries, 10);
    Operation operation = engine.memory().begin();
    operation.most_round_trips = 60;
    found = story_.run(reader, engine.memory().retry(operation, find)).has_value();
    story_.run(reader, engine.settle());
  }
  EXPECT_GT(tries, 1);
}

}  // namespace
}  // namespace farlist::sim
