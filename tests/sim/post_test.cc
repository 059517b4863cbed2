// `post`: rules Z9 and Z10.
#include <set>

#include "sim/story.h"

namespace farlist::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The story's list has the asks.
class Posts : public testing::Test {
 protected:
  explicit Posts(const Shape& shape = {.slots_per_home = 48, .pages_per_home = 0})
      : story_({30}, shape) {}

  Task<Result<Posted>> buy(Caller& client, int64_t price, Cost* cost = nullptr) {
    return client.post(bids_, {at(-price), 1}, {asks_, price}, {}, cost);
  }
  Task<Result<Posted>> sell(Caller& client, int64_t price, Cost* cost = nullptr) {
    return client.post(asks_, {at(price), 1}, {bids_, -price}, {}, cost);
  }
  static std::string_view said(const Result<Posted>& posted) {
    return posted && !posted->done ? "crosses" : answer(posted);
  }
  std::string_view run(Caller& client, Task<Result<Posted>> post) {
    return said(story_.run(client, std::move(post)));
  }
  Prices prices(List list) {
    Prices prices;
    const Result<std::vector<Entry>> entries = story_.run(other_, other_.walk(list));
    for (const Entry& entry : entries.value()) prices.push_back(entry.key.price);
    return prices;
  }

  Cue commit(const Cue& link) {
    return [this, link](const Access& access) {
      const Pointer slot(access.key.home(), access.offset() / Geometry::kSlotBytes, 0);
      return link(access) && Link(access.desired).mark() == kCommitMark &&
             is_status(story_.on_primary(slot));
    };
  }
  // The seller is paused, with its member linked and its commit held up until `release`.
  auto leave_sale_open(int64_t price) {
    story_.befall(seller_, commit(story_.link_on_mirror()), Fate::kHeld);
    story_.pause_after(seller_, commit(story_.link_on_primary()), Fate::kHeld);
    const auto outcome = story_.start(seller_, sell(seller_, price));
    story_.await_cues();
    return outcome;
  }
  // The buyer has seen no ask in its way, and is paused as its member is about to be linked.
  auto stop_before_linking(int64_t price) {
    story_.pause_before(buyer_, story_.link_on_mirror());
    const auto outcome = story_.start(buyer_, buy(buyer_, price));
    story_.await_cues();
    return outcome;
  }
  void release() {
    story_.world().network().release();
    story_.world().timeline().run_for(20 * Story::kLatency);
  }

  Story story_;
  Caller& buyer_ = story_.new_puppet();
  Caller& seller_ = story_.new_puppet();
  Caller& other_ = story_.new_puppet();
  List asks_ = story_.list();
  List bids_ = story_.run(other_, other_.create("bids")).value();
};

TEST_F(Posts, RestsBelowTheBestAskAndCrossesAtIt) {
  EXPECT_EQ(run(buyer_, buy(buyer_, 30)), "crosses");
  EXPECT_EQ(run(buyer_, buy(buyer_, 31)), "crosses");
  EXPECT_EQ(run(buyer_, buy(buyer_, 29)), "ok");
  EXPECT_EQ(run(buyer_, buy(buyer_, 29)), "exists");
  EXPECT_EQ(run(seller_, sell(seller_, 29)), "crosses");
  EXPECT_THAT(prices(bids_), ElementsAre(-29));
  EXPECT_THAT(prices(asks_), ElementsAre(30));
}

// In a small home, the slot that a member is about to claim is often in its own client's stock.
class PostsInLargeHomes : public Posts {
 protected:
  PostsInLargeHomes() : Posts({.slots_per_home = 4000, .pages_per_home = 0}) {}
};

TEST_F(PostsInLargeHomes, TakesSixRoundTripsAndTwoToCross) {
  ASSERT_EQ(run(buyer_, buy(buyer_, 10)), "ok");
  story_.world().timeline().run_for(kMillisecond);
  Cost rests;
  ASSERT_EQ(run(buyer_, buy(buyer_, 11, &rests)), "ok");
  EXPECT_LE(rests.round_trips, 6U);
  story_.world().timeline().run_for(kMillisecond);
  Cost crosses;
  ASSERT_EQ(run(buyer_, buy(buyer_, 30, &crosses)), "crosses");
  EXPECT_LE(crosses.round_trips, 2U);
}

TEST_F(Posts, OwnMemberIsNotInTheWayIfTheOtherListIsItsOwn) {
  EXPECT_EQ(run(seller_, seller_.post(asks_, {at(20), 1}, {asks_, 20})), "ok");
  EXPECT_EQ(run(seller_, seller_.post(asks_, {at(21), 1}, {asks_, 21})), "crosses");
}

TEST_F(Posts, ExactlyOneOfTwoThatAreMadeTogetherRests) {
  for (int turn = 0; turn < 24; ++turn) {
    const auto bought = story_.start(buyer_, buy(buyer_, 20));
    story_.world().timeline().run_for(turn * Story::kLatency / 2);
    const auto sold = story_.start(seller_, sell(seller_, 20));
    const std::set answers{said(story_.finish(bought)), said(story_.finish(sold))};
    ASSERT_THAT(answers, ElementsAre("crosses", "ok")) << turn;
    std::ignore = story_.run(other_, other_.cancel(bids_, at(-20)));
    std::ignore = story_.run(other_, other_.cancel(asks_, at(20)));
    story_.reclaim();
  }
}

TEST_F(Posts, Z9_MeetsARivalThatCameAfterItsFirstLook) {
  const auto bought = stop_before_linking(20);
  EXPECT_EQ(run(seller_, sell(seller_, 20)), "ok");
  buyer_.process().resume();
  EXPECT_EQ(said(story_.finish(bought)), "crosses");
  EXPECT_THAT(prices(bids_), IsEmpty());
  story_.await_tidiness();
}

TEST_F(Posts, Z9_AbortsAPausedRivalThatWasAboutToCommit) {
  const auto sold = leave_sale_open(20);
  Cost cost;
  EXPECT_EQ(run(buyer_, buy(buyer_, 20, &cost)), "ok");
  EXPECT_LE(cost.round_trips, 2 * kLooksAtAnOpenBatch + 12);
  release();
  seller_.process().resume();
  EXPECT_EQ(said(story_.finish(sold)), "crosses");
  EXPECT_THAT(prices(asks_), ElementsAre(30));
}

TEST_F(Posts, Z9_CommitOfADeadRivalOnOnePrimaryDoesNotComeOutAfterAFailover) {
  Site mirror;
  const Cue on_mirror = commit(story_.link_on_mirror());
  const Cue noted = [&](const Access& access) {
    if (on_mirror(access)) mirror = story_.world().route(access.key.home()).at.mirror;
    return on_mirror(access);
  };
  story_.pause_after(seller_, noted, Fate::kLost);
  story_.start(seller_, sell(seller_, 20));
  story_.await_cues();
  seller_.process().crash();
  EXPECT_EQ(run(buyer_, buy(buyer_, 20)), "ok");
  story_.lose_and_mend(mirror);
  EXPECT_THAT(story_.walk(), ElementsAre(30));
}

// The ask is under the buyer's limit at every moment, but its new key is behind the sentry.
TEST_F(Posts, Z10_CrossesAnOrderThatMovesPastIt) {
  const auto bought = stop_before_linking(20);
  const Handle ask = story_.run(other_, other_.insert(asks_, at(15), 1)).value();
  story_.pause_before(buyer_, Story::read_of(slot_of(ask)));
  buyer_.process().resume();
  story_.await_cues();
  ASSERT_EQ(answer(story_.run(other_, other_.move(asks_, at(15), at(14)))), "ok");
  buyer_.process().resume();
  EXPECT_EQ(said(story_.finish(bought)), "crosses");
}

// The sentry reads the old key's member, and the new key is linked behind that as it waits.
TEST_F(Posts, Z10_CrossesAnOrderThatMovesBehindItsMember) {
  const auto slot_at = [this](const Access& access) {
    return story_.on_primary({access.key.home(), access.offset() / Geometry::kSlotBytes, 0});
  };
  const auto bought = stop_before_linking(20);
  ASSERT_EQ(answer(story_.run(other_, other_.insert(asks_, at(15), 1))), "ok");
  Pointer status;
  story_.pause_before(other_, [&, link = story_.link_on_mirror()](const Access& access) {
    if (!link(access) || !slot_at(access).is_conditional()) return false;
    status = slot_at(access).condition().slip();
    return true;
  });
  const auto moved = story_.start(other_, other_.move(asks_, at(15), at(16)));
  story_.await_cues();
  story_.pause_before(buyer_, Story::read_of(status));
  buyer_.process().resume();
  story_.await_cues();
  other_.process().resume();
  ASSERT_EQ(answer(story_.finish(moved)), "ok");
  other_.process().crash();  // So the links before the member stay as they are.
  buyer_.process().resume();
  EXPECT_EQ(said(story_.finish(bought)), "crosses");
}

TEST_F(Posts, ResolveTellsOfAPostInDoubt) {
  for (const Fate fate : {Fate::kHeld, Fate::kUnanswered}) {
    story_.befall(seller_, commit(story_.link_on_mirror()), fate);
    story_.befall(seller_, commit(story_.link_on_primary()), fate);
    const auto sold = story_.start(seller_, sell(seller_, 20));
    story_.await_cues();
    seller_.process().mute.set();
    ASSERT_EQ(said(story_.finish(sold)), "unknown");
    seller_.process().mute.reset();
    const Resolution resolution = story_.run(seller_, seller_.resolve()).value();
    release();
    ASSERT_EQ(resolution.verdict, fate == Fate::kHeld ? Resolution::kNotDone : Resolution::kDone);
    EXPECT_TRUE(fate == Fate::kHeld || std::get<Posted>(resolution.answer).done);
  }
  EXPECT_THAT(prices(asks_), ElementsAre(20, 30));
}

TEST_F(Posts, OtherListThatIsDroppedIsNoEmptyOne) {
  ASSERT_EQ(answer(story_.run(other_, other_.process().client().drop("bids"))), "ok");
  const Entry ask{at(20), 1};
  EXPECT_EQ(said(story_.run(seller_, seller_.process().client().post(asks_, ask, bids_, 0))),
            "no_such_list");
  EXPECT_THAT(prices(asks_), ElementsAre(30));
}

TEST_F(PostsInLargeHomes, LongRunOfCancelledOrdersIsUnlinkedOnce) {
  std::vector<Pointer> slots;
  for (int64_t price = -1; price >= -100; --price) {
    slots.push_back(
        slot_of(story_.run(other_, other_.process().client().insert(asks_, at(price), 1)).value()));
  }
  story_.run(other_, other_.settle());
  for (const Pointer slot : slots) {
    const Link link = story_.on_primary(slot).link;
    story_.forge(link_of(slot), link.pointing_to(link.target(), Link::kAnonymous).word());
  }
  EXPECT_EQ(run(buyer_, buy(buyer_, 10)), "ok");
  Cost cost;
  EXPECT_EQ(run(buyer_, buy(buyer_, 11, &cost)), "ok");
  EXPECT_LE(cost.round_trips, 10U);
}

}  // namespace
}  // namespace farlist::sim
