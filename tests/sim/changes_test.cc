// How the sweep learns where to look (upkeep/change_map.h), and what that costs.
#include "sim/story.h"

namespace farlist::sim {
namespace {

class Changes : public testing::Test {
 protected:
  // The sweep has found all clean, and looks no further unless it is told.
  Changes() {
    story_.reclaim();
    story_.reclaim();
  }

  Engine& sweeper() { return story_.janitor().process().engine(); }
  // Gives the bytes that it took.
  uint64_t pass(Nanos duration = 0) {
    const uint64_t before = stats(story_.janitor()).bytes;
    story_.run(story_.janitor(), sweeper().sweep().pass(duration));
    return stats(story_.janitor()).bytes - before;
  }
  std::string litter_after_sweeping() {
    story_.reclaim();
    story_.reclaim();
    return audit(story_.world()).litter.value_or("");
  }
  void note_everywhere() {
    const Geometry& geometry = story_.world().geometry();
    for (HomeId home = 0; home < story_.world().homes(); ++home) {
      for (uint32_t slot = 0; slot < geometry.slots().end; ++slot) {
        story_.world().note_change(slot_word(Pointer(home, slot, 0), 0),
                                   sweeper().memory().homes().era());
      }
    }
  }

  Story story_{{10, 20, 30},
               {.machines = 4, .slots_per_home = 8000, .pages_per_home = 0, .standbys = true}};
};

TEST_F(Changes, CostOfAPassFollowsThemAndNotTheSizeOfMemory) {
  EXPECT_EQ(pass(), 0U);
  const uint64_t swept = stats(story_.janitor()).slots_swept;
  story_.abandon_slots();
  story_.pass_eras(kLag + 1);
  const uint64_t claims_of_all_slots = story_.world().homes() * 8000 * kWordBytes;
  EXPECT_LT(pass(), claims_of_all_slots / 6);
  EXPECT_EQ(stats(story_.janitor()).slots_swept - swept, story_.world().homes());
}

TEST_F(Changes, SweepKeepsToItsBudgetHoweverMuchHasChanged) {
  sweeper().sweep().set_between_machines(true);
  Timeline& timeline = story_.world().timeline();
  const auto megabytes_per_s = [&] {
    const Nanos began = timeline.now();
    const uint64_t bytes = pass(kMillisecond);
    return static_cast<double>(bytes) * 1000 / static_cast<double>(timeline.now() - began);
  };
  note_everywhere();
  story_.pass_eras(1);
  EXPECT_LT(megabytes_per_s(), 15);
  story_.pass_eras(2 * kLag);
  const double at_rest = megabytes_per_s();
  EXPECT_LT(at_rest, 60);
  EXPECT_GT(at_rest, 20);
}

TEST_F(Changes, E8_SweepFindsAMarkOnOneCopy) {
  for (const auto& [side, price] : {std::pair(Story::kMirror, 10), {Story::kPrimary, 30}}) {
    Caller& client = story_.new_puppet();
    story_.leave_half_done(side, client, client.cancel(story_.list(), at(price)));
    EXPECT_EQ(litter_after_sweeping(), "");
  }
}

// The CAS of such a link writes no note. The new entry's claim has.
TEST_F(Changes, E8_SweepFindsALinkToANewEntryOnOneCopy) {
  for (const auto& [side, price] : {std::pair(Story::kMirror, 15), {Story::kPrimary, 25}}) {
    Caller& client = story_.new_puppet();
    story_.leave_half_done(side, client, client.insert(story_.list(), at(price), 0));
    EXPECT_EQ(litter_after_sweeping(), "");
  }
}

TEST_F(Changes, E8_StripeStaysOpenUntilItIsFoundClean) {
  const Address owner = slot_word(story_.slot_of(20), Slot::kOwnerWord);
  story_.clear_linked_bit(owner);
  story_.world().note_change(owner, sweeper().memory().homes().era());
  story_.pass_eras(kLag + 2);
  pass();
  story_.run(story_.janitor(), sweeper().settle());
  story_.world().timeline().run_for(20 * kMillisecond);
  ASSERT_TRUE(story_.on_primary(story_.slot_of(20)).owner.linked());
  story_.clear_linked_bit(owner);  // As if the sweep's own write had been lost.
  EXPECT_EQ(litter_after_sweeping(), "");
}

// The client's era is some eras old, and so is the note that it writes.
TEST_F(Changes, E8_SweepFindsWhatALateChainDoesAfterTheNotesWereRead) {
  Caller& client = story_.new_puppet();
  story_.pause_before(client, story_.link_on_mirror());
  story_.start(client, client.cancel(story_.list(), at(20)));
  story_.await_cues();
  story_.pass_eras(kLag / 2);
  const Pointer victim = story_.slot_of(20);
  story_.forge({victim.home(), header::kLastChange}, sweeper().memory().homes().era());
  story_.pass_eras(1);
  pass();
  client.process().resume();
  client.process().crash();
  story_.run_until([&] { return story_.on_primary(victim).link.marked(); });
  EXPECT_EQ(litter_after_sweeping(), "");
}

// A claim is noted on the mirror alone.
TEST_F(Changes, E9_SweepFindsSlotsWhoseNotesWereLostWithTheMirror) {
  story_.abandon_slots();
  story_.lose_and_mend(story_.placement(story_.slot_of(10)).mirror);
  EXPECT_THAT(litter_after_sweeping(), testing::Not(testing::HasSubstr("has leaked")));
}

}  // namespace
}  // namespace farlist::sim
