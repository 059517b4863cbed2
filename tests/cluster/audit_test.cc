// Damages a cluster's memory directly, and expects `farlist check` to report it.
#include "inspect/audit.h"

#include <future>
#include <thread>

#include <gmock/gmock.h>

#include "base/files.h"
#include "client/connect.h"
#include "cluster/bootstrap.h"
#include "cluster/folder.h"
#include "directory/embedded_store.h"
#include "directory/location.h"
#include "farlist/async_client.h"
#include "inspect/observer.h"
#include "node/node.h"
#include "status/status.h"

namespace farlist {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

constexpr uint32_t kPriceWord = offsetof(Slot, key) / kWordBytes;
constexpr uint32_t kValueWord = Slot::kValueWord;

// Three nodes in this process, with one list of five entries, and no janitor to put anything right.
class AuditTest : public testing::Test {
 protected:
  void SetUp() override {
    start_cluster();
    std::unique_ptr<Engine> engine = connect_engine(folder_, {}, Purpose::kUse).value();
    engine_ = engine.get();
    client_.emplace(std::move(engine));
    list_ = client_->run(client_->create("asks")).value();
    for (int64_t price = 0; price < 5; ++price) {
      const Handle handle = client_->run(client_->insert(list_, {price}, 0)).value();
      entries_.push_back(Pointer::to_block(handle.slot, Claim(handle.claim).generation()));
    }
    client_->run(client_->settle());
    flaws_before_ = audit(folder_, "", 0).value().flaws;
  }

  void TearDown() override {
    ControlBlock::remove(shm_name());
    std::filesystem::remove_all(folder_);
  }

  // Leaves out the slots that the client had claimed in advance, which look leaked.
  std::set<std::string> new_flaws() const {
    std::set<std::string> flaws = audit(folder_, "", 0).value().flaws;
    if (nodes_.size() == 3) {
      EXPECT_EQ(audit_as_if_large().flaws, flaws);
    }
    std::erase_if(flaws, [this](const std::string& flaw) { return flaws_before_.contains(flaw); });
    return flaws;
  }

  void damage_mirror(Pointer slot, uint32_t word, uint64_t value) {
    engine_->run(write(route_of(slot).mirror(), slot_word(slot, word), value));
  }
  void damage(Pointer slot, uint32_t word, uint64_t value) {
    engine_->run(write(route_of(slot).primary(), slot_word(slot, word), value));
    damage_mirror(slot, word, value);
  }

  void clear_linked_bit(Pointer slot) {
    const Claim first_use = Claim().taken_in(1);
    ASSERT_EQ(slot.generation(), first_use.generation());
    damage(slot, Slot::kOwnerWord, Owner(list_, Owner::kEntry, first_use).word());
  }

  // Links a fan behind an entry, with its stones at `price`.
  void lay_fan(Pointer pred, Pointer next, int64_t price) {
    const Held block{Pointer(0, engine_->memory().geometry().fans().first, 1),
                     Claim().taken_in(engine_->memory().homes().era())};
    const Pointer first = Pointer::to_stone(block.pointer, 0);
    const Address claim = Fan(first).block.word(Slot::kClaimWord);
    engine_->run(write(route_of(first).primary(), claim, block.claim.word()));
    engine_->run(write(route_of(first).mirror(), claim, block.claim.word()));
    const auto body = [&](Attempt attempt) { return write_fan(attempt, block, price, next); };
    EXPECT_TRUE(engine_->run(engine_->memory().try_once(Urgency::kNow, block.claim.era(), body)));
    damage(pred, Slot::kLinkWord, Link(first).word());
  }
  void set_safe_era(Era era) {
    engine_->run(write(engine_->memory().homes().route(0).primary(), {0, header::kSafeEra}, era));
  }
  CheckReport audit_as_if_large() const {
    return audit(folder_, "", 0, {Progress(), /*slots_kept_whole=*/0}).value();
  }
  uint64_t entries() const {
    const uint64_t entries = audit(folder_, "", 0).value().entries;
    EXPECT_EQ(audit_as_if_large().entries, entries);
    return entries;
  }
  const std::string& folder() const { return folder_; }

  std::vector<Pointer> entries_;
  std::vector<std::unique_ptr<Node>> nodes_;
  std::set<std::string> flaws_before_;

 private:
  std::string shm_name() const { return Folder::open(folder_).and_then(&Folder::shm_name).value(); }
  Route route_of(Pointer slot) const { return engine_->memory().homes().route(slot.home()); }

  void start_cluster() {
    const ClusterSpec spec{
        .nodes = 3, .transport = TransportKind::kTcp, .memory_mib = kMinMemoryMib};
    ASSERT_NE(mkdtemp(folder_.data()), nullptr);
    Folder folder = Folder::open(folder_).value();
    const std::string store = folder.path() / "store";
    ASSERT_TRUE(folder.initialize(/*is_durable=*/false));
    ASSERT_TRUE(ControlBlock::create(shm_name()) && create_embedded_store(store));
    ASSERT_TRUE(write_private_file(folder.path() / Location::kStoreAddressFile, store));
    ASSERT_TRUE(write_private_file(folder.secret_file(), "a secret that is long enough"));
    ASSERT_TRUE(propose_settings(*open_directory(folder_).value(), settings_for(spec, shm_name())));
    for (const char* machine : {"a", "b", "c"}) {
      nodes_.push_back(
          Node::join({.cluster = folder_, .machine = machine, .memory_mib = spec.memory_mib})
              .value());
    }
    ASSERT_TRUE(bootstrap_cluster(folder_, ""));
  }

  Task<> write(Copy copy, Address address, uint64_t value) {
    for (bool written = false; !written;) {
      Batch batch(engine_->memory().batcher());
      batch.add(copy, kTimeless).write(address.offset, value);
      written = co_await batch.run();
      co_await engine_->scheduler().sleep(0);
    }
  }

  Task<> write_fan(Attempt attempt, Held block, int64_t price, Pointer next) const {
    Round round(attempt);
    Fan::write(round, block, list_, {{price, 1, 0}, 64}, next);
    co_await round.run();
  }

  List list_;
  std::string folder_ = testing::TempDir() + "farlist-audit-XXXXXX";
  std::optional<AsyncClient> client_;
  Engine* engine_ = nullptr;
};

TEST_F(AuditTest, FindsNothingNewInAnUntouchedCluster) {
  EXPECT_THAT(flaws_before_, testing::Each(HasSubstr("is leaked")));
  EXPECT_THAT(new_flaws(), IsEmpty());
  EXPECT_EQ(entries(), 5U);
}

TEST_F(AuditTest, FindsAKeyOutOfOrder) {
  damage(entries_[2], kPriceWord, 1);
  EXPECT_THAT(new_flaws(), ElementsAre(HasSubstr("out of order")));
}

TEST_F(AuditTest, FindsCopiesThatDiffer) {
  damage_mirror(entries_[2], kValueWord, 1);
  EXPECT_THAT(new_flaws(), ElementsAre(HasSubstr("differs between its two copies")));
}

TEST_F(AuditTest, FindsAnEntryThatTheLinksPassBy) {
  damage(entries_[1], Slot::kLinkWord, Link(entries_[3]).word());
  EXPECT_THAT(new_flaws(), ElementsAre(HasSubstr("is leaked")));
}

TEST_F(AuditTest, FindsALoop) {
  damage(entries_[3], Slot::kLinkWord, Link(entries_[1]).word());
  EXPECT_THAT(new_flaws(), ElementsAre(HasSubstr("reached before")));
}

TEST_F(AuditTest, FindsALinkToAFreedSlot) {
  damage(entries_[2], Slot::kClaimWord, Claim().word());
  EXPECT_THAT(new_flaws(), ElementsAre(HasSubstr("not in use")));
}

// Other lists take that slot and free it again, so the images find it now one way, now the other.
TEST_F(AuditTest, ALinkToAFreedSlotStaysAFlawWhateverBecomesOfThatSlot) {
  damage(entries_[2], offsetof(Slot, owner) / kWordBytes, 0);
  damage(entries_[2], Slot::kClaimWord, Claim().word());
  auto report = std::async(std::launch::async, [this] { return audit(folder(), "", 3 * kSecond); });
  for (bool taken = true; report.wait_for(std::chrono::seconds(1)) != std::future_status::ready;
       taken = !taken) {
    damage(entries_[2], Slot::kClaimWord, (taken ? Claim().taken_in(1) : Claim()).word());
  }
  EXPECT_THAT(report.get().value().flaws, Contains(HasSubstr("leads to a slot")));
}

// The write of that bit is refused if the home moves just then, and is left to the sweep.
TEST_F(AuditTest, StatusCountsEntriesThatLackTheirLinkedBitIfALinkLeadsToThem) {
  for (const size_t entry : {0, 2, 3}) clear_linked_bit(entries_[entry]);
  const auto counts = [this] {
    for (;;) {
      const ClusterStatus status =
          StatusReader::connect(folder())->read(StatusDepth::kFull).value();
      uint64_t by_node = 0;
      for (const NodeStatus& node : status.nodes) by_node += node.live_entries;
      if (status.homes_out_of_reach == 0) return std::pair(status.slots.live, by_node);
    }
  };
  EXPECT_THAT(counts(), testing::Pair(5, 5));
  damage(entries_[1], Slot::kLinkWord, Link(entries_[4]).word());
  EXPECT_THAT(counts(), testing::Pair(3, 3));
}

// In a busy list the entries among stones come and go, so there is often a break just there.
TEST_F(AuditTest, StatusNamesAListWhoseStonesLeadToALostHomeBeyondABreak) {
  const auto directory = open_directory(folder()).value();
  const auto lost = static_cast<HomeId>(directory->placements()->size());
  ASSERT_TRUE(directory->advance(lost, {.epoch = 1}));
  lay_fan(entries_[4], Pointer(lost, entries_[4].index(), 1), 9);
  const auto affected = [this] {
    return StatusReader::connect(folder(), "")->read(StatusDepth::kFull)->lists_affected;
  };
  ASSERT_THAT(affected(), ElementsAre("asks"));
  damage(entries_[4], Slot::kClaimWord, Claim().word());
  EXPECT_THAT(affected(), ElementsAre("asks"));
}

// A busy list looks like this, with the first break at another place in each image.
TEST_F(AuditTest, FindsDisorderBeyondABreak) {
  damage(entries_[1], Slot::kClaimWord, Claim().word());
  damage(entries_[4], kPriceWord, 3);
  damage(entries_[3], kPriceWord, 4);
  EXPECT_THAT(new_flaws(),
              UnorderedElementsAre(HasSubstr("not in use"), HasSubstr("out of order")));
}

TEST_F(AuditTest, FindsALeakBeyondABreak) {
  damage(entries_[1], Slot::kClaimWord, Claim().word());
  damage(entries_[2], Slot::kLinkWord, Link(entries_[4]).word());
  EXPECT_THAT(new_flaws(), UnorderedElementsAre(HasSubstr("not in use"), HasSubstr("is leaked")));
  EXPECT_EQ(entries(), 3U);
}

TEST_F(AuditTest, AFlawStaysTheSameWhileAnotherWordOfItsSlotChanges) {
  damage(entries_[1], kPriceWord, 9);
  damage_mirror(entries_[1], kValueWord, 1);
  const std::set<std::string> before = new_flaws();
  EXPECT_THAT(before, UnorderedElementsAre(HasSubstr("differs"), HasSubstr("out of order")));
  // The insert of the next entry gave the link its first version.
  damage(entries_[1], Slot::kLinkWord, next_version(next_version(Link(entries_[2]).word())));
  EXPECT_EQ(new_flaws(), before);
}

TEST_F(AuditTest, FollowsLinksThroughAFanAndFindsOnlyThatItStays) {
  lay_fan(entries_[2], entries_[3], 2);
  EXPECT_THAT(new_flaws(), ElementsAre(HasSubstr("nobody lifts it")));
  EXPECT_EQ(entries(), 5U);
}

TEST_F(AuditTest, AFanIsLeakedOnlyOnceErasHavePassed) {
  lay_fan(entries_[2], entries_[3], 2);
  EXPECT_TRUE(audit(folder(), "", kSecond).value().awaits_upkeep);
  auto report = std::async(std::launch::async, [this] { return audit(folder(), "", 2 * kSecond); });
  for (Era era = 1; report.wait_for(std::chrono::milliseconds(50)) != std::future_status::ready;) {
    set_safe_era(era += 8);
  }
  EXPECT_FALSE(report.get().value().awaits_upkeep);
}

TEST_F(AuditTest, DamageIsNotLeftToTheUpkeep) {
  damage(entries_[1], Slot::kLinkWord, Link(entries_[3]).word());
  EXPECT_FALSE(audit(folder(), "", kSecond).value().awaits_upkeep);
}

TEST_F(AuditTest, LinksTwoChangesApartAreNotLeftToTheUpkeep) {
  // The last entry's link has never changed.
  damage_mirror(entries_[4], Slot::kLinkWord, next_version(next_version(Link().word())));
  const CheckReport report = audit(folder(), "", kSecond).value();
  EXPECT_FALSE(report.awaits_upkeep);
  EXPECT_THAT(report.flaws, ElementsAre(HasSubstr("differs between its two copies")));
}

// By its version, this could be a change that a dead client has left half done.
TEST_F(AuditTest, AWrongLinkWithTheNextVersionIsNotLeftToTheUpkeep) {
  damage_mirror(entries_[4], Slot::kLinkWord, next_version(Link(entries_[0]).word()));
  EXPECT_FALSE(audit(folder(), "", kSecond).value().awaits_upkeep);
}

TEST_F(AuditTest, ALinkThatSkipsAnEntryOnTheMirrorIsNotLeftToTheUpkeep) {
  damage_mirror(entries_[1], Slot::kLinkWord, next_version(Link(entries_[3]).word()));
  EXPECT_FALSE(audit(folder(), "", kSecond).value().awaits_upkeep);
}

// A known issue. An insert whose slot has since been retired can leave such a link too.
TEST_F(AuditTest, DISABLED_ALinkToAFreeSlotOnTheMirrorIsNotLeftToTheUpkeep) {
  damage(entries_[3], Slot::kLinkWord, Link().word());
  damage(entries_[4], Slot::kOwnerWord, 0);
  damage(entries_[4], Slot::kClaimWord, Claim().word());
  damage_mirror(entries_[3], Slot::kLinkWord, next_version(Link(entries_[4]).word()));
  const CheckReport report = audit(folder(), "", kSecond).value();
  ASSERT_THAT(report.flaws, Contains(HasSubstr("differs between its two copies")));
  EXPECT_FALSE(report.awaits_upkeep) << "the damage is left to the upkeep";
}

// A known issue. As under overload, the eras keep their pace and the sweep comes late.
TEST_F(AuditTest, DISABLED_WhatALateSweepTakesBackIsNoLeak) {
  const std::unique_ptr<Engine> dead = connect_engine(folder(), {}, Purpose::kObserve).value();
  Operation operation = dead->memory().begin();
  ASSERT_TRUE(dead->run(dead->slots().take(operation)));
  const std::unique_ptr<Engine> janitor = connect_engine(folder(), {}, Purpose::kObserve).value();
  const auto audit_beside = [this](const auto& work) {
    auto report = std::async(std::launch::async, [this] { return audit(folder(), "", kSecond); });
    while (report.wait_for(std::chrono::milliseconds(10)) != std::future_status::ready) work();
    return report.get().value();
  };
  const auto tick = [&] { janitor->run(janitor->janitor().tick()); };
  const auto tick_and_sweep = [&] {
    tick();
    janitor->run(janitor->sweep().pass(0));
    janitor->run(janitor->settle());
  };

  const CheckReport early = audit_beside(tick);
  CheckReport late = early;
  for (int i = 0; i < 30 && !late.flaws.empty(); ++i) {
    late = audit_beside(tick_and_sweep);
  }
  ASSERT_THAT(late.flaws, IsEmpty());
  EXPECT_TRUE(early.awaits_upkeep || early.flaws.empty()) << "it was called a leak";
}

// A busy list has such a break in nearly every image.
TEST_F(AuditTest, FindsALeakedFanBeyondABreak) {
  lay_fan(entries_[2], entries_[3], 2);
  damage(entries_[1], Slot::kClaimWord, Claim().word());
  const std::set<std::string> flaws = new_flaws();
  ASSERT_THAT(flaws, Contains(HasSubstr("not in use")));
  EXPECT_THAT(flaws, Contains(HasSubstr("nobody lifts it"))) << "the fan is not reported";
}

TEST_F(AuditTest, FindsAStoneOutOfOrder) {
  lay_fan(entries_[2], entries_[3], 3);
  EXPECT_THAT(new_flaws(),
              UnorderedElementsAre(testing::AllOf(HasSubstr("stone"), HasSubstr("order")),
                                   HasSubstr("nobody lifts it")));
}

TEST_F(AuditTest, FindsAMissingCopy) {
  nodes_.pop_back();
  EXPECT_THAT(new_flaws(), Contains(HasSubstr("lacks a copy")));
}

// The next placement of such a home may be on its way to the directory, and name a dead region.
TEST_F(AuditTest, B11_StatusCountsHomesThatStayOrAreSealedAsWithoutAMirror) {
  const std::unique_ptr<Engine> forger = connect_engine(folder(), {}, Purpose::kObserve).value();
  Memory& memory = forger->memory();
  // The fewest in some readings, since a node that is slow to answer counts against its homes.
  StatusReader reader = StatusReader::connect(folder()).value();
  const auto without_mirror = [&](uint32_t expected) {
    uint32_t fewest = UINT32_MAX;
    for (int i = 0; i < 20 && fewest > expected; ++i) {
      fewest = std::min(fewest, reader.read(StatusDepth::kSampled).value().homes_without_mirror);
    }
    return fewest;
  };
  ASSERT_EQ(without_mirror(0), 0U);

  for (HomeId home = 0; home < 4; ++home) {
    const Route route = memory.homes().route(home);
    const auto side = home % 2 == 0 ? &Route::primary : &Route::mirror;
    const Copy copy = (route.*side)();
    const FenceKey key = home < 2 ? (route.staying().*side)().key : copy.key.as_sealed();
    while (!forger->run(memory.regions().rekey(copy, key))) forger->poll();
  }
  EXPECT_EQ(without_mirror(4), 4U);
}

Task<bool> giving(bool answer) { co_return answer; }

// Otherwise the later look would show it as sound, and nobody would know that it was left out.
TEST_F(AuditTest, HomeThatIsBackAtALaterLookIsVisited) {
  const std::unique_ptr<Engine> forger = connect_engine(folder(), {}, Purpose::kObserve).value();
  const Route route = forger->memory().homes().route(0);
  const FenceKey hidden = FenceKey::standby(0, 0, 0);
  const auto rekey = [&](Copy copy, FenceKey key) {
    while (!forger->run(forger->memory().regions().rekey(copy, key))) forger->poll();
  };
  for (const Copy& copy : {route.primary(), route.mirror()}) rekey(copy, hidden);

  Observer observer = Observer::connect(folder(), "").value();
  std::set<HomeId> visited;
  const auto visit = [&](HomeId home) {
    const bool is_first = visited.empty();
    visited.insert(home);
    for (const Copy& copy : {route.primary(), route.mirror()}) rekey({copy.site, hidden}, copy.key);
    return giving(!is_first);
  };
  const std::set<HomeId> unread = observer.for_each_home(visit).value();
  EXPECT_TRUE(visited.contains(0) || unread.contains(0));
  EXPECT_TRUE(visited.contains(0) || !observer.copies(0).primary);
}

// Forges the fence keys that a home has on its way from one placement to the next.
class HomeOnItsWay : public AuditTest {
 protected:
  void SetUp() override {
    AuditTest::SetUp();
    forger_ = connect_engine(folder(), {}, Purpose::kObserve).value();
  }

  Route route(HomeId home) const { return forger_->memory().homes().record(home); }
  void rekey(Copy copy, FenceKey key) {
    while (!forger_->run(forger_->memory().regions().rekey(copy, key))) forger_->poll();
  }

  // A node that is slow to answer counts against its homes, so such a reading is repeated.
  ClusterStatus status_with_all_up() const {
    for (;;) {
      const ClusterStatus status =
          StatusReader::connect(folder()).value().read(StatusDepth::kSampled).value();
      if (std::ranges::all_of(status.nodes, &NodeStatus::up)) return status;
    }
  }

 private:
  std::unique_ptr<Engine> forger_;
};

TEST_F(HomeOnItsWay, IsBeingRenewedOnlyWhileItHasBothCopies) {
  rekey(route(0).primary(), route(0).staying().primary().key);
  for (const HomeId home : {1, 2})
    rekey(route(home).mirror(), route(home).mirror().key.as_sealed());
  rekey(route(2).primary(), FenceKey::free());
  const ClusterStatus status = status_with_all_up();
  EXPECT_EQ(status.homes_without_mirror, 3U);
  EXPECT_EQ(status.homes_being_renewed, 2U);
  EXPECT_EQ(status.homes_filling, 0U);
}

TEST_F(HomeOnItsWay, IsStillFillingWhenARepairHasSealedIt) {
  const Route filling = route(0).failed_over(route(0).at.mirror);
  rekey(route(0).mirror(), filling.mirror().key.as_sealed());
  const ClusterStatus status = status_with_all_up();
  EXPECT_EQ(status.homes_without_mirror, 1U);
  EXPECT_EQ(status.homes_filling, 1U);
  EXPECT_EQ(status.homes_being_renewed, 0U);
}

TEST_F(HomeOnItsWay, IsNotOutOfReachBecauseItMovesOnBeforeEachVisit) {
  constexpr int kMoves = 6;
  Copy copy = route(0).primary();
  FenceKey next = FenceKey::reserved(0, route(0).at.epoch, route(0).at.nonce);
  int visits = 0;
  Observer observer = Observer::connect(folder(), "").value();
  const auto visit = [&](HomeId home) {
    if (home != 0 || ++visits > kMoves) return giving(true);
    rekey(copy, next);
    std::swap(copy.key, next);
    return giving(false);
  };
  ASSERT_TRUE(observer.for_each_home(visit));
  const auto answers = [&](const Registration& one) { return observer.answers(one.node.id); };
  if (!std::ranges::all_of(observer.nodes(), answers)) GTEST_SKIP() << "a node was too slow";
  EXPECT_EQ(visits, kMoves + 1);
}

// The sealed home is looked at again for a second, and the node falls silent in that time.
TEST_F(HomeOnItsWay, LacksNoCopyOnANodeThatShowsAsUp) {
  rekey(route(0).mirror(), route(0).mirror().key.as_sealed());
  const NodeId silent = route(0).at.primary.node;
  Observer observer = Observer::connect(folder(), "").value();
  std::jthread ender([&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(400));
    std::erase_if(nodes_, [&](const auto& node) { return node->info().id == silent; });
  });
  ASSERT_TRUE(observer.refresh());
  EXPECT_EQ(observer.copies(0).primary.has_value(), observer.answers(silent));
}

}  // namespace
}  // namespace farlist
