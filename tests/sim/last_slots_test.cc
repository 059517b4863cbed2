// Memory is full, or has its last free slots in a few places.
#include "sim/story.h"

namespace farlist::sim {
namespace {

class LastSlots : public testing::Test {
 protected:
  // No era passes unless a story says so, and so the hoard stays.
  explicit LastSlots(const Shape& shape = {.slots_per_home = 1000, .pages_per_home = 0})
      : story_({10, 20}, shape) {
    story_.run(hoarder_, hoard_all());
  }

  Task<> hoard_all() {
    for (;;) {
      Operation operation = engine_.memory().begin();
      const Result<Held> slot = co_await engine_.slots().take(operation);
      if (!slot) break;
      hoard_.push_back(*slot);
    }
  }
  void give_back(const std::function<bool(Pointer)>& is_chosen, bool keep = false) {
    for (const Held& slot : hoard_) {
      if (is_chosen(slot.pointer)) engine_.slots().retire(slot, keep);
    }
    story_.run(hoarder_, engine_.settle());
    story_.pass_eras(2 * kLag);
  }

  Story story_;
  Caller& hoarder_ = story_.new_puppet();
  Engine& engine_ = hoarder_.process().engine();
  std::vector<Held> hoard_;
};

TEST_F(LastSlots, RemovalsDoNotWaitForASearchOfAllMemory) {
  Caller& client = story_.new_puppet();
  const Nanos began = story_.world().timeline().now();
  EXPECT_EQ(answer(story_.run(client, client.remove(story_.list(), at(20)))), "ok");
  EXPECT_EQ(answer(story_.run(client, client.take(story_.list(), 10, 10))), "ok");
  EXPECT_LT(story_.world().timeline().now() - began, 200 * Story::kLatency);
  for (const int64_t price : {10, 20}) {
    EXPECT_EQ(story_.on_primary(story_.slot_of(price)).link.mark(), Link::kReserved);  // K2
  }
}

TEST_F(LastSlots, MemoryIsNotFullWhileACancelledSlotAwaitsItsRetirement) {
  Caller& canceller = story_.new_puppet();
  ASSERT_EQ(story_.cancel(canceller, 20), "ok");
  canceller.process().pause();  // As a blocking client does between its calls.
  Caller& client = story_.new_puppet();
  const auto inserted = story_.start(client, client.insert(story_.list(), at(25), 25));
  while (!*inserted) {
    story_.world().timeline().run_for(50 * kMillisecond);
    story_.pass_eras(1);
  }
  EXPECT_EQ(answer(**inserted), "unavailable");
  canceller.process().resume();
}

TEST_F(LastSlots, RemovalWithFewRoundTripsSucceeds) {
  constexpr Nanos kRoundTrip = 10 * kMillisecond;
  Caller client(story_.world(), story_.world().add_process(
                                    {.latency = kRoundTrip / 2, .deadline = 14 * kRoundTrip}));
  Memory& memory = client.process().engine().memory();
  client.process().is_steady = true;
  memory.batcher().rtt().expect(kRoundTrip);
  story_.run(client, memory.homes().reload());
  EXPECT_EQ(answer(story_.run(client, client.remove(story_.list(), at(20)))), "ok");
}

TEST_F(LastSlots, RacingCreatesUseThem) {
  size_t free = 0;
  give_back([&](Pointer slot) { return slot.index() % 100 == 0 && ++free != 0; });
  Caller& client = story_.new_puppet();
  std::deque<Story::Outcome<Result<List>>> creates;
  for (int i = 0; i < 256; ++i) {
    creates.push_back(
        story_.start(client, client.process().client().create(fmt::format("new{}", i))));
  }
  size_t created = 0;
  for (const auto& create : creates) created += story_.finish(create) ? 1 : 0;
  EXPECT_EQ(created, free / 2);
}

// So few that samples miss them. Eras pass, though too slowly for these inserts.
TEST_F(LastSlots, MemoryIsNotFullWhileOneSlotAwaitsReuse) {
  engine_.slots().retire(hoard_.back());
  story_.run(hoarder_, engine_.settle());
  for (Era era = 0; era < kLag - 1; ++era) {
    story_.pass_eras(1);
    Caller client(story_.world(), story_.world().add_process(
                                      {.latency = Story::kLatency, .deadline = 8 * kMillisecond}));
    Engine& engine = client.process().engine();
    story_.run(client, engine.memory().homes().reload());
    Operation operation = engine.memory().begin();
    EXPECT_EQ(answer(story_.run(client, engine.slots().take(operation))), "unavailable");
  }
}

class RoomInOneHome : public LastSlots {
 protected:
  RoomInOneHome() : LastSlots({.slots_per_home = 200, .pages_per_home = 0, .regions = 60}) {
    give_back([](Pointer slot) { return slot.home() == 1; });
  }
};

TEST_F(RoomInOneHome, K5_NoKeptSlotIsReleased) {
  const auto is_kept = [](Pointer slot) { return slot.home() != 1 && slot.index() == 100; };
  give_back(is_kept, /*keep=*/true);
  for (int64_t price = 100; price < 120; ++price)
    ASSERT_EQ(story_.insert(story_.new_puppet(), price), "ok");
  for (const Held& slot : hoard_) {
    ASSERT_EQ(story_.on_primary(slot.pointer).claim.kept(), is_kept(slot.pointer));
  }
}

}  // namespace
}  // namespace farlist::sim
