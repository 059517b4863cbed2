// Each bad history has a good twin that differs in one time or one answer.
#include <algorithm>
#include <map>
#include <set>

#include <gtest/gtest.h>

#include "floor/check/check.h"

namespace farlist::floor {
namespace {

using Kind = Operation::Kind;
using Outcome = Operation::Outcome;

struct Span {
  Nanos began;
  Nanos ended = kNever;
};

// A history of one list, in which order n has the price n.
class Story {
 public:
  Story& insert(OrderId order, Span span, Outcome outcome = Outcome::kOk) {
    return add(Kind::kInsert, order, span, outcome);
  }
  Story& cancel(OrderId order, Span span, Outcome outcome = Outcome::kOk) {
    return add(Kind::kCancel, order, span, outcome);
  }
  Story& first(OrderId order, Span span, Outcome outcome = Outcome::kOk) {
    return add(Kind::kFirst, order, span, outcome);
  }

  Story& replace(OrderId order, Revision revision, Span span, Outcome outcome = Outcome::kOk) {
    return add(Kind::kReplace, order, span, outcome).with_revision(revision);
  }
  Story& with_revision(Revision revision) {
    history_.operations.back().revision = revision;
    return *this;
  }

  Story& walk(const std::set<OrderId>& shown, Span span, bool whole = true, uint32_t walker = 0) {
    std::vector<OrderId>& changes = history_.changes;
    WalkRecord walk = {.began = span.began, .ended = span.ended, .walker = walker, .whole = whole};
    const size_t before = changes.size();
    std::ranges::set_difference(shown, previous_[walker], std::back_inserter(changes));
    walk.added = changes.size() - before;
    std::ranges::set_difference(previous_[walker], shown, std::back_inserter(changes));
    walk.removed = changes.size() - before - walk.added;
    history_.walks.push_back(walk);
    previous_[walker] = shown;
    return *this;
  }

  Story& cut_at(Nanos time) {
    history_.complete_until = time;
    return *this;
  }

  // The kinds of violation that were found, such as "lost", or "" for none.
  std::string violations(Nanos clock_error = 0) const {
    const CheckResult result = check_history(history_, clock_error);
    std::string kinds;
    for (size_t i = 0; i < kViolationNames.size(); ++i) {
      if (result.by_kind.at(i) > 0) kinds += kViolationNames.at(i);
    }
    return kinds;
  }

 private:
  Story& add(Kind kind, OrderId order, Span span, Outcome outcome) {
    const Key key = {static_cast<int64_t>(order), 0, order};
    history_.operations.push_back({key, span.began, span.ended, 0, kind, outcome});
    return *this;
  }

  History history_;
  std::map<uint32_t, std::set<OrderId>> previous_;
};

Story with_orders_1_2_3() {
  return Story().insert(1, {0, 10}).insert(2, {0, 10}).insert(3, {0, 10});
}

TEST(Keys, AnAcknowledgedOrderIsNotAbsent) {
  EXPECT_EQ(Story().insert(1, {0, 10}).cancel(1, {5, 30}, Outcome::kAbsent).violations(), "");
  EXPECT_EQ(Story().insert(1, {0, 10}).cancel(1, {20, 30}, Outcome::kAbsent).violations(), "lost");
}

TEST(Keys, AnotherCancelExcusesAbsenceOnlyOnceItHasBegun) {
  const Story missed = Story().insert(1, {0, 10}).cancel(1, {20, 30}, Outcome::kAbsent);
  EXPECT_EQ(Story(missed).cancel(1, {25, 50}).violations(), "");
  EXPECT_EQ(Story(missed).cancel(1, {25}, Outcome::kInDoubt).violations(), "");
  EXPECT_EQ(Story(missed).cancel(1, {35, 50}).violations(), "lost");
  EXPECT_EQ(Story(missed).cancel(1, {15, 18}, Outcome::kFailed).violations(), "lost");
  EXPECT_EQ(Story(missed).cancel(1, {15}, Outcome::kInDoubt).cancel(1, {35, 50}).violations(),
            "lost");
}

TEST(Keys, AnOrderIsCancelledOnce) {
  const Story cancelled = Story().insert(1, {0, 10}).cancel(1, {20, 30});
  EXPECT_EQ(Story(cancelled).cancel(1, {20, 30}, Outcome::kAbsent).violations(), "");
  EXPECT_EQ(Story(cancelled).cancel(1, {20, 30}).violations(), "ghost");
}

TEST(Keys, ACancelNeedsAnInsertThatHasBegun) {
  EXPECT_EQ(Story().insert(1, {25, 50}).cancel(1, {20, 30}).violations(), "");
  EXPECT_EQ(Story().insert(1, {40, 50}).cancel(1, {20, 30}).violations(), "ghost");
  EXPECT_EQ(Story().insert(1, {0, 10}, Outcome::kFailed).cancel(1, {20, 30}).violations(), "ghost");
}

TEST(Keys, ExistsNeedsAnEarlierAttempt) {
  const Story told = Story().insert(1, {20, 30}, Outcome::kExists);
  EXPECT_EQ(Story(told).insert(1, {0}, Outcome::kInDoubt).violations(), "");
  EXPECT_EQ(told.violations(), "wrong_answer");
}

TEST(Keys, AnInsertInDoubtThatWasSeenHasHappened) {
  const Story doubted =
      Story().insert(1, {0}, Outcome::kInDoubt).cancel(1, {40, 50}, Outcome::kAbsent);
  EXPECT_EQ(doubted.violations(), "");
  EXPECT_EQ(Story(doubted).first(1, {20, 30}).violations(), "lost");
}

TEST(Keys, ARepeatedInsertMayLiveTwiceButNotThrice) {
  const Story twice = Story()
                          .insert(1, {0}, Outcome::kInDoubt)
                          .cancel(1, {10, 20})
                          .insert(1, {30, 40})
                          .walk({1}, {45, 48})
                          .cancel(1, {50, 60});
  EXPECT_EQ(twice.violations(), "");
  EXPECT_EQ(Story(twice).cancel(1, {70, 80}).violations(), "ghost");
}

TEST(Walks, ShowWhatWasAcknowledgedBeforeTheyBegan) {
  EXPECT_EQ(with_orders_1_2_3().walk({1, 3}, {5, 30}).violations(), "");
  EXPECT_EQ(with_orders_1_2_3().walk({1, 3}, {20, 30}).violations(), "skipped");
  EXPECT_EQ(with_orders_1_2_3().walk({}, {20, 30}).violations(), "skipped");
}

TEST(Walks, MayMissOnlyWhatIsCancelledMeanwhile) {
  EXPECT_EQ(with_orders_1_2_3().cancel(2, {25, 50}).walk({1, 3}, {20, 30}).violations(), "");
  EXPECT_EQ(with_orders_1_2_3().cancel(2, {35, 50}).walk({1, 3}, {20, 30}).violations(), "skipped");
}

TEST(Walks, ThatStopEarlyAnswerForKeysUpToTheirLast) {
  EXPECT_EQ(with_orders_1_2_3().walk({1, 2}, {20, 30}, false).violations(), "");
  EXPECT_EQ(with_orders_1_2_3().walk({1, 2}, {20, 30}, true).violations(), "skipped");
  EXPECT_EQ(with_orders_1_2_3().walk({2}, {20, 30}, false).violations(), "skipped");
}

TEST(Walks, ShowNothingCancelledBeforeTheyBegan) {
  const Story walked = with_orders_1_2_3().walk({1, 2, 3}, {12, 14}).walk({1, 2, 3}, {40, 50});
  EXPECT_EQ(Story(walked).cancel(2, {20, 45}).violations(), "");
  EXPECT_EQ(Story(walked).cancel(2, {20, 30}).violations(), "ghost");
  EXPECT_EQ(Story(walked).cancel(2, {20}, Outcome::kInDoubt).violations(), "");
  EXPECT_EQ(Story(walked)
                .cancel(2, {20}, Outcome::kInDoubt)
                .cancel(2, {25, 30}, Outcome::kAbsent)
                .violations(),
            "ghost");
}

TEST(Walks, ShowNothingInsertedLaterOrNever) {
  EXPECT_EQ(Story().insert(1, {25, 50}).walk({1}, {20, 30}).violations(), "");
  EXPECT_EQ(Story().insert(1, {40, 50}).walk({1}, {20, 30}).violations(), "ghost");
  EXPECT_EQ(Story().walk({1}, {20, 30}).violations(), "garbage");
}

TEST(Walks, AnOrderThatOneHasShownStaysForTheNext) {
  const Story shown = Story().insert(1, {0}, Outcome::kInDoubt).walk({1}, {10, 20});
  EXPECT_EQ(Story(shown).walk({}, {15, 40}, true, 1).violations(), "");
  EXPECT_EQ(Story(shown).walk({}, {30, 40}, true, 1).violations(), "skipped");
}

TEST(Walks, OfTwoWalkersAreKeptApart) {
  const Story both =
      with_orders_1_2_3().walk({1, 2, 3}, {20, 30}, true, 0).walk({1}, {21, 22}, false, 1);
  EXPECT_EQ(Story(both).walk({1, 2, 3}, {40, 50}, true, 1).violations(), "");
  EXPECT_EQ(Story(both).walk({1}, {40, 50}, true, 1).violations(), "skipped");
}

TEST(First, IsTheBeginningOfAWalk) {
  EXPECT_EQ(with_orders_1_2_3().first(1, {20, 30}).violations(), "");
  EXPECT_EQ(with_orders_1_2_3().first(2, {20, 30}).violations(), "skipped");
  EXPECT_EQ(with_orders_1_2_3().first(0, {20, 30}, Outcome::kAbsent).violations(), "skipped");
  EXPECT_EQ(with_orders_1_2_3().cancel(1, {12, 15}).first(1, {20, 30}).violations(), "ghost");
}

constexpr ShownOrder kReplacedOnce = shown_order(1, 1);

Story with_order_1() { return Story().insert(1, {0, 10}); }

TEST(Replaces, AWalkShowsNoValueThatWasReplacedBeforeItBegan) {
  EXPECT_EQ(with_order_1().replace(1, 1, {20, 45}).walk({1}, {40, 50}).violations(), "");
  EXPECT_EQ(with_order_1().replace(1, 1, {20, 30}).walk({1}, {40, 50}).violations(), "lost");
  const Story replaced = with_order_1().walk({1}, {12, 14}).replace(1, 1, {20, 30});
  EXPECT_EQ(Story(replaced).walk({kReplacedOnce}, {40, 50}).violations(), "");
  EXPECT_EQ(Story(replaced).replace(1, 2, {32, 34}).walk({kReplacedOnce}, {40, 50}).violations(),
            "lost");
  EXPECT_EQ(Story(replaced).first(1, {40, 50}).with_revision(1).violations(), "");
  EXPECT_EQ(Story(replaced).first(1, {40, 50}).violations(), "lost");
}

TEST(Replaces, AWalkShowsNoValueThatWasWrittenLaterOrNever) {
  const Story shown = with_order_1().walk({kReplacedOnce}, {20, 30});
  EXPECT_EQ(Story(shown).replace(1, 1, {25, 50}).violations(), "");
  EXPECT_EQ(Story(shown).replace(1, 1, {40, 50}).violations(), "garbage");
  EXPECT_EQ(Story(shown).replace(1, 1, {12, 15}, Outcome::kFailed).violations(), "garbage");
  EXPECT_EQ(shown.violations(), "garbage");
}

TEST(Replaces, OneInDoubtThatWasSeenHasHappened) {
  const Story doubted = with_order_1().replace(1, 1, {20}, Outcome::kInDoubt);
  EXPECT_EQ(Story(doubted).walk({1}, {50, 60}).violations(), "");
  EXPECT_EQ(Story(doubted).walk({kReplacedOnce}, {30, 40}).walk({1}, {50, 60}).violations(),
            "lost");
}

TEST(Replaces, NeverHideTheOrder) {
  EXPECT_EQ(with_order_1().replace(1, 1, {20, 50}).walk({}, {30, 40}).violations(), "skipped");
}

TEST(Replaces, SucceedOnlyWhileTheOrderIsPresent) {
  EXPECT_EQ(with_order_1().cancel(1, {15, 25}).replace(1, 1, {20, 30}).violations(), "");
  EXPECT_EQ(with_order_1().cancel(1, {15, 18}).replace(1, 1, {20, 30}).violations(), "ghost");
  const Story missed = with_order_1().replace(1, 1, {20, 30}, Outcome::kAbsent);
  EXPECT_EQ(Story(missed).cancel(1, {25, 50}).violations(), "");
  EXPECT_EQ(missed.violations(), "lost");
}

TEST(Clocks, TheStatedErrorExcusesThatMuchAndNoMore) {
  const Story skipped = Story().insert(1, {0, 10}).walk({}, {20, 30});
  EXPECT_EQ(skipped.violations(10), "");
  EXPECT_EQ(skipped.violations(9), "skipped");
}

TEST(Cut, NothingIsJudgedAfterALogWasFull) {
  const Story unrecorded_cancel = Story().insert(1, {0, 10}).walk({}, {20, 30});
  EXPECT_EQ(Story(unrecorded_cancel).cut_at(25).violations(), "");
  EXPECT_EQ(Story(unrecorded_cancel).cut_at(35).violations(), "skipped");
}

// A true list, whose every answer is blurred by a random span around the moment that it was given.
TEST(Random, AHistoryOfACorrectListPasses) {
  Random random(1);
  Story story;
  std::set<OrderId> list;
  for (Nanos now = 100; now < 20'000; ++now) {
    const Span span = {now - static_cast<Nanos>(random.below(50)),
                       now + static_cast<Nanos>(random.below(50))};
    const OrderId order = mix(now - random.below(40)) >> kRevisionBits;
    if (random.one_in(50)) {
      story.walk(list, span, true, now);
    } else if (random.one_in(2)) {
      list.insert(mix(now) >> kRevisionBits);
      story.insert(mix(now) >> kRevisionBits, span);
    } else {
      story.cancel(order, span, list.erase(order) > 0 ? Outcome::kOk : Outcome::kAbsent);
    }
  }
  EXPECT_EQ(story.violations(), "");
}

}  // namespace
}  // namespace farlist::floor
