// Rule B12: a home that waits for an operator holds up no other.
#include "sim/story.h"

namespace farlist::sim {
namespace {

// There are so many machines that most homes have nothing on any two of them.
class BesideAnUnprovenHome : public testing::Test {
 protected:
  // Its mirror and its standby die.
  void leave_unproven(HomeId home) {
    const Placement at = world_.record(home).at;
    for (const Site site : {at.mirror, at.standby}) story_.kill(site);
    for (const Site site : {at.mirror, at.standby})
      world_.set_state(story_.machine(site), Node::kUp);
  }

  // No fan, and no parked block, is reused while the safe era stands still.
  void expect_safe_era_to_rise(HomeId unproven) {
    leave_unproven(unproven);
    story_.new_client().process().engine().become_janitor();
    world_.timeline().run_for(5 * kSecond);
    const Era before = safe_era();
    world_.timeline().run_for(5 * kSecond);
    EXPECT_GT(safe_era(), before + kLag);
    EXPECT_EQ(world_.shown_protection(unproven), Protection::kUnproven);
  }

  Era safe_era() {
    Era latest = 0;
    for (HomeId home = 0; home < world_.homes(); ++home) {
      if (!world_.sound(home)) continue;
      const std::span<const uint64_t> words = world_.words(world_.route(home).at.primary);
      latest = std::max(latest, words[header::kSafeEra / kWordBytes]);
    }
    return latest;
  }

  Story story_{{}, {.machines = 9, .pages_per_home = 0, .regions = 36, .standbys = true}};
  World& world_ = story_.world();
};

TEST_F(BesideAnUnprovenHome, B12_ReuseGoesOn) { expect_safe_era_to_rise(world_.homes() - 1); }

TEST_F(BesideAnUnprovenHome, B12_ReuseGoesOnThoughThatHomeHasTheEra) { expect_safe_era_to_rise(0); }

TEST_F(BesideAnUnprovenHome, B12_NodesThatHaveComeBackGetTheirShare) {
  const HomeId unproven = world_.homes() - 1;
  const Placement at = world_.record(unproven).at;
  const auto copies_on = [&](NodeId node) {
    size_t copies = 0;
    for (HomeId home = 0; home < world_.homes(); ++home) {
      const Placement now = world_.record(home).at;
      copies += world_.sound(home) && (now.primary.node == node || now.mirror.node == node) ? 1 : 0;
    }
    return copies;
  };
  const size_t share = copies_on(at.mirror.node);
  leave_unproven(unproven);
  story_.new_client().process().engine().become_janitor();
  world_.timeline().run_for(30 * kSecond);
  EXPECT_EQ(world_.shown_protection(unproven), Protection::kUnproven);
  for (const Site site : {at.mirror, at.standby})
    EXPECT_GE(4 * copies_on(site.node), 3 * share - 3);
}

// A known issue. They might be serving that home, so its minimum era cannot be passed over.
TEST_F(BesideAnUnprovenHome, DISABLED_ReuseGoesOnWhileTwoMachinesAreOnlySilent) {
  story_.new_client().process().engine().become_janitor();
  const Era first = safe_era();
  world_.timeline().run_for(5 * kSecond);
  ASSERT_GT(safe_era(), first + kLag);
  const Placement at = world_.record(world_.homes() - 1).at;
  for (const Site site : {at.mirror, at.standby}) {
    world_.set_state(story_.machine(site), Node::kFrozen);
  }
  world_.timeline().run_for(10 * kSecond);
  const Era before = safe_era();
  ASSERT_GT(before, first);  // So other homes are sound.
  world_.timeline().run_for(10 * kSecond);
  EXPECT_GT(safe_era(), before) << "the safe era stands still";
}

// The two machines are only silent, so they may be serving the era's home, and it has to wait.
TEST_F(BesideAnUnprovenHome, HomesAreRepairedWhileTheEraStands) {
  const Placement first = world_.record(0).at;
  for (const Site site : {first.mirror, first.standby}) {
    world_.set_state(story_.machine(site), Node::kFrozen);
  }
  const auto is_up = [&](Site site) { return world_.node(site).state == Node::kUp; };
  std::vector<HomeId> struck;
  for (HomeId home = 1; home < world_.homes(); ++home) {
    const Placement at = world_.record(home).at;
    if (is_up(at.standby) && is_up(at.primary) != is_up(at.mirror)) struck.push_back(home);
  }
  story_.new_client().process().engine().become_janitor();
  story_.run_until(
      [&] { return std::ranges::all_of(struck, [&](HomeId home) { return world_.sound(home); }); });
}

}  // namespace
}  // namespace farlist::sim
