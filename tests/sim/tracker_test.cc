// `changed`: rules CH1 to CH5.
#include "sim/story.h"

namespace farlist::sim {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::IsSupersetOf;

using Names = std::vector<std::string>;

class Changed : public testing::Test {
 protected:
  Changed() { catch_up(); }

  farlist::Changes ask(Caller& client, uint64_t token) {
    return story_.run(client, client.changed(token)).value();
  }
  Names next() {
    const farlist::Changes changes = ask(reader_, token_);
    token_ = changes.token;
    return changes.names;
  }
  // Takes a token that is later than all updates so far.
  void catch_up() {
    story_.world().timeline().run_for(kMillisecond);
    story_.pass_eras(2 * kLag);
    next();
    story_.pass_eras(1);
    next();
    ASSERT_THAT(next(), IsEmpty());
  }
  AsyncClient& writing() { return writer_.process().client(); }
  Cue commit() {
    return [this, link = story_.link_on_mirror()](const Access& access) {
      const Pointer slot(access.key.home(), access.offset() / Geometry::kSlotBytes, 0);
      return link(access) && is_status(story_.on_primary(slot));
    };
  }

  Story story_{{10, 20, 30}, {.slots_per_home = 48, .pages_per_home = 0, .standbys = true}};
  Caller& reader_ = story_.new_puppet();
  Caller& writer_ = story_.new_puppet();
  List book_ = story_.list();
  List other_ = story_.run(writer_, writer_.create("other")).value();
  uint64_t token_ = 0;
};

TEST_F(Changed, ZeroNamesAllAndSoDoesAStrangeToken) {
  for (const uint64_t token : {uint64_t{0}, uint64_t{1}, token_ + (1 << 24), UINT64_MAX}) {
    const farlist::Changes changes = ask(reader_, token);
    EXPECT_THAT(changes.names, ElementsAre("book", "other"));
    EXPECT_TRUE(changes.is_all);
  }
}

TEST_F(Changed, CH1_NamesTheListOfEachKindOfUpdateAndThenNoMore) {
  const auto expect_named = [&](const char* what, auto call) {
    ASSERT_TRUE(story_.run(writer_, std::move(call))) << what;
    EXPECT_THAT(next(), Contains("book")) << what;
    catch_up();
  };
  expect_named("insert behind the head", writer_.insert(book_, at(5), 5));
  expect_named("insert", writer_.insert(book_, at(25), 25));
  expect_named("cancel", writer_.cancel(book_, at(20)));
  expect_named("replace", writer_.replace(book_, at(30), 30, 3));
  expect_named("take", writer_.take(book_, 99, 1));
  expect_named("move", writer_.move(book_, at(10), at(11)));
  expect_named("post", writer_.post(book_, {at(40), 4}, {other_, 0}));
}

TEST_F(Changed, ReadsAndRefusalsNameNothingAndItTakesThreeRoundTrips) {
  EXPECT_THAT(story_.walk(writer_), ElementsAre(10, 20, 30));
  EXPECT_EQ(story_.insert(writer_, 10), "exists");
  EXPECT_EQ(story_.cancel(writer_, 11), "absent");
  const uint64_t before = stats(reader_).round_trips;
  EXPECT_THAT(next(), IsEmpty());
  EXPECT_LE(stats(reader_).round_trips - before, 3U);
}

TEST_F(Changed, AnyClientGoesOnWithATokenHoweverOld) {
  ASSERT_EQ(story_.cancel(writer_, 10), "ok");
  for (int i = 0; i < 4; ++i) story_.reclaim();
  const farlist::Changes changes = ask(story_.new_puppet(), token_);
  EXPECT_THAT(changes.names, Contains("book"));
  EXPECT_FALSE(changes.is_all);
}

TEST_F(Changed, CH1_NamesTheListOfAWriterThatDiedHalfWay) {
  story_.leave_half_done(Story::kMirror, writer_, writer_.insert(book_, at(15), 15));
  story_.world().timeline().run_for(kMillisecond);
  EXPECT_THAT(next(), Contains("book"));
}

TEST_F(Changed, CH2_NamesAnUpdateThatLandsErasAfterItWasSent) {
  story_.befall(writer_, story_.link_on_mirror(), Fate::kHeld);
  story_.pause_after(writer_, story_.link_on_primary(), Fate::kHeld);
  story_.start(writer_, writer_.insert(book_, at(15), 15));
  story_.await_cues();
  story_.pass_eras(kLag - 2);
  next();
  story_.world().network().release();
  story_.world().timeline().run_for(20 * Story::kLatency);
  ASSERT_THAT(story_.walk(reader_), Contains(15));
  EXPECT_THAT(next(), Contains("book"));
}

TEST_F(Changed, CH3_NamesAnUpdateThatAFailoverBringsOut) {
  story_.leave_half_done(Story::kPrimary, writer_, writer_.insert(book_, at(5), 5));
  catch_up();
  story_.lose_and_mend(story_.placement(head_of(book_)).mirror);
  EXPECT_THAT(next(), Contains("book"));
  EXPECT_THAT(story_.walk(), Contains(5));
}

TEST_F(Changed, CH3_NamesAnUpdateWhoseFootprintAFailoverHasLost) {
  ASSERT_EQ(story_.cancel(writer_, 10), "ok");
  story_.kill(story_.placement(story_.slot_of(10)).mirror);
  EXPECT_THAT(next(), Contains("book"));
}

TEST_F(Changed, CH3_NamesAnUpdateInAHomeThatIsFilling) {
  ASSERT_EQ(story_.cancel(writer_, 10), "ok");
  story_.run(writer_, writer_.settle());
  story_.world().registry().down = true;
  story_.kill(story_.placement(story_.slot_of(10)).mirror);
  EXPECT_THAT(next(), Contains("book"));
  EXPECT_TRUE(story_.world().route(story_.slot_of(10).home()).filling());
  story_.world().registry().down = false;
}

TEST_F(Changed, CH3_NamesAnUpdateThatItsOldMirrorHasNeverSeen) {
  const Site mirror = story_.placement(story_.slot_of(20)).mirror;
  writer_.process().mute.set(mirror.node);
  ASSERT_EQ(story_.cancel(writer_, 20), "ok");
  ASSERT_NE(story_.placement(story_.slot_of(20)).mirror, mirror);
  EXPECT_THAT(next(), Contains("book"));
}

// The cells that the members have left their eras in may be overwritten by slower writers.
TEST_F(Changed, CH4_CommitNamesAllItsLists) {
  story_.pause_before(writer_, commit());
  std::vector steps{BatchStep::insert(book_, at(1), 1), BatchStep::insert(other_, at(1), 1)};
  const auto outcome = story_.start(writer_, writer_.batch(std::move(steps)));
  story_.await_cues();
  const BlockRange table = story_.world().geometry().footprints();
  for (HomeId home = 0; home < story_.world().homes(); ++home) {
    const std::span words = story_.world().words(story_.world().route(home).at.mirror);
    std::ranges::fill(words.subspan(table.first, table.size()), 0);
  }
  ASSERT_THAT(next(), IsEmpty());
  writer_.process().resume();
  ASSERT_TRUE(story_.finish(outcome).value().done());
  EXPECT_THAT(next(), ElementsAre("book", "other"));
}

TEST_F(Changed, CH5_NamesListsThatAreCreatedDroppedOrMadeAnew) {
  ASSERT_TRUE(story_.run(writer_, writing().create("new")));
  EXPECT_THAT(next(), ElementsAre("new"));
  catch_up();
  ASSERT_TRUE(story_.run(writer_, writing().drop("new")));
  EXPECT_THAT(next(), Contains("new"));
  catch_up();
  ASSERT_TRUE(story_.run(writer_, writing().create("new")));
  catch_up();
  ASSERT_TRUE(story_.run(writer_, writing().drop("new")));
  const List anew = story_.run(writer_, writing().create("new")).value();
  EXPECT_THAT(next(), Contains("new"));
  catch_up();
  ASSERT_TRUE(story_.run(writer_, writing().insert(anew, at(1), 1)));
  EXPECT_THAT(next(), Contains("new"));
  ASSERT_TRUE(story_.run(writer_, writing().drop("new")));
}

TEST_F(Changed, CH5_ClientThatHasNotSeenTheNamesOfItsTokenNamesAll) {
  ASSERT_TRUE(story_.run(writer_, writer_.create("new")));
  story_.pass_eras(2 * kLag);
  const farlist::Changes changes = ask(story_.new_puppet(), token_);
  EXPECT_THAT(changes.names, IsSupersetOf({"book", "new", "other"}));
  EXPECT_TRUE(changes.is_all);
}

TEST_F(Changed, CH5_ClientThatWentOnAfterAnotherNamesAllThoughItsOwnNamesAreTheSame) {
  ASSERT_TRUE(story_.run(writer_, writing().create("brief")));
  story_.pass_eras(2 * kLag);
  const farlist::Changes of_another = ask(story_.new_puppet(), token_);
  ASSERT_THAT(of_another.names, Contains("brief"));
  ASSERT_TRUE(story_.run(writer_, writing().drop("brief")));
  EXPECT_TRUE(ask(reader_, of_another.token).is_all);
}

TEST_F(Changed, CH5_TokenOfAnotherIsNotTakenForItsOwnOfTheSameEra) {
  ASSERT_TRUE(story_.run(writer_, writing().create("brief")));
  const farlist::Changes of_another = ask(story_.new_puppet(), token_);
  ASSERT_THAT(of_another.names, Contains("brief"));
  ASSERT_EQ(of_another.token % (1 << 24), token_ % (1 << 24));
  ASSERT_TRUE(story_.run(writer_, writing().drop("brief")));
  const farlist::Changes changes = ask(reader_, of_another.token);
  EXPECT_TRUE(changes.is_all);
  EXPECT_TRUE(changes.may_lack_drops);
}

TEST_F(Changed, CH5_FailoverHidesNoDropAndFeignsNone) {
  story_.lose_and_mend(story_.placement(head_of(book_)).mirror);
  EXPECT_FALSE(ask(story_.new_puppet(), token_).may_lack_drops);
  ASSERT_TRUE(story_.run(writer_, writing().drop("other")));
  EXPECT_TRUE(ask(story_.new_puppet(), token_).may_lack_drops);
  const farlist::Changes own = ask(reader_, token_);
  EXPECT_THAT(own.names, ElementsAre("book", "other"));
  EXPECT_FALSE(own.may_lack_drops);
}

}  // namespace
}  // namespace farlist::sim
