// The rules of the mirrored CAS: M1 to M6, and V1 to V7 for its one-round-trip form.
#include "sim/story.h"

namespace farlist::sim {
namespace {

void leave_insert_on(Story::Side side, Story& story, int64_t price) {
  Caller& client = story.new_client();
  story.leave_half_done(side, client, client.insert(story.list(), at(price), price));
}

void leave_cancel_on(Story::Side side, Story& story, int64_t price) {
  Caller& client = story.new_client();
  story.leave_half_done(side, client, client.cancel(story.list(), at(price)));
}

Placement copies_of(Story& story, int64_t price) { return story.placement(story.slot_of(price)); }

// Starts a call, and lets its first CAS of a link meet these fates.
template <typename T>
auto start_with(Fate on_mirror, Fate on_primary, Story& story, Caller& client, Task<T> call) {
  story.befall(client, story.link_on_mirror(), on_mirror);
  story.befall(client, story.link_on_primary(), on_primary);
  const auto outcome = story.start(client, std::move(call));
  story.await_cues();
  return outcome;
}

// Starts an insert, and pauses its client when it has found its place.
auto start_paused_insert(Story& story, Caller& client, int64_t price) {
  story.pause_before(client,
                     [mirror = story.link_on_mirror(), primary = story.link_on_primary()](
                         const Access& access) { return mirror(access) || primary(access); });
  const auto inserted = story.start(client, client.insert(story.list(), at(price), price));
  story.await_cues();
  return inserted;
}

TEST(Mirror, M1_ValueOnTheMirrorAloneIsCompletedBeforeItIsShown) {
  Story story({10, 30});
  leave_insert_on(Story::kMirror, story, 20);
  EXPECT_EQ(story.walk(), (Prices{10, 20, 30}));
  story.lose_and_mend(copies_of(story, 10).mirror);
  EXPECT_EQ(story.walk(), (Prices{10, 20, 30}));
}

TEST(Mirror, M1_ValueOnThePrimaryAloneIsNeverShownAndDiesWithIt) {
  Story story({10, 30});
  leave_insert_on(Story::kPrimary, story, 20);
  EXPECT_EQ(story.walk(), (Prices{10, 30}));
  story.lose_and_mend(copies_of(story, 10).primary);
  EXPECT_EQ(story.walk(), (Prices{10, 30}));
}

TEST(Mirror, M1_LoserCompletesTheWinnersChangeBeforeItAnswersExists) {
  Story story({10, 30});
  Caller& rival = story.new_puppet();
  const auto inserted = start_paused_insert(story, rival, 20);
  leave_insert_on(Story::kMirror, story, 20);
  rival.process().resume();
  EXPECT_EQ(answer(story.finish(inserted)), "exists");
  EXPECT_EQ(stats(rival).helps, 1U);
  story.lose_and_mend(copies_of(story, 10).mirror);
  EXPECT_EQ(story.walk(), (Prices{10, 20, 30}));
}

TEST(Mirror, M2_HalfThatWasWonInAnOlderEpochIsDoneAgainAndSoIsOnBothCopies) {
  Story story({10, 30});
  Caller& client = story.new_client();
  const auto inserted = start_with(Fate::kDelivered, Fate::kLost, story, client,
                                   client.insert(story.list(), at(20), 20));
  client.process().pause();
  story.lose_and_mend(copies_of(story, 10).mirror);  // And the first half with it.

  client.process().resume();
  EXPECT_EQ(answer(story.finish(inserted)), "ok");
  EXPECT_EQ(stats(client).doubts, 1U);
  story.lose_and_mend(copies_of(story, 10).primary);
  EXPECT_EQ(story.walk(), (Prices{10, 20, 30}));
}

TEST(Mirror, M2_ValueThatWasReadInAnOlderEpochIsNotFinished) {
  Story story({5, 10, 30});  // A walk finishes no link of the first entry, but reads it again.
  leave_insert_on(Story::kMirror, story, 20);
  const Pointer pred = story.slot_of(10);
  Caller& reader = story.new_puppet();
  story.befall(reader, Story::read_of(pred), Fate::kDelivered);
  bool sent = false;
  story.before(reader, Story::read_of(pred), [&] {
    sent = true;
    return Fate::kDelivered;
  });
  const auto walked = story.start(reader, reader.walk(story.list()));
  story.run_until([&] { return sent; });
  reader.process().pause();  // The replies of both copies wait for it.
  story.await_cues();
  story.lose_and_mend(story.placement(pred).mirror);

  // As another of its calls might tell it.
  reader.process().engine().memory().homes().learn({pred.home(), story.placement(pred)});
  reader.process().resume();
  EXPECT_EQ(story.finish(walked)->size(), 3U);
  story.lose_and_mend(story.placement(pred).mirror);
  EXPECT_EQ(story.walk(), (Prices{5, 10, 30}));
}

TEST(Mirror, M3_UnansweredCasIsRepeatedAndKnowsItsOwnValue) {
  Story story({10, 30});
  Caller& client = story.new_client();
  story.befall(client, story.link_on_mirror(), Fate::kUnanswered);
  EXPECT_EQ(story.insert(client, 20), "ok");
  EXPECT_EQ(stats(client).doubts, 1U);
  EXPECT_EQ(story.walk(), (Prices{10, 20, 30}));
}

TEST(Mirror, M3_CasThatMayYetLandIsUnknownAndNotUnavailable) {
  Story story({10, 30});
  Caller& client = story.new_client();
  const auto inserted =
      start_with(Fate::kHeld, Fate::kHeld, story, client, client.insert(story.list(), at(20), 20));
  client.process().mute.set();
  EXPECT_EQ(answer(story.finish(inserted)), "unknown");

  story.world().network().release();
  story.await_cues();
  EXPECT_EQ(story.insert(story.new_client(), 20), "exists");
}

TEST(Mirror, M4_SlotWithAnUnansweredWriteIsAbandoned) {
  for (const bool on_mirror : {true, false}) {
    Story story({10, 30});
    Caller& client = story.new_client();
    const auto write = [on_mirror, cue = story.slot_write()](const Access& access) {
      return cue(access) && access.on_mirror() == on_mirror;
    };
    story.befall(client, write, Fate::kHeld);
    EXPECT_EQ(story.insert(client, 20), "ok");
    EXPECT_EQ(story.insert(client, 25), "ok");
    story.world().network().release();  // In the slot of 20, this would cut 25 out.
    story.await_cues();
    EXPECT_EQ(story.walk(), (Prices{10, 20, 25, 30}));
  }
}

TEST(Mirror, M5_MarkedEntryLeadsToItsReplacement) {
  Story story({10, 20, 30});
  Caller& client = story.new_client();
  EXPECT_TRUE(story.run(client, client.replace(story.list(), at(20), 20, 21))->done);
  client.process().crash();
  ASSERT_EQ(story.on_primary(story.slot_of(10)).link.target(), story.slot_of(20));

  Caller& other = story.new_client();
  EXPECT_EQ(story.run(other, other.find(story.list(), at(20))), 21U);
  EXPECT_EQ(story.walk(), (Prices{10, 20, 30}));
  EXPECT_EQ(story.insert(other, 20), "exists");
}

TEST(Mirror, M6_CancelFindsAnInsertThatIsOnTheMirrorAlone) {
  Story story({10, 30});
  leave_insert_on(Story::kMirror, story, 20);
  EXPECT_EQ(story.cancel(story.new_client(), 20), "ok");
  story.lose_and_mend(copies_of(story, 10).primary);
  EXPECT_EQ(story.walk(), (Prices{10, 30}));
}

TEST(Mirror, M6_InsertFindsACancelThatIsOnTheMirrorAlone) {
  Story story({10, 20});
  leave_cancel_on(Story::kMirror, story, 20);
  EXPECT_EQ(story.insert(story.new_client(), 20), "ok");
}

TEST(Mirror, V1_LinkIsDecidedBeforeItIsChangedAgain) {
  Story story({10, 20, 40});
  leave_insert_on(Story::kMirror, story, 30);
  Caller& client = story.new_puppet();
  const Slot entry = story.on_primary(story.slot_of(20));
  EXPECT_EQ(answer(story.run(client, client.cancel(entry.handle(story.list())))), "ok");
  EXPECT_EQ(story.walk(), (Prices{10, 30, 40}));
}

TEST(Mirror, V2_WinnerReplacesALosersValueOnThePrimaryBeforeItAnswers) {
  Story story({10, 30});
  Caller& winner = story.new_puppet();
  const auto inserted = start_paused_insert(story, winner, 20);
  leave_insert_on(Story::kPrimary, story, 25);
  winner.process().resume();
  EXPECT_EQ(answer(story.finish(inserted)), "ok");
  story.lose_and_mend(copies_of(story, 10).mirror);
  EXPECT_EQ(story.walk(), (Prices{10, 20, 30}));
}

TEST(Mirror, V2_SlowFinisherUndoesNoLaterChange) {
  Story story({10, 30});
  leave_insert_on(Story::kMirror, story, 20);
  Caller& reader = story.new_puppet();
  story.pause_before(reader, story.link_on_primary());
  const auto walked = story.start(reader, reader.walk(story.list()));
  story.await_cues();
  EXPECT_EQ(story.insert(story.new_puppet(), 15), "ok");

  reader.process().resume();
  EXPECT_TRUE(story.finish(walked));
  story.lose_and_mend(copies_of(story, 10).mirror);
  EXPECT_EQ(story.walk(), (Prices{10, 15, 20, 30}));
}

TEST(Mirror, V3_LoserWhoseValueOutlivesTheMirrorHasWon) {
  Story story({10, 30});
  Caller& loser = story.new_puppet();
  const auto inserted = start_paused_insert(story, loser, 20);
  leave_insert_on(Story::kMirror, story, 25);
  // It loses the mirror and wins the primary, and is about to replace its own value there.
  const auto finishes = [cue = story.link_on_primary()](const Access& access) {
    return cue(access) && !is_later(access.desired, access.expected);
  };
  story.pause_before(loser, finishes);
  loser.process().resume();
  story.await_cues();
  story.lose_and_mend(copies_of(story, 10).mirror);

  loser.process().resume();
  EXPECT_EQ(answer(story.finish(inserted)), "ok");
  EXPECT_EQ(story.walk(), (Prices{10, 20, 30}));
}

TEST(Mirror, V4_AbsentMakesAnInsertOnThePrimaryAloneALoser) {
  Story story({10, 30});
  leave_insert_on(Story::kPrimary, story, 20);
  EXPECT_EQ(story.cancel(story.new_puppet(), 20), "absent");
  story.lose_and_mend(copies_of(story, 10).mirror);
  EXPECT_EQ(story.walk(), (Prices{10, 30}));
}

TEST(Mirror, V4_ExistsMakesACancelOnThePrimaryAloneALoser) {
  Story story({10, 20});
  leave_cancel_on(Story::kPrimary, story, 20);
  EXPECT_EQ(story.insert(story.new_puppet(), 20), "exists");
  story.lose_and_mend(copies_of(story, 20).mirror);
  EXPECT_EQ(story.walk(), (Prices{10, 20}));
}

TEST(Mirror, V5_CancelInDoubtDoesNotTakeARivalsMarkForItsOwn) {
  Story story({10, 20});
  Caller& client = story.new_client();
  const auto cancelled =
      start_with(Fate::kLost, Fate::kLost, story, client, client.cancel(story.list(), at(20)));
  EXPECT_EQ(story.cancel(story.new_client(), 20), "ok");
  EXPECT_EQ(answer(story.finish(cancelled)), "unknown");
  EXPECT_EQ(stats(client).doubts, 1U);
}

TEST(Mirror, V5_InserterInDoubtKnowsItsOwnMarkFromARivals) {
  for (const bool rival : {false, true}) {
    Story story({10, 30});
    Caller& owner = story.new_puppet();
    ASSERT_EQ(story.insert(owner, 20), "ok");
    story.run(owner, owner.process().client().settle());
    const Fate fate = rival ? Fate::kLost : Fate::kUnanswered;
    const auto cancelled = start_with(fate, fate, story, owner, owner.cancel(story.list(), at(20)));
    if (rival) {
      EXPECT_EQ(story.cancel(story.new_client(), 20), "ok");
    }
    EXPECT_EQ(answer(story.finish(cancelled)), rival ? "absent" : "ok");
    EXPECT_EQ(stats(owner).doubts, 1U);
  }
}

TEST(Mirror, V5_CancelLearnsOfItsWinFromAReplyThatComesLate) {
  Story story({10, 20}, {.machines = 2, .pages_per_home = 0});
  const size_t mirror = story.machine(copies_of(story, 20).mirror);
  Caller& client = story.new_puppet();
  story.before(client, story.link_on_mirror(), [&] {
    story.world().set_state(mirror, Node::kFrozen);
    return Fate::kDelivered;
  });
  const auto cancelled = story.start(client, client.cancel(story.list(), at(20)));
  story.run_until([&] { return stats(client).doubts == 1; });
  story.world().set_state(mirror, Node::kUp);
  EXPECT_EQ(answer(story.finish(cancelled)), "ok");
}

TEST(Mirror, V5_CancelKeepsItsWinIfTheMirrorSurvives) {
  Story story({10, 20});
  Caller& client = story.new_puppet();
  story.before(client, story.link_on_primary(), [&] {
    story.kill(copies_of(story, 20).primary);
    return Fate::kDelivered;
  });
  EXPECT_EQ(story.cancel(client, 20), "ok");
  EXPECT_EQ(stats(client).doubts, 1U);
}

TEST(Mirror, V5_CancelForgetsAWinThatDiedWithTheMirror) {
  Story story({10, 20});
  Caller& client = story.new_puppet();
  const auto cancelled =
      start_with(Fate::kDelivered, Fate::kLost, story, client, client.cancel(story.list(), at(20)));
  client.process().pause();
  story.lose_and_mend(copies_of(story, 20).mirror);
  EXPECT_EQ(story.cancel(story.new_puppet(), 20), "ok");

  client.process().resume();
  EXPECT_EQ(answer(story.finish(cancelled)), "unknown");
}

// The primary still shows the slot's last user, whose link has a later version than the new one's.
TEST(Mirror, V6_HintedSlotIsNotDecidedByTheLinkOfAnotherUse) {
  Story story({10, 20, 30, 40, 50, 60, 70, 80}, {.slots_per_home = 16, .pages_per_home = 2});
  story.walk();  // Gives every entry a hint.
  story.world().timeline().run_for(10 * kMillisecond);
  leave_insert_on(Story::kMirror, story, 75);
  const Pointer pred = story.slot_of(70);
  const std::span<uint64_t> words = story.world()
                                        .words(story.placement(pred).primary)
                                        .subspan(slot_word(pred, 0).offset / kWordBytes, 2);
  const std::array<uint64_t, 2> now{words[0], words[1]};
  Caller& reader = story.new_puppet();
  story.before(reader, Story::read_of(pred), [&] {
    words[0] = Owner(story.list(), Owner::kEntry, story.on_primary(pred).claim.taken_in(0)).word();
    words[1] = next_version(next_version(words[1]));
    return Fate::kDelivered;
  });
  const auto found = story.start(reader, reader.find(story.list(), at(75)));
  story.run_until([&] { return words[0] != now[0]; });
  story.run_until(
      [&, begun = stats(reader).round_trips] { return stats(reader).round_trips > begun; });
  std::ranges::copy(now, words.begin());
  EXPECT_EQ(story.finish(found), 75U);
  story.lose_and_mend(story.placement(pred).mirror);
  EXPECT_THAT(story.walk(), testing::Contains(75));
}

TEST(Mirror, V7_LastCopyTakesNoCas) {
  Story story({10, 20}, {.machines = 2, .pages_per_home = 0});
  story.world().set_state(0, Node::kDead);
  Caller& client = story.new_client();
  EXPECT_EQ(story.cancel(client, 20), "unavailable");
  EXPECT_EQ(story.walk(client), (Prices{10, 20}));
}

}  // namespace
}  // namespace farlist::sim
