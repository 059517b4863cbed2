// Walks of a list with a tall index, whose front is cancelled and whose best price grows fans.
// Meanwhile the walkers pause between any two messages, messages are lost, and a machine dies. The
// random schedules never have all that at once, since their lists are short. The story's history
// checks every batch, and --gtest_random_seed gives other timings.
#include "sim/story.h"

namespace farlist::sim {
namespace {

constexpr Nanos kSlowLatency = kMillisecond;
constexpr Nanos kRoundTrip = 4 * kMillisecond;
constexpr size_t kResting = 2000;
constexpr int64_t kBest = 1000;

class BusyWalks : public testing::Test {
 protected:
  Story story_{{},
               {.machines = 5,
                .slots_per_home = 400,
                .pages_per_home = 40,
                .fans_per_home = 3,
                .regions = 30,
                .standbys = true}};
  Timeline& timeline_ = story_.world().timeline();
  Dice& dice_ = timeline_.dice();
  std::map<Key, uint64_t> book_;  // What is probably in the list.
  uint64_t serial_ = 1;
  size_t open_ = 0;
  bool trading_ = true;

  Caller& new_client(Nanos latency = kSlowLatency) {
    return story_.new_client({.latency = latency, .cold_odds = 3});
  }

  Task<> insert(Caller& client, int64_t price) {
    const uint64_t value = ++serial_;
    const Key key{price, static_cast<uint64_t>(timeline_.now()), value};
    const Result<Handle> order = co_await client.insert(story_.list(), key, value);
    if (order) book_[key] = value;
  }
  void fill() {
    Caller& founder = story_.new_client();
    while (book_.size() < kResting)
      story_.run(founder, insert(founder, kBest + dice_.between(1, 40)));
    founder.process().crash();
  }
  Key some_key(bool near_front) {
    const size_t among = near_front ? std::min<size_t>(8, book_.size()) : book_.size();
    return std::next(book_.begin(), static_cast<ptrdiff_t>(dice_.below(among)))->first;
  }

  Task<> trade(Caller& client) {
    for (++open_; trading_;) {
      const uint64_t draw = dice_.below(16);
      if (draw < 8 || book_.empty()) {
        const int64_t price = draw < 6 ? kBest : kBest + dice_.between(0, 40);
        co_await insert(client, price);
        continue;
      }
      const Key key = some_key(draw % 2 == 0);
      if (draw < 14) {
        book_.erase(key);
        std::ignore = co_await client.cancel(story_.list(), key);
      } else {
        const uint64_t value = ++serial_;
        const uint64_t expected = std::exchange(book_[key], value);
        std::ignore = co_await client.replace(story_.list(), key, expected, value);
      }
    }
    --open_;
  }

  // Lets eras pass in bursts, so that memory is reused as early as the rules allow.
  Task<> hurry_the_eras(Engine& engine) {
    for (++open_; trading_;) {
      co_await engine.scheduler().sleep(dice_.spread(4, 64) * kRoundTrip);
      for (int64_t ticks = dice_.spread(1, 2 * kLag); ticks != 0; --ticks) {
        co_await engine.janitor().tick();
      }
    }
    --open_;
  }

  Task<> check(Caller& client) {
    static constexpr std::array<size_t, 6> kBatches{3, 13, 15, 100, 1000, 100'000};
    for (++open_; trading_;) {
      std::ignore = co_await client.first(story_.list());
      const size_t batch = dice_.among(kBatches);
      History::Walk walk{client.process().id, story_.list(), timeline_.moment(), Key::min()};
      if (!book_.empty() && dice_.one_in(2)) walk.from = some_key(dice_.one_in(2));
      if (batch >= 1000) {
        std::ignore = co_await client.walk(story_.list(), walk.from, batch);
        continue;
      }
      // In short batches, the whole list would take too long.
      for (int i = 0; i < 4; ++i) {
        const auto next =
            co_await client.process().client().scan(story_.list(), walk.from, batch, walk.entries);
        if (!next) break;
        walk.until = *next;
        story_.world().history().walked(walk);
        if (!*next) break;
        walk = {client.process().id, story_.list(), timeline_.moment(), **next};
      }
    }
    --open_;
  }

  void walk_through_faults(Nanos latency_of_checkers);
};

void BusyWalks::walk_through_faults(Nanos latency_of_checkers) {
  new_client().process().engine().become_janitor();
  fill();

  for (int i = 0; i < 6; ++i) {
    Caller& gateway = new_client();
    for (int j = 0; j < 4; ++j) gateway.process().spawn(trade(gateway));
  }
  std::vector<Process*> checkers;
  for (int i = 0; i < 3; ++i) {
    Caller& checker = new_client(latency_of_checkers);
    checkers.push_back(&checker.process());
    for (int j = 0; j < 2; ++j) checker.process().spawn(check(checker));
  }
  Process& hasty = story_.new_client().process();
  hasty.spawn(hurry_the_eras(hasty.engine()));
  story_.world().network().interleave_odds = dice_.spread(16, 1024);
  story_.world().network().longest_delay = dice_.spread(2 * kRoundTrip, 100 * kRoundTrip);
  const uint32_t stall_odds = dice_.spread(300, 10'000);
  const uint32_t loss_odds = dice_.one_in(2) ? 0 : dice_.spread(1000, 20'000);
  const uint32_t pause_odds = dice_.spread(20, 500);
  const Nanos longest_pause = dice_.spread(4 * kRoundTrip, 150 * kRoundTrip);
  story_.world().meddler = [&](Process& process, NodeId, auto) {
    const bool is_checker = std::ranges::count(checkers, &process) != 0;
    if (process.running() && dice_.one_in(is_checker ? pause_odds : 10 * pause_odds)) {
      process.pause();
      timeline_.after(dice_.spread(kRoundTrip, longest_pause), [&process] { process.resume(); });
    }
    if (dice_.strikes(loss_odds)) return dice_.one_in(2) ? Fate::kLost : Fate::kStraggling;
    return dice_.one_in(stall_odds) ? Fate::kStalled : Fate::kDelivered;
  };
  timeline_.run_for(dice_.between(100, 300) * kRoundTrip);
  if (story_.world().shows_all_mirrored()) story_.world().set_state(dice_.below(5), Node::kDead);
  timeline_.run_for(300 * kRoundTrip);
  trading_ = false;
  story_.run_until([&] { return open_ == 0; });
  story_.world().meddler = nullptr;
}

TEST_F(BusyWalks, EveryBatchIsRight) { walk_through_faults(kSlowLatency); }

TEST_F(BusyWalks, EveryBatchOfAnEagerWalkIsRight) { walk_through_faults(3 * kSlowLatency); }

// The nodes answer message after message, but would take seconds over the one round trip that reads
// the batch's entries.
TEST_F(BusyWalks, D1_BatchEndsInTimeThoughNodesAreVerySlow) {
  fill();
  Caller& reader = new_client();
  ASSERT_TRUE(story_.run(reader, reader.first(story_.list())));
  story_.world().network().interleave_odds = 16;
  std::ignore = story_.run(reader, reader.walk(story_.list(), Key::min(), SIZE_MAX));
}

Task<Result<void>> read_again_and_again(Attempt attempt, Pointer slot) {
  std::vector<Slot> copies(20'000, Slot{.self = slot});
  Round round(attempt);
  for (Slot& copy : copies) read_slot(round, copy);
  co_await round.run();
  co_return Result<void>();
}

// A walk seldom has a single round trip that long, so this makes one.
TEST_F(BusyWalks, D1_RoundTripIsGivenUpThoughItsRepliesKeepComing) {
  Caller& reader = new_client();
  std::ignore = story_.run(reader, reader.first(story_.list()));
  story_.world().network().interleave_odds = 128;
  Memory& memory = reader.process().engine().memory();
  const auto read = [&](Attempt attempt) {
    return read_again_and_again(attempt, head_of(story_.list()));
  };
  const Nanos began = timeline_.now();
  EXPECT_EQ(answer(story_.run(reader, memory.retry(memory.begin(), read))), "unavailable");
  EXPECT_LT(timeline_.now() - began, 2 * memory.deadline());
  reader.process().crash();
  story_.world().network().interleave_odds = 0;
}

}  // namespace
}  // namespace farlist::sim
