// What a walk reads, and how much of it at once. fan_test.cc has walks among stones, and
// slow_link_test.cc those of a busy list.
#include <numeric>

#include "sim/story.h"

namespace farlist::sim {
namespace {

constexpr Shape kIndexed{.slots_per_home = 24, .pages_per_home = 2};
constexpr int64_t kEntries = 24;

// From 1 to `count`.
Prices prices_up_to(int64_t count) {
  Prices prices(count);
  std::iota(prices.begin(), prices.end(), 1);
  return prices;
}

Task<> erasing_hint(Engine& engine, Slot entry) {
  engine.index().remove_all(std::span(&entry, 1));
  co_await engine.settle();
}

void erase_hint(Story& story, int64_t price) {
  Caller& client = story.new_puppet();
  story.run(client, client.find(story.list(), at(1)));  // It learns of the index.
  story.run(client,
            erasing_hint(client.process().engine(), story.on_primary(story.slot_of(price))));
  story.world().timeline().run_for(20 * kMillisecond);
}

// Cancels an entry by a client that crashes before it unlinks it.
void leave_marked(Story& story, int64_t price) {
  Caller& client = story.new_puppet();
  ASSERT_EQ(story.cancel(client, price), "ok");
  client.process().crash();
}

// An insert behind the entry 10 is on the mirror alone. Once a walk has shown it, it must last.
void expect_shown_to_last(Story& story) {
  Caller& client = story.new_puppet();
  story.leave_half_done(Story::kMirror, client, client.insert(story.list(), {10, 1, 0}, 10));
  EXPECT_EQ(story.walk(story.new_puppet()).size(), kEntries + 1);
  story.lose_and_mend(story.placement(story.slot_of(10)).mirror);
  EXPECT_EQ(story.walk().size(), kEntries + 1);
}

TEST(Walks, M1_HintedEntryIsDecidedBeforeItIsFollowed) {
  Story story(prices_up_to(kEntries), kIndexed);
  expect_shown_to_last(story);
}

TEST(Walks, M1_EntryThatWasReadAheadIsDecidedBeforeItIsFollowed) {
  Story story(prices_up_to(kEntries), kIndexed);
  for (const int64_t price : {3, 10}) erase_hint(story, price);
  expect_shown_to_last(story);
}

// The entry 10 has been unlinked and still has its hint. The slot to which it leads has been
// reused.
TEST(Walks, H2_NothingIsReadAheadOfAnEntryThatHasLeftTheList) {
  Story story(prices_up_to(kEntries), kIndexed);
  for (const int64_t price : {8, 9}) erase_hint(story, price);
  leave_marked(story, 10);
  const Pointer next = story.slot_of(11);
  const Pointer gone = Pointer::to_block(next.block(), next.generation() - 1);
  const auto link = [&](int64_t price) { return story.on_primary(story.slot_of(price)).link; };
  story.forge(link_of(story.slot_of(9)), link(9).pointing_to(next).word());
  story.forge(link_of(story.slot_of(10)), link(10).pointing_to(gone, Link::kAnonymous).word());
  EXPECT_EQ(story.walk(story.new_puppet()).size(), kEntries - 1);
}

// Each hole is a marked entry and two others, and none of them has a hint.
TEST(Walks, HolesAreReadSideBySideThroughMarkedEntries) {
  Story story(prices_up_to(kEntries), kIndexed);
  story.walk();  // It gives hints to the entries that are older than the index.
  story.world().timeline().run_for(20 * kMillisecond);
  for (const int64_t price : {3, 8, 13, 18}) {
    leave_marked(story, price);
    for (int64_t i = 0; i < 3; ++i) erase_hint(story, price + i);
  }
  Caller& reader = story.new_puppet();
  EXPECT_EQ(story.walk(reader).size(), kEntries - 4);
  EXPECT_EQ(stats(reader).hops, 3U);
}

Task<bool> walk_into(AsyncClient& client, List list, size_t limit, std::vector<Entry>& out) {
  for (std::optional<Key> from = Key::min(); from;) {
    const Result<std::optional<Key>> next = co_await client.scan(list, *from, limit, out);
    if (!next) co_return false;
    from = *next;
  }
  co_return true;
}

// While a batch waits for memory, the caller's other walks append higher keys to the same vector.
// The batch's attempt may then have grown too old.
TEST(Walks, BatchTakesNoEntryOfASharedVectorForItsOwn) {
  for (const bool expires : {false, true}) {
    for (const size_t limit : {size_t{4}, SIZE_MAX}) {
      Story story(prices_up_to(kEntries));
      Caller& reader = story.new_puppet();
      std::vector<Entry> out;
      story.pause_before(reader, Story::read_of(story.slot_of(3)));
      const auto walk =
          story.start(reader, walk_into(reader.process().client(), story.list(), limit, out));
      story.await_cues();
      constexpr int64_t kOfOthers = 10;
      for (int64_t i = 0; i < kOfOthers; ++i) out.push_back({at(1000 + i), 0});
      if (expires) story.pass_eras(kLag + 1);
      reader.process().resume();

      ASSERT_TRUE(story.finish(walk));
      Prices own;
      for (const Entry& entry : out) {
        if (entry.key.price < 1000) own.push_back(entry.key.price);
      }
      EXPECT_EQ(own, prices_up_to(kEntries)) << "expires: " << expires << ", limit: " << limit;
    }
  }
}

// A walk in short batches, which reads some hints ahead.
class Cursors : public testing::Test {
 protected:
  Cursors() {
    story_.walk();  // It gives hints to the entries that are older than the index.
    story_.world().timeline().run_for(20 * kMillisecond);
  }

  Prices advance(Caller& client, farlist::Cursor& cursor, size_t limit) {
    std::vector<Entry> entries;
    cost_ = {};
    EXPECT_TRUE(
        story_.run(client, client.process().client().advance(cursor, limit, entries, &cost_)));
    Prices prices;
    for (const Entry& entry : entries) prices.push_back(entry.key.price);
    return prices;
  }
  Prices the_rest(farlist::Cursor& cursor) {
    Prices prices;
    while (cursor.from) std::ranges::copy(advance(reader_, cursor, 3), std::back_inserter(prices));
    return prices;
  }
  void insert_behind_2(Caller& client) {
    ASSERT_TRUE(story_.run(client, client.insert(story_.list(), {2, 1, 0}, 0)));
  }

  Story story_{prices_up_to(kEntries), kIndexed};
  Caller& reader_ = story_.new_puppet();
  farlist::Cursor cursor_{story_.list()};
  Cost cost_;
};

TEST_F(Cursors, BatchShowsWhatAnEarlierOneHasRead) {
  EXPECT_EQ(advance(reader_, cursor_, 2), (Prices{1, 2}));
  EXPECT_EQ(advance(reader_, cursor_, 2), (Prices{3, 4}));
  EXPECT_EQ(cost_.round_trips, 0U);
}

TEST_F(Cursors, H12_WalkThatBeginsWhereAnotherStandsReadsAfresh) {
  advance(reader_, cursor_, 2);
  insert_behind_2(reader_);
  farlist::Cursor later{story_.list(), cursor_.from};
  EXPECT_EQ(advance(reader_, later, 2), (Prices{2, 3}));
}

TEST_F(Cursors, H12_OtherClientGoesOnWithoutWhatItHasReadForItsOwnWalk) {
  Caller& other = story_.new_puppet();
  farlist::Cursor earlier{story_.list()};
  advance(other, earlier, 2);
  insert_behind_2(other);
  EXPECT_EQ(advance(reader_, cursor_, 2), (Prices{1, 2}));
  EXPECT_EQ(advance(other, cursor_, 2), (Prices{2, 3}));
}

TEST_F(Cursors, CallerMayMoveIt) {
  advance(reader_, cursor_, 2);
  cursor_.from = at(23);
  EXPECT_EQ(the_rest(cursor_), (Prices{23, 24}));
}

TEST_F(Cursors, BothBoundsAreIncluded) {
  const auto between = [&](Key from, Key to) {
    farlist::Cursor cursor{story_.list(), from, to};
    return the_rest(cursor);
  };
  EXPECT_EQ(between(at(5), at(9)), (Prices{5, 6, 7, 8, 9}));
  EXPECT_EQ(between({5, 0, 1}, {7, 0, 1}), (Prices{6, 7}));
  EXPECT_EQ(between(at(24), at(24)), Prices{24});
  EXPECT_EQ(between(Key::min(), at(0)), Prices{});
  EXPECT_EQ(between(at(9), at(5)), Prices{});
}

// The node at which the first patch stands is cancelled, and its slot is used again.
TEST(Walks, H12_NoPointerOutlivesItsEra) {
  Story story(prices_up_to(6), {.slots_per_home = 8, .pages_per_home = 0});
  Caller& reader = story.new_puppet();
  story.pause_before(reader, Story::read_of(story.slot_of(4)));
  const auto walked = story.start(reader, reader.walk(story.list()));
  story.await_cues();
  Caller& trader = story.new_puppet();
  ASSERT_EQ(story.cancel(trader, 4), "ok");
  story.run(trader, trader.settle());
  story.reclaim();
  const Claim retired = story.on_primary(story.slot_of(4)).claim;
  for (int64_t price = 100; story.on_primary(story.slot_of(4)).claim == retired; ++price) {
    ASSERT_EQ(story.insert(trader, price), "ok");
  }
  reader.process().resume();
  EXPECT_EQ(answer(story.finish(walked)), "ok");
}

}  // namespace
}  // namespace farlist::sim
