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
