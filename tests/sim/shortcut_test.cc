// Cancels that go by what the client remembers of its insert or its search.
#include <numeric>

#include "sim/story.h"

namespace farlist::sim {
namespace {

uint32_t round_trips_to_cancel(Story& story, Caller& client, int64_t price) {
  const uint64_t before = stats(client).round_trips;
  EXPECT_EQ(story.cancel(client, price), "ok");
  return stats(client).round_trips - before;
}

TEST(Shortcut, YoungEntryIsMarkedWithoutALook) {
  Story story({10, 30});
  Caller& owner = story.new_puppet();
  ASSERT_EQ(story.insert(owner, 20), "ok");
  story.run(owner, owner.process().client().settle());
  EXPECT_EQ(round_trips_to_cancel(story, owner, 20), 1U);
  EXPECT_EQ(story.walk(), (Prices{10, 30}));
}

TEST(Shortcut, LinkThatHasChangedCostsOneRoundTrip) {
  Story story({10, 30});
  Caller& owner = story.new_puppet();
  ASSERT_EQ(story.insert(owner, 20), "ok");
  story.run(owner, owner.process().client().settle());
  ASSERT_EQ(story.insert(story.new_puppet(), 25), "ok");
  EXPECT_EQ(round_trips_to_cancel(story, owner, 20), 2U);
  EXPECT_EQ(story.walk(), (Prices{10, 25, 30}));
}

TEST(Shortcut, EntryThatAnotherReplacedIsFoundByItsKey) {
  Story story({10, 30});
  Caller& owner = story.new_puppet();
  Caller& other = story.new_puppet();
  ASSERT_EQ(story.insert(owner, 20), "ok");
  ASSERT_EQ(answer(story.run(other, other.replace(story.list(), at(20), 20, 21))), "ok");
  EXPECT_EQ(story.cancel(owner, 20), "ok");
  EXPECT_EQ(story.walk(), (Prices{10, 30}));
}

TEST(Shortcut, HandleFromAReplaceSavesTheSearch) {
  Story story({10, 30});
  Caller& owner = story.new_puppet();
  ASSERT_EQ(story.insert(owner, 20), "ok");
  const Result<Replaced> replaced = story.run(owner, owner.replace(story.list(), at(20), 20, 21));
  ASSERT_EQ(answer(replaced), "ok");
  story.run(owner, owner.process().client().settle());
  Caller& other = story.new_puppet();
  ASSERT_TRUE(story.run(other, other.find(story.list(), at(10))));
  ASSERT_TRUE(story.run(other, other.find(story.list(), at(10))));
  story.run(other, other.settle());
  const uint64_t before = stats(other).round_trips;
  EXPECT_EQ(answer(story.run(other, other.cancel(replaced->handle))), "ok");
  EXPECT_EQ(stats(other).round_trips - before, 2U);
  EXPECT_EQ(story.walk(), (Prices{10, 30}));
}

TEST(Shortcut, YoungReplacementIsMarkedWithoutALook) {
  Story story({10, 20, 30});
  Caller& owner = story.new_puppet();
  ASSERT_EQ(story.insert(owner, 25), "ok");
  ASSERT_EQ(answer(story.run(owner, owner.replace(story.list(), at(20), 20, 21))), "ok");
  story.run(owner, owner.settle());
  EXPECT_EQ(round_trips_to_cancel(story, owner, 20), 1U);
  EXPECT_EQ(story.walk(), (Prices{10, 25, 30}));
  story.await_tidiness();
}

TEST(Shortcut, EntryFoundByItsKeyIsUnlinkedWithoutAnotherSearch) {
  constexpr uint64_t kToSearchAndUnlink = 3;
  constexpr uint64_t kToRetire = 3;        // The era is read, and the claim changed on each copy.
  for (const int64_t entries : {3, 30}) {  // Too few for an index, perhaps, and enough.
    Prices prices(entries);
    std::iota(prices.begin(), prices.end(), 1);
    Story story(prices);
    Caller& other = story.new_puppet();
    ASSERT_EQ(story.cancel(other, entries - 1), "ok");
    const uint64_t before = stats(other).round_trips;
    story.run(other, other.process().client().settle());
    EXPECT_LT(stats(other).round_trips - before, kToSearchAndUnlink + kToRetire) << entries;
    std::erase(prices, entries - 1);
    EXPECT_EQ(story.walk(), prices);
  }
}

// H3. The slot's next user leads to the same entry, so its link is the very word remembered.
TEST(Shortcut, RememberedLinkIsChangedOnlyInTheEraOfTheInsert) {
  constexpr int64_t kLast = 1000;
  Story story({10, kLast});
  Caller& owner = story.new_puppet();
  Caller& other = story.new_puppet();
  const Handle handle = *story.run(owner, owner.insert(story.list(), at(20), 20));
  ASSERT_EQ(answer(story.run(other, other.cancel(handle))), "ok");
  story.run(other, other.process().client().settle());

  story.pass_eras(kLag / 2);
  ASSERT_EQ(answer(story.run(owner, owner.find(story.list(), at(10)))), "ok");  // Learns the era.
  story.pass_eras(kLag / 2 + 1);
  int64_t price = 20;
  for (Handle heir; heir.slot != handle.slot;) {
    ++price;
    heir = story.run(other, other.insert(story.list(), at(price), price)).value();
  }

  EXPECT_EQ(story.cancel(owner, 20), "absent");
  EXPECT_THAT(story.walk(), testing::Contains(price));
}

// The owner has heard of nothing since its insert: not of the eras, and not of the restart.
TEST(Shortcut, ClientThatHasBeenIdleLooksBeforeItCancels) {
  for (const Story::Side side : {Story::kMirror, Story::kPrimary}) {
    Story story({10, 30});
    Caller& owner = story.new_puppet();
    const Handle handle = *story.run(owner, owner.insert(story.list(), at(20), 20));
    story.world().timeline().run_for(20 * kMillisecond);
    owner.process().pause();
    const Placement copies = story.placement(slot_of(handle));
    story.lose_and_mend(side == Story::kMirror ? copies.mirror : copies.primary);
    story.pass_eras(kLag + 1);
    story.world().timeline().run_for(kSecond);

    owner.process().resume();
    EXPECT_EQ(story.cancel(owner, 20), "ok");
    EXPECT_EQ(stats(owner).doubts, 0U);
  }
}

// The era that the client remembers is just the minimum era, and that rises between the two halves
// of its CAS.
TEST(Shortcut, ClientThatHasRestedSendsNoCasInItsLastEra) {
  for (const Story::Side late : {Story::kMirror, Story::kPrimary}) {
    Story story({10, 20, 30});
    story.pass_eras(kLag);
    Caller& client = story.new_puppet();
    story.walk(client);
    story.pass_eras(kLag);
    story.pause_before(client,
                       late == Story::kMirror ? story.link_on_mirror() : story.link_on_primary());
    const auto cancelled = story.start(client, client.cancel(story.list(), at(20)));
    story.await_cues();
    story.world().timeline().run_for(kMillisecond);
    story.pass_eras(1);
    client.process().resume();
    EXPECT_EQ(answer(story.finish(cancelled)), "ok");
  }
}

TEST(Shortcut, ReplacerThatHasRestedSendsNoCasInItsLastEra) {
  for (const Story::Side late : {Story::kMirror, Story::kPrimary}) {
    Story story({10, 20, 30});
    story.pass_eras(kLag);
    Caller& client = story.new_puppet();
    story.walk(client);
    story.pass_eras(kLag);
    story.pause_before(client,
                       late == Story::kMirror ? story.link_on_mirror() : story.link_on_primary());
    const auto replaced = story.start(client, client.replace(story.list(), at(20), 20, 21));
    story.await_cues();
    story.world().timeline().run_for(kMillisecond);
    story.pass_eras(1);
    client.process().resume();
    EXPECT_EQ(answer(story.finish(replaced)), "ok");
    EXPECT_EQ(stats(client).doubts, 0U);
  }
}

// The same, but it is the search that has taken so long, and another might take as long again.
TEST(Shortcut, CancelAfterALongSearchSendsNoCasInItsLastEra) {
  for (const Story::Side late : {Story::kMirror, Story::kPrimary}) {
    Story story({10, 20, 30});
    story.pass_eras(kLag);
    Caller& client = story.new_puppet();
    story.walk(client);
    const auto cancelled = story.start(client, client.cancel(story.list(), at(30)));
    for (const int64_t price : {20, 30}) {
      story.pause_before(client, Story::read_of(story.slot_of(price)));
      client.process().resume();
      story.await_cues();
      story.world().timeline().run_for(tuning::kEraStaysFresh);
      story.pass_eras(kLag / 2);
    }
    story.pause_before(client,
                       late == Story::kMirror ? story.link_on_mirror() : story.link_on_primary());
    client.process().resume();
    story.await_cues();
    story.world().timeline().run_for(kMillisecond);
    story.pass_eras(1);
    client.process().resume();
    EXPECT_EQ(answer(story.finish(cancelled)), "ok");
  }
}

// Cancels the entry at `price` by its key, or replaces it. The client pauses when it has the
// answer, with the CAS that would unlink the entry from `pred` on its way out.
void mark_and_pause(Story& story, Caller& client, int64_t price, Pointer pred, bool replaces) {
  const Address link = link_of(pred);
  story.pause_before(client, [link](const Access& access) {
    return access.is_cas() && access.key.home() == link.home && access.offset() == link.offset;
  });
  if (replaces) {
    ASSERT_EQ(answer(story.run(client, client.replace(story.list(), at(price), price, 0))), "ok");
  } else {
    ASSERT_EQ(story.cancel(client, price), "ok");
  }
  story.await_cues();
}

// H3. The predecessor's slot goes to an insert that writes the very same link, and crashes. A CAS
// would win there, and the victim would be retired while the list still leads to it.
TEST(Shortcut, LinkThatASearchHasReadIsChangedOnlyInItsEra) {
  constexpr int64_t kVictim = 1000;
  for (const bool replaces : {false, true}) {
    Story story({kVictim, 10});
    const Pointer pred = story.slot_of(10);
    const Pointer victim = story.slot_of(kVictim);
    const Link remembered = story.on_primary(pred).link;
    Caller& sleeper = story.new_puppet();
    mark_and_pause(story, sleeper, kVictim, pred, replaces);

    Caller& other = story.new_puppet();
    ASSERT_EQ(story.cancel(other, 10), "ok");
    story.run(other, other.process().client().settle());
    story.pass_eras(kLag + 1);
    for (int64_t price = 11; !story.on_primary(pred).claim.held(); ++price) {
      Caller& heir = story.new_puppet();
      story.crash_before(heir, story.link_on_mirror());
      story.start(heir, heir.insert(story.list(), at(price), price));
      story.await_cues();
    }
    ASSERT_EQ(story.on_primary(pred).link, remembered);

    sleeper.process().resume();
    story.run(sleeper, sleeper.process().client().settle());
    EXPECT_EQ(story.on_primary(pred).link, remembered);
    EXPECT_NE(story.on_primary(head_of(story.list())).link.target(), victim);
    EXPECT_EQ(story.walk(), replaces ? Prices{kVictim} : Prices{});
  }
}

// A marked link never changes, though it is the one that led the search to the entry.
TEST(Shortcut, MarkedNeighbourIsNoPredecessor) {
  Story story({10, 20, 30});
  mark_and_pause(story, story.new_puppet(), 20, story.slot_of(10), false);
  Caller& client = story.new_puppet();
  ASSERT_EQ(story.cancel(client, 30), "ok");
  story.run(client, client.process().client().settle());
  EXPECT_EQ(story.on_primary(story.slot_of(10)).link.target(), Pointer());
  EXPECT_EQ(story.walk(), Prices{10});
}

TEST(Shortcut, UnlinkFromTheHeadOutlivesEitherOfItsCopies) {
  for (const bool replaces : {false, true}) {
    for (const auto copy : {&Placement::primary, &Placement::mirror}) {
      Story story({10, 20});
      const Pointer head = head_of(story.list());
      Caller& client = story.new_puppet();
      mark_and_pause(story, client, 10, head, replaces);
      story.lose_and_mend(story.placement(head).*copy);
      client.process().resume();
      story.run(client, client.process().client().settle());
      EXPECT_NE(story.on_primary(head).link.target(), story.slot_of(10));
      story.reclaim();
      EXPECT_EQ(story.walk(), (replaces ? Prices{10, 20} : Prices{20}));
    }
  }
}

}  // namespace
}  // namespace farlist::sim
