// Dropping and clearing lists: rules X1 to X6.
#include "sim/story.h"

namespace farlist::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Shape kIndexed{.slots_per_home = 64, .pages_per_home = 4, .fans_per_home = 2};

// The history knows neither of drops nor of ids that pass on, so these stories go past it.
class Drop : public testing::Test {
 protected:
  AsyncClient& of(Caller& client) { return client.process().client(); }
  template <typename T>
  std::string_view ask(Caller& client, Task<Result<T>> call) {
    return answer(story_.run(client, std::move(call)));
  }
  List make(Caller& client, std::string_view name, int64_t entries) {
    const List list = story_.run(client, of(client).create(name)).value();
    fill(client, list, entries);
    return list;
  }
  // With the prices from 1 on, and the accounts 1 and 0 in turn.
  void fill(Caller& client, List list, int64_t entries) {
    for (int64_t price = 1; price <= entries; ++price) {
      const Entry entry{at(price), 1, static_cast<uint32_t>(price % 2)};
      ASSERT_EQ(ask(client, of(client).insert_entry(list, entry)), "ok");
    }
    story_.run(client, of(client).settle());
  }
  uint64_t count(List list) {
    Caller& client = story_.new_puppet();
    return story_.run(client, of(client).count(list)).value();
  }
  // Of all kinds.
  size_t held_blocks() {
    World& world = story_.world();
    const Geometry& geometry = world.geometry();
    size_t held = 0;
    for (HomeId home = 0; home < world.homes(); ++home) {
      const std::span<const uint64_t> words = world.words(world.route(home).at.primary);
      for (const BlockRange& range : {geometry.slots(), geometry.pages(), geometry.fans()}) {
        for (uint32_t i = range.first; i < range.end; ++i) {
          const size_t first = i * range.stride / kWordBytes;
          const bool is_of_catalogue = is_catalogue(Owner(words[first]).list());
          const bool counts = range.stride == Geometry::kSlotBytes || !is_of_catalogue;
          held += counts && Claim(words[first + Slot::kClaimWord]).held() ? 1 : 0;
        }
      }
    }
    return held;
  }
  // Makes lists until one has the id of `dropped`, and drops the others.
  List make_heir(Caller& client, List dropped) {
    for (int i = 0; i < 20'000; ++i) {
      const std::string name = fmt::format("heir{}", i);
      const Result<List> list = story_.run(client, of(client).create(name));
      if (!list) continue;
      if (list->id == dropped.id) return *list;
      EXPECT_EQ(ask(client, of(client).drop(name)), "ok");
    }
    throw std::runtime_error("the id did not pass on");
  }
  Cue owner_write_of(List list) {
    return [head = slot_word(head_of(list), 0)](const Access& access) {
      return access.writes() && access.key.home() == head.home && access.offset() == head.offset;
    };
  }
  void lose_retirements_of_pages(std::optional<Nanos> after);

  Story story_{{}, kIndexed};
  const size_t held_at_first_ = held_blocks();
};

TEST_F(Drop, EveryCallOfEveryClientIsThenToldNoSuchList) {
  Caller& holder = story_.new_client();
  const List list = make(holder, "asks", 150);
  const Handle handle = story_.run(holder, of(holder).insert(list, at(0), 1)).value();
  Caller& dropper = story_.new_client();
  ASSERT_EQ(ask(dropper, of(dropper).drop("asks")), "ok");

  EXPECT_EQ(ask(holder, of(holder).cancel(handle)), "no_such_list");
  EXPECT_EQ(ask(holder, of(holder).insert(list, at(500), 1)), "no_such_list");
  EXPECT_EQ(ask(holder, of(holder).replace(list, at(70), 1, 2)), "no_such_list");
  EXPECT_EQ(ask(holder, of(holder).find(list, at(70))), "no_such_list");
  EXPECT_EQ(ask(holder, of(holder).count(list)), "no_such_list");
  EXPECT_EQ(ask(holder, of(holder).clear(list)), "no_such_list");
  EXPECT_EQ(ask(holder, of(holder).open("asks")), "no_such_list");
  EXPECT_EQ(ask(holder, of(holder).drop("asks")), "no_such_list");
  EXPECT_EQ(count(make(holder, "asks", 0)), 0);
}

// As after leaps, or when the next home's word goes on (E7).
TEST_F(Drop, HeirHasAnotherBirthHoweverFarTheEraHasJumped) {
  const Slot head = story_.on_primary(head_of(make(story_.new_puppet(), "asks", 0)));
  for (const Era jump : {Era{UINT16_MAX}, Era{UINT32_MAX}, (Era{1} << 40) - 256}) {
    Slot heir = head;
    heir.claim = head.claim.taken_in(head.claim.era() + jump);
    EXPECT_NE(heir.headed_list(), head.headed_list());
  }
}

TEST_F(Drop, AllMemoryComesBackWithoutTheSweep) {
  Caller& client = story_.new_puppet();
  Caller& filler = story_.new_client();
  make(filler, "asks", 150);
  filler.process().crash();
  story_.await_tidiness();
  ASSERT_GT(held_blocks(), held_at_first_ + 152);
  ASSERT_EQ(ask(client, of(client).drop("asks")), "ok");
  for (Era era = 0; era < 2 * Sightings::kEras; ++era) {
    story_.pass_eras(1);
    story_.world().timeline().run_for(50 * kMillisecond);
  }
  EXPECT_EQ(held_blocks(), held_at_first_);
}

// X5. Nothing else would tell the sweep of those pages.
void Drop::lose_retirements_of_pages(std::optional<Nanos> after) {
  Caller& filler = story_.new_client();
  const List list = make(filler, "asks", 150);
  filler.process().crash();
  story_.await_tidiness();
  for (Process& process : story_.world().processes()) {
    if (&process != &story_.janitor().process()) process.crash();
  }
  Caller& dropper = story_.new_puppet();
  ASSERT_EQ(ask(dropper, of(dropper).drop("asks")), "ok");
  if (after) story_.world().timeline().run_for(*after);
  const Cue retires_page = [geometry = story_.world().geometry()](const Access& access) {
    return access.is_cas() && geometry.pages().has(access.offset() / Geometry::kPageBytes) &&
           access.offset() % Geometry::kPageBytes == Slot::kClaimWord * kWordBytes;
  };
  const Cue retires_head = [claim =
                                slot_word(head_of(list), Slot::kClaimWord)](const Access& access) {
    return access.is_cas() && access.key.home() == claim.home && access.offset() == claim.offset &&
           !Claim(access.desired).held();
  };
  const auto has_tried = std::make_shared<bool>(false);  // Such a message may be lost too.
  story_.world().meddler = [=, &dropper](Process& process, NodeId, auto message) {
    *has_tried |= any_access(message, retires_head);
    const bool is_lost = &process == &dropper.process() && any_access(message, retires_page);
    return is_lost ? Fate::kLost : Fate::kDelivered;
  };
  for (Era era = 0; era < 2 * Sightings::kEras; ++era) {
    story_.pass_eras(1);
    story_.world().timeline().run_for(50 * kMillisecond);
  }
  story_.world().timeline().run_for(30 * kSecond);
  EXPECT_FALSE(*has_tried);
  EXPECT_TRUE(story_.on_primary(head_of(list)).claim.held());
  dropper.process().crash();
  story_.await_tidiness();
  EXPECT_EQ(held_blocks(), held_at_first_);
}

TEST_F(Drop, HeadOutlastsPagesThatCouldNotBeRetired) { lose_retirements_of_pages(std::nullopt); }

// By then the index has retired what it merged, so no node is suspected before the quarantine
// scans.
TEST_F(Drop, HeadOutlastsPagesThatTheQuarantineCouldNotRetire) {
  lose_retirements_of_pages(kSecond);
}

// X5. A root that reached only one copy leaves such a head too.
TEST_F(Drop, PagesComeBackThoughTheHeadHasNoRoot) {
  Caller& filler = story_.new_client();
  const List list = make(filler, "asks", 150);
  filler.process().crash();
  story_.await_tidiness();
  const Root root(story_.on_primary(head_of(list)).extra);
  ASSERT_TRUE(root.page());
  Caller& dropper = story_.new_puppet();
  ASSERT_EQ(ask(dropper, of(dropper).drop("asks")), "ok");
  story_.forge(slot_word(head_of(list), Slot::kRootWord), root.changed_to(Pointer(), 0).word());
  for (Era era = 0; era < 2 * Sightings::kEras; ++era) {
    story_.pass_eras(1);
    story_.world().timeline().run_for(50 * kMillisecond);
  }
  EXPECT_EQ(held_blocks(), held_at_first_);
}

// X6. A client still has hints to store, and its cache leads it to a leaf without a look at the
// head. Each story begins as the quarantine is about to scan the pages.
class LateSplit : public Drop {
 protected:
  void SetUp() override {
    list_ = make(splitter_, "asks", 0);
    for (int64_t price = 1; price <= 150; ++price) {
      const Handle handle =
          story_.run(splitter_, of(splitter_).insert(list_, at(price), 1)).value();
      entries_.push_back(story_.on_primary(slot_of(handle)));
    }
    story_.run(splitter_, engine().settle());
    ASSERT_EQ(ask(dropper_, of(dropper_).drop("asks")), "ok");
    story_.run(dropper_, dropper_.process().engine().settle());
    story_.pause_before(dropper_, [this](const Access& access) {
      return access.reads() && is_at_page_word(access, Slot::kOwnerWord);
    });
    while (dropper_.process().running()) {
      story_.pass_eras(1);
      story_.world().timeline().run_for(50 * kMillisecond);
    }
    ASSERT_EQ(ask(splitter_, of(splitter_).count(story_.list())), "ok");  // It learns the era.
    splits_before_ = stats(splitter_).page_splits;
  }

  Engine& engine() { return splitter_.process().engine(); }
  bool is_at_page_word(const Access& access, uint32_t word) {
    return story_.world().geometry().pages().has(access.offset() / Geometry::kPageBytes) &&
           access.offset() % Geometry::kPageBytes == word * kWordBytes;
  }
  Story::Outcome<farlist::Step<void>> start_to_store_hints() {
    rest_ = entries_;
    const auto store = [this](Attempt attempt) {
      return engine().index().tree().put_all(attempt, rest_);
    };
    Memory& memory = engine().memory();
    return story_.start(splitter_, memory.try_once(Urgency::kNow, memory.homes().era(), store));
  }
  void end_quarantine() {
    dropper_.process().resume();
    story_.world().timeline().run_for(100 * kMillisecond);
  }
  size_t pages_with_linked_bits() {
    World& world = story_.world();
    const BlockRange& range = world.geometry().pages();
    size_t pages = 0;
    for (HomeId home = 0; home < world.homes(); ++home) {
      for (uint32_t i = range.first; i < range.end; ++i) {
        const Page page = world.page(world.route(home).at.mirror, Pointer(home, i, 0));
        pages += page.claim.held() && page.list().id == list_.id && page.owner.linked() &&
                 page.owner.written_under(page.claim);
      }
    }
    return pages;
  }
  // The sweep comes to a page that has its linked bit only by chance.
  void expect_that_the_sweep_frees_all() {
    story_.run(splitter_, engine().settle());
    splitter_.process().crash();
    EXPECT_GT(stats(splitter_).page_splits, splits_before_);
    EXPECT_FALSE(story_.on_primary(head_of(list_)).claim.held());
    EXPECT_EQ(pages_with_linked_bits(), 0);
    story_.await_tidiness();
    EXPECT_EQ(held_blocks(), held_at_first_);
  }

  Caller& splitter_ = story_.new_puppet();
  Caller& dropper_ = story_.new_puppet();
  List list_;
  std::vector<Slot> entries_;
  std::span<const Slot> rest_;
  uint64_t splits_before_ = 0;
};

TEST_F(LateSplit, BehindTheScanLeaksNoPage) {
  story_.pause_before(splitter_, [this](const Access& access) {
    return access.is_cas() && is_at_page_word(access, Slot::kClaimWord);
  });
  const auto stored = start_to_store_hints();
  story_.await_cues();
  end_quarantine();
  splitter_.process().resume();
  std::ignore = story_.finish(stored);
  expect_that_the_sweep_frees_all();
}

// Its pages are too young for the quarantine to tell them from those of the next list with the id.
TEST_F(LateSplit, AheadOfTheScanLeaksNoPage) {
  std::ignore = story_.finish(start_to_store_hints());
  end_quarantine();
  expect_that_the_sweep_frees_all();
}

// It dies before its nth CAS of a link, from the doom to the cancel of the name and beyond.
class DyingDropper : public Drop, public testing::WithParamInterface<int> {};

TEST_P(DyingDropper, LeavesTheListWholeOrOthersFinish) {
  Caller& filler = story_.new_client();
  const List list = make(filler, "asks", 150);
  filler.process().crash();
  Caller& dropper = story_.new_client();
  auto messages = std::make_shared<int>(0);
  story_.crash_before(dropper, [messages, left = GetParam()](const Access& access) {
    return access.is_cas() && (*messages)++ >= left;
  });
  story_.start(dropper, of(dropper).drop("asks"));
  story_.await_cues();
  story_.await_tidiness();

  Caller& client = story_.new_client();
  if (ask(client, of(client).open("asks")) == "ok") {
    EXPECT_LE(GetParam(), 1);
    EXPECT_EQ(count(list), 150);
  } else {
    EXPECT_EQ(held_blocks(), held_at_first_);
  }
}
INSTANTIATE_TEST_SUITE_P(AtCas, DyingDropper, testing::Values(0, 1, 2, 3, 100, 303, 310, 400, 700));

TEST_F(Drop, MarkThatReachedOnlyThePrimaryIsMadeALoser) {
  Caller& dropper = story_.new_puppet();
  const List list = make(dropper, "asks", 0);
  story_.leave_half_done(Story::kPrimary, dropper, of(dropper).drop("asks"));
  ASSERT_TRUE(story_.on_primary(head_of(list)).link.marked());
  story_.reclaim();
  EXPECT_FALSE(story_.on_primary(head_of(list)).link.marked());
  EXPECT_EQ(count(list), 0);
}

TEST_F(Drop, CreateFinishesForADropperThatHasPaused) {
  Caller& client = story_.new_puppet();
  const List list = make(client, "asks", 5);
  Caller& dropper = story_.new_puppet();
  story_.pause_before(dropper, owner_write_of(list));
  const auto dropped = story_.start(dropper, of(dropper).drop("asks"));
  story_.await_cues();
  dropper.process().resume();
  story_.pause_before(dropper, Story::read_of(head_of(list)));
  story_.await_cues();

  const List heir = make(client, "asks", 3);
  dropper.process().resume();
  EXPECT_EQ(answer(story_.finish(dropped)), "ok");
  EXPECT_EQ(story_.run(client, of(client).open("asks")), heir);
  EXPECT_EQ(count(heir), 3);
}

// X2. Its client has the new list's index and inserts in mind, under the same id.
TEST_F(Drop, HolderNeverReachesTheListThatHasItsId) {
  Caller& client = story_.new_client();
  const List dropped = make(client, "asks", 100);
  ASSERT_EQ(ask(client, of(client).drop("asks")), "ok");
  const List heir = make_heir(client, dropped);
  fill(client, heir, 100);
  ASSERT_NE(heir, dropped);

  std::vector<Entry> entries;
  ASSERT_EQ(ask(client, of(client).insert(heir, at(101), 1)), "ok");
  EXPECT_EQ(ask(client, of(client).cancel(dropped, at(101))), "no_such_list");
  EXPECT_EQ(ask(client, of(client).find(dropped, at(70))), "no_such_list");
  EXPECT_EQ(ask(client, of(client).insert(dropped, at(200), 1)), "no_such_list");
  EXPECT_EQ(ask(client, of(client).replace(dropped, at(70), 1, 2)), "no_such_list");
  EXPECT_EQ(ask(client, of(client).range(dropped, 70, 80, entries)), "no_such_list");
  EXPECT_EQ(ask(client, of(client).first(dropped)), "no_such_list");
  EXPECT_EQ(ask(client, of(client).take(dropped, 1000, 1)), "no_such_list");
  EXPECT_EQ(ask(client, of(client).remove(dropped, at(101))), "no_such_list");
  EXPECT_EQ(ask(client, of(client).clear(dropped)), "no_such_list");
  EXPECT_THAT(entries, IsEmpty());
  EXPECT_EQ(count(heir), 101);
}

// X5. The era is all that ends a sighting, whoever frees the head.
TEST_F(Drop, HeadIsHeldForAsLongAsASightingLasts) {
  Caller& client = story_.new_puppet();
  const List list = make(client, "asks", 0);
  const Era sighted_in = story_.janitor().process().engine().memory().homes().era();
  ASSERT_EQ(ask(client, of(client).drop("asks")), "ok");
  client.process().crash();
  Engine& janitor = story_.janitor().process().engine();
  for (int eras = 0; story_.on_primary(head_of(list)).claim.held(); ++eras) {
    ASSERT_LT(eras, 100);
    story_.pass_eras(1);
    story_.run(story_.janitor(), janitor.sweep().pass(0));
    story_.world().timeline().run_for(100 * kMillisecond);
  }
  EXPECT_GT(janitor.eras().safe_era(), sighted_in + Sightings::kEras);
}

// X2. One read of the count renews the sightings of all lists, but only until somebody drops one.
TEST_F(Drop, BusyClientReadsNoHeadUntilAListIsDropped) {
  Caller& client = story_.new_puppet();
  const List list = make(client, "asks", 100);
  // Gives the round trips beyond the two that a find needs.
  const auto stay_busy = [&] {
    constexpr Era kFinds = 3 * Sightings::kEras;
    Cost cost;
    for (Era era = 0; era < kFinds; ++era) {
      story_.pass_eras(1);
      EXPECT_EQ(ask(client, of(client).find(list, at(90), &cost)), "ok");
    }
    return cost.round_trips - 2 * kFinds;
  };
  stay_busy();
  EXPECT_EQ(stay_busy(), 0);

  Caller& dropper = story_.new_puppet();
  make(dropper, "bids", 1);
  ASSERT_EQ(ask(dropper, of(dropper).drop("bids")), "ok");
  story_.world().timeline().run_for(kSecond);
  EXPECT_THAT(stay_busy(), testing::AnyOf(1, 2));
  EXPECT_EQ(stay_busy(), 0);
}

Task<Error> append_until_refused(AsyncClient& client, List list, uint64_t& time) {
  for (;;) {
    const Key key{1000, ++time, 0};
    const Result<Handle> inserted = co_await client.insert(list, key, 1);
    if (!inserted && inserted.error() != Error::kUnavailable) co_return inserted.error();
  }
}

// X3. They race for the list's end, and so lay fans.
TEST_F(Drop, GetsTheBetterOfClientsThatKeepInserting) {
  Caller& dropper = story_.new_client();
  const List list = make(dropper, "asks", 20);
  uint64_t time = 0;
  std::vector<Caller*> clients;
  std::vector<Story::Outcome<Error>> ends;
  for (int i = 0; i < 8; ++i) clients.push_back(&story_.new_client());
  for (Caller* client : clients) {
    ends.push_back(story_.start(*client, append_until_refused(of(*client), list, time)));
  }
  story_.run_until([&] { return time > 100 && audit(story_.world()).fans != 0; });

  EXPECT_EQ(ask(dropper, of(dropper).drop("asks")), "ok");
  for (const auto& end : ends) EXPECT_EQ(code(story_.finish(end)), "no_such_list");
  story_.await_tidiness();
  EXPECT_EQ(held_blocks(), held_at_first_);
}

// X3
TEST_F(Drop, DoomedListTakesNoEntry) {
  Caller& client = story_.new_puppet();
  const List list = make(client, "asks", 100);
  const Slot head = story_.on_primary(head_of(list));
  story_.forge(head.address(), head.owner.as_doomed().word());
  story_.forge(kCountOfDrops, 1);
  Caller& late = story_.new_puppet();
  EXPECT_EQ(ask(late, of(late).find(list, at(90))), "no_such_list");
  EXPECT_EQ(ask(late, of(late).insert(list, at(500), 1)), "no_such_list");
}

TEST_F(Drop, MarkOnThePrimaryAloneIsMadeALoser) {
  Caller& dropper = story_.new_puppet();
  const List list = make(dropper, "asks", 0);
  story_.leave_half_done(Story::kPrimary, dropper, of(dropper).drop("asks"));
  story_.await_tidiness();
  EXPECT_FALSE(story_.on_primary(head_of(list)).link.marked());
  EXPECT_EQ(count(list), 0);
}

TEST_F(Drop, MarkOnTheMirrorAloneEndsTheList) {
  Caller& dropper = story_.new_puppet();
  make(dropper, "asks", 0);
  story_.leave_half_done(Story::kMirror, dropper, of(dropper).drop("asks"));
  story_.await_tidiness();
  EXPECT_EQ(held_blocks(), held_at_first_);
}

Task<> write_a_fan(Attempt attempt, Allocator& fans, List list) {
  const std::optional<Held> block = co_await fans.take_in(attempt, 1, Allocator::Need::kRequired);
  Round round(attempt);
  Fan::write(round, block.value(), list, {at(5), 0}, Pointer());
  co_await round.run();
}

// X4
TEST_F(Drop, FanThatWasNeverLinkedOutlivesItsListOnlyBriefly) {
  Caller& client = story_.new_puppet();
  const List list = make(client, "asks", 0);
  Engine& engine = client.process().engine();
  Allocator fans(engine.memory(), engine.eras(), story_.world().geometry().fans(), 1);
  const auto write_fan = [&](Attempt attempt) { return write_a_fan(attempt, fans, list); };
  const Era era = engine.memory().homes().era();
  ASSERT_TRUE(story_.run(client, engine.memory().try_once(Urgency::kNow, era, write_fan)));
  ASSERT_EQ(ask(client, of(client).drop("asks")), "ok");
  client.process().crash();
  story_.await_tidiness();
  EXPECT_EQ(held_blocks(), held_at_first_);
}

using Clear = Drop;

TEST_F(Clear, TakesOneAccountOrAllAndSaysHowMany) {
  Caller& client = story_.new_client();
  const List list = make(client, "asks", 151);
  const List other = make(client, "bids", 4);
  EXPECT_EQ(story_.run(client, of(client).clear(list, 7)), 0);
  EXPECT_EQ(story_.run(client, of(client).clear(list, 1)), 76);
  std::vector<Entry> entries;
  ASSERT_EQ(ask(client, of(client).range(list, 1, 4, entries)), "ok");
  EXPECT_THAT(entries, ElementsAre(Entry{at(2), 1, 0}, Entry{at(4), 1, 0}));
  EXPECT_EQ(story_.run(client, of(client).clear_all(0)), 75 + 2);
  EXPECT_EQ(story_.run(client, of(client).clear(other)), 2);
  EXPECT_EQ(count(list) + count(other), 0);
  story_.await_tidiness();
}

// The walk has seen account 1's order, and by the time of its cancel the key is account 0's.
TEST_F(Clear, SparesAnotherAccountsOrderWithTheSameKey) {
  Caller& trader = story_.new_client();
  const List list = make(trader, "asks", 0);
  const Handle order = story_.run(trader, of(trader).insert_entry(list, {at(1), 1, 1})).value();
  trader.process().crash();
  Caller& clearer = story_.new_puppet();
  story_.pause_before(clearer, story_.link_on_mirror());
  const auto cleared = story_.start(clearer, of(clearer).clear(list, 1));
  story_.await_cues();

  Caller& rival = story_.new_puppet();
  const std::string_view cancelled = ask(rival, of(rival).cancel(order));
  ASSERT_EQ(ask(rival, of(rival).insert(list, at(1), 2)), "ok");
  clearer.process().resume();
  EXPECT_EQ(story_.finish(cleared), cancelled == "ok" ? 0 : 1);
  EXPECT_EQ(story_.run(rival, of(rival).find(list, at(1))), 2);
}

}  // namespace
}  // namespace farlist::sim
