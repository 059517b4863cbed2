// The short way of `first`, and the cancel of what it has shown.
#include <numeric>

#include "sim/story.h"

namespace farlist::sim {
namespace {

class Peeking : public testing::Test {
 protected:
  Peeking() {
    matcher_.ask_for_doubts();
    // It learns the era, and then reads the count of drops.
    for (int i = 0; i < 2; ++i) EXPECT_TRUE(story_.run(matcher_, matcher_.find(list_, at(1000))));
  }

  int64_t first() { return story_.run(matcher_, matcher_.first(list_)).value().key.price; }
  uint64_t round_trips_of(const std::function<void()>& call) {
    story_.run(matcher_, matcher_.settle());
    const uint64_t before = stats(matcher_).round_trips;
    call();
    return stats(matcher_).round_trips - before;
  }

  Story story_{{10, 20, 30, 40, 50, 1000}};
  const List list_ = story_.list();
  Caller& matcher_ = story_.new_puppet();
  Caller& rival_ = story_.new_puppet();
};

TEST_F(Peeking, FirstTakesTwoRoundTripsAndThenOne) {
  EXPECT_EQ(round_trips_of([&] { EXPECT_EQ(first(), 10); }), 2U);
  EXPECT_EQ(round_trips_of([&] { EXPECT_EQ(first(), 10); }), 1U);
}

TEST_F(Peeking, CancelOfWhatFirstHasShownOnlyReservesAndMarks) {
  ASSERT_EQ(first(), 10);
  EXPECT_EQ(round_trips_of([&] { EXPECT_EQ(story_.cancel(matcher_, 10), "ok"); }), 2U);
  story_.run(matcher_, matcher_.settle());
  EXPECT_EQ(story_.on_primary(head_of(list_)).link.target(), story_.slot_of(20));
  EXPECT_FALSE(story_.on_primary(story_.slot_of(10)).claim.held());
}

TEST_F(Peeking, FirstSeesWhatHasChangedSince) {
  ASSERT_EQ(first(), 10);
  ASSERT_EQ(story_.insert(rival_, 5), "ok");
  EXPECT_EQ(first(), 5);
  ASSERT_TRUE(story_.run(rival_, rival_.replace(list_, at(5), 5, 6)));
  EXPECT_EQ(story_.run(matcher_, matcher_.first(list_)).value().value, 6U);
  ASSERT_EQ(story_.cancel(rival_, 5), "ok");
  EXPECT_EQ(first(), 10);
}

TEST_F(Peeking, CancelFindsTheEntryThatHasTakenTheKeySince) {
  ASSERT_EQ(first(), 10);
  ASSERT_EQ(story_.cancel(rival_, 10), "ok");
  ASSERT_EQ(story_.insert(rival_, 10), "ok");
  EXPECT_EQ(story_.cancel(matcher_, 10), "ok");
  EXPECT_EQ(first(), 20);
}

TEST_F(Peeking, CancelThatARivalHasBeatenTakesOneRoundTrip) {
  for (const bool is_unlinked : {true, false}) {
    const int64_t price = first();
    ASSERT_EQ(story_.cancel(rival_, price), "ok");
    if (is_unlinked) story_.run(rival_, rival_.settle());
    if (!is_unlinked) rival_.process().crash();
    EXPECT_EQ(round_trips_of([&] { EXPECT_EQ(story_.cancel(matcher_, price), "absent"); }), 1U);
  }
}

TEST_F(Peeking, CancelFarBehindItsRivalsSearchesFromThePredecessor) {
  ASSERT_EQ(first(), 10);
  for (const int64_t price : {10, 20, 30}) {
    ASSERT_EQ(story_.cancel(rival_, price), "ok");
    story_.run(rival_, rival_.settle());
  }
  EXPECT_EQ(round_trips_of([&] { EXPECT_EQ(story_.cancel(matcher_, 10), "absent"); }), 2U);
}

TEST(Peek, LongRunOfMarkedEntriesIsLeftToTheWalker) {
  Prices prices(30);
  std::iota(prices.begin(), prices.end(), 1);
  Story story(prices, {.slots_per_home = 200, .pages_per_home = 0});
  for (int64_t price = 29; price > 0; --price) {
    Caller& canceller = story.new_puppet();
    ASSERT_EQ(story.cancel(canceller, price), "ok");
    canceller.process().crash();
  }
  Caller& matcher = story.new_puppet();
  EXPECT_EQ(story.run(matcher, matcher.first(story.list())).value().key.price, 30);
}

TEST_F(Peeking, H17_CancelFindsTheReplacement) {
  ASSERT_EQ(first(), 10);
  ASSERT_TRUE(story_.run(rival_, rival_.replace(list_, at(10), 10, 11)));
  EXPECT_EQ(story_.cancel(matcher_, 10), "ok");
  EXPECT_EQ(first(), 20);
}

TEST_F(Peeking, H17_AbsenceOutlastsAnInsertThatWasHalfDone) {
  ASSERT_EQ(first(), 10);
  ASSERT_EQ(story_.cancel(rival_, 10), "ok");
  story_.run(rival_, rival_.settle());
  story_.leave_half_done(Story::kPrimary, rival_, rival_.insert(list_, at(10), 10));
  ASSERT_EQ(story_.cancel(matcher_, 10), "absent");
  story_.lose_and_mend(story_.placement(head_of(list_)).mirror);
  EXPECT_EQ(story_.walk().front(), 20);
}

// The rival has reserved the first entry, and its mark is held up.
class Reserved : public Peeking {
 protected:
  Reserved() {
    rival_.ask_for_doubts();
    for (const Cue& copy : {story_.link_on_mirror(), story_.link_on_primary()}) {
      const auto marks = [copy](const Access& access) {
        return copy(access) && Link(access.desired).marked();
      };
      story_.befall(rival_, marks, Fate::kHeld);
    }
    cancelled_ = story_.start(rival_, rival_.cancel(list_, at(10)));
    story_.await_cues();
    rival_.process().pause();
    EXPECT_EQ(first(), 10);
  }

  std::string_view rivals_answer() {
    story_.world().network().release();
    rival_.process().resume();
    return answer(story_.finish(cancelled_));
  }

  Story::Outcome<Result<void>> cancelled_;
};

TEST_F(Reserved, K3_MatcherGivesWay) {
  const uint64_t before = stats(matcher_).round_trips;
  const auto cancelled = story_.start(matcher_, matcher_.cancel(list_, at(10)));
  story_.run_until([&] { return stats(matcher_).round_trips >= before + 1; });
  EXPECT_EQ(rivals_answer(), "ok");
  EXPECT_EQ(answer(story_.finish(cancelled)), "absent");
}

TEST_F(Reserved, K3_MatcherWaitsOnlyBrieflyForAPausedRival) {
  EXPECT_LE(round_trips_of([&] { EXPECT_EQ(story_.cancel(matcher_, 10), "ok"); }), 6U);
  EXPECT_EQ(rivals_answer(), "absent");
}

TEST_F(Peeking, RemoveOfAnotherValueChangesNothing) {
  ASSERT_EQ(first(), 10);
  const Removed removed = story_.run(matcher_, matcher_.remove(list_, at(10), 11)).value();
  EXPECT_FALSE(removed.done);
  EXPECT_EQ(removed.value, 10U);
}

TEST_F(Peeking, UnlinksTheMarkedEntriesThatItHasPassed) {
  for (const int64_t price : {40, 30, 20, 10}) {
    Caller& canceller = story_.new_puppet();
    ASSERT_EQ(story_.cancel(canceller, price), "ok");
    canceller.process().crash();
  }
  EXPECT_EQ(first(), 50);
  EXPECT_EQ(round_trips_of([&] { EXPECT_EQ(first(), 50); }), 1U);
}

TEST_F(Peeking, M1_MarkOnTheMirrorAloneIsFinishedBeforeItCounts) {
  ASSERT_EQ(first(), 10);
  story_.leave_half_done(Story::kMirror, rival_, rival_.cancel(list_, at(10)));
  EXPECT_EQ(first(), 20);
  story_.lose_and_mend(story_.placement(story_.slot_of(10)).mirror);
  EXPECT_EQ(story_.walk().front(), 20);
}

// The slot's next user leads to the same entry, so its link is the very word remembered.
TEST(Peek, H3_LinkIsChangedOnlyInTheEraOfThePeek) {
  Story story({1000});
  Caller& matcher = story.new_puppet();
  Caller& other = story.new_puppet();
  const Handle handle = *story.run(other, other.insert(story.list(), at(20), 20));
  ASSERT_TRUE(story.run(matcher, matcher.find(story.list(), at(1000))));
  ASSERT_TRUE(story.run(matcher, matcher.first(story.list())));
  ASSERT_EQ(answer(story.run(other, other.cancel(handle))), "ok");
  story.run(other, other.settle());

  story.pass_eras(kLag / 2);
  ASSERT_TRUE(story.run(matcher, matcher.find(story.list(), at(1000))));  // It learns the era.
  story.pass_eras(kLag / 2 + 1);
  int64_t price = 20;
  for (Handle heir; heir.slot != handle.slot;) {
    ++price;
    heir = story.run(other, other.insert(story.list(), at(price), price)).value();
  }

  EXPECT_EQ(story.cancel(matcher, 20), "absent");
  EXPECT_THAT(story.walk(), testing::Contains(price));
}

}  // namespace
}  // namespace farlist::sim
