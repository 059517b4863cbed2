// Every call ends within about its deadline (D1 to D3). A Caller's calls fail the story if they do
// not, so most of these stories only have to make that hard.
#include <set>

#include "sim/story.h"

namespace farlist::sim {
namespace {

constexpr Shape kRoomy{.slots_per_home = 2000, .pages_per_home = 64, .fans_per_home = 8};
constexpr Nanos kDeadline = 500 * kMillisecond;
const Temperament kSlow{.latency = 2 * kMillisecond, .deadline = kDeadline};

// Adds an entry at the end of the list and cancels the oldest, for ever.
Task<> keep_a_queue(AsyncClient& client, List list, Key (*key_of)(uint64_t)) {
  constexpr uint64_t kLength = 4;
  for (uint64_t i = 0;; ++i) {
    co_await client.insert(list, key_of(i), 0);
    if (i >= kLength) co_await client.cancel(list, key_of(i - kLength));
  }
}

// Every entry that the slow client comes to has been cancelled by then. The queue's calls are not
// in the history, so neither is this one.
void ask_for_the_first_of_a_queue(Key (*key_of)(uint64_t)) {
  Story story({}, kRoomy);
  story.new_client().process().engine().become_janitor();
  Process& fast = story.new_client({.latency = 5 * Story::kLatency}).process();
  Caller& slow = story.new_client({.latency = 4 * kMillisecond, .deadline = kSecond});
  ASSERT_EQ(answer(story.run(slow, slow.first(story.list()))), "absent");
  fast.spawn(keep_a_queue(fast.client(), story.list(), key_of));
  story.world().timeline().run_for(20 * kMillisecond);
  Process& asker = slow.process();
  const Result<Entry> first =
      story.run(slow, asker.deadlines().watch_call("first", asker.client().first(story.list())));
  EXPECT_THAT(answer(first), testing::AnyOf("ok", "unavailable"));
}

TEST(Deadline, D2_FirstEndsBehindAQueueAtOnePrice) {
  ask_for_the_first_of_a_queue([](uint64_t i) { return Key{7, i, 0}; });
}

TEST(Deadline, D2_FirstEndsBehindAQueueOfRisingPrices) {
  ask_for_the_first_of_a_queue([](uint64_t i) { return at(static_cast<int64_t>(i)); });
}

Task<int> work_before_each_call(Process& process, List list, Nanos duration) {
  AsyncClient& client = process.client();
  std::vector<Entry> entries;
  co_await client.sleep(std::chrono::milliseconds(1));  // From here on it runs within turns.
  process.work(duration);
  const bool opened = (co_await client.open("book")).has_value();
  process.work(duration);
  const bool walked = (co_await client.scan(list, Key::min(), SIZE_MAX, entries)).has_value();
  process.work(duration);
  const bool named = (co_await client.names()).has_value();
  co_return int{opened} + int{walked} + int{named};
}

TEST(Deadline, D1_CallIsNotChargedForWhatItsTaskDidBefore) {
  for (const Nanos duration : {80 * kMillisecond, 5 * kSecond}) {
    Story story({1, 2, 3});
    Caller& caller = story.new_client({.latency = Story::kLatency, .deadline = 50 * kMillisecond});
    EXPECT_EQ(story.run(caller, work_before_each_call(caller.process(), story.list(), duration)),
              3);
  }
}

TEST(Deadline, D1_InsertEndsThoughTheSearchOfFullMemoryTakesLonger) {
  Story story({}, {.machines = 2, .slots_per_home = 1, .pages_per_home = 0, .regions = 600});
  Caller& fast = story.new_puppet();
  for (int64_t price = -1; story.insert(fast, price) == "ok";) --price;
  Caller& slow = story.new_client({.latency = 10 * kMillisecond, .deadline = kDeadline});
  EXPECT_EQ(story.insert(slow, INT64_MIN), "unavailable");
  // The search goes on, and later calls have the benefit of it. It is in vain if a stall of the
  // link makes it miss a home.
  std::string_view later = "unavailable";
  for (int i = 0; i < 32 && later == "unavailable"; ++i) later = story.insert(slow, INT64_MIN);
  EXPECT_EQ(later, "full");
}

// A call that has used some of its time before it needs a slot. The refill that it waits for has
// the old stock to retire, and tries that for a whole deadline of its own.
Task<Result<Held>> take_after(Nanos delay, Engine& engine, Held old) {
  Operation operation = engine.memory().begin();
  co_await engine.scheduler().sleep(delay);
  engine.slots().put_back(old);
  engine.slots().drop_stock();
  co_return co_await engine.slots().take(operation);
}

// The waiters for a slot are roused 32 times in a deadline. With a long deadline that is many
// timeouts apart, and this call's deadline falls halfway between two rousings.
TEST(Deadline, D1_WaitForASlotEndsAtTheDeadlineAndNotAtTheNextRousing) {
  constexpr Nanos kLong = 20 * kSecond;
  Story story({10}, {.machines = 2, .pages_per_home = 0});
  Caller& client = story.new_client({.latency = Story::kLatency, .deadline = kLong});
  Process& process = client.process();
  Engine& engine = process.engine();
  Operation operation = engine.memory().begin();
  const Held block = story.run(client, engine.slots().take(operation)).value();
  story.world().set_state(0, Node::kDead);
  story.world().timeline().run_for(3 * kSecond);  // The timeout shrinks, and the rousings end.
  const auto taken = story.run(
      client, process.deadlines().watch_call("take", take_after(kLong / 64, engine, block)));
  EXPECT_EQ(answer(taken), "unavailable");
  story.world().set_state(0, Node::kUp);
}

// The one round trip that reads a home's slots takes longer than a deadline. No call awaits it, and
// if it were given up, the search would begin again for ever.
TEST(Deadline, D1_SearchOfAllMemoryMayOutlastADeadline) {
  Story story({}, {.machines = 2, .slots_per_home = 2000, .pages_per_home = 0});
  Caller& founder = story.new_puppet();
  Engine& hoarder = founder.process().engine();
  for (bool taken = true; taken;) {
    Operation operation = hoarder.memory().begin();
    taken = story.run(founder, hoarder.slots().take(operation)).has_value();
  }
  story.pass_eras(kLag + 1);  // A later call goes by a search only if memory was at rest (A1).
  // In some timings one message takes a whole timeout, and its node counts as silent for a while.
  // The client is a puppet, since a sweep would free the hoard.
  Caller client(story.world(),
                story.world().add_process({.latency = kMillisecond, .deadline = kDeadline}));
  story.run(client, client.process().engine().memory().homes().reload());
  story.world().network().interleave_odds = 16;
  for (int tries = 0; story.insert(client, 10) != "full"; ++tries) ASSERT_LT(tries, 60);
  story.world().network().interleave_odds = 0;
}

// Each time, just before the client's CAS of the link leaves, the link gets another version. That
// is what a rival's insert and cancel behind it would leave. No era passes.
void always_beat(Story& story, Caller& client, Pointer entry) {
  story.world().meddler = [&story, &client, entry](Process& process, NodeId, auto message) {
    if (&process == &client.process() && any_access(message, story.link_on_mirror())) {
      const Link link = story.on_primary(entry).link;
      story.forge(link_of(entry), next_version(next_version(link.word())));
    }
    return Fate::kDelivered;
  };
}

TEST(Deadline, D1_CancelThatLosesEveryRaceEndsAndChangesNothing) {
  Story story({10, 30});
  Caller& slow = story.new_client({.latency = kMillisecond, .deadline = 200 * kMillisecond});
  always_beat(story, slow, story.slot_of(10));
  EXPECT_EQ(story.cancel(slow, 10), "unavailable");
  EXPECT_EQ(story.walk(), (Prices{10, 30}));
}

TEST(Deadline, D1_InsertThatLosesEveryRaceEndsAndChangesNothing) {
  Story story({10, 30});
  Caller& slow = story.new_client({.latency = kMillisecond, .deadline = 200 * kMillisecond});
  always_beat(story, slow, story.slot_of(10));
  EXPECT_EQ(story.insert(slow, 20), "unavailable");
  EXPECT_EQ(story.walk(), (Prices{10, 30}));
}

// The client's connections to a home hold several deadlines' worth of messages. The nodes answer
// one after another, so neither is ever silent.
void clog(Story& story, Caller& client, HomeId home, Nanos time_of_a_byte = 20 * kMicrosecond) {
  story.world().network().time_of_a_byte = time_of_a_byte;
  Memory& memory = client.process().engine().memory();
  const Route route = memory.homes().route(home);
  for (int i = 0; i < 8000; ++i) {
    memory.batcher().post(route.mirror(), kTimeless, Urgency::kNow).read(header::kMinEra);
    memory.batcher().post(route.primary(), kTimeless, Urgency::kNow).read(header::kMinEra);
    memory.batcher().send_due();
  }
}
void await_the_queues(Story& story) {
  story.world().timeline().run_for(20 * kSecond);
  story.world().network().time_of_a_byte = 0;
}

// A search of all memory ends by reading whether the cluster has grown. Here a queue forms behind
// each scan, so that this read too takes several deadlines.
TEST(Deadline, D1_LastReadOfASearchMayWaitInALongQueue) {
  Story story({}, {.machines = 2, .slots_per_home = 60, .pages_per_home = 0});
  Caller& filler = story.new_puppet();
  for (int64_t price = 0; story.insert(filler, price) != "full"; ++price) ASSERT_LT(price, 1000);
  Caller& client = story.new_client({.deadline = 20 * kMillisecond});
  const uint32_t first_slot =
      slot_word(Pointer(0, story.world().geometry().slots().first, 0), 0).offset;
  const Cue scan = [&](const Access& access) {
    return access.reads() && access.offset() >= first_slot;
  };
  story.world().meddler = [&](Process& process, NodeId, auto message) {
    if (&process == &client.process() && any_access(message, scan)) {
      story.world().timeline().after(1, [&] { clog(story, client, 0, kMicrosecond); });
    }
    return Fate::kDelivered;
  };
  Engine& engine = client.process().engine();
  Operation patient = engine.memory().begin();
  patient.deadline += 30 * kSecond;
  EXPECT_EQ(answer(story.run(client, engine.slots().take(patient))), "full");
  story.world().meddler = nullptr;
  await_the_queues(story);
}

// The cancel of an entry that the client has just inserted begins with its CAS.
TEST(Deadline, D1_CasBehindALongQueueIsGivenUp) {
  Story story({10, 30});
  Caller& client = story.new_puppet();
  story.walk(client);  // It learns the era.
  const Handle entry = story.run(client, client.insert(story.list(), at(20), 20)).value();
  clog(story, client, slot_of(entry).home());
  EXPECT_EQ(story.cancel(client, 20), "unknown");
  await_the_queues(story);
  EXPECT_EQ(story.walk(), (Prices{10, 30}));
}

TEST(Deadline, D1_FinishingBehindALongQueueIsGivenUp) {
  Story story({10, 30});
  Caller& inserter = story.new_puppet();
  story.leave_half_done(Story::kMirror, inserter, inserter.insert(story.list(), at(20), 20));
  story.world().timeline().run_for(kMillisecond);
  Caller& client = story.new_puppet();
  story.before(client, Story::read_of(story.slot_of(10)), [&] {
    story.world().timeline().after(1, [&] { clog(story, client, story.slot_of(10).home()); });
    return Fate::kDelivered;
  });
  EXPECT_EQ(answer(story.run(client, client.find(story.list(), at(20)))), "unavailable");
  await_the_queues(story);
}

// As when `create` claims the slot of a head. This one would lose, and so changes nothing.
TEST(Deadline, D1_PlainCasBehindALongQueueIsGivenUp) {
  Story story({10});
  Caller& client = story.new_puppet();
  Memory& memory = client.process().engine().memory();
  clog(story, client, story.slot_of(10).home());
  Operation operation = memory.begin();
  CasRequest request{slot_word(story.slot_of(10), Slot::kClaimWord), 0, 1};
  auto cas = memory.cas_all(Attempt(operation, kTimeless), std::span(&request, 1));
  EXPECT_FALSE(story.run(client, client.process().deadlines().watch_call("CAS", std::move(cas))));
  await_the_queues(story);
}

// One after another, the parts of the catalogue would not fit into a deadline on a slow link.
TEST(Deadline, NamesAreReadSideBySide) {
  Story story({});
  Caller& client = story.new_puppet();
  std::set<uint32_t> parts_read;
  story.world().meddler = [&](Process&, NodeId, auto message) {
    for (Name name; name.part < Name::kParts; ++name.part) {
      const Address root = slot_word(head_of(name.catalogue()), Slot::kRootWord);
      const Cue cue = [root](const Access& access) {
        return access.key.home() == root.home && access.offset() == root.offset;
      };
      if (any_access(message, cue)) parts_read.insert(name.part);
    }
    return Fate::kDelivered;
  };
  const auto names = story.start(client, client.names());
  story.run_until([&] { return !parts_read.empty(); });
  EXPECT_EQ(parts_read.size(), Name::kParts);
  EXPECT_EQ(story.finish(names).value(), std::vector<std::string>{"book"});
}

// Fills the list, and has `client` cancel every second entry at once, by their handles.
void leave_unlinks(Story& story, Caller& client, int64_t entries) {
  Caller& fast = story.new_puppet();
  std::vector<Handle> handles;
  for (int64_t price = entries; price > 0; --price) {
    handles.push_back(story.run(fast, fast.insert(story.list(), at(price), 0)).value());
  }
  story.run(fast, fast.settle());
  story.run(client, client.find(story.list(), at(1)));
  std::vector<Story::Outcome<Result<void>>> cancels;
  for (size_t i = 0; i < handles.size(); i += 2) {
    cancels.push_back(story.start(client, client.cancel(handles[i])));
  }
  for (const auto& cancel : cancels) EXPECT_TRUE(story.finish(cancel));
}

TEST(Deadline, D3_SettleEndsThoughNoMachineAnswers) {
  Story story({}, kRoomy);
  Caller& slow = story.new_client(kSlow);
  leave_unlinks(story, slow, 2);
  for (size_t machine = 0; machine < 3; ++machine) story.world().set_state(machine, Node::kFrozen);
  story.run(slow, slow.settle());
  for (size_t machine = 0; machine < 3; ++machine) story.world().set_state(machine, Node::kUp);
}

Task<> settle_and_say_so(Caller& client, bool& settled) {
  co_await client.settle();
  settled = true;
}

TEST(Deadline, D3_SettleEndsThoughCallsMayTakeForEver) {
  Story story({}, kRoomy);
  Caller& patient = story.new_client({.latency = kSlow.latency, .deadline = 1'000'000 * kSecond});
  leave_unlinks(story, patient, 2);
  for (size_t machine = 0; machine < 3; ++machine) story.world().set_state(machine, Node::kFrozen);
  bool settled = false;
  patient.process().spawn(settle_and_say_so(patient, settled));
  EXPECT_TRUE(story.world().timeline().run_until([&] { return settled; }, 50 * kSecond));
  for (size_t machine = 0; machine < 3; ++machine) story.world().set_state(machine, Node::kUp);
  story.run_until([&] { return settled; });
}

TEST(Deadline, D3_SettleEndsThoughTheListHasNoIndexAndTheSweepDoesTheRest) {
  Story story({}, {.slots_per_home = 64, .pages_per_home = 0});
  Caller& slow = story.new_client(kSlow);
  leave_unlinks(story, slow, 200);
  story.run(slow, slow.settle());
  slow.process().crash();
  EXPECT_TRUE(audit(story.world()).litter);
  story.await_tidiness();
}

}  // namespace
}  // namespace farlist::sim
