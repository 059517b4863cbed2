// What a walk relies on when it follows an entry's first link (H6). headway_test.cc shows what that
// is good for. The history convicts a walk that skips an entry.
#include "sim/story.h"

namespace farlist::sim {
namespace {

uint64_t shortcuts(Caller& client) { return client.process().engine().walker().shortcuts(); }

// A list without an index, so that a batch ends after 65 entries. No era passes while they are
// inserted, so from its second batch on a walk takes itself to be chasing new entries.
class FirstLinks : public testing::Test {
 protected:
  static constexpr int64_t kLast = 80;

  FirstLinks() {
    story_.walk(trader_);
    for (int64_t price = kLast; price > 0; --price) slots_[price] = add(at(price));
  }

  Pointer add(Key key) {
    return slot_of(story_.run(trader_, trader_.insert(story_.list(), key, 0)).value());
  }
  // The reader has read the era, and stops before the entry 70.
  void begin_to_walk() {
    story_.pause_before(reader_, Story::read_of(slots_.at(70)));
    walked_ = story_.start(reader_, reader_.walk(story_.list()));
    story_.await_cues();
  }
  void pass_an_era() {
    story_.pass_eras(1);
    story_.walk(trader_);  // It learns the era.
  }
  std::vector<Entry> end_the_walk() {
    reader_.process().resume();
    return story_.finish(walked_).value();
  }

  Story story_{{}, {.slots_per_home = 40, .pages_per_home = 0}};
  Caller& trader_ = story_.new_puppet();
  Caller& reader_ = story_.new_puppet();
  std::map<int64_t, Pointer> slots_;
  Story::Outcome<Result<std::vector<Entry>>> walked_;
};

TEST_F(FirstLinks, H6_WalkPassesWhatWasAppendedToAnEntryThatIsNewerThanItsAttempt) {
  begin_to_walk();
  pass_an_era();
  for (uint64_t time = 1; time <= 3; ++time) add({75, time, 0});
  EXPECT_EQ(end_the_walk().size(), kLast + 1);
  EXPECT_EQ(shortcuts(reader_), 1U);
}

// They have the very era that the walk reads. The reader itself has not heard of that one before.
TEST_F(FirstLinks, H6_EntriesFromBeforeTheWalkAreNotPassed) {
  story_.walk(reader_);
  // The era word moves on, and the minimum eras do not.
  story_.crash_before(story_.janitor(), [](const Access& access) {
    return access.is_cas() && access.offset() == header::kMinEra;
  });
  story_.start(story_.janitor(), story_.janitor().process().engine().janitor().tick());
  story_.await_cues();
  add(at(kLast + 1));
  ASSERT_EQ(story_.cancel(trader_, kLast + 1), "ok");
  story_.run(trader_, trader_.settle());  // To retire that entry it reads the era.
  for (uint64_t time = 1; time <= 3; ++time) add({75, time, 0});
  begin_to_walk();
  EXPECT_EQ(end_the_walk().size(), kLast + 3);
}

TEST_F(FirstLinks, H6_KeyThatIsReplacedTwiceIsNotPassed) {
  begin_to_walk();
  pass_an_era();
  for (uint64_t value = 0; value < 2; ++value) {
    Caller& replacer = story_.new_puppet();  // It crashes before it unlinks the old entry.
    ASSERT_TRUE(story_.run(replacer, replacer.replace(story_.list(), at(75), value, value + 1)));
    replacer.process().crash();
  }
  EXPECT_EQ(end_the_walk().size(), kLast);
}

// The words of a slot are read one by one. Its link was still unmarked, and by the time of its
// claim it had been cancelled and retired.
TEST_F(FirstLinks, H6_RetirementDoesNotPassForAClaim) {
  const Pointer older = add({75, 1, 0});
  add({75, 2, 0});
  begin_to_walk();
  pass_an_era();
  const Claim claim = story_.on_primary(older).claim;
  story_.forge(slot_word(older, Slot::kClaimWord), claim.retired_in(claim.era() + 1).word());
  EXPECT_EQ(end_the_walk().size(), kLast + 2);
  story_.forge(slot_word(older, Slot::kClaimWord), claim.word());
}

// The stranger's `List` is of an earlier cluster, and now names the slot of an entry.
TEST_F(FirstLinks, H6_CallOnAListThatDoesNotExistLeavesThemAlone) {
  const uint64_t first_link = story_.on_primary(slots_.at(5)).extra;
  Caller& stranger = story_.new_puppet();
  std::vector<Entry> entries;
  const List list{slots_.at(5).block(), 1};
  EXPECT_EQ(
      answer(story_.run(stranger, stranger.process().client().scan(list, at(0), 99, entries))),
      "no_such_list");
  story_.run(stranger, stranger.settle());
  EXPECT_EQ(story_.on_primary(slots_.at(5)).extra, first_link);
}

// Fast traders append to a few prices, cancel and replace, while slow walkers chase them, eras pass
// every few hops, and memory is reused as soon as may be. Processes pause, messages are lost, and a
// machine dies.
class Chase {
 public:
  explicit Chase(uint64_t variant) : story_({}, shape(variant)) {}

  // Gives the number of shortcuts that the walkers took.
  uint64_t tell() {
    story_.new_client().process().engine().become_janitor();
    Process& hasty = story_.new_puppet().process();
    hasty.spawn(hurry_the_eras(hasty.engine()));
    std::vector<Caller*> walkers;
    for (int i = 0; i < 3; ++i) {
      Caller& trader = story_.new_client();
      for (int j = 0; j < 3; ++j) trader.process().spawn(trade(trader));
    }
    for (int i = 0; i < 4; ++i) {
      Caller& walker = *walkers.emplace_back(&story_.new_client({.latency = slow_}));
      for (int j = 0; j < 2; ++j) walker.process().spawn(keep_walking(walker));
    }
    make_trouble();
    story_.run_until([this] { return calls_left_ < kCalls / 2; });
    if (dice_.one_in(2) && world_.shows_all_mirrored()) {
      world_.set_state(dice_.below(world_.machines()), Node::kDead);
    }
    story_.run_until([this] { return open_ == 0; });
    world_.meddler = nullptr;
    uint64_t sum = 0;
    for (Caller* const walker : walkers) sum += shortcuts(*walker);
    return sum;
  }

 private:
  static constexpr int64_t kCalls = 2500;

  static Shape shape(uint64_t variant) {
    return {.machines = 4,
            .slots_per_home = 150,
            .pages_per_home = variant % 2 == 0 ? 0U : 4U,
            .fans_per_home = variant / 2 % 2 == 0 ? 0U : 3U,
            .standbys = true};
  }

  void make_trouble() {
    const uint32_t loss_odds = dice_.one_in(2) ? 0 : dice_.spread(2000, 20'000);
    const uint32_t pause_odds = dice_.spread(500, 5000);
    world_.network().longest_delay = 40 * slow_;
    world_.network().interleave_odds = dice_.spread(100, 2000);
    world_.meddler = [=, this](Process& sender, NodeId, std::span<const std::byte>) {
      if (dice_.one_in(pause_odds)) {
        sender.pause();
        timeline_.after(dice_.spread(slow_, 60 * slow_), [&sender] { sender.resume(); });
      }
      static constexpr std::array kFates{Fate::kLost, Fate::kUnanswered, Fate::kStraggling,
                                         Fate::kStalled};
      return dice_.strikes(loss_odds) ? dice_.among(kFates) : Fate::kDelivered;
    };
  }

  Task<> hurry_the_eras(Engine& engine) {
    const int64_t longest = dice_.spread(6, 24);
    for (++open_; calls_left_ > 0;) {
      co_await engine.scheduler().sleep(dice_.between(2, longest) * slow_);
      co_await engine.janitor().tick();
    }
    --open_;
  }

  Task<> trade(Caller& trader) {
    std::vector<Entry> own;
    for (++open_; --calls_left_ > 0;) {
      co_await trader.process().engine().scheduler().sleep(dice_.between(0, pace_));
      const uint64_t value = ++values_;
      if (own.size() < 3 || (own.size() < 12 && !dice_.one_in(3))) {
        // Some keys come back, in the midst of the list.
        const Key key = dice_.one_in(5) ? Key{dice_.between(0, 3), dice_.below(40), 0}
                                        : Key{dice_.between(0, 3),
                                              static_cast<uint64_t>(timeline_.now()), value};
        const Result<Handle> handle = co_await trader.insert(story_.list(), key, value);
        if (handle) own.push_back({key, value});
        continue;
      }
      std::swap(own.back(), dice_.among(own));
      if (dice_.one_in(2)) {
        const uint64_t expected = std::exchange(own.back().value, value);
        co_await trader.replace(story_.list(), own.back().key, expected, value);
      } else {
        co_await trader.cancel(story_.list(), own.back().key);
        own.pop_back();
      }
    }
    --open_;
  }

  Task<> keep_walking(Caller& walker) {
    for (++open_; calls_left_ > 0;) {
      co_await walker.walk(story_.list());
      co_await walker.process().engine().scheduler().sleep(slow_);
    }
    --open_;
  }

  Story story_;
  World& world_ = story_.world();
  Timeline& timeline_ = world_.timeline();
  Dice& dice_ = timeline_.dice();
  const Nanos slow_ = dice_.spread(10, 40) * Story::kLatency;
  const Nanos pace_ = dice_.spread(4, 24) * slow_;
  int64_t calls_left_ = kCalls;
  uint64_t values_ = 0;
  size_t open_ = 0;
};

TEST(Chases, H6_EveryBatchIsRight) {
  uint64_t shortcuts = 0;
  for (uint64_t variant = 0; variant < 4; ++variant) shortcuts += Chase(variant).tell();
  RecordProperty("shortcuts", static_cast<int>(shortcuts));
  EXPECT_GT(shortcuts, 0U);
}

}  // namespace
}  // namespace farlist::sim
