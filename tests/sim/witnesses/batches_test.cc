// Several batches of held replies that wait for votes at once (L7).
#include "sim/witnesses/story.h"

namespace farlist::witnesses {
namespace {

constexpr Nanos kSlowLink = 2 * kMillisecond;

// Clients that keep node 0 busy, on a network on which a round of votes outlasts their pauses.
void trade_in_a_crowd(Story& story) {
  story.network.weather.most_delay = kSlowLink;
  for (int client = 0; client < 12; ++client) {
    story.trade(story.node(0).info(), Cluster::kClientHost,
                [&story] { return story.timeline.dice().between(1, kSlowLink); });
  }
  story.run_for(300 * kMillisecond);
}

// A client that swaps at once, and again at `time`, which is too soon for a challenge.
void swap_now_and_at(Story& story, Nanos time) {
  story.trade(story.node(0).info(), Cluster::kClientHost, [&story, time] {
    const Nanos left = time - story.timeline.now();
    return left > 0 ? left : 60 * kSecond;
  });
}

size_t most_open_batches_within(Story& story, Nanos span) {
  size_t most = 0;
  const auto note = [&] {
    most = std::max(most, story.node(0).lease().open_batches());
    return false;
  };
  story.timeline.run_until(note, span);
  return most;
}

TEST(Batches, L7_SeveralAreOpenAndTheirNotchesDoNotOutrunTheirMaker) {
  Story story({.machines = 5});
  trade_in_a_crowd(story);
  EXPECT_GT(most_open_batches_within(story, 300 * kMillisecond), 1U);
  story.network.weather.reset_odds = 200;
  story.run_for(kSecond);
  EXPECT_FALSE(story.node(0).lease().is_outrun());
}

TEST(Batches, L7_FewAreOpenWhileNoWitnessAnswersAndAllLeaveOnceTheyDo) {
  Story story({.machines = 5});
  trade_in_a_crowd(story);
  const Nanos later = story.timeline.now() + 80 * kMillisecond;
  for (int client = 0; client < 8; ++client) swap_now_and_at(story, later + client * 2 * kSlowLink);
  story.run_for(70 * kMillisecond);
  for (NodeId id = 1; id < 5; ++id) story.set_state(id, Is::kPaused);
  EXPECT_EQ(most_open_batches_within(story, 100 * kMillisecond), Lease::kMostOpenBatches);
  EXPECT_FALSE(story.trades_within(100 * kMillisecond));
  const uint64_t before = story.swaps_answered();
  for (NodeId id = 1; id < 5; ++id) story.set_state(id, Is::kRunning);
  story.run_for(100 * kMillisecond + 6 * kSlowLink);  // A process takes that long to wake.
  EXPECT_GE(story.swaps_answered() - before, 20U);
}

TEST(Batches, L7_SilentWitnessDelaysNoneAndIsSentOnlyAFew) {
  Story story({.machines = 5});
  trade_in_a_crowd(story);
  story.set_state(1, Is::kPaused);
  for (int reply = 0; reply < 1000; ++reply) {
    ASSERT_TRUE(story.trades_within(4 * kSlowLink));
    ASSERT_LE(story.node(0).votes_awaited(), Lease::kWitnesses * (Lease::kMostOpenBatches + 1));
  }
}

// The copy's idle connections bring it no challenge. So it makes notches before it hears a witness,
// and their counts pass that of the notch which it lacks.
TEST(Batches, L7_CopyThatMakesSeveralAtOnceIsStillOutrun) {
  Story story({.machines = 3});
  story.run_until_a_beat_is_sent(0);
  const Nanos later = story.timeline.now() + 80 * kMillisecond;
  for (int client = 0; client < 3; ++client) swap_now_and_at(story, later + client * kMillisecond);
  story.run_for(30 * kMillisecond);
  const Node& snapshot = story.snapshot(0);
  ASSERT_TRUE(story.answers(0));
  for (const NodeId id : {1, 2}) story.set_state(id, Is::kPaused);
  const Node& copy = story.restore(snapshot);
  story.run_until([&] { return copy.lease().open_batches() >= 2; });
  for (const NodeId id : {1, 2}) story.set_state(id, Is::kRunning);
  EXPECT_FALSE(story.trades_within(500 * kMillisecond));
  EXPECT_TRUE(copy.lease().is_outrun());
}

// The witnesses answer for the first batch, and are then cut off.
TEST(Batches, L7_VoteForAnEarlierOneReleasesNoLaterOne) {
  Story story({.machines = 3});
  story.run_until_a_beat_is_sent(0);
  const Nanos later = story.timeline.now() + 80 * kMillisecond;
  swap_now_and_at(story, later);
  swap_now_and_at(story, later + 2 * kMillisecond);
  story.run_for(70 * kMillisecond);
  story.etcd.health = Etcd::Health::kSilent;
  const Cut answers{only(1) | only(2), only(0), Cut::kPackets};
  story.network.cut(answers);
  story.run_for(later + kMillisecond - story.timeline.now());
  story.network.cut({only(0), only(1) | only(2), Cut::kPackets});
  story.run_for(10 * kMillisecond);
  ASSERT_EQ(story.node(0).lease().open_batches(), 2U);
  const uint64_t before = story.swaps_answered();
  story.network.mend(answers);
  story.run_for(500 * kMillisecond);
  EXPECT_EQ(story.swaps_answered(), before + 1);
}

}  // namespace
}  // namespace farlist::witnesses
