// `take` and `remove` without faults. resolve_test.cc has those.
#include <numeric>

#include "sim/story.h"

namespace farlist::sim {
namespace {

constexpr int64_t kAnyPrice = 1000;

std::string show(const Result<Taken>& taken) {
  if (!taken) return std::string(code(taken.error()));
  if (taken->self) return fmt::format("self {}", taken->key.price);
  return fmt::format("{} of {}, leaving {}", taken->quantity, taken->key.price, taken->left);
}

std::string take(Story& story, Caller& client, uint64_t quantity, int64_t limit = kAnyPrice,
                 std::optional<uint32_t> account = std::nullopt) {
  return show(story.run(client, client.take(story.list(), limit, quantity, account)));
}

Prices prices_up_to(size_t count) {
  Prices prices(count);
  std::iota(prices.begin(), prices.end(), 1);
  return prices;
}

TEST(Take, TakesFromTheFirstEntryUpToItsLimit) {
  Story story({10, 20});
  Caller& client = story.new_client();
  EXPECT_EQ(take(story, client, 3, 9), "absent");
  EXPECT_EQ(take(story, client, 3, 10), "3 of 10, leaving 7");
  EXPECT_EQ(take(story, client, 100), "7 of 10, leaving 0");
  EXPECT_EQ(take(story, client, 20), "20 of 20, leaving 0");
  EXPECT_EQ(take(story, client, 1), "absent");
  EXPECT_EQ(answer(story.run(client, client.process().client().take(story.list(), 0, 0))),
            "invalid");
  story.await_tidiness();
}

TEST(Take, LeavesAnEntryOfItsOwnAccountAloneAndKeepsThatOfAnother) {
  Story story({});
  Caller& client = story.new_client();
  ASSERT_TRUE(story.run(client, client.insert(story.list(), at(10), 10, UINT32_MAX)));
  EXPECT_EQ(take(story, client, 3, kAnyPrice, UINT32_MAX), "self 10");
  EXPECT_EQ(take(story, client, 3, kAnyPrice, 0), "3 of 10, leaving 7");
  EXPECT_EQ(story.run(client, client.first(story.list())), (Entry{at(10), 7, UINT32_MAX}));
}

TEST(Take, TakesThreeRoundTripsWithoutRivals) {
  Story story(prices_up_to(40), {.slots_per_home = 200});
  Caller& client = story.new_client();
  std::vector<uint32_t> round_trips;
  for (int i = 0; i < 20; ++i) {
    Cost cost;
    ASSERT_TRUE(story.run(client, client.take(story.list(), kAnyPrice, 5, std::nullopt, &cost)));
    round_trips.push_back(cost.round_trips);
  }
  EXPECT_GE(std::ranges::count_if(round_trips, [](uint32_t count) { return count <= 3; }), 18)
      << testing::PrintToString(round_trips);
}

TEST(Take, LoserGoesOnWithWhatTheWinnerLeft) {
  for (const uint64_t won : {3, 10}) {
    Story story({10, 20});
    Caller& loser = story.new_puppet();
    story.pause_before(loser, story.slot_write());
    const auto taken = story.start(loser, loser.take(story.list(), kAnyPrice, 8));
    story.await_cues();
    ASSERT_EQ(take(story, story.new_puppet(), won),
              won == 3 ? "3 of 10, leaving 7" : "10 of 10, leaving 0");
    loser.process().resume();
    EXPECT_EQ(show(story.finish(taken)), won == 3 ? "7 of 10, leaving 0" : "8 of 20, leaving 12");
    story.await_tidiness();
  }
}

TEST(Take, GetsPastALongRunOfMarkedEntries) {
  Story story(prices_up_to(40), {.slots_per_home = 200});
  for (int64_t price = 1; price < 40; ++price) {
    Caller& canceller = story.new_puppet();
    const auto cancelled = story.start(canceller, canceller.cancel(story.list(), at(40 - price)));
    ASSERT_TRUE(story.finish(cancelled));
    canceller.process().crash();
  }
  EXPECT_EQ(take(story, story.new_puppet(), 1), "1 of 40, leaving 39");
}

// The first entry lies so far behind the head that a walk finds it. It is then replaced.
TEST(Take, H18_FollowsAReplacementThatCameAfterItsWalk) {
  int replacements = 0;
  for (bool is_replaced = true; is_replaced; ++replacements) {
    Story story(prices_up_to(20), {.slots_per_home = 200});
    for (int64_t price = 18; price > 0; --price) {
      Caller& canceller = story.new_puppet();
      ASSERT_EQ(story.cancel(canceller, price), "ok");
      canceller.process().crash();
    }
    Caller& rival = story.new_puppet();
    ASSERT_TRUE(story.run(rival, rival.find(story.list(), at(20))));
    Caller& matcher = story.new_puppet();
    const Cue reads = Story::read_of(story.slot_of(19));
    const uint64_t from = stats(matcher).round_trips + replacements;
    is_replaced = false;
    story.world().meddler = [&](Process& process, NodeId, auto message) {
      const bool is_due = &process == &matcher.process() && stats(matcher).round_trips >= from;
      if (!is_due || !any_access(message, reads) || std::exchange(is_replaced, true)) {
        return Fate::kDelivered;
      }
      process.pause();
      return Fate::kHeld;
    };
    const auto taken = story.start(matcher, matcher.take(story.list(), 100, 1));
    story.run_until([&] { return is_replaced || taken->has_value(); });
    if (is_replaced) {
      ASSERT_TRUE(story.run(rival, rival.replace(story.list(), at(19), 19, 7)));
      story.world().network().release();
      matcher.process().resume();
    }
    EXPECT_EQ(story.finish(taken).value().key.price, 19) << replacements;
  }
  EXPECT_GT(replacements, 12);
}

TEST(Take, ForgetsAHintThatLeadsOutOfReach) {
  Story story({10, 20});
  Caller& matcher = story.new_puppet();
  ASSERT_EQ(take(story, matcher, 3, 9), "absent");
  Caller& rival = story.new_puppet();
  ASSERT_EQ(story.cancel(rival, 10), "ok");
  story.run(rival, rival.settle());
  story.world().meddler = [&](Process& process, NodeId, auto message) {
    const bool is_lost =
        &process == &matcher.process() && any_access(message, Story::read_of(story.slot_of(10)));
    return is_lost ? Fate::kLost : Fate::kDelivered;
  };
  EXPECT_EQ(take(story, matcher, 3), "3 of 20, leaving 17");
}

TEST(Remove, GivesTheValueAndChangesNothingIfThatDiffers) {
  Story story({10, 20});
  Caller& client = story.new_client();
  const auto remove = [&](int64_t price, std::optional<uint64_t> expected) {
    const Removed removed =
        story.run(client, client.remove(story.list(), at(price), expected)).value();
    return std::pair(removed.done, removed.value);
  };
  EXPECT_EQ(remove(10, 11), std::pair(false, uint64_t{10}));
  EXPECT_EQ(remove(10, 10), std::pair(true, uint64_t{10}));
  EXPECT_EQ(remove(20, std::nullopt), std::pair(true, uint64_t{20}));
  EXPECT_EQ(answer(story.run(client, client.remove(story.list(), at(10)))), "absent");
  story.await_tidiness();
}

}  // namespace
}  // namespace farlist::sim
