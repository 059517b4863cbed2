// `sweep`, and `take` with a record: rule Z12.
#include "sim/story.h"

namespace farlist::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The history does not know sweeps, so these have lists of their own.
class Sweeps : public testing::Test {
 protected:
  explicit Sweeps(const Shape& shape = {.slots_per_home = 400, .pages_per_home = 8})
      : story_({}, shape) {
    for (uint64_t id = 1; id <= 4; ++id) slots_.push_back(offer(id, 10));
  }

  static AsyncClient& of(Caller& caller) { return caller.process().client(); }
  static Key key(uint64_t id) { return {5, id, id}; }
  Pointer offer(uint64_t id, uint64_t value) {
    const Entry entry{key(id), value, static_cast<uint32_t>(id)};
    return slot_of(story_.run(other_, of(other_).insert_entry(asks_, entry)).value());
  }
  auto start(const SweepTerms& terms) {
    return story_.start(matcher_, of(matcher_).sweep(asks_, terms, fills_, &cost_, &doubt_));
  }
  Result<Swept> sweep(const SweepTerms& terms) { return story_.finish(start(terms)); }
  SweepTerms recorded(uint64_t quantity) {
    return {.limit_price = 5, .quantity = quantity, .into = Into{records_, 7}};
  }
  // It has looked at its makers, and has linked nothing yet.
  auto stop_before_linking(const SweepTerms& terms) {
    story_.pause_before(matcher_, story_.slot_write());
    const auto outcome = start(terms);
    story_.await_cues();
    return outcome;
  }
  Cue commit(const Cue& link) {
    return [this, link](const Access& access) {
      const Pointer slot(access.key.home(), access.offset() / Geometry::kSlotBytes, 0);
      return link(access) && Link(access.desired).mark() == kCommitMark &&
             is_status(story_.on_primary(slot));
    };
  }

  // Each as its id and its value or quantity.
  using Shares = std::vector<std::pair<uint64_t, uint64_t>>;
  Shares contents(List list) {
    std::vector<Entry> entries;
    EXPECT_TRUE(story_.run(other_, of(other_).range(list, 0, 9, entries)));
    Shares shares;
    for (const Entry& entry : entries) shares.emplace_back(entry.key.id, entry.value);
    return shares;
  }
  Shares filled() {
    Shares shares;
    for (const Taken& fill : fills_) shares.emplace_back(fill.key.id, fill.quantity);
    return shares;
  }

  Story story_;
  Caller& matcher_ = story_.new_puppet();
  Caller& other_ = story_.new_puppet();
  List asks_ = story_.run(other_, other_.create("asks")).value();
  List records_ = story_.run(other_, other_.create("fills")).value();
  std::vector<Pointer> slots_;
  std::vector<Taken> fills_;
  Cost cost_;
  Doubt doubt_;
};

TEST_F(Sweeps, FillsAndRecordsInTheOrderOfTheBook) {
  EXPECT_EQ(sweep(recorded(25)).value().quantity, 25U);
  EXPECT_EQ(filled(), (Shares{{1, 10}, {2, 10}, {3, 5}}));
  EXPECT_EQ(contents(records_), filled());
  EXPECT_EQ(contents(asks_), (Shares{{3, 5}, {4, 10}}));
  story_.await_tidiness();
}

TEST_F(Sweeps, StopsAtItsOwnOrderAndAtARecordThatExists) {
  SweepTerms terms = recorded(99);
  terms.account = 2;
  EXPECT_EQ(sweep(terms).value().self, key(2));
  ASSERT_TRUE(story_.run(other_, of(other_).insert(records_, {5, 7, 4}, 1)));
  EXPECT_EQ(answer(sweep(recorded(99))), "exists");
  EXPECT_EQ(filled(), (Shares{{1, 10}, {2, 10}, {3, 10}}));
  EXPECT_EQ(contents(asks_), (Shares{{4, 10}}));
}

TEST_F(Sweeps, Z12_GoesOnWithoutAnOrderThatIsCancelledAndRecordsNoFillOfIt) {
  const auto swept = stop_before_linking(recorded(25));
  ASSERT_TRUE(story_.run(other_, of(other_).cancel(asks_, key(2))));
  matcher_.process().resume();
  EXPECT_EQ(story_.finish(swept).value().quantity, 25U);
  EXPECT_EQ(filled(), (Shares{{1, 10}, {3, 10}, {4, 5}}));
  EXPECT_EQ(contents(records_), filled());
}

TEST_F(Sweeps, Z12_DoesNotPassAnOrderThatIsReduced) {
  const auto swept = stop_before_linking(recorded(30));
  ASSERT_TRUE(story_.run(other_, of(other_).replace(asks_, key(2), 10, 1)));
  matcher_.process().resume();
  EXPECT_EQ(story_.finish(swept).value().quantity, 30U);
  EXPECT_EQ(filled(), (Shares{{1, 10}, {2, 1}, {3, 10}, {4, 9}}));
}

TEST_F(Sweeps, AfterALossSparesMakeUpForTheNextInTheSameBatch) {
  for (uint64_t id = 5; id <= 9; ++id) offer(id, 10);
  for (const uint64_t cancelled : {2, 6}) {
    const uint64_t commits = story_.world().tally()[Rare::kBatchCommitted];
    const auto swept = stop_before_linking(recorded(cancelled == 2 ? 30 : 25));
    ASSERT_TRUE(story_.run(other_, of(other_).cancel(asks_, key(cancelled))));
    matcher_.process().resume();
    ASSERT_TRUE(story_.finish(swept));
    story_.run(matcher_, matcher_.settle());
    EXPECT_EQ(story_.world().tally()[Rare::kBatchCommitted] - commits, cancelled == 2 ? 2U : 1U);
  }
  EXPECT_EQ(filled(), (Shares{{1, 10}, {3, 10}, {4, 10}, {5, 10}, {7, 10}, {8, 5}}));
  EXPECT_EQ(contents(records_), filled());
  EXPECT_EQ(contents(asks_), (Shares{{8, 5}, {9, 10}}));
}

TEST_F(Sweeps, AllTakesNothingIfAnOrderThatItNeedsIsCancelled) {
  const auto swept = stop_before_linking({.limit_price = 5, .quantity = 35, .all = true});
  ASSERT_TRUE(story_.run(other_, of(other_).cancel(asks_, key(2))));
  matcher_.process().resume();
  EXPECT_EQ(story_.finish(swept).value().quantity, 0U);
  EXPECT_EQ(contents(asks_), (Shares{{1, 10}, {3, 10}, {4, 10}}));
}

// The status has the key of the last maker, which gets no member.
TEST_F(Sweeps, Z8_CommitDoesNotLandAfterNotDoneThoughTheKeyOfItsStatusIsGone) {
  const auto swept = stop_before_linking({.limit_price = 5, .quantity = 40});
  ASSERT_TRUE(story_.run(other_, of(other_).cancel(asks_, key(4))));
  story_.befall(matcher_, commit(story_.link_on_mirror()), Fate::kHeld);
  story_.pause_after(matcher_, commit(story_.link_on_primary()), Fate::kHeld);
  matcher_.process().resume();
  story_.await_cues();
  matcher_.process().mute.set();
  matcher_.process().resume();
  ASSERT_EQ(answer(story_.finish(swept)), "unknown");
  matcher_.process().mute.reset();
  EXPECT_EQ(story_.run(matcher_, of(matcher_).resolve(doubt_)).value().verdict,
            Resolution::kNotDone);
  story_.world().network().release();
  story_.world().timeline().run_for(20 * Story::kLatency);
  EXPECT_EQ(contents(asks_), (Shares{{1, 10}, {2, 10}, {3, 10}}));
}

TEST_F(Sweeps, LongOneGoesInLegsUnlessItWantsAll) {
  for (uint64_t id = 5; id <= 300; ++id) offer(id, 1);
  story_.run(other_, other_.settle());
  EXPECT_EQ(answer(sweep({.limit_price = 5, .quantity = 330, .all = true})), "invalid");
  EXPECT_THAT(fills_, IsEmpty());
  cost_ = {};
  EXPECT_EQ(sweep({.limit_price = 5, .quantity = 999}).value().quantity, 336U);
  EXPECT_EQ(fills_.size(), 300U);
  EXPECT_LE(cost_.round_trips, 100U);
  EXPECT_THAT(contents(asks_), IsEmpty());
}

TEST_F(Sweeps, TakesThatWaitTogetherShareABatch) {
  for (uint64_t id = 5; id <= 64; ++id) offer(id, 10);
  story_.run(other_, other_.settle());
  std::vector<Story::Outcome<Result<Taken>>> takes;
  for (uint64_t tag = 0; tag < 130; ++tag) {
    takes.push_back(
        story_.start(matcher_, of(matcher_).take_into(asks_, 5, 5, {}, {records_, tag})));
  }
  const Nanos began = story_.world().timeline().now();
  size_t absent = 0;
  for (const auto& take : takes) absent += answer(story_.finish(take)) == "absent" ? 1 : 0;
  EXPECT_LE(story_.world().timeline().now() - began, 150 * 2 * Story::kLatency);
  EXPECT_EQ(absent, 2U);
  EXPECT_EQ(contents(records_).size(), 128U);
  EXPECT_THAT(contents(asks_), IsEmpty());
}

TEST_F(Sweeps, TakesThatShareABatchInDoubtAreEachResolved) {
  std::array<Doubt, 2> doubts;
  story_.befall(matcher_, commit(story_.link_on_mirror()), Fate::kUnanswered);
  story_.pause_after(matcher_, commit(story_.link_on_primary()), Fate::kUnanswered);
  const std::array takes{
      story_.start(matcher_, of(matcher_).take_into(asks_, 5, 1, {}, {records_, 1})),
      story_.start(matcher_,
                   of(matcher_).take_into(asks_, 5, 2, {}, {records_, 2}, nullptr, doubts.data())),
      story_.start(matcher_,
                   of(matcher_).take_into(asks_, 5, 3, {}, {records_, 3}, nullptr, &doubts[1]))};
  story_.await_cues();
  matcher_.process().mute.set();
  matcher_.process().resume();
  for (const auto& take : takes) ASSERT_EQ(answer(story_.finish(take)), "unknown");
  matcher_.process().mute.reset();
  for (size_t i = 0; i < doubts.size(); ++i) {
    const Resolution told = story_.run(matcher_, of(matcher_).resolve(doubts[i])).value();
    ASSERT_EQ(told.verdict, Resolution::kDone);
    EXPECT_EQ(std::get<Taken>(told.answer).quantity, i + 2);
  }
}

TEST_F(Sweeps, OfTwoTakesWithOneTagTheSecondIsRefused) {
  const auto first = story_.start(matcher_, of(matcher_).take_into(asks_, 5, 1, {}, {records_, 1}));
  const auto second =
      story_.start(matcher_, of(matcher_).take_into(asks_, 5, 2, {}, {records_, 1}));
  EXPECT_EQ(answer(story_.finish(first)), "ok");
  EXPECT_EQ(answer(story_.finish(second)), "exists");
  EXPECT_EQ(contents(records_), (Shares{{1, 1}}));
}

class SweepsWithoutHints : public Sweeps {
 protected:
  SweepsWithoutHints() : Sweeps({.slots_per_home = 400, .pages_per_home = 0}) {}
};

// Those who cancelled have died before their unlinks, so the makers form many runs.
TEST_F(SweepsWithoutHints, MakersAreUnlinkedInFewRoundTripsThoughOthersLieBetweenThem) {
  for (uint64_t id = 5; id <= 65; ++id) slots_.push_back(offer(id, 10));
  for (uint64_t id = 8; id < 64; id += 8) {
    Caller& gateway = story_.new_puppet();
    const auto unlink = [link = story_.link_on_mirror()](const Access& access) {
      return link(access) && !Link(access.desired).marked() &&
             Link(access.desired).target() != Link(access.expected).target();
    };
    story_.crash_before(gateway, unlink);
    story_.start(gateway, of(gateway).cancel(asks_, key(id)));
    story_.await_cues();
  }
  ASSERT_EQ(sweep({.limit_price = 5, .quantity = 570}).value().quantity, 570U);
  story_.world().timeline().run_for(20 * 2 * Story::kLatency);
  EXPECT_EQ(story_.on_primary(head_of(asks_)).link.target(), slots_.back());
}

class SweepsInFullMemory : public Sweeps {
 protected:
  SweepsInFullMemory() : Sweeps({.pages_per_home = 0, .spares_per_home = 1}) {}
};

TEST_F(SweepsInFullMemory, A3_StillFill) {
  story_.new_client().process().engine().become_janitor();
  Caller& filler = story_.new_client();
  int64_t price = 0;
  while (story_.insert(filler, ++price) != "full") {
  }
  EXPECT_EQ(answer(sweep(recorded(5))), "full");
  EXPECT_EQ(sweep({.limit_price = 5, .quantity = 25}).value().quantity, 25U);
  EXPECT_THAT(contents(asks_), ElementsAre(std::pair(3, 5), std::pair(4, 10)));
}

}  // namespace
}  // namespace farlist::sim
