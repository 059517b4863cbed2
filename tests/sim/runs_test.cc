// The rules by which a run of marked entries is read and unlinked. headway_test.cc has very long
// ones.
#include "sim/story.h"

namespace farlist::sim {
namespace {

// These calls are too many for the history.
class Runs : public testing::Test {
 protected:
  // Entries with hints, at the even prices.
  void fill(int64_t count) {
    Caller& filler = story_.new_puppet();
    AsyncClient& client = filler.process().client();
    for (int64_t i = 0; i < count; ++i) {
      handles_.push_back(story_.run(filler, client.insert(list_, at(2 * i), 0)).value());
    }
    story_.run(filler, client.settle());
    std::vector<Entry> entries;  // The first few are older than the index.
    story_.run(filler, client.scan(list_, Key::min(), SIZE_MAX, entries));
    story_.run(filler, client.settle());
    timeline_.run_for(kSecond);
  }
  Slot slot(size_t nth) { return story_.on_primary(slot_of(handles_[nth])); }
  void mark(size_t first, size_t end) {
    for (size_t i = first; i < end; ++i) {
      const Link link = slot(i).link;
      story_.forge(link_of(slot(i).self), link.pointing_to(link.target(), Link::kAnonymous).word());
    }
  }
  bool has_hint(size_t nth) {
    const Pointer root = story_.root().page();
    return story_.world().page(story_.placement(root).mirror, root).holds(Cell::of(slot(nth)));
  }
  Task<Result<uint64_t>> find(Caller& caller, int64_t price, Cost* cost = nullptr) {
    return caller.process().client().find(list_, at(price), cost);
  }

  Story story_{{}, {.slots_per_home = 2000, .pages_per_home = 66}};
  Timeline& timeline_ = story_.world().timeline();
  const List list_ = story_.list();
  std::vector<Handle> handles_;
};

TEST_F(Runs, H14_FindUnlinksTheRunThatItHasRead) {
  fill(400);
  mark(50, 350);
  Caller& reader = story_.new_puppet();
  EXPECT_EQ(answer(story_.run(reader, find(reader, 699))), "absent");
  timeline_.run_for(10 * kMillisecond);
  EXPECT_EQ(slot(49).link.target(), slot(350).self);
}

TEST_F(Runs, RoundTripsDoNotGrowWithTheRun) {
  fill(12'000);
  mark(50, 11'950);
  Caller& reader = story_.new_puppet();
  Cost cost;
  EXPECT_EQ(answer(story_.run(reader, find(reader, 23'899, &cost))), "absent");
  EXPECT_LE(cost.round_trips, 32U);
}

TEST_F(Runs, AreReadOnceByACrowdOfSearches) {
  constexpr uint64_t kMarked = 12'000;
  constexpr uint64_t kBytesOfAnEntry = 150;  // On both copies, and with its hint.
  fill(kMarked + 100);
  mark(50, kMarked + 50);
  Caller& reader = story_.new_puppet();
  std::vector<Story::Outcome<Result<uint64_t>>> outcomes;
  for (int64_t i = 0; i < 40; ++i) {
    outcomes.push_back(story_.start(reader, find(reader, 2 * kMarked + 1 - 2 * i)));
  }
  for (const auto& outcome : outcomes) EXPECT_EQ(answer(story_.finish(outcome)), "absent");
  EXPECT_LT(stats(reader).bytes, 4 * kMarked * kBytesOfAnEntry);
}

// As a client leaves them whose messages to one machine were lost in its death.
TEST_F(Runs, H16_MarksThatAreHalfDoneAreFinishedTogether) {
  fill(400);
  for (size_t i = 50; i < 350; ++i) {
    const Slot entry = slot(i);
    const uint64_t marked = entry.link.pointing_to(entry.link.target(), Link::kAnonymous).word();
    const Site mirror = story_.placement(entry.self).mirror;
    story_.world().words(mirror)[link_of(entry.self).offset / kWordBytes] = marked;
  }
  Caller& reader = story_.new_puppet();
  EXPECT_EQ(answer(story_.run(reader, find(reader, 699))), "absent");
  EXPECT_LT(stats(reader).hops, 20U);
}

// Another entry has come between the victim and the predecessor that its inserter remembers.
TEST_F(Runs, HintOutlivesAnUnlinkThatHasLost) {
  fill(20);
  Caller& trader = story_.new_puppet();
  AsyncClient& client = trader.process().client();
  handles_.push_back(story_.run(trader, client.insert(list_, {10, 2, 0}, 0)).value());
  timeline_.run_for(5 * kMillisecond);
  Caller& rival = story_.new_puppet();
  const Handle pred =
      story_.run(rival, rival.process().client().insert(list_, {10, 1, 0}, 0)).value();
  ASSERT_TRUE(has_hint(20));

  ASSERT_TRUE(story_.run(trader, client.cancel(handles_[20])));
  story_.crash_before(trader, Story::read_of(slot_of(pred)));
  story_.await_cues();
  timeline_.run_for(5 * kMillisecond);
  EXPECT_TRUE(has_hint(20));
}

TEST_F(Runs, ManyVictimsInOneRunAreRetiredByOneSearch) {
  constexpr size_t kVictims = 140;
  fill(300);
  mark(10, 290);
  Caller& sweeper = story_.new_puppet();
  story_.run(sweeper, find(sweeper, 0));
  Engine& engine = sweeper.process().engine();
  std::vector<Unlinker::Victim> victims;
  for (size_t i = 11; victims.size() < kVictims; i += 2) {
    victims.push_back({slot(i), engine.memory().homes().era()});
    victims.back().slot.set_link(slot(i).link);
  }
  const uint64_t before = stats(sweeper).round_trips;
  engine.calls().unlinker().take_over(list_, victims);
  story_.run(sweeper, engine.settle());
  EXPECT_LT(stats(sweeper).round_trips - before, kVictims);
  for (size_t i = 11; i < 290; i += 2) EXPECT_FALSE(slot(i).claim.held()) << i;
}

// The search for the highest has not passed those before the entry that parts them.
TEST_F(Runs, OnlyTheVictimsThatASearchHasPassedAreRetiredWithIt) {
  fill(300);
  mark(10, 150);
  mark(151, 290);
  Caller& sweeper = story_.new_puppet();
  story_.run(sweeper, find(sweeper, 0));
  Engine& engine = sweeper.process().engine();
  std::vector<Unlinker::Victim> victims;
  for (size_t i = 11; i < 290; i += 2) {
    victims.push_back({slot(i), engine.memory().homes().era()});
    victims.back().slot.set_link(slot(i).link);
  }
  engine.calls().unlinker().take_over(list_, victims);
  story_.run(sweeper, engine.settle());
  EXPECT_EQ(slot(9).link.target(), slot(150).self);
  EXPECT_EQ(slot(150).link.target(), slot(290).self);
  for (size_t i = 11; i < 290; i += 2) EXPECT_FALSE(slot(i).claim.held()) << i;
}

// At such a price and time all keys have one prefix, which says nothing of where a hint belongs.
TEST_F(Runs, SplitAtManyEntriesDealsTiedHintsByTheirKeys) {
  const auto tied = [](uint64_t id) { return Key{int64_t{1} << 62, uint64_t{1} << 63, id}; };
  Caller& trader = story_.new_puppet();
  Engine& engine = trader.process().engine();
  std::vector<Slot> all;
  for (uint64_t id = 0; id < 400; ++id) {
    const auto handle = story_.run(trader, trader.process().client().insert(list_, tied(id), 0));
    all.push_back(story_.on_primary(slot_of(handle.value())));
  }
  story_.run(trader, engine.settle());
  story_.forge(slot_word(head_of(list_), Slot::kRootWord), Root().word());

  // The last forty get their hints first, and then all the others at once.
  Caller& mender = story_.new_puppet();
  Index& index = mender.process().engine().index();
  story_.run(mender, mender.process().client().first(list_));
  for (const std::span<Slot> some : {std::span(all).last(40), std::span(all).first(360)}) {
    index.restore(mender.process().engine().memory().homes().era(), {some.begin(), some.end()});
    story_.run(mender, mender.process().engine().settle());
  }
  Caller& reader = story_.new_puppet();
  for (uint64_t id = 360; id < 400; ++id) {
    ASSERT_TRUE(story_.run(reader, reader.process().client().find(list_, tied(id))));
  }
  EXPECT_EQ(stats(reader).hops, 0U);
}

}  // namespace
}  // namespace farlist::sim
