// No slot is free, but memory is not full: the slots await reuse. overload_test.cc has a whole
// floor in that state.
#include "sim/story.h"

namespace farlist::sim {
namespace {

constexpr Shape kShape{.machines = 3, .slots_per_home = 1000, .pages_per_home = 0};

Task<> hoard(Engine& engine, size_t most, std::vector<Held>& slots) {
  while (slots.size() < most) {
    Operation operation = engine.memory().begin();
    const Result<Held> slot = co_await engine.slots().take(operation);
    if (!slot) break;
    slots.push_back(*slot);
  }
}

size_t all_slots(Story& story) { return story.world().homes() * kShape.slots_per_home; }

void retire_all_free_slots(Story& story) {
  Caller& puppet = story.new_puppet();
  Engine& engine = puppet.process().engine();
  std::vector<Held> slots;
  story.run(puppet, hoard(engine, SIZE_MAX, slots));
  for (const Held& slot : slots) engine.slots().retire(slot);
  story.run(puppet, engine.settle());
}

TEST(Shortage, CrowdThatAwaitsReuseNeitherSearchesNorSweepsAllMemory) {
  constexpr int kClients = 24;
  Story story({}, kShape);
  retire_all_free_slots(story);
  std::vector<Caller*> clients;
  std::vector<Story::Outcome<Result<Handle>>> inserts;
  for (int i = 0; i < kClients; ++i)
    clients.push_back(&story.new_client({.latency = kMillisecond}));
  for (Caller* client : clients) {
    inserts.push_back(story.start(*client, client->insert(story.list(), at(inserts.size()), 0)));
  }
  for (const auto& insert : inserts) EXPECT_EQ(answer(story.finish(insert)), "ok");

  uint64_t bytes = 0;
  for (const Caller* client : clients) bytes += stats(*client).bytes;
  EXPECT_LT(bytes / kClients,
            all_slots(story) * kWordBytes);  // A search reads three words of each.
}

TEST(Shortage, CancelDoesNotWaitBehindInsertsThatAwaitReuse) {
  Story story({10}, kShape);
  retire_all_free_slots(story);
  Caller& client = story.new_puppet();  // So no era passes.
  client.process().client().limit_begun_calls(16);
  Timeline& timeline = story.world().timeline();
  std::vector<Story::Outcome<Result<Handle>>> inserts;
  for (int price = 100; price < 200; ++price) {
    inserts.push_back(story.start(client, client.insert(story.list(), at(price), 0)));
    if (price == 100) timeline.run_for(50 * kMillisecond);
  }
  timeline.run_for(50 * kMillisecond);

  EXPECT_EQ(story.cancel(client, 10), "ok");
  EXPECT_FALSE(inserts.front()->has_value());
  story.pass_eras(kLag + 1);
  for (const auto& insert : inserts) EXPECT_EQ(answer(story.finish(insert)), "ok");
}

TEST(Shortage, MemoryIsFullIfNoEraPassesToFreeItsSlots) {
  Story story({}, kShape);
  retire_all_free_slots(story);
  EXPECT_EQ(story.insert(story.new_puppet(), 10), "full");
}

// The client's last search of all memory is long past. Since then every slot has been retired, and
// eras do pass, though too slowly for this insert.
TEST(Shortage, MemoryThatWasOnceFullIsNotCalledSoWhileAllOfItAwaitsReuse) {
  Story story({});
  Caller& hoarder = story.new_puppet();
  Engine& engine = hoarder.process().engine();
  std::vector<Held> slots;
  story.run(hoarder, hoard(engine, SIZE_MAX, slots));
  Caller& client = story.new_puppet();
  ASSERT_EQ(story.insert(client, 10), "full");
  for (const Held& slot : slots) engine.slots().retire(slot);
  story.run(hoarder, engine.settle());

  story.pass_eras(1);
  const auto insert = story.start(client, client.insert(story.list(), at(10), 0));
  for (Era era = 1; era < kLag; ++era) {
    story.world().timeline().run_for(engine.memory().deadline() / 3);
    story.pass_eras(1);
  }
  EXPECT_EQ(answer(story.finish(insert)), "unavailable");
}

// Since the client's last search of all memory every slot has come free, but now no node answers.
TEST(Shortage, A1_MemoryThatWasOnceFullIsNotCalledSoWhileItIsOutOfReach) {
  Story story({});
  Caller& hoarder = story.new_puppet();
  Engine& engine = hoarder.process().engine();
  std::vector<Held> slots;
  story.run(hoarder, hoard(engine, SIZE_MAX, slots));
  Caller& client = story.new_client({.latency = Story::kLatency, .deadline = 10 * kMillisecond});
  ASSERT_EQ(story.insert(client, 10), "full");
  story.world().timeline().run_for(kSecond / 20);
  client.process().pause();
  for (const Held& slot : slots) engine.slots().retire(slot);
  story.run(hoarder, engine.settle());
  story.reclaim();

  client.process().mute.set();
  client.process().resume();
  EXPECT_EQ(story.insert(client, 10), "unavailable");
  client.process().mute.reset();
}

// The same, but the nodes answer again when the call has used most of its deadline.
TEST(Shortage, A1_CallThatAsksForASlotLateTakesAFreshLook) {
  Story story({});
  Caller& hoarder = story.new_puppet();
  Engine& engine = hoarder.process().engine();
  std::vector<Held> slots;
  story.run(hoarder, hoard(engine, SIZE_MAX, slots));
  Caller& client = story.new_puppet();
  ASSERT_EQ(story.insert(client, 10), "full");
  story.world().timeline().run_for(kSecond);
  for (const Held& slot : slots) engine.slots().retire(slot);
  story.run(hoarder, engine.settle());
  story.reclaim();

  client.process().mute.set();
  const auto create = story.start(client, client.create("other"));
  story.world().timeline().run_for(engine.memory().deadline() * 3 / 4);
  client.process().mute.reset();
  EXPECT_THAT(answer(story.finish(create)), testing::AnyOf("ok", "unavailable"));
}

// Memory is full, and a client whose deadline is shorter than a search of all of it has heard so.
// Its last search has only just ended.
class FullAfterALongSearch {
 protected:
  static constexpr Nanos kDeadline = 24 * kMillisecond;

  FullAfterALongSearch() {
    story_.run(hoarder_, hoard(hoarder_.process().engine(), SIZE_MAX, slots_));
    story_.pass_eras(kLag + 1);  // Only then can the notes prove that nothing changes (A1).
    story_.run(client_, engine_.memory().homes().reload());
    EXPECT_EQ(first_definite_answer(), "full");
    story_.run_until([this] { return engine_.scheduler().background_tasks() == 0; });
  }

  std::string_view first_definite_answer() {
    std::string_view said = "unavailable";
    for (int i = 0; i < 100 && said == "unavailable"; ++i) said = story_.insert(client_, 10);
    return said;
  }
  // Those of one home, or else all.
  void retire_slots(std::optional<HomeId> home = std::nullopt) {
    Engine& engine = hoarder_.process().engine();
    for (const Held& slot : slots_) {
      if (!home || slot.pointer.home() == home) engine.slots().retire(slot);
    }
    story_.run(hoarder_, engine.slots().flush_retired());
  }
  std::string_view take_slot(Nanos time_left) {
    Operation operation = engine_.memory().begin();
    operation.deadline -= kDeadline - time_left;
    return answer(story_.run(client_, engine_.slots().take(operation)));
  }

  Story story_{{}, {.slots_per_home = 16, .pages_per_home = 0, .regions = 400}};
  Timeline& timeline_ = story_.world().timeline();
  Caller& hoarder_ = story_.new_puppet();
  std::vector<Held> slots_;
  Caller client_{story_.world(),  // A puppet.
                 story_.world().add_process({.latency = kMillisecond, .deadline = kDeadline})};
  Engine& engine_ = client_.process().engine();
};

class LongSearch : public testing::Test, public FullAfterALongSearch {};

TEST_F(LongSearch, A1_NoLongerCountsOnceMemoryIsOutOfReach) {
  client_.process().mute.set();
  EXPECT_EQ(take_slot(kDeadline), "unavailable");
  client_.process().mute.reset();
}

TEST_F(LongSearch, A1_DoesNotServeACallThatAsksLateWithoutAFreshLook) {
  client_.process().mute.set();
  EXPECT_EQ(take_slot(kDeadline / 8), "unavailable");
  client_.process().mute.reset();
}

TEST_F(LongSearch, A1_NoLongerCountsOnceMemoryAwaitsReuse) {
  retire_slots();
  story_.pass_eras(1);
  EXPECT_EQ(take_slot(4 * kDeadline), "unavailable");
}

TEST_F(LongSearch, A1_CountsInLaterErasIfNoHomeHasChanged) {
  story_.pass_eras(1);
  ASSERT_EQ(take_slot(100 * kDeadline), "full");
  story_.run_until([this] { return engine_.scheduler().background_tasks() == 0; });
  story_.pass_eras(kLag + 2);
  EXPECT_EQ(take_slot(kDeadline), "full");
}

// The call is shorter than a search, and no era passes.
TEST_F(LongSearch, A1_NoLongerCountsOnceASlotIsGivenBack) {
  ASSERT_EQ(take_slot(100 * kDeadline), "full");
  Engine& hoarder = hoarder_.process().engine();
  hoarder.slots().retire(slots_.front());
  story_.run(hoarder_, hoarder.slots().flush_retired());
  EXPECT_NE(take_slot(kDeadline), "full") << "the insert ended full";
}

// Both changes note the same era in the same home, and the search lies between them.
TEST_F(LongSearch, A1_NoLongerCountsAfterASecondChangeInTheSameEra) {
  Engine& hoarder = hoarder_.process().engine();
  const auto give_back = [&](const Held& slot) {
    hoarder.slots().retire(slot);
    story_.run(hoarder_, hoarder.slots().flush_retired());
  };
  const Held last = slots_.back();
  const auto is_beside = [&](const Held& slot) {
    return slot.pointer.home() == last.pointer.home();
  };
  Held stale = last;
  stale.claim = last.claim.taken_in(last.claim.era());
  give_back(stale);  // It is noted, and frees nothing.
  ASSERT_EQ(take_slot(100 * kDeadline), "full");
  const Site mirror = story_.placement(last.pointer).mirror;
  uint64_t& note = story_.world().words(mirror)[header::kLastChange / kWordBytes];
  const uint64_t first_note = note;
  give_back(*std::ranges::find_if(slots_, is_beside));
  note = first_note;  // Whatever a note holds, the two may be alike.
  EXPECT_EQ(take_slot(kDeadline), "unavailable");
}

// The retirement waits for its batch, so no home has noted it yet.
TEST_F(LongSearch, A1_NoLongerCountsOnceItsOwnClientGivesASlotBack) {
  ASSERT_EQ(take_slot(100 * kDeadline), "full");
  story_.pass_eras(1);
  engine_.slots().retire(slots_.front());
  EXPECT_EQ(take_slot(kDeadline), "unavailable");
}

// As after an insert that got the slot too late. The search reads the slot while it is still held,
// and ends after the client has written its retirement.
TEST_F(LongSearch, DoesNotCountIfItsClientGaveASlotBackMeanwhile) {
  Engine& hoarder = hoarder_.process().engine();
  hoarder.slots().retire(slots_.front());
  story_.run(hoarder_, hoarder.slots().flush_retired());
  story_.pass_eras(2 * kLag);
  Operation patient(engine_.memory(), INT64_MAX, Urgency::kNow);
  const Result<Held> slot = story_.run(client_, engine_.slots().take(patient));
  ASSERT_TRUE(slot);
  story_.run_until([this] { return engine_.scheduler().background_tasks() == 0; });

  Operation operation = engine_.memory().begin();
  operation.deadline += 5 * kDeadline;
  const auto taken = story_.start(client_, engine_.slots().take(operation));
  timeline_.run_for(2 * kDeadline);
  engine_.slots().retire(*slot);
  EXPECT_EQ(answer(story_.finish(taken)), "unavailable") << "the insert ended full";
}

// Each search is spread over several of its calls, and is too old by the time that it ends.
TEST_F(LongSearch, DISABLED_BlockingClientThatSeldomInsertsIsToldFull) {
  std::string_view said = "unavailable";
  for (int i = 0; i < 20 && said == "unavailable"; ++i) {
    client_.process().pause();
    timeline_.run_for(kSecond);
    client_.process().resume();
    said = story_.insert(client_, 10);
  }
  EXPECT_EQ(said, "full") << "the inserts ended " << said;
}

// The slots of one home come free, which most samples miss, while the client is away for a second.
class FreedHome : public testing::TestWithParam<HomeId>, public FullAfterALongSearch {
 protected:
  void expect_its_slots_to_be_found() {
    client_.process().pause();
    retire_slots(GetParam());
    story_.pass_eras(kLag + 2);
    timeline_.run_for(kSecond);
    client_.process().resume();
    EXPECT_EQ(first_definite_answer(), "ok");
  }
};

TEST_P(FreedHome, A1_OldSearchIsNotRevivedBySamplesThatMissIt) { expect_its_slots_to_be_found(); }

// A blocking client does nothing between its calls, so its search may end long after it began.
TEST_P(FreedHome, A1_SearchThatWasInterruptedIsAsOldAsItsBeginning) {
  story_.insert(client_, 10);
  timeline_.run_for(20 * kMillisecond);
  expect_its_slots_to_be_found();
}

// The client is not away, and eras pass quickly beside its long searches.
TEST_P(FreedHome, A1_SlotsThatComeFreeBehindASearchAreNotCalledFull) {
  retire_slots(GetParam());
  story_.pass_eras(kLag + 2);
  EXPECT_EQ(first_definite_answer(), "ok");
}

INSTANTIATE_TEST_SUITE_P(Homes, FreedHome, testing::Values(20, 70, 120));

Task<> keep_using_up(Engine& engine, const bool& goes_on) {
  while (goes_on) {
    Operation operation = engine.memory().begin();
    const Result<Held> slot = co_await engine.slots().take(operation);
    if (!slot) continue;
    engine.slots().retire(*slot);
    co_await engine.slots().flush_retired();
  }
}

// There is no janitor, and the clients are always short of slots, so they hasten every era that
// they may. One of them must still go on duty.
TEST(Shortage, LeakedSlotsComeBackWhileOthersAwaitReuse) {
  Story story({}, {.machines = 2, .slots_per_home = 8, .pages_per_home = 0});
  Caller& hoarder = story.new_puppet();
  std::vector<Held> leaked;
  story.run(hoarder, hoard(hoarder.process().engine(), 8, leaked));
  hoarder.process().crash();

  bool goes_on = true;
  std::vector<Caller*> clients;
  for (int i = 0; i < 4; ++i) {
    Process& process =
        clients.emplace_back(&story.new_client({.latency = kMillisecond}))->process();
    for (int j = 0; j < 16; ++j) process.spawn(keep_using_up(process.engine(), goes_on));
  }
  Timeline& timeline = story.world().timeline();
  const auto swept = [&] {
    uint64_t slots = 0;
    for (const Caller* client : clients) slots += stats(*client).slots_swept;
    return slots;
  };
  for (int i = 0; i < 100 && swept() < leaked.size(); ++i) timeline.run_for(100 * kMillisecond);
  EXPECT_GE(swept(), leaked.size());
  goes_on = false;
  timeline.run_for(3 * kSecond);
}

TEST(Shortage, U3_DistantClientStillCancels) {
  Story story({10, 20, 30}, {.slots_per_home = 8, .pages_per_home = 0, .standbys = true});
  bool goes_on = true;
  for (int i = 0; i < 4; ++i) {
    Process& near = story.new_client().process();
    for (int j = 0; j < 16; ++j) near.spawn(keep_using_up(near.engine(), goes_on));
  }
  Timeline& timeline = story.world().timeline();
  timeline.run_for(kSecond / 2);

  Caller& far = story.new_client({.latency = 50 * kMillisecond, .deadline = 4 * kSecond});
  far.process().is_steady = true;
  far.process().engine().memory().batcher().rtt().expect(100 * kMillisecond);
  for (const int64_t price : {10, 20, 30}) {
    EXPECT_EQ(answer(story.run(far, far.remove(story.list(), at(price)))), "ok");
  }
  goes_on = false;
  timeline.run_for(3 * kSecond);
}

// Quicker clients get every slot that comes free.
TEST(Shortage, UpdateThatNeedsNoSlotIsAnsweredWhileSlotsAwaitReuse) {
  Story story({10}, {.machines = 2, .slots_per_home = 8, .pages_per_home = 0});
  bool goes_on = true;
  for (int i = 0; i < 8; ++i) {
    Process& process = story.new_client().process();
    for (int j = 0; j < 16; ++j) process.spawn(keep_using_up(process.engine(), goes_on));
  }
  Timeline& timeline = story.world().timeline();
  timeline.run_for(kSecond / 2);

  Caller& slow = story.new_client({.latency = 2 * kMillisecond});
  story.insert(slow, 30);  // From now on it asks for a slot before it searches.
  EXPECT_EQ(story.insert(slow, 10), "exists");
  EXPECT_EQ(answer(story.run(slow, slow.replace(story.list(), at(20), 20, 0))), "absent");
  goes_on = false;
  timeline.run_for(3 * kSecond);
}

}  // namespace
}  // namespace farlist::sim
