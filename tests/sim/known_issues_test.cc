// Stories of docs/known-issues.md. Each sets its scene with assertions, and then has one
// expectation, which fails. CMakeLists.txt says with which words.
#include <numeric>

#include "sim/story.h"
#include "upkeep/balancer.h"

namespace farlist::sim {
namespace {

constexpr Shape kWithStandbys{.pages_per_home = 0, .standbys = true};

Memory& memory(Caller& client) { return client.process().engine().memory(); }

Process& new_janitor(Story& story) {
  Process& janitor = story.new_client().process();
  janitor.engine().become_janitor();
  return janitor;
}

std::string end_of_a_walk(Story& story, Caller& client) {
  return std::string(answer(story.run(client, client.walk(story.list()))));
}

Copy spare_on(World& world, Site site) {
  RegionId region = 0;
  while (!world.node(site).key(region).spare()) ++region;
  return {{site.node, region}, world.node(site).key(region)};
}

// The client is connected, and is then cut off from the directory.
TEST(WithoutTheDirectory, DISABLED_ClientReachesANodeThatHasJustJoined) {
  Story story({10});
  World& world = story.world();
  Caller& client = story.new_puppet();
  client.process().spawn(memory(client).homes().follow_nodes());
  ASSERT_EQ(end_of_a_walk(story, client), "ok");
  client.process().cut_from_directory = true;

  const NodeId node = world.add_node(3).info.id;
  const HomeId home = story.slot_of(10).home();
  Caller& mover = story.new_puppet();
  const Site from = world.record(home).at.primary;
  ASSERT_TRUE(story.run(mover, story.move(mover, home, from, {{node, 0}})));
  ASSERT_EQ(end_of_a_walk(story, mover), "ok");
  const std::string end = end_of_a_walk(story, client);
  EXPECT_EQ(end, "ok") << "the walk ended " << end;
}

TEST(WithoutTheDirectory, DISABLED_HomeWithoutAStandbyServesAfterADeath) {
  Story story({10});
  Caller& client = story.new_puppet();
  const Placement at = story.placement(story.slot_of(10));
  story.world().registry().down = true;
  ASSERT_FALSE(at.standby.exists());
  ASSERT_EQ(end_of_a_walk(story, client), "ok");
  story.kill(at.primary);
  const std::string end = end_of_a_walk(story, client);
  EXPECT_EQ(end, "ok") << "the walk ended " << end;
}

// The directory goes away as the copies begin to stay (B8).
TEST(WithoutTheDirectory, DISABLED_HomeInARenewalServesAfterADeath) {
  Story story({10}, kWithStandbys);
  World& world = story.world();
  const Route record = world.record(story.slot_of(10).home());
  Caller& client = story.new_puppet();
  Caller& janitor = story.new_puppet();
  const auto stays = [](const Access& access) {
    return Story::rekeying_to(FenceKey::kPrimary)(access) &&
           FenceKey(access.desired).stage() == Stage::kStaying;
  };
  story.before(janitor, stays, [&world] {
    world.registry().down = true;
    return Fate::kDelivered;
  });
  const Copy standby = spare_on(world, record.at.standby);
  ASSERT_FALSE(story.run(janitor, memory(janitor).failover().replace_standby(record, standby)));
  ASSERT_TRUE(world.registry().down);
  ASSERT_EQ(end_of_a_walk(story, client), "ok");
  story.kill(record.at.primary);
  const std::string end = end_of_a_walk(story, client);
  EXPECT_EQ(end, "ok") << "the walk ended " << end;
}

// The directory goes away as a move fails the home over. The new pair is full long before the
// death.
TEST(WithoutTheDirectory, DISABLED_HomeInAMoveServesAfterADeath) {
  Story story({10}, kWithStandbys);
  World& world = story.world();
  const Route record = world.record(story.slot_of(10).home());
  Caller& client = story.new_puppet();
  Caller& janitor = story.new_puppet();
  story.before(janitor, Story::rekeying_to(FenceKey::kPrimary), [&world] {
    world.registry().down = true;
    return Fate::kDelivered;
  });
  const Site from = record.at.primary;
  story.start(janitor,
              memory(janitor).failover().move_to_standby(record, from, spare_on(world, from)));
  world.timeline().run_for(kSecond);
  ASSERT_TRUE(world.route(record.home).filling());
  ASSERT_EQ(end_of_a_walk(story, client), "ok");
  story.kill(record.at.mirror);
  const std::string end = end_of_a_walk(story, client);
  EXPECT_EQ(end, "ok") << "the walk ended " << end;
}

// The proposal of the first new home takes a second to reach the directory. Meanwhile its machines
// die, each while `status` shows every mirror.
TEST(NewHome, IsNotBornLost) {
  Story story({10}, {.machines = 4, .pages_per_home = 0, .standbys = true});
  World& world = story.world();
  world.network().deaths_are_heard = false;  // Or the directory would decline it (R12).
  const HomeId home = world.homes();
  const std::array newcomers{&world.add_node(4), &world.add_node(5)};
  Caller& maker = story.new_puppet();
  Balancer balancer(memory(maker));
  story.before(maker, Story::rekeying_to(FenceKey::kReserved), [&world] {
    world.registry().delay = kSecond;
    return Fate::kDelivered;
  });
  const auto growth = story.start(maker, balancer.grow(/*needs_every_node=*/true));
  story.await_cues();
  world.timeline().run_for(kSecond / 2);
  world.registry().delay = 0;
  for (const Node* node : newcomers) {
    ASSERT_TRUE(world.shows_all_mirrored());
    world.set_state(node->machine, Node::kDead);
  }
  story.finish(growth);
  for (const Node* node : newcomers) world.set_state(node->machine, Node::kUp);
  new_janitor(story);
  world.timeline().run_for(10 * kSecond);
  ASSERT_GT(world.homes(), home);
  EXPECT_FALSE(world.anything_lost()) << "a home was born lost";
}

// It takes millions of entries to exceed a home's share, so here the directory refuses any links.
TEST(LastMachine, DISABLED_ServesReadsThoughTheDirectoryHasNoRoomForItsLinks) {
  Story story({10}, {.machines = 2, .pages_per_home = 0});
  Caller& client = story.new_client();
  ASSERT_EQ(end_of_a_walk(story, client), "ok");
  story.world().registry().refuses_transcripts = true;
  story.world().set_state(0, Node::kFrozen);
  new_janitor(story);
  story.world().timeline().run_for(10 * kSecond);  // The machine misses its roll call.
  const std::string end = end_of_a_walk(story, client);
  EXPECT_EQ(end, "ok") << "the walk ended " << end;
}

// One reply that a busy client has read late makes it patient, and leaves its timeout short.
TEST(FillingHome, D1_BlankWordFailsInTime) {
  Story story({10}, kWithStandbys);
  World& world = story.world();
  Caller& client = story.new_puppet();
  for (HomeId home = 0; home < world.homes(); ++home) {
    const Route record = world.record(home);
    ASSERT_TRUE(story.run(client, memory(client).failover().fail_over(record, record.mirror())));
  }
  ASSERT_EQ(story.insert(client, 20), "ok");
  RttEstimator& rtt = memory(client).batcher().rtt() = RttEstimator();
  for (Nanos ahead = 0; ahead < 10 * kSecond; ahead += kSecond / 10) {
    for (int i = 0; i < 100; ++i) rtt.replied(2 * Story::kLatency);
    rtt.age(memory(client).scheduler().now() + ahead);
  }
  rtt.replied(kSecond, 0);
  const Nanos timeout = rtt.timeout();
  ASSERT_GT(rtt.patience(), 10 * timeout);
  const Nanos due = world.timeline().now() + memory(client).deadline();
  EXPECT_NE(story.insert(client, static_cast<int64_t>(kBlank)), "ok");
  EXPECT_LE(world.timeline().now(), due + 4 * timeout);
}

TEST(FillingHome, DISABLED_TakesTheBlankWord) {
  Story story({10}, kWithStandbys);
  World& world = story.world();
  Caller& client = story.new_puppet();
  for (HomeId home = 0; home < world.homes(); ++home) {
    const Route record = world.record(home);
    ASSERT_TRUE(story.run(client, memory(client).failover().fail_over(record, record.mirror())));
  }
  ASSERT_EQ(story.insert(client, 20), "ok");
  const std::string_view end = story.insert(client, static_cast<int64_t>(kBlank));
  EXPECT_EQ(end, "ok") << "the insert ended " << end;
}

// Ahead of a distant walker a stretch is added, once. So the walk would end, as a later one does.
TEST(NewerEntries, DISABLED_WalkGetsPastThemHoweverLongItTakes) {
  Story story({}, {.slots_per_home = 400, .pages_per_home = 0});
  Caller& trader = story.new_puppet();
  const auto add = [&](int64_t first, int64_t last) {
    story.walk(trader);  // It learns the era.
    for (int64_t price = last; price >= first; --price) {
      ASSERT_TRUE(story.run(trader, trader.insert(story.list(), at(price), 0)));
    }
    story.run(trader, trader.process().client().settle());
  };
  Caller& reader = story.new_client({.latency = 15 * kMillisecond});
  std::vector<Entry> entries;
  const auto batch = [&](Key from) {
    return story.run(reader, reader.process().client().scan(story.list(), from, SIZE_MAX, entries));
  };
  const auto finish = [&](Result<std::optional<Key>> from) {
    while (from && *from) from = batch(**from);
    return std::string(answer(from));
  };
  add(1, 100);
  const Result<std::optional<Key>> from = batch(Key::min());
  ASSERT_TRUE(from && *from);
  reader.process().pause();  // Or it would forget the walk.
  story.pass_eras(kLag + 1);
  add(101, 650);
  story.pass_eras(kLag + 1);
  reader.process().resume();
  const std::string end = finish(from);
  ASSERT_EQ(finish(Key::min()), "ok");
  EXPECT_EQ(end, "ok") << "the walk ended " << end;
}

// The same search in two clusters, of which one has no pages. There it takes a round trip for each
// entry, and a deadline has time for about 200.
TEST(WithoutAnIndex, FirstSearchGetsPastALongStretch) {
  Prices prices(300);
  std::iota(prices.rbegin(), prices.rend(), 1);
  const auto find_last = [&](uint32_t pages_per_home) {
    Story story(prices, {.slots_per_home = 200, .pages_per_home = pages_per_home});
    const auto find = [&](Caller& client) {
      return std::string(answer(story.run(client, client.find(story.list(), at(300)))));
    };
    EXPECT_EQ(find(story.new_puppet()), "ok");
    return find(story.new_client({.latency = 5 * kMillisecond}));
  };
  ASSERT_EQ(find_last(8), "ok");
  const std::string end = find_last(0);
  EXPECT_EQ(end, "ok") << "the search ended " << end;
}

// A client forgives its calls a gap in its running only beyond the gap's first 100 ms.
TEST(PausedClient, DISABLED_CallWithAShortDeadlineIsNotChargedForThePause) {
  Story story({10, 20, 30});
  const auto find_across_a_pause = [&](Nanos deadline) {
    Caller& client = story.new_client({.latency = Story::kLatency, .deadline = deadline});
    story.pause_before(client, Story::read_of(story.slot_of(10)));
    const auto found = story.start(client, client.find(story.list(), at(30)));
    story.await_cues();
    story.world().timeline().run_for(kSecond);
    client.process().resume();
    return std::string(answer(story.finish(found)));
  };
  ASSERT_EQ(find_across_a_pause(200 * kMillisecond), "ok");
  const std::string end = find_across_a_pause(50 * kMillisecond);
  EXPECT_EQ(end, "ok") << "the search ended " << end;
}

Task<> keep_quoting(Caller& client, List list) {
  for (uint64_t time = 0;; ++time) {
    const Result<Handle> handle = co_await client.insert(list, Key{20, time, 0}, 0);
    co_await client.process().client().sleep(std::chrono::milliseconds(3));
    co_await client.cancel(handle.value());
    co_await client.process().client().sleep(std::chrono::milliseconds(3));
  }
}

// A near client changes the link behind 10 several times in each of the other's round trips.
TEST(SlowerRival, DISABLED_WinsALinkInTheEnd) {
  Story story({10, 30}, {.slots_per_home = 2000, .pages_per_home = 8, .fans_per_home = 20});
  new_janitor(story);
  Caller& near = story.new_client();
  Caller& distant = story.new_client({.latency = 10 * kMillisecond});
  for (Caller* caller : {&near, &distant}) caller->process().is_steady = true;
  near.process().spawn(keep_quoting(near, story.list()));
  ASSERT_EQ(story.insert(distant, 5), "ok");
  const std::string_view end = story.insert(distant, 15);
  EXPECT_EQ(end, "ok") << "the insert ended " << end;
}

// The list is long enough to have entries in every home.
TEST(CutOffClient, DISABLED_IsServedByTheMachinesThatItReaches) {
  Prices prices(48);
  std::iota(prices.begin(), prices.end(), 1);
  Story story(prices, kWithStandbys);
  World& world = story.world();
  new_janitor(story);
  Caller& client = story.new_puppet();
  world.timeline().run_for(4 * kSecond);
  client.process().mute = world.nodes_of(0);
  ASSERT_EQ(end_of_a_walk(story, client), "ok");  // It fails the homes over.
  std::string end = "ok";
  for (int i = 0; i < 20 && end == "ok"; ++i) {
    world.timeline().run_for(kSecond);
    end = end_of_a_walk(story, client);
  }
  ASSERT_EQ(end_of_a_walk(story, story.new_puppet()), "ok");
  EXPECT_EQ(end, "ok") << "the walk ended " << end;
}

// Each lacks another machine. A move is undone if one puts a home on a node that the other took it
// off.
TEST(CutOffJanitors, DISABLED_DoNotUndoEachOthersMoves) {
  Story story({10}, {.machines = 4, .pages_per_home = 0, .regions = 36, .standbys = true});
  World& world = story.world();
  const std::array janitors{&new_janitor(story), &new_janitor(story)};
  world.timeline().run_for(4 * kSecond);
  for (const size_t machine : {0, 1}) janitors[machine]->mute = world.nodes_of(machine);

  std::map<std::pair<HomeId, NodeId>, ProcessId> taken_off_by;
  int undone = 0;
  world.registry().watchers.emplace_back([&](ProcessId by, HomeId home, const Placement& next) {
    const Placement last = world.record(home).at;
    for (const Node& node : world.network().nodes()) {
      const NodeId id = node.info.id;
      if (last.needs(id) && !next.needs(id)) taken_off_by[{home, id}] = by;
      if (last.needs(id) || !next.needs(id)) continue;
      const auto taken = taken_off_by.find({home, id});
      undone += static_cast<int>(taken != taken_off_by.end() && taken->second != by);
    }
  });
  world.timeline().run_for(55 * kSecond);
  world.registry().watchers.pop_back();
  EXPECT_EQ(undone, 0) << "moves were undone";
}

// These calls are too many for the history.
class ManyCalls : public testing::Test {
 protected:
  // Makes them all at once, and gives how many have failed.
  template <typename MakeCall>
  size_t make(size_t calls, const MakeCall& make_call) {
    const Process& janitor = new_janitor(story_);
    story_.run_until([&] { return janitor.stats().eras_advanced != 0; });
    open_ = calls;
    for (size_t i = 0; i < calls; ++i) process_.spawn(count(make_call()));
    story_.run_until([this] { return open_ == 0; });
    return failed_;
  }

  Story story_{{10}, {.slots_per_home = 4000, .pages_per_home = 133, .fans_per_home = 20}};
  Process& process_ =
      story_.new_client({.latency = Story::kLatency, .time_of_a_step = 20 * kMicrosecond})
          .process();
  AsyncClient& client_ = process_.client();

 private:
  template <typename T>
  Task<> count(Task<Result<T>> call) {
    const Result<T> result = co_await call;
    failed_ += static_cast<size_t>(!result);
    --open_;
  }

  size_t open_ = 0;
  size_t failed_ = 0;
};

// Each leaves the value as it is, so none is answered by another's success.
TEST_F(ManyCalls, ReplaceOneKey) {
  const size_t failed =
      make(500, [this] { return client_.replace(story_.list(), at(10), 10, 10); });
  EXPECT_EQ(failed, 0U) << "replaces have failed";
}

TEST_F(ManyCalls, ReplaceOneKeyIfFewBeginAtOnce) {
  client_.limit_begun_calls(1);
  EXPECT_EQ(make(500, [this] { return client_.replace(story_.list(), at(10), 10, 10); }), 0U);
}

TEST_F(ManyCalls, OfNamesWaitForTheirAdmission) {
  client_.limit_begun_calls(1);
  ASSERT_EQ(make(10, [this] { return client_.names(); }), 0U);
  EXPECT_GT(process_.stats().calls_queued, 0U) << "all calls began at once";
}

TEST_F(ManyCalls, OfClearWaitForTheirAdmission) {
  client_.limit_begun_calls(1);
  ASSERT_EQ(make(10, [this] { return client_.clear(story_.list(), /*account=*/7); }), 0U);
  EXPECT_GE(process_.stats().calls_queued, 9U);
}

}  // namespace
}  // namespace farlist::sim
