// Epochs that wrap in their fence keys, go back in the directory (R7), or come too fast (R9).

#include "sim/story.h"

namespace farlist::sim {
namespace {

constexpr uint32_t kCycle = ShortEpoch::kCycle;

Memory& memory(Caller& client) { return client.process().engine().memory(); }

Shape three_machines(uint32_t first_epoch) {
  return {.pages_per_home = 0, .standbys = true, .first_epoch = first_epoch};
}

void collect_everywhere(Story& story, Caller& janitor) {
  Regions& regions = memory(janitor).regions();
  for (Inventory& node : story.run(janitor, regions.inventory(memory(janitor).homes().nodes()))) {
    story.run(janitor, regions.collect(node));
  }
}

// Each kind of step is the one that wraps, in one of the rounds.
TEST(Epochs, R7_HomeOutlivesTheWrap) {
  for (const uint32_t first : {kCycle - 1, kCycle - 2, kCycle - 3, 256 * kCycle - 2}) {
    Story story({10, 30}, three_machines(first));
    Caller& old_client = story.new_puppet();
    for (int64_t machine = 0; machine < 3; ++machine) {
      story.world().set_state(machine, Node::kDead);
      EXPECT_EQ(story.insert(story.new_puppet(), 20 + machine), "ok");
      story.world().set_state(machine, Node::kUp);
      story.await_tidiness();
      collect_everywhere(story, story.new_puppet());
    }
    EXPECT_GE(story.placement(story.slot_of(10)).epoch, first + 3);
    EXPECT_EQ(story.walk(old_client), (Prices{10, 20, 21, 22, 30}));
  }
}

TEST(Epochs, R7_FenceKeyTellsOfTheNextEpochAcrossTheWrap) {
  Story story({10}, three_machines(kCycle - 1));
  Caller& client = story.new_puppet();
  client.process().cut_from_directory = true;
  for (HomeId home = 0; home < story.world().homes(); ++home) {
    Failover& failover = memory(story.janitor()).failover();
    ASSERT_TRUE(
        story.run(story.janitor(), failover.replace_standby(story.world().record(home), {})));
  }
  EXPECT_EQ(story.cancel(client, 10), "ok");
}

// To it, the fence keys seem to be of an epoch just before the one that it knows.
TEST(Epochs, R7_JanitorWithAnOldRecordFreesNoLiveCopy) {
  Story story({10}, three_machines(10));
  Caller& sleeper = story.new_puppet();
  for (HomeId home = 0; home < story.world().homes(); ++home) {
    story.world().skip_to_epoch(home, kCycle + 5);
  }
  collect_everywhere(story, sleeper);
  EXPECT_EQ(story.walk(sleeper), Prices{10});
}

TEST(Epochs, R7_DirectoryThatHasGoneBackIsNotActedOn) {
  Story story({10}, three_machines(10));
  World& world = story.world();
  const HomeId home = story.slot_of(10).home();
  const Placement at = world.record(home).at;
  Caller& client = story.new_puppet();
  Placement backup = at;
  backup.epoch -= 5;
  world.registry().forge(home, backup);

  client.process().mute = world.nodes_of(story.machine(at.mirror));
  client.process().mute |= world.nodes_of(story.machine(at.standby));
  EXPECT_EQ(story.cancel(client, 10), "unavailable");
  EXPECT_THAT(memory(client).homes().last_error(), testing::HasSubstr("epoch 10 has been seen"));
  collect_everywhere(story, story.new_puppet());

  world.registry().forge(home, at);
  EXPECT_EQ(story.walk(), Prices{10});
}

// The home of the list's first entry has left both regions that a backup of the directory names.
class OldDirectory : public testing::Test {
 protected:
  OldDirectory() {
    for (const Site from : {backup_.primary, backup_.mirror}) {
      const NodeInfo spare_node = world_.add_node(world_.machines()).info;
      EXPECT_TRUE(story_.run(story_.janitor(), memory(story_.janitor()).homes().reload()));
      const Copy spare{{spare_node.id, 0}, FenceKey()};
      EXPECT_TRUE(
          story_.run(story_.janitor(), memory(story_.janitor()).repair().move(home_, from, spare)));
    }
    // As if its node had been silent when it was to be freed.
    world_.words(backup_.primary)[0] = Route{home_, backup_}.primary().key.word();
    EXPECT_EQ(story_.cancel(story_.new_puppet(), 10), "ok");
  }

  void free_region(Site site) { world_.words(site)[0] = FenceKey::free().word(); }

  // A new client finds the home all the same, and leaves its record alone.
  void expect_no_harm() {
    const Placement latest = world_.record(home_).at;
    world_.registry().forge(home_, backup_);
    EXPECT_EQ(story_.cancel(story_.new_puppet(), 10), "absent");
    EXPECT_EQ(world_.record(home_).at, backup_);
    world_.registry().forge(home_, latest);
  }

  Story story_{{10}};
  World& world_ = story_.world();
  HomeId home_ = story_.slot_of(10).home();
  Placement backup_ = world_.record(home_).at;
};

TEST_F(OldDirectory, R20_HomeThatHasMovedOnIsNotDeclaredLost) {
  free_region(backup_.primary);
  free_region(backup_.mirror);
  expect_no_harm();
}

TEST_F(OldDirectory, R20_CopyThatWasLeftBehindDoesNotServeAgain) {
  free_region(backup_.mirror);
  expect_no_harm();
}

// A known issue. To the client this is just like a true directory and a mirror that has restarted.
TEST_F(OldDirectory, DISABLED_CopyThatWasLeftBehindDoesNotServeWhileTheLaterOnesAreOutOfReach) {
  const Placement latest = world_.record(home_).at;
  free_region(backup_.mirror);
  world_.registry().forge(home_, backup_);
  Caller& client = story_.new_puppet();
  client.process().mute = world_.nodes_of(story_.machine(latest.primary));
  client.process().mute |= world_.nodes_of(story_.machine(latest.mirror));
  const std::string_view said = story_.cancel(client, 10);
  EXPECT_TRUE(said == "unavailable" ||
              said == "ok");  // The check of all answers convicts the latter.
  world_.registry().forge(home_, latest);
}

// A repairer has sealed and copied a home's mirror, and pauses. A rival repairs the home, and an
// entry is cancelled. The directory, which goes back in between, takes both their proposals.
class TwoPlacementsOfAnEpoch : public testing::Test {
 protected:
  TwoPlacementsOfAnEpoch() {
    const NodeInfo spare_node = world_.add_node(world_.machines()).info;
    stale_ = {backup_.epoch + 1, {spare_node.id, 0}, backup_.mirror, 2};
    EXPECT_TRUE(story_.run(repairer_, memory(repairer_).homes().reload()));
    Regions& regions = memory(repairer_).regions();
    const Copy sealed{backup_.mirror, FenceKey::sealed(home_, backup_.epoch)};
    const Copy fresh{stale_.primary, FenceKey::reserved(home_, stale_.epoch, stale_.nonce)};
    EXPECT_TRUE(story_.run(repairer_, regions.rekey(Route{home_, backup_}.mirror(), sealed.key)));
    EXPECT_TRUE(story_.run(repairer_, regions.rekey({fresh.site, FenceKey()}, fresh.key)));
    EXPECT_TRUE(story_.run(repairer_, regions.copy(fresh, sealed)));
  }

  Caller& client_without(std::initializer_list<Site> sites) {
    Caller& client = story_.new_puppet();
    for (const Site site : sites) client.process().mute |= world_.nodes_of(story_.machine(site));
    return client;
  }

  // Leaves the directory with the stale placement.
  void repair_and_cancel(Caller& rival) {
    EXPECT_EQ(story_.cancel(rival, 10), "ok");
    rival.process().crash();
    in_use_ = world_.record(home_).at;
    EXPECT_EQ(in_use_.epoch, stale_.epoch);
    world_.registry().forge(home_, stale_);
  }

  void expect_no_harm(Caller& client) {
    EXPECT_THAT(story_.cancel(client, 10), testing::AnyOf("absent", "unavailable"));
    EXPECT_EQ(world_.record(home_).at, stale_);
    world_.registry().forge(home_, in_use_);
    EXPECT_EQ(story_.walk(), Prices{});
  }

  Story story_{{10}};
  World& world_ = story_.world();
  Caller& repairer_ = story_.new_puppet();
  HomeId home_ = story_.slot_of(10).home();
  Placement backup_ = world_.record(home_).at;
  Placement stale_;
  Placement in_use_;
};

TEST_F(TwoPlacementsOfAnEpoch, R21_StaleOneIsNotOpened) {
  repair_and_cancel(client_without({backup_.mirror, stale_.primary}));
  expect_no_harm(story_.new_puppet());
}

// As if its opener had paused after looking for a rival.
TEST_F(TwoPlacementsOfAnEpoch, R21_StaleOneIsNotRepairedFrom) {
  repair_and_cancel(client_without({backup_.mirror, stale_.primary}));
  world_.words(stale_.primary)[0] = FenceKey::free().word();
  world_.words(stale_.mirror)[0] = FenceKey::mirror(home_, stale_).word();
  expect_no_harm(story_.new_puppet());
}

TEST_F(TwoPlacementsOfAnEpoch, R21_CopiesInUseAreNotFreed) {
  repair_and_cancel(client_without({backup_.mirror, stale_.primary}));
  collect_everywhere(story_, story_.new_puppet());
  expect_no_harm(story_.new_puppet());
}

// Both go on from the mirror, whose fence key is all that tells the client of the other.
TEST_F(TwoPlacementsOfAnEpoch, R21_CopyInUseIsNotPairedWithAStaleOne) {
  repair_and_cancel(client_without({backup_.primary, stale_.primary}));
  expect_no_harm(client_without({in_use_.primary}));
}

// The stale copy is open too, so no note is compared. A null repair would seal the evidence away.
TEST_F(TwoPlacementsOfAnEpoch, R21_CopyInUseIsNotKeptBesideAStaleOne) {
  repair_and_cancel(client_without({backup_.primary, stale_.primary}));
  world_.words(stale_.primary)[0] = FenceKey::primary(home_, stale_).word();
  expect_no_harm(client_without({in_use_.primary}));
}

// A repairer has since sealed it, so that its fence key no longer names its partner.
TEST_F(TwoPlacementsOfAnEpoch, R21_SealedCopyInUseIsNotPairedWithAStaleOne) {
  repair_and_cancel(client_without({backup_.primary, stale_.primary}));
  world_.words(backup_.mirror)[0] = FenceKey::sealed(home_, in_use_.epoch).word();
  expect_no_harm(client_without({in_use_.primary}));
}

// The stale copy is open too, as if its opener had paused. So both answer, and no opening is due.
TEST_F(TwoPlacementsOfAnEpoch, R21_NullRepairKeepsNoStaleCopy) {
  repair_and_cancel(client_without({backup_.primary, stale_.primary}));
  world_.words(backup_.mirror)[0] = FenceKey::sealed(home_, in_use_.epoch).word();
  world_.words(stale_.primary)[0] = FenceKey::primary(home_, stale_).word();
  EXPECT_EQ(story_.cancel(client_without({in_use_.primary}), 10), "unavailable");
  EXPECT_EQ(world_.record(home_).at, stale_);

  world_.words(stale_.primary)[0] = FenceKey::free().word();  // It would stop every repair.
  world_.registry().forge(home_, in_use_);
  EXPECT_EQ(story_.walk(), Prices{});
}

// Each has one copy, and the other's as its fallback. They may differ by changes that were half
// done, which the readers of each would take for decided.
TEST_F(TwoPlacementsOfAnEpoch, R21_CopyDoesNotServeAloneBesideAFallbackThatDoes) {
  const Placement rivals{stale_.epoch, backup_.primary};
  world_.words(rivals.primary)[0] = FenceKey::primary(home_, rivals).word();
  const Route own{home_,
                  {.epoch = stale_.epoch,
                   .primary = backup_.mirror,
                   .fallback = {backup_.primary, backup_.epoch, backup_.nonce}}};
  EXPECT_EQ(story_.run(repairer_, memory(repairer_).regions().open(own)), Opening::kRefused);
  world_.registry().forge(home_, rivals);
}

// It repaired the home because that node was silent, which is long ago.
TEST_F(TwoPlacementsOfAnEpoch, R21_OldSuspicionHidesNoRival) {
  repairer_.process().mute = world_.nodes_of(story_.machine(backup_.primary));
  story_.run(repairer_, memory(repairer_).regions().examine({home_, backup_}));
  ASSERT_TRUE(memory(repairer_).batcher().suspected(backup_.primary.node));
  repairer_.process().pause();
  repair_and_cancel(client_without({backup_.mirror, stale_.primary}));
  world_.timeline().run_for(kSecond);
  repairer_.process().mute = world_.nodes_of(story_.machine(in_use_.primary));
  repairer_.process().resume();
  story_.run(repairer_, memory(repairer_).regions().open(Route{home_, stale_}));
  expect_no_harm(story_.new_puppet());
}

// Here the stale one is accepted first, and its opener pauses after it has found no rival.
TEST_F(TwoPlacementsOfAnEpoch, R21_OpenerThatHasPausedFindsItsNewCopyGone) {
  repairer_.process().mute = world_.nodes_of(story_.machine(backup_.primary));
  story_.pause_before(repairer_, Story::rekeying_to(FenceKey::kPrimary));
  const auto opened =
      story_.start(repairer_, memory(repairer_).regions().open(Route{home_, stale_}));
  story_.await_cues();
  Caller& rival = client_without({backup_.mirror});
  world_.node(stale_.primary).info.draining = true;  // So that the rival copies elsewhere.
  ++world_.node(stale_.primary).info.revision;
  EXPECT_TRUE(story_.run(rival, memory(rival).homes().reload()));
  repair_and_cancel(rival);
  repairer_.process().resume();
  story_.finish(opened);
  expect_no_harm(story_.new_puppet());
}

// A known issue. No process reaches a region of both placements, so only the directory could keep
// them apart.
TEST_F(TwoPlacementsOfAnEpoch, DISABLED_PausedOpenerOpensNoPairThatItsRivalCouldNotReach) {
  repairer_.process().mute = world_.nodes_of(story_.machine(backup_.primary));
  story_.pause_before(repairer_, Story::rekeying_to(FenceKey::kPrimary));
  const auto opened =
      story_.start(repairer_, memory(repairer_).regions().open(Route{home_, stale_}));
  story_.await_cues();
  repair_and_cancel(client_without({stale_.primary, stale_.mirror}));
  repairer_.process().resume();
  story_.finish(opened);
  story_.cancel(story_.new_puppet(), 10);  // The check of all answers convicts an "ok".
  world_.registry().forge(home_, in_use_);
}

// A known issue. The stale copy has never served, but a repairer cannot tell that.
TEST_F(TwoPlacementsOfAnEpoch, DISABLED_HomeIsRepairedThoughACopyOfEachWasOpened) {
  repair_and_cancel(client_without({backup_.mirror, stale_.primary}));
  world_.words(stale_.mirror)[0] = FenceKey::mirror(home_, stale_).word();
  world_.registry().forge(home_, in_use_);
  EXPECT_EQ(story_.cancel(client_without({in_use_.primary}), 10), "absent")
      << "the home is not repaired";
  world_.words(stale_.mirror)[0] = FenceKey::free().word();
}

// The other placement goes on from the primary. If each look freed the other's source, none of the
// home's regions would be left.
TEST_F(TwoPlacementsOfAnEpoch, R21_LookLeavesARivalsSourceAlone) {
  story_.pause_before(repairer_, Story::rekeying_to(FenceKey::kPrimary));
  story_.start(repairer_, memory(repairer_).regions().open(Route{home_, stale_}));
  story_.await_cues();
  repairer_.process().crash();

  const Site fresh{world_.add_node(world_.machines()).info.id, 0};
  world_.words(fresh)[0] = FenceKey::free().word();  // By that look.
  world_.registry().forge(home_, {stale_.epoch, fresh, backup_.primary, 4});
  EXPECT_EQ(story_.cancel(story_.new_puppet(), 10), "ok");
}

// The stale placement has no new region, as after a merge. Its two copies are of the epoch before.
TEST_F(TwoPlacementsOfAnEpoch, R21_PausedOpenerOfOldCopiesFindsOneSetAside) {
  world_.words(stale_.primary)[0] = FenceKey::sealed(home_, backup_.epoch).word();
  backup_.standby = stale_.primary;
  world_.registry().forge(home_, backup_);
  story_.pause_before(repairer_, Story::rekeying_to(FenceKey::kPrimary));
  const auto opened =
      story_.start(repairer_, memory(repairer_).regions().open(Route{home_, stale_}));
  // Its own look must not reach the copy from which the rival goes on.
  repairer_.process().mute = world_.nodes_of(story_.machine(backup_.primary));
  story_.await_cues();
  Caller& rival = client_without({backup_.mirror});
  repair_and_cancel(rival);
  repairer_.process().resume();
  story_.finish(opened);
  expect_no_harm(story_.new_puppet());
}

// The rival opens its copy after the look has read that fence key, and before it changes it.
TEST_F(TwoPlacementsOfAnEpoch, R21_LookThatIsOvertakenOpensNothing) {
  story_.pause_before(repairer_, Story::rekeying_to(FenceKey::kAside));
  const auto opened =
      story_.start(repairer_, memory(repairer_).regions().open(Route{home_, stale_}));
  story_.await_cues();
  const Placement rivals{stale_.epoch, backup_.primary};
  world_.words(rivals.primary)[0] = FenceKey::primary(home_, rivals).word();
  world_.registry().forge(home_, rivals);
  repairer_.process().resume();
  EXPECT_EQ(story_.finish(opened), Opening::kRefused);
}

// Its opener tries again with the record that it has, and does not reach the copies in use.
TEST_F(TwoPlacementsOfAnEpoch, R21_CopyThatWasSetAsideStaysShutWhileANodeIsSilent) {
  repair_and_cancel(client_without({backup_.mirror, stale_.primary}));
  world_.words(backup_.mirror)[0] = FenceKey::aside(home_, stale_.epoch, 1).word();
  expect_no_harm(client_without({in_use_.primary, in_use_.mirror}));
}

// A look of the rival's has set the mirror aside before its opener came, and the opener has looked
// in its turn. So the rival must look again, and change that fence key once more.
TEST_F(TwoPlacementsOfAnEpoch, R21_CopyIsSetAsideAgain) {
  world_.words(stale_.primary)[0] = FenceKey::free().word();
  world_.words(stale_.mirror)[0] = FenceKey::aside(home_, stale_.epoch, 1).word();
  story_.pause_before(repairer_, Story::rekeying_to(FenceKey::kMirror));
  const auto opened =
      story_.start(repairer_, memory(repairer_).regions().open(Route{home_, stale_}));
  story_.await_cues();

  const Route rivals{home_, {stale_.epoch, backup_.primary}};
  world_.registry().forge(home_, rivals.at);
  Caller& rival = story_.new_puppet();
  EXPECT_EQ(story_.run(rival, memory(rival).regions().open(rivals)), Opening::kSent);
  repairer_.process().resume();
  story_.finish(opened);
  EXPECT_EQ(world_.node(stale_.mirror).key(stale_.mirror.region).state(), FenceKey::kAside);
}

// Here the stale placement is a renewal. Its mirror could fail over to its standby, for which
// nobody asks the directory.
class RenewalAndRepairOfAnEpoch : public testing::Test {
 protected:
  RenewalAndRepairOfAnEpoch() {
    const NodeInfo spare_node = world_.add_node(world_.machines()).info;
    stale_.at = {
        backup_.at.epoch + 1, backup_.at.primary, backup_.at.mirror, 1, {spare_node.id, 0}};
    EXPECT_TRUE(story_.run(renewer_, memory(renewer_).homes().reload()));
    Regions& regions = memory(renewer_).regions();
    EXPECT_TRUE(story_.run(renewer_, regions.prepare_standby({stale_.at.standby, {}}, stale_)));
    for (const auto side : {&Route::primary, &Route::mirror}) {
      const FenceKey staying = (backup_.staying().*side)().key;
      EXPECT_TRUE(story_.run(renewer_, regions.rekey((backup_.*side)(), staying)));
    }
    NodeInfo& node = world_.node(stale_.at.standby).info;
    node.draining = true;  // So that the rival copies elsewhere.
    ++node.revision;
  }

  void repair_and_cancel(Caller& rival) {
    rival.process().mute |= world_.nodes_of(story_.machine(backup_.at.mirror));
    EXPECT_TRUE(story_.run(rival, memory(rival).homes().reload()));
    EXPECT_EQ(story_.cancel(rival, 10), "ok");
    rival.process().crash();
    in_use_ = world_.record(home_).at;
    EXPECT_EQ(in_use_.epoch, stale_.at.epoch);
    world_.registry().forge(home_, stale_.at);
  }

  void expect_no_harm_without_the_primary() {
    Caller& client = story_.new_puppet();
    client.process().mute = world_.nodes_of(story_.machine(backup_.at.primary));
    EXPECT_THAT(story_.cancel(client, 10), testing::AnyOf("absent", "unavailable"));
    world_.registry().forge(home_, in_use_);
    EXPECT_EQ(story_.walk(), Prices{});
  }

  Story story_{{10}};
  World& world_ = story_.world();
  Caller& renewer_ = story_.new_puppet();
  HomeId home_ = story_.slot_of(10).home();
  Route backup_ = world_.record(home_);
  Route stale_{home_};
  Placement in_use_;
};

TEST_F(RenewalAndRepairOfAnEpoch, R21_RenewalIsNotOpenedBesideASilentCopy) {
  Caller& rival = story_.new_puppet();
  rival.process().mute = world_.nodes_of(story_.machine(stale_.at.standby));
  repair_and_cancel(rival);
  expect_no_harm_without_the_primary();
}

// The rival is a renewal too, with another standby, and has opened only the primary. If the mirror
// were told of this standby, each copy could fail over to its own.
TEST_F(RenewalAndRepairOfAnEpoch, R21_CopiesAreNotToldOfDifferentStandbys) {
  Route rivals = stale_;
  rivals.at.standby = {world_.add_node(world_.machines()).info.id, 0};
  EXPECT_TRUE(story_.run(renewer_, memory(renewer_).homes().reload()));
  Regions& regions = memory(renewer_).regions();
  EXPECT_TRUE(story_.run(renewer_, regions.prepare_standby({rivals.at.standby, {}}, rivals)));
  world_.words(rivals.at.primary)[header::kStandby / kWordBytes] = StandbyNote(rivals.at).word();
  world_.words(rivals.at.primary)[0] = rivals.primary().key.word();
  world_.registry().forge(home_, stale_.at);
  story_.run(renewer_, regions.open(stale_));

  in_use_ = rivals.at;
  world_.registry().forge(home_, in_use_);
  Caller& client = story_.new_puppet();
  client.process().mute = world_.nodes_of(story_.machine(backup_.at.mirror));
  EXPECT_EQ(story_.cancel(client, 10), "ok");
  client.process().crash();
  world_.registry().forge(home_, stale_.at);
  expect_no_harm_without_the_primary();
}

TEST_F(RenewalAndRepairOfAnEpoch, R21_OpenerThatHasPausedFindsItsStandbyGone) {
  story_.pause_before(renewer_, Story::rekeying_to(FenceKey::kPrimary));
  const auto opened = story_.start(renewer_, memory(renewer_).regions().open(stale_));
  story_.await_cues();
  repair_and_cancel(story_.new_puppet());
  renewer_.process().resume();
  story_.finish(opened);
  expect_no_harm_without_the_primary();
}

// The new copy's node has restarted, and has since held another home in that region.
TEST(Epochs, R21_AsideOfAnotherHomeIsNoSignOfARival) {
  Story story({10});
  World& world = story.world();
  const Route before = world.record(story.slot_of(10).home());
  const Site reused{world.add_node(world.machines()).info.id, 0};
  const Route next{before.home, {before.at.epoch + 1, reused, before.at.mirror}};
  world.words(reused)[0] = FenceKey::aside(before.home + 1, next.at.epoch, 1).word();
  world.words(next.at.mirror)[0] = before.mirror().key.as_sealed().word();
  world.registry().forge(next.home, next.at);
  Caller& opener = story.new_puppet();
  opener.process().mute = world.nodes_of(story.machine(before.at.primary));
  EXPECT_EQ(story.run(opener, memory(opener).regions().open(next)), Opening::kSent);
  world.words(reused)[0] = FenceKey::free().word();
}

// A rival is still copying when the opener writes the note, just before it changes the fence key.
TEST(Epochs, R21_LateCopyLeavesTheNoteAlone) {
  Story story({10});
  World& world = story.world();
  const Route route = world.record(story.slot_of(10).home());
  Caller& rival = story.new_puppet();
  const Copy source{route.at.mirror, route.mirror().key.as_sealed()};
  const Copy target{route.at.primary, route.primary().key.as_sealed()};
  for (const Copy& copy : {source, target}) world.words(copy.site)[0] = copy.key.word();
  const Route next{route.home, {route.at.epoch + 1, source.site, target.site}};
  world.words(target.site)[header::kStandby / kWordBytes] = StandbyNote(next.at).word();

  EXPECT_TRUE(story.run(rival, memory(rival).regions().copy(target, source)));
  EXPECT_TRUE(story.run(rival, memory(rival).regions().was_opened_for(target, next)));
  world.words(target.site)[header::kStandby / kWordBytes] = StandbyNote(route.at).word();
}

// The maker pauses with its proposal on the way. An open copy of that home stands for a rival's,
// which the directory has forgotten since.
TEST(Epochs, R21_TwinOfANewHomeIsNotOpened) {
  Story story({10});
  World& world = story.world();
  const auto twin = static_cast<HomeId>(world.homes());
  for (size_t machine = 1; machine < world.machines(); ++machine) world.add_node(machine);
  const Site rivals{world.add_node(0).info.id, 0};
  world.words(rivals)[0] = FenceKey::standby(kMaxHomes - 1, 1, 1).word();
  world.registry().watchers.emplace_back([&](ProcessId, HomeId home, const Placement&) {
    if (home == twin) world.words(rivals)[0] = FenceKey::primary(twin, {1, rivals}).word();
  });
  story.new_client().process().engine().become_janitor();
  story.run_until([&] { return world.homes() > twin; });
  world.timeline().run_for(5 * kSecond);
  for (const Site site : {world.record(twin).at.primary, world.record(twin).at.mirror}) {
    EXPECT_EQ(world.node(site).key(site.region).state(), FenceKey::kReserved);
  }

  world.words(rivals)[0] = FenceKey::free().word();
  story.await_tidiness();
}

// The same, but the rival's home is the next. The maker learns of it from its look for rivals.
TEST(Epochs, R20_MakerLeavesNoGapInTheNumbersOfHomes) {
  Story story({10});
  World& world = story.world();
  const auto made = static_cast<HomeId>(world.homes());
  for (size_t machine = 1; machine < world.machines(); ++machine) world.add_node(machine);
  const Site rivals{world.add_node(0).info.id, 0};
  world.words(rivals)[0] = FenceKey::standby(kMaxHomes - 1, 1, 1).word();
  world.registry().watchers.emplace_back([&](ProcessId, HomeId home, const Placement&) {
    if (home == made) world.words(rivals)[0] = FenceKey::primary(made + 1, {1, rivals}).word();
  });
  Caller& maker = story.new_client();
  maker.process().engine().become_janitor();
  story.run_until([&] { return world.homes() > made; });
  world.timeline().run_for(5 * kSecond);
  EXPECT_EQ(world.homes(), made + 1U);

  maker.process().crash();
  world.words(rivals)[0] = FenceKey::free().word();
  story.await_tidiness();
}

// A merge has sealed the standby, and the copy that it was to be merged with then falls silent. The
// janitor's route has the filling pair, whose nodes both answer.
TEST(Upkeep, StandbysMakeRoomForAHomeWhoseMergeWasInterrupted) {
  Story story({10}, three_machines(1));
  World& world = story.world();
  const HomeId home = world.homes() - 1;
  Node& fourth = world.add_node(world.machines());
  Caller& repairer = story.new_puppet();
  Regions& regions = memory(repairer).regions();
  const Site left = world.record(home).at.primary;
  ASSERT_TRUE(
      story.run(repairer, memory(repairer).repair().move(home, left, {{fourth.info.id, 0}})));
  collect_everywhere(story, repairer);
  ASSERT_TRUE(story.run(repairer, memory(repairer).failover().replace_standby(
                                      world.record(home), Copy{left, FenceKey::free()})));
  const Route record = world.record(home);
  const Route next = record.failed_over(record.at.mirror);
  ASSERT_TRUE(story.run(repairer, regions.rekey(record.standby(), next.primary().key)));
  ASSERT_TRUE(story.run(repairer, regions.rekey(record.mirror(), next.mirror().key)));
  ASSERT_TRUE(story.run(repairer, regions.rekey(next.primary(), next.primary().key.as_sealed())));
  story.take_spares([] { return FenceKey::reserved(0, 1000, 0); });
  world.set_state(fourth.machine, Node::kFrozen);

  story.new_client().process().engine().become_janitor();
  const auto is_repaired = [&] { return world.record(home).at.epoch > record.at.epoch; };
  EXPECT_TRUE(world.timeline().run_until(is_repaired, 30 * kSecond));
  world.set_state(fourth.machine, Node::kUp);
  story.run_until([&] { return is_repaired() && world.sound(home); });
}

// A repairer has sealed what is left of a filling pair, and found no region. The janitor is new, so
// its route has the recorded copies, whose nodes both answer.
TEST(Upkeep, StandbysMakeRoomForAHomeWhoseFailoverTheJanitorHasMissed) {
  Story story({10}, three_machines(1));
  World& world = story.world();
  const HomeId home = world.homes() - 1;
  Node& fourth = world.add_node(world.machines());
  Caller& repairer = story.new_puppet();
  const Copy spare{{fourth.info.id, 0}, FenceKey()};
  Regions& regions = memory(repairer).regions();
  ASSERT_TRUE(
      story.run(repairer, memory(repairer).failover().replace_standby(world.record(home), spare)));
  collect_everywhere(story, repairer);
  const Route record = world.record(home);
  const Route next = record.failed_over(record.at.mirror);
  ASSERT_TRUE(story.run(repairer, regions.rekey(record.standby(), next.primary().key)));
  ASSERT_TRUE(story.run(repairer, regions.rekey(record.mirror(), next.mirror().key)));
  ASSERT_TRUE(story.run(repairer, regions.rekey(next.mirror(), next.mirror().key.as_sealed())));
  story.take_spares([] { return FenceKey::reserved(0, 1000, 0); });
  world.set_state(fourth.machine, Node::kFrozen);

  story.new_client().process().engine().become_janitor();
  const auto is_repaired = [&] { return world.record(home).at.epoch > record.at.epoch; };
  EXPECT_TRUE(world.timeline().run_until(is_repaired, 30 * kSecond));
  world.set_state(fourth.machine, Node::kUp);
  story.run_until([&] { return is_repaired() && world.sound(home); });
}

// The directory will never take that home's next epoch.
TEST(Epochs, R20_HomeThatIsAheadDoesNotKeepOthersFromFilling) {
  Story story({10}, three_machines(10));
  World& world = story.world();
  Caller& gateway = story.new_puppet();
  const auto fail_over = [&](Route record) {
    const Route next = record.failed_over(record.at.mirror);
    Regions& regions = memory(gateway).regions();
    EXPECT_TRUE(story.run(gateway, regions.rekey(record.standby(), next.primary().key)));
    EXPECT_TRUE(story.run(gateway, regions.rekey(record.mirror(), next.mirror().key)));
  };
  const HomeId ahead = world.homes() - 1;
  const Placement at = world.record(ahead).at;
  Process& janitor = story.new_client().process();
  janitor.engine().become_janitor();
  world.timeline().run_for(kSecond);
  janitor.pause();
  fail_over({ahead, at});
  world.registry().forge(ahead, {at.epoch - 5, at.standby, at.mirror});
  janitor.resume();
  world.timeline().run_for(5 * kSecond);

  const Route other = world.record(0);
  fail_over(other);
  const auto is_renewed = [&] { return world.record(0).at.epoch > other.at.epoch; };
  EXPECT_TRUE(world.timeline().run_until(is_renewed, 10 * kSecond));

  world.registry().forge(ahead, at);
  story.await_tidiness();
}

// A known issue. The true directory lacks a repair that an old one took.
TEST(Epochs, DISABLED_HomeThatMovedInAnOldDirectoryIsRepairedInTheTrueOne) {
  Story story({10});
  World& world = story.world();
  const HomeId home = story.slot_of(10).home();
  const Placement before = world.record(home).at;
  story.lose_and_mend(before.mirror);
  const Placement after = world.record(home).at;
  world.registry().forge(home, before);
  story.kill(after.primary);
  EXPECT_EQ(story.cancel(story.new_puppet(), 10), "ok") << "the home is not repaired";
  world.registry().forge(home, after);
}

TEST(Epochs, R20_JanitorMovesNoStandbyForADrainInAnOldDirectory) {
  Story story({10}, three_machines(1));
  World& world = story.world();
  const auto before = world.registry().placements();
  uint64_t& key = world.words({world.add_node(world.machines()).info.id, 0})[0];
  key = FenceKey::sealed(0, world.record(0).at.epoch + 100).word();
  NodeInfo& drained = world.node(before[0].standby).info;
  drained.draining = true;
  ++drained.revision;
  story.new_client().process().engine().become_janitor();
  world.timeline().run_for(20 * kSecond);
  EXPECT_TRUE(world.registry().placements() == before);

  key = FenceKey::free().word();
  story.run_until([&] { return world.record(0).at.standby != before[0].standby; });
}

// One fence key shows that the directory has gone back. The true one would lack all that is done.
TEST(Epochs, R20_JanitorNeitherBalancesNorMakesHomesInAnOldDirectory) {
  Story story({10});
  World& world = story.world();
  const auto copies = [&] {
    std::vector<std::pair<Site, Site>> sites;
    for (const Placement& at : world.registry().placements())
      sites.emplace_back(at.primary, at.mirror);
    return sites;
  };
  const auto before = copies();
  for (size_t machine = 1; machine < world.machines(); ++machine) world.add_node(machine);
  uint64_t& key = world.words({world.add_node(0).info.id, 0})[0];
  key = FenceKey::sealed(0, world.record(0).at.epoch + 100).word();
  story.new_client().process().engine().become_janitor();
  world.timeline().run_for(20 * kSecond);
  EXPECT_TRUE(copies() == before);

  key = FenceKey::free().word();
  story.run_until([&] { return world.homes() > before.size(); });
}

Task<> keep_walking(Caller& client, List list) {
  for (;;) {
    co_await client.walk(list);
    co_await memory(client).scheduler().sleep(10 * kMillisecond);
  }
}

Task<> keep_balancing(Memory& memory) {
  for (Balancer balancer(memory);;) {
    co_await balancer.run_once();
    co_await memory.scheduler().sleep(100 * kMillisecond);
  }
}

// A janitor, and two gateways that are each cut off from the machine of one copy of a list's head.
class TugOfWar : public testing::Test {
 protected:
  TugOfWar() {
    story_.new_client().process().engine().become_janitor();
    const Placement at = world_.record(home_).at;
    for (const Site site : {at.primary, at.mirror}) {
      Caller& gateway = *gateways_.emplace_back(&story_.new_puppet());
      gateway.process().mute = world_.nodes_of(story_.machine(site));
      gateway.process().spawn(keep_walking(gateway, story_.list()));
    }
    world_.timeline().run_for(10 * kSecond);
  }

  uint32_t epoch() { return world_.record(home_).at.epoch; }
  // How long the client's walk takes when the machine of that site has just died.
  Nanos wait_after_death(Caller& client, Site site) {
    story_.kill(site);
    const Nanos began = world_.timeline().now();
    EXPECT_EQ(story_.walk(client), Prices{10});
    return world_.timeline().now() - began;
  }

  Story story_{{10}, three_machines(1)};
  World& world_ = story_.world();
  HomeId home_ = head_of(story_.list()).home();
  std::vector<Caller*> gateways_;
};

TEST_F(TugOfWar, R9_RepeatedFailoversBackOff) {
  const uint32_t before = epoch();
  world_.timeline().run_for(10 * kSecond);
  EXPECT_LE(epoch() - before, 12U);
}

TEST_F(TugOfWar, R9_LaterFailureOfTheSameMachineIsNotWaitedFor) {
  const std::array were_cut{std::exchange(gateways_[0]->process().mute, 0),
                            std::exchange(gateways_[1]->process().mute, 0)};
  world_.timeline().run_for(2 * kSecond);

  // Of three machines, at least one of those two has a copy. Nobody helps its gateway.
  const Placement at = world_.record(home_).at;
  const size_t which = were_cut[0][at.primary.node] || were_cut[0][at.mirror.node] ? 0 : 1;
  for (Process& process : world_.processes()) {
    if (&process != &gateways_[which]->process()) process.pause();
  }
  const Site site = were_cut[which][at.primary.node] ? at.primary : at.mirror;
  EXPECT_LT(wait_after_death(*gateways_[which], site), 50 * kMillisecond);
}

// All who could reach the machine die with it, as when a firewall admits only its own processes.
TEST(Epochs, R9_BackoffEndsWhenTheNodeMissesARollCall) {
  Story story({10}, three_machines(1));
  World& world = story.world();
  world.network().deaths_are_heard = false;
  const HomeId home = head_of(story.list()).home();
  const size_t machine = story.machine(world.record(home).at.primary);
  Caller& insider = story.new_puppet();
  insider.process().spawn(keep_balancing(memory(insider)));
  Caller& gateway = story.new_puppet();
  gateway.process().mute = world.nodes_of(machine);
  gateway.process().spawn(keep_walking(gateway, story.list()));
  const auto has_left = [&] { return story.machine(world.route(home).at.primary) != machine; };
  const auto has_standby = [&] { return world.record(home).at.standby.exists(); };
  Failover& failover = memory(insider).failover();
  ASSERT_TRUE(world.timeline().run_until(has_left, 20 * kSecond));
  story.run(insider, memory(insider).regions().inventory(memory(insider).homes().nodes()));
  ASSERT_TRUE(story.run(insider, failover.complete(home)));
  story.run_until(has_standby);
  world.timeline().run_for(10 * kMillisecond);
  const Route record = world.record(home);
  ASSERT_TRUE(story.run(insider, failover.move_to_standby(record, record.at.primary, {})));
  ASSERT_FALSE(world.timeline().run_until(has_left, kSecond));

  world.set_state(machine, Node::kDead);
  insider.process().crash();
  EXPECT_TRUE(world.timeline().run_until(has_left, 5 * kSecond));
}

Copy spare_of(World& world, NodeId node) {
  RegionId region = 0;
  while (!world.node({node, 0}).key(region).spare()) ++region;
  return {{node, region}, world.node({node, 0}).key(region)};
}

// The gateway has heard from the machine since the home left, and so was not cut off from it.
TEST(Epochs, R9_MachineThatDiesJustAfterAPauseIsNotSparedForLong) {
  Story story({10}, three_machines(1));
  World& world = story.world();
  const HomeId home = head_of(story.list()).home();
  const Site first = world.record(home).at.primary;
  Caller& insider = story.new_puppet();
  Caller& gateway = story.new_puppet();
  world.set_state(story.machine(first), Node::kFrozen);
  EXPECT_EQ(story.walk(gateway), Prices{10});
  world.set_state(story.machine(first), Node::kUp);

  story.run(insider, memory(insider).regions().inventory(memory(insider).homes().nodes()));
  Failover& failover = memory(insider).failover();
  ASSERT_TRUE(story.run(insider, failover.complete(home)));
  const auto give_standby = [&](NodeId node) {
    return story.run(insider, failover.replace_standby(world.record(home), spare_of(world, node)));
  };
  ASSERT_TRUE(give_standby(first.node));
  const Route away = world.record(home);
  const Copy standby = spare_of(world, away.at.primary.node);
  ASSERT_TRUE(story.run(insider, failover.move_to_standby(away, away.at.primary, standby)));
  EXPECT_EQ(story.walk(gateway), Prices{10});
  ASSERT_FALSE(memory(gateway).batcher().suspected(first.node));

  world.registry().down = true;
  story.kill(first);
  EXPECT_EQ(story.cancel(gateway, 20), "absent");
}

// Neither of the regions that the gateway knows can tell it where the home has gone.
TEST(Epochs, R9_GatewayFindsAHomeThatHasLeftTheNodeWhichItSpares) {
  Story story({10}, three_machines(1));
  World& world = story.world();
  const HomeId home = head_of(story.list()).home();
  const size_t machine = story.machine(world.record(home).at.primary);
  Caller& insider = story.new_puppet();
  Caller& gateway = story.new_puppet();
  gateway.process().mute = world.nodes_of(machine);
  const auto move = [&](Site from, NodeId node) {
    const Copy to = spare_of(world, node);
    ASSERT_TRUE(story.run(insider, memory(insider).repair().move(home, from, to)));
    world.words(from)[0] = FenceKey::free().word();
  };
  const Placement first = world.record(home).at;
  EXPECT_EQ(story.walk(gateway), Prices{10});
  story.run(insider, memory(insider).regions().inventory(memory(insider).homes().nodes()));
  ASSERT_TRUE(story.run(insider, memory(insider).failover().complete(home)));
  move(world.record(home).at.primary, first.primary.node);
  EXPECT_EQ(story.cancel(gateway, 20), "unavailable");
  ASSERT_TRUE(memory(gateway).homes().departures().spares(first.primary.node));

  move(world.record(home).at.primary, first.standby.node);
  move(first.mirror, first.mirror.node);
  EXPECT_EQ(story.cancel(gateway, 20), "absent");
}

// Both are on duty. One gives the homes their standbys, and the other cannot reach those.
TEST(Epochs, R9_RepeatedRenewalsBackOff) {
  Story story({10}, three_machines(1));
  World& world = story.world();
  const Placement at = world.record(0).at;
  for (const bool cut_off : {false, true}) {
    Process& janitor = story.new_puppet().process();
    if (cut_off) janitor.mute = world.nodes_of(story.machine(at.standby));
    janitor.spawn(keep_balancing(janitor.engine().memory()));
  }
  world.timeline().run_for(10 * kSecond);
  const uint32_t before = world.record(0).at.epoch;
  world.timeline().run_for(10 * kSecond);
  EXPECT_LE(world.record(0).at.epoch - before, 8U);
}

}  // namespace
}  // namespace farlist::sim
