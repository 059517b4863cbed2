// Rule B12: a home that waits for an operator holds up no other.
#include "sim/story.h"
#include "sim/turns.h"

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

// No janitor runs between the deaths and the verdict.
TEST_F(BesideAnUnprovenHome, E2_StaleCopyThatIsAcceptedAdmitsNoAttemptThatWasShutOut) {
  const Route record = world_.record(world_.homes() - 1);
  Caller& admin = story_.new_puppet();
  Memory& memory = admin.process().engine().memory();
  ASSERT_TRUE(story_.run(admin, memory.failover().fail_over(record, record.mirror())));
  story_.pass_eras(3 * kLag);
  const Era safe = safe_era();
  const Era& min_era = world_.words(record.at.primary)[header::kMinEra / kWordBytes];
  ASSERT_LT(min_era, safe);
  leave_unproven(record.home);
  ASSERT_TRUE(story_.run(
      admin, memory.repair().decide_unproven(record.home, Repair::Verdict::kKeepLastCopy)));
  EXPECT_GE(min_era, safe);
}

// The era's home has a stale copy, and the operator's command dies just before it records the loss.
class InterruptedVerdict : public BesideAnUnprovenHome {
 protected:
  InterruptedVerdict() {
    const Route record = world_.record(0);
    Caller& admin = story_.new_puppet();
    Memory& memory = admin.process().engine().memory();
    EXPECT_TRUE(story_.run(admin, memory.failover().fail_over(record, record.mirror())));
    leave_unproven(0);
    Process& janitor = story_.new_client().process();
    janitor.engine().become_janitor();
    world_.timeline().run_for(5 * kSecond);
    janitor.crash();
    const Copy last = world_.record(0).unproven_copy();
    story_.start(admin, memory.repair().decide_unproven(0, Repair::Verdict::kLost));
    story_.run_until([&] { return world_.node(last.site).key(last.site.region) != last.key; });
    admin.process().crash();
    world_.timeline().run_for(kSecond);
    EXPECT_TRUE(world_.record(0).at.unproven);
  }
};

TEST_F(InterruptedVerdict, B12_IsFinishedSoThatReuseGoesOn) {
  const Era before = safe_era();
  story_.new_client().process().engine().become_janitor();
  world_.timeline().run_for(5 * kSecond);
  EXPECT_TRUE(world_.record(0).at.lost());
  EXPECT_GT(safe_era(), before + kLag);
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

// A queue with an index. Its first entry is in a home that is unproven, so nothing behind that
// can be unlinked. Its head, its index and its other entries are in a home that serves.
class BlockedList : public testing::Test {
 protected:
  static constexpr int64_t kLength = 100;

  enum Part : uint8_t { kEntry, kIndex };

  explicit BlockedList(Part unproven = kEntry) {
    Caller& filler = story_.new_puppet();
    other_ = story_.run(filler, filler.create("other")).value();
    while (tail_ < kLength) {
      EXPECT_EQ(insert(filler), "ok");
      world_.timeline().run_for(kMillisecond);
    }
    story_.run(filler, filler.process().client().settle());
    while (!spares(story_.list()) || !spares(other_)) ++home_;
    unproven == kEntry ? put_an_entry_in_front() : put_the_root_there();
    const Placement at = world_.record(home_).at;
    for (const Site site : {at.mirror, at.standby}) story_.kill(site);
    for (const Site site : {at.mirror, at.standby})
      world_.set_state(story_.machine(site), Node::kUp);
    Process& janitor = story_.new_client().process();
    janitor.engine().become_janitor();
    world_.timeline().run_for(5 * kSecond);
    EXPECT_TRUE(world_.record(home_).at.unproven);
    janitor.crash();
  }
  ~BlockedList() override {
    for (Process& process : world_.processes()) process.crash();
    world_.timeline().run_for(kMillisecond);
  }

  // These calls are too many for the history.
  std::string_view insert(Caller& caller) {
    const Result<Handle> handle =
        story_.run(caller, caller.process().client().insert(story_.list(), at(tail_), 0));
    if (handle) handles_[tail_++] = *handle;
    return answer(handle);
  }
  std::string_view cancel(Caller& caller) {
    return answer(story_.run(caller, caller.process().client().cancel(handles_.at(front_++))));
  }
  // Gives the answer of the last insert.
  std::string_view trade(Caller& inserter, Caller& canceller) {
    std::string_view last = insert(inserter);
    for (; last == "ok" && tail_ < 10 * kLength; last = insert(inserter)) {
      EXPECT_EQ(cancel(canceller), "ok");
      world_.timeline().run_for(5 * kMillisecond);
    }
    return last;
  }
  void accept_last_copies() {
    Caller& admin = story_.new_puppet();
    Repair& repair = admin.process().engine().memory().repair();
    for (HomeId home = 0; home < world_.homes(); ++home) {
      if (!world_.record(home).at.unproven) continue;
      EXPECT_TRUE(story_.run(admin, repair.decide_unproven(home, Repair::Verdict::kKeepLastCopy)));
    }
    let_a_janitor_work();
  }
  void let_a_janitor_work() {
    story_.new_client().process().engine().become_janitor();
    world_.timeline().run_for(10 * kSecond);
  }

  Story story_{{},
               {.machines = 9,
                .slots_per_home = 1200,
                .pages_per_home = 40,
                .regions = 36,
                .standbys = true}};
  World& world_ = story_.world();
  List other_;
  int64_t front_ = 0;
  int64_t tail_ = 0;
  std::map<int64_t, Handle> handles_;

 private:
  // Whether the head's home outlives the machines whose deaths leave `home_` unproven.
  bool spares(List list) {
    const Placement doomed = world_.record(home_).at;
    const Placement at = story_.placement(head_of(list));
    return std::ranges::count_if(std::array{at.primary, at.mirror, at.standby}, [&](Site site) {
             return site.node == doomed.mirror.node || site.node == doomed.standby.node;
           }) < 2;
  }
  void put_an_entry_in_front() {
    const Pointer head = head_of(story_.list());
    const Link link = story_.on_primary(head).link;
    Slot entry = story_.on_primary(link.target());
    entry.link = entry.link.pointing_to(entry.self);
    entry.key = at(-1);
    entry.extra = 0;
    entry.self = Pointer(home_, world_.geometry().slots().end - 1, entry.claim.generation());
    const std::span<const uint64_t> words = user_words(entry);
    for (uint32_t i = 0; i < words.size(); ++i) story_.forge(slot_word(entry.self, i), words[i]);
    story_.forge(slot_word(entry.self, Slot::kClaimWord), entry.claim.word());
    story_.forge(link_of(head), link.pointing_to(entry.self).word());
  }
  void put_the_root_there() {
    const Pointer page(home_, world_.geometry().pages().first, 0);
    story_.forge(slot_word(head_of(story_.list()), Slot::kRootWord),
                 Root().changed_to(page, 0).word());
  }

  HomeId home_ = 1;
};

// The client that inserts never unlinks, so it has to learn from the other.
TEST_F(BlockedList, H9_QueueTakesNoSlotsUntilTheLastCopyIsAccepted) {
  Caller& inserter = story_.new_puppet();
  ASSERT_EQ(trade(inserter, story_.new_puppet()), "unavailable");
  EXPECT_LT(tail_, 4 * kLength);
  EXPECT_EQ(insert(story_.new_puppet()), "unavailable");
  EXPECT_EQ(answer(story_.run(inserter, inserter.process().client().insert(other_, at(0), 0))),
            "ok");

  accept_last_copies();
  EXPECT_EQ(insert(inserter), "ok");
  EXPECT_EQ(insert(story_.new_puppet()), "ok");
  for (int64_t price = 0; price < front_; ++price) {
    EXPECT_NE(story_.on_primary(slot_of(handles_[price])).claim, Claim(handles_[price].claim));
  }
}

// As if the client that marked the entry had died.
TEST_F(BlockedList, H9_SweepBlocksIt) {
  const Link link = story_.on_primary(slot_of(handles_[0])).link;
  story_.forge(link_of(slot_of(handles_[0])),
               link.pointing_to(link.target(), Link::kAnonymous).word());
  EXPECT_EQ(insert(story_.new_puppet()), "ok");
  let_a_janitor_work();
  EXPECT_EQ(insert(story_.new_puppet()), "unavailable");
}

// The same queue, of which only the index needs the unproven home.
class ListWithAnUnprovenIndex : public BlockedList {
 protected:
  ListWithAnUnprovenIndex() : BlockedList(kIndex) {}
};

TEST_F(ListWithAnUnprovenIndex, B12_IsWalked) {
  Caller& reader = story_.new_puppet();
  std::vector<Entry> entries;
  for (std::optional<Key> from = Key::min(); from;) {
    const auto next =
        story_.run(reader, reader.process().client().scan(story_.list(), *from, SIZE_MAX, entries));
    ASSERT_EQ(answer(next), "ok");
    from = *next;
  }
  EXPECT_EQ(entries.size(), kLength);
}

TEST_F(ListWithAnUnprovenIndex, B12_IsSearched) {
  Caller& reader = story_.new_puppet();
  const auto found =
      story_.run(reader, reader.process().client().find(story_.list(), at(kLength / 2)));
  EXPECT_EQ(answer(found), "ok");
}

TEST_F(ListWithAnUnprovenIndex, H9_IsNotBlocked) {
  const Link link = story_.on_primary(slot_of(handles_[kLength / 2])).link;
  story_.forge(link_of(slot_of(handles_[kLength / 2])),
               link.pointing_to(link.target(), Link::kAnonymous).word());
  let_a_janitor_work();
  EXPECT_EQ(Blockage(story_.on_primary(head_of(story_.list())).value), Blockage());
  EXPECT_EQ(insert(story_.new_puppet()), "ok");
}

// To this client the list is as long as a far longer one is to others.
TEST_F(ListWithAnUnprovenIndex, H9_IsBlockedIfItsLinksTakeTooLongToFollow) {
  Caller client(world_, world_.add_process({.latency = 10 * kMillisecond, .deadline = kSecond}));
  const auto turns = take_all_turns(client);
  front_ = kLength - 2;
  EXPECT_EQ(cancel(client), "ok");
  world_.timeline().run_for(10 * kSecond);
  EXPECT_EQ(insert(story_.new_puppet()), "unavailable");
}

TEST_F(BlockedList, H9_QueueCarriesOnWhileEveryCancelledSlotComesBack) {
  front_ = kLength / 2;
  Caller& trader = story_.new_puppet();
  EXPECT_EQ(trade(trader, trader), "ok");
}

}  // namespace
}  // namespace farlist::sim
