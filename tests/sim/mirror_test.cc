// The rules of the mirrored CAS, M1 to M6.
#include "sim/story.h"

namespace farlist::sim {
namespace {

// The insert has won on the mirror, and the primary has not heard of it.
void leave_insert_on_mirror(Story& story, int64_t price) {
  Caller& client = story.new_client();
  story.crash_before(client, story.link_on_primary());
  story.start(client, client.insert(story.list(), at(price), price));
  story.await_cues();
}

TEST(Mirror, M1_ValueOnTheMirrorAloneIsNeverShownAndDiesWithIt) {
  Story story({10, 30});
  leave_insert_on_mirror(story, 20);
  EXPECT_EQ(story.walk(), (Prices{10, 30}));
  story.lose_and_mend(story.placement(story.slot_of(10)).mirror);
  EXPECT_EQ(story.walk(), (Prices{10, 30}));
}

TEST(Mirror, M1_LoserCompletesTheWinnersChangeBeforeItAnswersExists) {
  Story story({10, 30});
  leave_insert_on_mirror(story, 20);
  Caller& rival = story.new_client();
  EXPECT_EQ(story.insert(rival, 20), "exists");
  EXPECT_EQ(stats(rival).helps, 1U);
  story.lose_and_mend(story.placement(story.slot_of(10)).mirror);
  EXPECT_EQ(story.walk(), (Prices{10, 20, 30}));
}

TEST(Mirror, M2_SecondStepInAnotherEpochStartsOverAndSoIsOnBothCopies) {
  Story story({10, 30});
  Caller& client = story.new_client();
  story.pause_before(client, story.link_on_primary());
  const auto inserted = story.start(client, client.insert(story.list(), at(20), 20));
  story.await_cues();
  story.lose_and_mend(story.placement(story.slot_of(10)).mirror);  // And the first step with it.

  client.process().resume();
  EXPECT_EQ(answer(story.finish(inserted)), "ok");
  EXPECT_EQ(stats(client).doubts, 1U);
  story.lose_and_mend(story.placement(story.slot_of(10)).primary);
  EXPECT_EQ(story.walk(), (Prices{10, 20, 30}));
}

TEST(Mirror, M3_UnansweredCasIsRepeatedAndKnowsItsOwnValue) {
  Story story({10, 30});
  Caller& client = story.new_client();
  story.befall(client, story.link_on_mirror(), Fate::kUnanswered);
  EXPECT_EQ(story.insert(client, 20), "ok");
  EXPECT_EQ(stats(client).doubts, 1U);
  EXPECT_EQ(story.walk(), (Prices{10, 20, 30}));
}

TEST(Mirror, M3_CancelInDoubtDoesNotTakeARivalsMarkForItsOwn) {
  Story story({10, 20});
  Caller& client = story.new_client();
  story.befall(client, story.link_on_mirror(), Fate::kLost);
  const auto cancelled = story.start(client, client.cancel(story.list(), at(20)));
  story.await_cues();
  EXPECT_EQ(story.cancel(story.new_client(), 20), "ok");
  EXPECT_EQ(answer(story.finish(cancelled)), "absent");
  EXPECT_EQ(stats(client).doubts, 1U);
}

// Starts a cancel whose signature is the same as that of any other cancel started by this.
auto start_signed_cancel(Story& story, Caller& client, int64_t price, uint64_t& mark) {
  client.process().engine().scheduler().random() = Random(1);
  story.before(
      client,
      [&mark, cue = story.link_on_mirror()](const Access& access) {
        if (cue(access)) mark = access.desired;
        return cue(access);
      },
      [first = mark == 0] { return first ? Fate::kLost : Fate::kDelivered; });
  return story.start(client, client.cancel(story.list(), at(price)));
}

TEST(Mirror, M3_CancelInDoubtDoesNotTrustASignatureThatARivalAlsoDrew) {
  Story story({10, 20});
  uint64_t mark = 0;
  const auto in_doubt = start_signed_cancel(story, story.new_puppet(), 20, mark);
  story.await_cues();
  const uint64_t lost_mark = mark;
  EXPECT_EQ(answer(story.finish(start_signed_cancel(story, story.new_puppet(), 20, mark))), "ok");
  ASSERT_EQ(mark, lost_mark);
  EXPECT_EQ(answer(story.finish(in_doubt)), "unknown");
}

TEST(Mirror, M3_CancelLearnsOfItsWinFromAReplyThatComesLate) {
  Story story({10, 20}, {.machines = 2, .pages_per_home = 0});
  const size_t mirror = story.machine(story.placement(story.slot_of(20)).mirror);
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

TEST(Mirror, M3_CancelKeepsItsWinIfTheMirrorSurvives) {
  Story story({10, 20});
  Caller& client = story.new_puppet();
  story.before(client, story.link_on_primary(), [&] {
    story.kill(story.placement(story.slot_of(20)).primary);
    return Fate::kDelivered;
  });
  EXPECT_EQ(story.cancel(client, 20), "ok");
  EXPECT_EQ(stats(client).doubts, 1U);
}

TEST(Mirror, M3_CancelForgetsAWinThatDiedWithTheMirror) {
  Story story({10, 20});
  Caller& client = story.new_puppet();
  story.pause_before(client, story.link_on_primary());
  const auto cancelled = story.start(client, client.cancel(story.list(), at(20)));
  story.await_cues();
  const Address link = link_of(story.slot_of(20));
  const Site mirror = story.placement(story.slot_of(20)).mirror;
  const uint64_t mark = story.world().words(mirror)[link.offset / kWordBytes];
  story.lose_and_mend(mirror);

  story.forge(link, mark);  // As a rival with the same signature would leave it.
  client.process().resume();
  EXPECT_EQ(answer(story.finish(cancelled)), "unknown");
}

TEST(Mirror, M3_CasThatMayYetLandIsUnknownAndNotUnavailable) {
  Story story({10, 30});
  Caller& client = story.new_client();
  story.befall(client, story.link_on_mirror(), Fate::kHeld);
  const auto inserted = story.start(client, client.insert(story.list(), at(20), 20));
  story.await_cues();
  client.process().mute.set();
  EXPECT_EQ(answer(story.finish(inserted)), "unknown");

  story.world().network().release();
  story.await_cues();
  EXPECT_EQ(story.insert(story.new_client(), 20), "exists");
}

TEST(Mirror, M4_SlotWithAnUnansweredWriteIsAbandoned) {
  Story story({10, 30});
  Caller& client = story.new_client();
  story.befall(client, story.slot_write(), Fate::kHeld);
  EXPECT_EQ(story.insert(client, 20), "ok");
  EXPECT_EQ(story.insert(client, 25), "ok");
  story.world().network().release();  // In the slot of 20, this would cut 25 out.
  story.await_cues();
  EXPECT_EQ(story.walk(), (Prices{10, 20, 25, 30}));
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
  leave_insert_on_mirror(story, 20);
  EXPECT_EQ(story.cancel(story.new_client(), 20), "ok");
  story.lose_and_mend(story.placement(story.slot_of(10)).primary);
  EXPECT_EQ(story.walk(), (Prices{10, 30}));
}

TEST(Mirror, M6_InsertFindsACancelThatIsOnTheMirrorAlone) {
  Story story({10, 20});
  Caller& client = story.new_client();
  story.crash_before(client, story.link_on_primary());
  story.start(client, client.cancel(story.list(), at(20)));
  story.await_cues();
  EXPECT_EQ(story.insert(story.new_client(), 20), "ok");
}

}  // namespace
}  // namespace farlist::sim
