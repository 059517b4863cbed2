// Walkers that have to wait for their core (list/walk/walk_backoff.h), and the memory of a walk
// that gets nowhere.
#include <numeric>

#include "sim/story.h"

namespace farlist::sim {
namespace {

constexpr size_t kEntries = 12;

Prices prices() {
  Prices prices(kEntries);
  std::iota(prices.begin(), prices.end(), 1);
  return prices;
}

// The list has no index, so a walk is one batch of a dozen round trips.
class StarvedWalks : public testing::Test {
 protected:
  SharedCore core_;
  Story story_{prices()};
  bool walking_ = true;
  size_t open_ = 0;

  Caller& new_walker() { return story_.new_client({.latency = Story::kLatency, .core = &core_}); }

  Task<> keep_walking(Caller& client, size_t& walks) {
    for (++open_; walking_; ++walks) {
      const Result<std::vector<Entry>> entries = co_await client.walk(story_.list());
      EXPECT_EQ(answer(entries), "ok");
    }
    --open_;
  }
  void run_for(Nanos time) { story_.world().timeline().run_for(time); }
  void stop() {
    walking_ = false;
    story_.run_until([&] { return open_ == 0; });
  }
};

TEST_F(StarvedWalks, FewOfAHundredAreInABatchAtOnceAndAllGetOn) {
  core_.turn = 50 * kMicrosecond;
  std::vector<size_t> walks(100);
  std::vector<Caller*> walkers;
  while (walkers.size() < walks.size()) walkers.push_back(&new_walker());
  for (size_t i = 0; i < walks.size(); ++i) {
    walkers[i]->process().spawn(keep_walking(*walkers[i], walks[i]));
  }
  run_for(kSecond / 2);
  const SharedCore before = core_;
  const size_t walks_before = std::reduce(walks.begin(), walks.end());
  run_for(kSecond);
  const auto turns = static_cast<Nanos>(core_.turns - before.turns);
  EXPECT_LT((core_.waited - before.waited) / turns, 20 * core_.turn);
  // The core is neither left idle nor spent on looks.
  const size_t possible = kSecond / core_.turn / (kEntries + 1);
  EXPECT_GT(std::reduce(walks.begin(), walks.end()) - walks_before, possible / 2);
  EXPECT_GE(std::ranges::min(walks), 3U);
  stop();
}

// Each of its turns comes 3 ms late, whatever it does.
TEST_F(StarvedWalks, WalkerDoesNotKeepGivingWayToWorkThatNeverDoes) {
  constexpr Nanos kTime = 20 * kSecond;
  core_.turn = 3 * kMillisecond;
  Caller& walker = new_walker();
  size_t walks = 0;
  walker.process().spawn(keep_walking(walker, walks));
  run_for(kTime);
  EXPECT_GT(walks, kTime / core_.turn / (kEntries + 1) / 2);
  stop();
}

TEST_F(StarvedWalks, WalkerWithALongDeadlineGivesWayForNoLongerThanAnother) {
  core_.turn = 3 * kMillisecond;
  Caller& walker =
      story_.new_client({.latency = Story::kLatency, .deadline = 86'400 * kSecond, .core = &core_});
  size_t walks = 0;
  walker.process().spawn(keep_walking(walker, walks));
  run_for(20 * kSecond);
  ASSERT_GT(walks, 20 * kSecond / core_.turn / (kEntries + 1) / 2);
  stop();
}

TEST_F(StarvedWalks, FirstNeverWaitsForAFreeCore) {
  core_.turn = 3 * kMillisecond;
  Caller& walker = new_walker();
  story_.walk(walker);
  const Nanos began = story_.world().timeline().now();
  EXPECT_TRUE(story_.run(walker, walker.first(story_.list())));
  EXPECT_LT(story_.world().timeline().now() - began, 20 * core_.turn);
}

// Both see round trips of 8 ms or more, and only the one that knows why can tell the difference.
TEST_F(StarvedWalks, WalkThatOnlyWaitsForItsCoreIsNotEager) {
  core_.turn = 8 * kMillisecond;
  for (const bool is_beside : {false, true}) {
    Caller& walker = story_.new_client(
        {.latency = Story::kLatency, .core = &core_, .is_beside_its_nodes = is_beside});
    for (int i = 0; i < 3; ++i)
      EXPECT_EQ(answer(story_.run(walker, walker.walk(story_.list()))), "ok");
    EXPECT_EQ(walker.process().engine().walker().eager_attempts() == 0, is_beside);
    walker.process().crash();
  }
}

Task<> insert_many(AsyncClient& client, List list, size_t count, std::vector<Pointer>& slots) {
  while (slots.size() < count) {
    const Key key = at(static_cast<int64_t>(slots.size()));
    const Result<Handle> handle = co_await client.insert(list, key, 0);
    slots.push_back(slot_of(handle.value()));
  }
}

constexpr Shape kRoomy{.slots_per_home = 5000, .pages_per_home = 256};

// All of a long list is marked, and none of it unlinked. That is what a slow walk sees of a front
// that is cancelled as fast as it reads. These calls are too many for the history.
void fill_with_marked_entries(Story& story) {
  constexpr size_t kMarked = 7 * BatchSizer::kOnFastLink;
  Caller& founder = story.new_client();
  AsyncClient& client = founder.process().client();
  std::vector<Pointer> slots;
  story.run(founder, insert_many(client, story.list(), kMarked, slots));
  story.run(founder, founder.settle());
  founder.process().crash();
  for (const Pointer slot : slots) {
    const Link link = story.on_primary(slot).link;
    story.forge(link_of(slot), link.pointing_to(link.target(), Link::kAnonymous).word());
  }
}

TEST(WalkMemory, BatchThatFindsNothingToDeliverHoldsABoundedNumberOfCopies) {
  Story story({}, kRoomy);
  fill_with_marked_entries(story);
  Caller& reader = story.new_puppet();
  std::vector<Entry> entries;
  const auto next = story.run(
      reader, reader.process().client().scan(story.list(), Key::min(), SIZE_MAX, entries));
  EXPECT_EQ(answer(next), "ok");
  EXPECT_TRUE(entries.empty());
  const size_t most = reader.process().engine().walker().most_copies();
  EXPECT_GT(most, 4 * BatchSizer::kOnFastLink);
  EXPECT_LT(most, 6 * BatchSizer::kOnFastLink);
}

TEST(WalkMemory, BatchThatDropsItsCopiesKeepsItsPlace) {
  Story story({}, kRoomy);
  fill_with_marked_entries(story);
  Caller& reader = story.new_client({.latency = kMillisecond});
  const Nanos began = story.world().timeline().now();
  std::vector<Entry> entries;
  const auto next = story.run(
      reader, reader.process().client().scan(story.list(), Key::min(), SIZE_MAX, entries));
  EXPECT_EQ(answer(next), "ok");
  EXPECT_TRUE(entries.empty());
  EXPECT_LT(story.world().timeline().now() - began, 500 * kMillisecond);
  EXPECT_LT(stats(reader).round_trips, 64U);  // To search for its place again would make them 80.
}

}  // namespace
}  // namespace farlist::sim
