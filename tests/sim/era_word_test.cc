// Rule E7: the era never goes back. If it did, the minimum eras would be ahead of it, and every
// block would be free as soon as it was retired.
#include "sim/story.h"

namespace farlist::sim {
namespace {

constexpr int64_t kLast = 1000;

Memory& memory(Caller& client) { return client.process().engine().memory(); }

void set_ticks(Story& story, HomeId home, uint64_t ticks) {
  story.forge({home, header::kEra},
              EraWord::Ticks::put(ticks) | EraWord::HomeCount::put(story.world().homes()));
}

// An order is filled just before its owner cancels it by the remembered link. Meanwhile another
// client inserts orders, one of which would get the same slot if that were free too soon.
void expect_no_early_reuse(Story& story) {
  Caller& owner = story.new_puppet();
  Caller& other = story.new_puppet();
  const Handle handle = story.run(owner, owner.insert(story.list(), at(20), 20)).value();
  ASSERT_EQ(answer(story.run(other, other.cancel(handle))), "ok");
  story.run(other, other.process().client().settle());
  for (int64_t price = 21; price < 26; ++price) EXPECT_EQ(story.insert(other, price), "ok");
  EXPECT_EQ(story.cancel(owner, 20), "absent");
  EXPECT_EQ(story.walk(story.new_puppet()), (Prices{10, 21, 22, 23, 24, 25, kLast}));
}

TEST(EraWord, LongPeriodSpillsIntoNoOtherField) {
  EXPECT_EQ(EraWord().next(7, false, 160 * kMillisecond).period(), 160 * kMillisecond);
  const EraWord word = EraWord().next(7, false, 100 * kSecond);
  EXPECT_EQ(word.period(), 1020 * kMillisecond);
  EXPECT_EQ(word.era(), EraWord().era() + 1);
  EXPECT_EQ(word.homes(), 7U);
}

TEST(EraWord, E7_EraGoesOnInTheNextHomeWhenItsTicksAreUsedUp) {
  Story story({10, kLast});
  set_ticks(story, 0, EraWord::Ticks::kMax - 10);
  story.pass_eras(20);
  EXPECT_EQ(memory(story.janitor()).homes().era(), EraWord{1}.era() + 10);
  expect_no_early_reuse(story);
}

TEST(EraWord, E7_EraGoesOnBeyondTheFirst63Homes) {
  Story story({10, kLast}, {.pages_per_home = 0, .regions = 180});
  ASSERT_GT(story.world().homes(), 65U);
  for (HomeId home = 0; home < 63; ++home) set_ticks(story, home, EraWord::Ticks::kMax);
  set_ticks(story, 63, (1 << 26) - 3);
  story.new_client().process().engine().become_janitor();
  story.world().timeline().run_for(5 * kSecond);
  const std::span<const uint64_t> words = story.world().words(story.world().route(0).at.primary);
  ASSERT_GT(words[header::kSafeEra / kWordBytes], EraWord{64}.era());
  for (Process& process : story.world().processes()) process.crash();
  expect_no_early_reuse(story);
}

TEST(EraWord, E7_ClientFollowsTheEraIntoAHomeThatItHasNotHeardOf) {
  Story story({10, kLast});
  World& world = story.world();
  Caller& stale = story.new_puppet();
  const size_t known = world.homes();
  for (size_t machine = 0; machine < 3; ++machine) world.add_node(machine);
  story.run(story.janitor(), story.janitor().process().engine().balancer().grow(true));
  ASSERT_GT(world.homes(), known);
  for (HomeId home = 0; home < known; ++home) set_ticks(story, home, EraWord::Ticks::kMax);
  story.pass_eras(kLag);
  story.walk(stale);
  Janitor& upkeep = stale.process().engine().janitor();
  story.run(stale, upkeep.tick());
  world.timeline().run_for(kSecond);
  EXPECT_TRUE(story.run(stale, upkeep.tick()));
}

// Nobody has advanced the new home's word yet, so no minimum era tells of it.
TEST(EraWord, E7_StandInLooksForANewHomeWhenAllWordsAreUsedUp) {
  Story story({10, kLast});
  World& world = story.world();
  Caller& stale = story.new_puppet();
  const auto known = static_cast<HomeId>(world.homes());
  for (size_t machine = 0; machine < 3; ++machine) world.add_node(machine);
  story.run(story.janitor(), story.janitor().process().engine().balancer().grow(true));
  ASSERT_GT(world.homes(), known);
  for (HomeId home = 0; home < known; ++home) set_ticks(story, home, EraWord::Ticks::kMax);
  stale.process().spawn(stale.process().engine().janitor().run());
  const auto goes_on = [&] { return memory(stale).homes().era() > EraWord{known}.era(); };
  EXPECT_TRUE(world.timeline().run_until(goes_on, 10 * kSecond));
}

TEST(EraWord, E7_LastEraStopsReuseAndNothingElse) {
  Story story({10, kLast});
  for (HomeId home = 0; home < story.world().homes(); ++home) {
    set_ticks(story, home, EraWord::Ticks::kMax);
  }
  EXPECT_FALSE(story.run(story.janitor(), story.janitor().process().engine().janitor().tick()));
  expect_no_early_reuse(story);
}

TEST(EraWord, E7_WordThatHasGoneBackIsNoticedAndMovedOn) {
  Story story({10, kLast});
  story.pass_eras(20);
  const Era before = memory(story.janitor()).homes().era();
  set_ticks(story, 0, 1);
  expect_no_early_reuse(story);
  story.pass_eras(1);
  EXPECT_GT(memory(story.janitor()).homes().era(), before);
}

// A client wrongly suspects the first home's primary. The two regions that then serve both die, and
// an operator accepts the copy that was dropped.
TEST(EraWord, E7_StaleCopyThatAnOperatorAcceptsDoesNotSetTheEraBack) {
  Story story({}, {.machines = 9, .pages_per_home = 0, .regions = 36, .standbys = true});
  World& world = story.world();
  const Route record = world.record(0);
  Caller& doubter = story.new_puppet();
  ASSERT_TRUE(story.run(doubter, memory(doubter).failover().fail_over(record, record.mirror())));
  story.pass_eras(2 * kLag);
  const Era reached = memory(story.janitor()).homes().era();
  for (const Site site : {record.at.mirror, record.at.standby}) {
    story.kill(site);
    world.set_state(story.machine(site), Node::kUp);
  }

  Caller& admin = story.new_puppet();
  Repair& repair = memory(admin).repair();
  ASSERT_TRUE(story.run(admin, repair.decide_unproven(0, Repair::Verdict::kKeepLastCopy)));
  const EraWord word{0, world.words(record.at.primary)[header::kEra / kWordBytes]};
  EXPECT_GT(word.era(), reached);
  EXPECT_EQ(word.homes(), 0U);  // The stale copy may not know of them all.
}

// One of two machines is gone, and there is about to be room for only some of the mirrors.
class ShortOfMirrors : public testing::Test {
 protected:
  ShortOfMirrors() {
    world_.set_state(1, Node::kDead);
    world_.set_state(1, Node::kUp);
    story_.take_spares([] { return FenceKey::reserved(99, 2, 0); });
    Caller& mender = story_.new_puppet();
    for (HomeId home = 0; home < world_.homes(); ++home) {
      memory(mender).repair().start(home);
      story_.run_until([&] { return !world_.record(home).mirrored(); });
    }
    mender.process().crash();
  }

  size_t sound_homes() {
    size_t sound = 0;
    for (HomeId home = 0; home < world_.homes(); ++home) sound += world_.sound(home) ? 1 : 0;
    return sound;
  }

  Story story_{{10}, {.machines = 2, .pages_per_home = 0}};
  World& world_ = story_.world();
};

TEST_F(ShortOfMirrors, R22_ReuseGoesOnThoughOtherHomesAskFirst) {
  world_.add_node(2, 3);
  for (HomeId home = 1; home < world_.homes(); ++home) {
    memory(story_.new_puppet()).repair().start(home);
    world_.timeline().run_for(100 * kMillisecond);
  }
  Caller& janitor = story_.new_client();
  janitor.process().engine().become_janitor();
  world_.timeline().run_for(10 * kSecond);
  const Era before = world_.words(world_.record(0).at.primary)[header::kSafeEra / kWordBytes];
  world_.timeline().run_for(10 * kSecond);
  EXPECT_GT(world_.words(world_.record(0).at.primary)[header::kSafeEra / kWordBytes], before);
  EXPECT_EQ(sound_homes(), 3U);
}

TEST(EraWord, R22_ReuseGoesOnThoughNoRoomIsLeftForTheErasHome) {
  Story story({10});
  World& world = story.world();
  const Site last = world.record(0).at.primary;
  story.kill(world.record(0).at.mirror);
  world.set_state(story.machine(world.record(0).at.mirror), Node::kUp);
  story.take_spares([] { return FenceKey::reserved(99, 2, 0); });
  story.new_client().process().engine().become_janitor();
  world.timeline().run_for(10 * kSecond);
  ASSERT_FALSE(world.record(0).mirrored());
  bool some_take_writes = false;
  for (HomeId home = 1; home < world.homes(); ++home) some_take_writes |= world.sound(home);
  ASSERT_TRUE(some_take_writes);
  const Era before = world.words(last)[header::kSafeEra / kWordBytes];
  world.timeline().run_for(10 * kSecond);
  EXPECT_GT(world.words(last)[header::kSafeEra / kWordBytes], before)
      << "the safe era stands still";
}

}  // namespace
}  // namespace farlist::sim
