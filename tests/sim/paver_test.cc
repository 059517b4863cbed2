// Traders append to one price level as fast as they can, so that one of them lays fans.
#include <map>
#include <set>

#include "sim/story.h"

namespace farlist::sim {
namespace {

constexpr int64_t kLevel = 20;

// A list whose level is crowded for a time. An order's time is that of the simulation, in
// microseconds since the story began.
class Rush : public Story {
 public:
  static constexpr size_t kTraders = 8;

  explicit Rush(uint32_t fans_per_home = 4, uint32_t slots_per_home = 1024)
      : Story({10, 30}, {.slots_per_home = slots_per_home,
                         .pages_per_home = 24,
                         .fans_per_home = fans_per_home}) {
    for (size_t i = 0; i < kTraders; ++i) traders.push_back(&new_puppet());
    opened_ = world().timeline().now();
  }

  Key key_now(uint64_t id = 0) {
    return {kLevel, static_cast<uint64_t>(world().timeline().now() - opened_) / kMicrosecond, id};
  }
  // Lets the traders append until `done`, and audits all memory now and then.
  void trade_until(const std::function<bool()>& done, Nanos rest = 0) {
    open_ = true;
    for (Caller* trader : traders) {
      if (trader->process().running()) trader->process().spawn(append(*trader, rest));
    }
    for (int audits = 0; !world().timeline().run_until(done, kMillisecond + rest); ++audits) {
      if (const auto damage = audit(world()).damage) throw std::runtime_error(*damage);
      if (audits == 500) throw std::runtime_error("the rush never came to what it was for");
    }
    open_ = false;
    world().timeline().run_for(kMillisecond + rest);
  }
  void trade_for(Nanos duration, Nanos rest = 0) {
    const Nanos end = world().timeline().now() + duration;
    trade_until([&] { return world().timeline().now() >= end; }, rest);
  }
  void trade_for_fans(uint64_t more) {
    trade_until([this, wanted = fans_laid() + more] { return fans_laid() >= wanted; });
  }
  uint64_t fans_laid() const {
    uint64_t fans = 0;
    for (const Caller* trader : traders) fans += stats(*trader).fans_laid;
    return fans;
  }
  void settle() {
    for (Caller* trader : traders) {
      if (trader->process().running()) run(*trader, trader->process().engine().settle());
    }
  }
  // Calls `act` for every message with a verb of `cue`, before it leaves.
  void on_each(Cue cue, std::function<Fate(Process&)> act) {
    world().meddler = [cue = std::move(cue), act = std::move(act)](Process& process, NodeId,
                                                                   auto message) {
      return any_access(message, cue) ? act(process) : Fate::kDelivered;
    };
  }
  // The CAS that links a fan, which has no linked bit yet.
  Cue linking() {
    return [this](const Access& access) {
      const Pointer target = Link(access.desired).target();
      if (!access.is_cas() || !access.at_link(world().geometry()) || !target.is_stone())
        return false;
      const Slot stone = world().slot(placement(target).mirror, target);
      return !stone.owner.linked() && Link(access.expected).target().block() != target.block();
    };
  }
  // The history checks that this shows every order that was acknowledged.
  void expect_all_orders() { EXPECT_GE(walk(new_puppet()).size(), appended + 2); }

  std::vector<Caller*> traders;
  Caller* leaving = nullptr;  // A trader that appends no more.
  size_t appended = 0;
  size_t failed = 0;
  Nanos longest_wait = 0;

 private:
  Task<> append(Caller& trader, Nanos rest) {
    Timeline& timeline = world().timeline();
    Scheduler& scheduler = trader.process().engine().scheduler();
    while (open_ && &trader != leaving) {
      if (rest != 0) co_await scheduler.sleep(timeline.dice().between(rest / 2, rest));
      const Nanos began = timeline.now();
      const Key key = key_now(++orders_);
      const Result<Handle> handle = co_await trader.insert(list(), key, 1);
      ++(handle ? appended : failed);
      longest_wait = std::max(longest_wait, timeline.now() - began);
    }
  }

  Nanos opened_;
  uint64_t orders_ = 0;
  bool open_ = false;
};

TEST(Paver, RivalsPartAndNothingIsLeftOnceTheHeatHasPassed) {
  Rush rush;
  const auto losses = [&] {
    uint64_t sum = 0;
    for (const Caller* trader : rush.traders) sum += stats(*trader).failed_cas;
    return sum;
  };
  const uint64_t all_fans = rush.world().homes() * rush.world().geometry().fans().size();
  uint64_t lost_before = 0;
  rush.trade_until([&] {
    if (rush.fans_laid() != 0) return rush.appended >= 1000 || rush.fans_laid() == all_fans;
    lost_before = losses();
    rush.appended = 0;
    return false;
  });
  // With a few timings the fans run out, since puppets let no era pass. They come free once.
  if (rush.fans_laid() == all_fans && rush.appended < 1000) {
    rush.settle();
    rush.pass_eras(2 * kLag);
    rush.trade_until([&] { return rush.appended >= 1000; });
  }
  EXPECT_LT(losses() - lost_before, rush.appended);
  EXPECT_EQ(rush.failed, 0U);

  rush.settle();  // No sweep runs.
  rush.world().timeline().run_for(100 * kMillisecond);
  EXPECT_EQ(audit(rush.world()).fans, 0U);
  rush.expect_all_orders();
}

// Here no fan comes free. One rush in forty then loses more CASes than it makes inserts, so this
// takes several together. They lose about 0.46 for each insert.
TEST(Paver, OneStockOfFansPartsTheRivalsOfMostRushes) {
  constexpr int kRushes = 16;
  const int first_seed = GTEST_FLAG_GET(random_seed) * kRushes;
  uint64_t lost = 0;
  uint64_t appended = 0;
  for (int i = 0; i < kRushes; ++i) {
    GTEST_FLAG_SET(random_seed, first_seed + i);  // GoogleTest restores it after the test.
    Rush rush;
    const auto losses = [&] {
      uint64_t sum = 0;
      for (const Caller* trader : rush.traders) sum += stats(*trader).failed_cas;
      return sum;
    };
    uint64_t lost_before = 0;
    rush.trade_until([&] {
      if (rush.fans_laid() != 0) return rush.appended >= 1000;
      lost_before = losses();
      rush.appended = 0;
      return false;
    });
    lost += losses() - lost_before;
    appended += rush.appended;
    EXPECT_EQ(rush.failed, 0U);
  }
  EXPECT_LT(lost, appended * 5 / 8);
}

Slices slices_of(Rush& rush, Pointer stone) {
  const Slot first = rush.world().slot(rush.placement(stone).mirror, Pointer::to_stone(stone, 0));
  return Slices::of(first.key, first.value);
}

// A rib's own client would lift it far later, so none is left for those or for the sweep.
TEST(Paver, HotPriceGetsASpineWhoseRibsAreLiftedWithIt) {
  // Nobody cancels, and the fourth rib may take over 8,000 orders.
  Rush rush(/*fans_per_home=*/100, /*slots_per_home=*/4096);
  while (rush.traders.size() < 96) rush.traders.push_back(&rush.new_puppet());
  std::map<uint32_t, std::set<uint32_t>> ribs;  // By spine: the slices that were offered one.
  Pointer spine;
  const Cue links_a_rib = [&, linking = rush.linking()](const Access& access) {
    if (!linking(access) || !access.on_mirror() || !access.at_stone(rush.world().geometry()))
      return false;
    const Slices outer = slices_of(rush, access.stone());
    const Slices inner = slices_of(rush, Link(access.desired).target());
    if (!outer.is_spine || inner.end() != outer.key_of(access.stone().stone() + 1)) return false;
    std::set<uint32_t>& slices = ribs[access.stone().block()];
    slices.insert(access.stone().stone());
    if (slices.size() == 4 && !spine) spine = access.stone();
    return true;
  };
  rush.on_each(links_a_rib, [&](Process&) { return Fate::kDelivered; });
  rush.trade_until([&] { return static_cast<bool>(spine); });
  EXPECT_LE(rush.appended, 9000U);
  rush.run_until([&] { return !rush.on_primary(spine).claim.held(); });
  const auto lifted = [](const Caller* trader) { return stats(*trader).fans_lifted; };
  EXPECT_GE(lifted(*std::ranges::max_element(rush.traders, {}, lifted)), 3U);
  rush.settle();
  rush.world().timeline().run_for(100 * kMillisecond);
  EXPECT_EQ(audit(rush.world()).fans, 0U);
  EXPECT_EQ(rush.failed, 0U);
  rush.expect_all_orders();
}

TEST(Paver, LoneFastAppenderLaysFansAndLeavesNone) {
  Rush rush;
  rush.traders.resize(1);
  rush.trade_for_fans(3);
  rush.settle();
  rush.world().timeline().run_for(100 * kMillisecond);
  EXPECT_EQ(audit(rush.world()).fans, 0U);
}

TEST(Paver, QuietListGetsNoFanThoughTwoInsertsRaceNowAndThen) {
  Rush rush;
  rush.traders.resize(2);  // An insert that loses to two rivals does carry a fan.
  rush.trade_for(kSecond, 5 * kMillisecond);
  EXPECT_GT(rush.appended, 400U);
  EXPECT_GT(stats(*rush.traders[0]).failed_cas + stats(*rush.traders[1]).failed_cas, 0U);
  EXPECT_EQ(rush.fans_laid(), 0U);
}

// Of eight traders three meet now and then, and one of them carries a fan. That must not lead to
// the next. When it did, there were 70 in each second.
TEST(Paver, QuietListIsSoonRidOfFansThoughItWasCrowdedOnce) {
  Rush rush;
  rush.new_client().process().engine().become_janitor();
  rush.trade_for_fans(1);
  rush.trade_for(kSecond / 2, 20 * kMillisecond);
  const uint64_t before = rush.fans_laid();
  rush.trade_for(2 * kSecond, 20 * kMillisecond);
  EXPECT_LT(rush.fans_laid() - before, 20U);
}

TEST(Paver, InsertsThatTakeTurnsSendNothingToAnyFan) {
  Rush rush;
  const Cue at_a_fan = [&](const Access& access) { return access.in_fan(rush.world().geometry()); };
  size_t messages = 0;
  rush.on_each(at_a_fan, [&](Process&) { return ++messages, Fate::kDelivered; });
  for (size_t i = 0; i < 400; ++i) {
    Caller& trader = *rush.traders[i % Rush::kTraders];
    EXPECT_TRUE(rush.run(trader, trader.insert(rush.list(), rush.key_now(), 1)));
  }
  EXPECT_EQ(messages, 0U);
}

// A step is a message that claims, writes, links, marks or retires a fan, whoever sends it.
TEST(Paver, CrashAtAnyStepBlocksNobodyAndLeaksNothing) {
  for (int steps = 0;; ++steps) {
    Rush rush;
    const Cue is_step = [&, linking = rush.linking()](const Access& access) {
      const bool by_insert = access.is_cas() && access.at_stone(rush.world().geometry()) &&
                             !Link(access.desired).marked();
      return linking(access) ||
             (access.in_fan(rush.world().geometry()) && !access.reads() && !by_insert);
    };
    int left = steps;
    rush.on_each(is_step, [&](Process& process) {
      if (left-- == 0) process.crash();
      return Fate::kDelivered;
    });
    rush.trade_for_fans(3);
    rush.world().timeline().run_for(200 * kMillisecond);
    rush.world().meddler = nullptr;
    EXPECT_EQ(rush.failed, 0U);
    EXPECT_LT(rush.longest_wait, 5 * kMillisecond);
    rush.await_tidiness();
    rush.expect_all_orders();
    if (left >= 0) return;
  }
}

TEST(Paver, PausedOneBlocksNobodyAndDoesNoHarmWhenItWakes) {
  Rush rush;
  rush.trade_for_fans(2);
  const auto paver = std::ranges::max_element(
      rush.traders, {}, [](const Caller* trader) { return stats(*trader).fans_laid; });
  (*paver)->process().pause();
  rush.trade_for_fans(3);
  EXPECT_EQ(rush.failed, 0U);
  EXPECT_LT(rush.longest_wait, 5 * kMillisecond);

  rush.await_tidiness();
  rush.pass_eras(kLag + 1);
  rush.trade_for_fans(8);  // Its blocks may be used again.
  (*paver)->process().resume();
  rush.trade_for_fans(2);
  rush.await_tidiness();
  rush.expect_all_orders();
}

Task<bool> settle_of(Caller& client) {
  co_await client.process().engine().settle();
  co_return true;
}

// The trader that has laid the most settles, once so many have been laid in all.
void settle_in_a_rush(uint64_t fans) {
  Rush rush;
  Story::Outcome<bool> settled;
  uint64_t laid = 0;
  std::vector<std::pair<const Process*, Slot>> offered;
  Pointer fan;
  const Cue writing = [&](const Access& access) {
    return access.writes() && access.at_stone(rush.world().geometry()) && (fan = access.stone());
  };
  rush.on_each(writing, [&](Process& process) {
    offered.emplace_back(&process, rush.on_primary(fan));
    return Fate::kDelivered;
  });
  Nanos grace_until = 0;  // It may have been about to link some fans.
  rush.trade_until([&] {
    const Nanos now = rush.world().timeline().now();
    if (!settled && rush.fans_laid() >= fans) {
      rush.leaving = *std::ranges::max_element(
          rush.traders, {}, [](const Caller* trader) { return stats(*trader).fans_laid; });
      settled = rush.start(*rush.leaving, settle_of(*rush.leaving));
      grace_until = now + 3 * kMillisecond;
    }
    if (now < grace_until) laid = stats(*rush.leaving).fans_laid;
    return settled && settled->has_value();
  });
  EXPECT_EQ(stats(*rush.leaving).fans_laid, laid);
  // It takes 10 to 35 ms. To wait until its fans are still would take up to 150.
  EXPECT_LT(rush.world().timeline().now(), grace_until + 80 * kMillisecond);
  for (const auto& [process, stone] : offered) {
    if (process != &rush.leaving->process()) continue;
    EXPECT_NE(rush.on_primary(stone.self).claim, stone.claim) << "its fan is still there";
  }
}

// The first fans may all be closed ones, which make nobody a paver.
TEST(Paver, LaysNoMoreOnceItSettlesThoughTheOthersGoOnRacing) {
  for (const uint64_t fans : {2, 5, 8}) settle_in_a_rush(fans);
}

// Once there is a fan, an order comes whose time is so far ahead. The others trade until they pass
// it.
void trade_past_an_entry_from_the_future(Nanos ahead) {
  Rush rush;
  Caller& early = rush.new_puppet();
  std::optional<Key> future;
  rush.trade_until([&] {
    if (!future && rush.fans_laid() != 0) {
      future = Key{kLevel, rush.key_now().time + ahead / kMicrosecond, 0};
      rush.start(early, early.insert(rush.list(), *future, 1));
    }
    return future && rush.key_now() > *future;
  });
}

TEST(Paver, S1_LinksNoStoneBeforeTheEntryThatItFollows) {
  for (Nanos ahead = kMillisecond; ahead <= 16 * kMillisecond; ahead *= 2) {
    trade_past_an_entry_from_the_future(ahead);
  }
}

TEST(Paver, S1_LinksNoStoneBeyondAnEntryFromTheFuture) {
  trade_past_an_entry_from_the_future(20 * kMillisecond);
}

// Whenever a fan is written, the next level gets a new first entry.
TEST(Paver, S2_LastStoneLeadsToWhatFollowsWhenItIsLinked) {
  Rush rush;
  Caller& neighbour = rush.new_puppet();
  const Cue writing = [&](const Access& access) {
    return access.writes() && access.on_mirror() && access.at_stone(rush.world().geometry());
  };
  uint64_t time = 1000;
  rush.on_each(writing, [&](Process&) {
    rush.world().timeline().after(0, [&] {
      rush.start(neighbour, neighbour.insert(rush.list(), {kLevel + 1, --time, 0}, 1));
    });
    return Fate::kDelivered;
  });
  rush.trade_for_fans(8);
  rush.world().meddler = nullptr;
  rush.settle();
  rush.expect_all_orders();
}

// Lets so many linkings of fans pass, and puts the next in doubt.
void leave_a_linking_in_doubt(int passing) {
  Rush rush;
  Process* paver = nullptr;
  const Cue on_primary = [linking = rush.linking()](const Access& access) {
    return access.on_primary() && linking(access);
  };
  rush.on_each(on_primary, [&](Process& process) {
    if (passing-- != 0) return Fate::kDelivered;
    paver = &process;
    rush.world().timeline().after(0, [&] { paver->pause(); });
    return Fate::kLost;
  });
  rush.trade_until([&] { return paver != nullptr; });
  rush.pass_eras(kLag + 1);
  paver->resume();
  rush.world().timeline().run_for(kSecond);
  rush.settle();  // Retires the blocks that were put back as never linked.
  EXPECT_EQ(audit(rush.world()).damage.value_or(""), "");
  rush.await_tidiness();
  rush.expect_all_orders();
}

// The first linkings are those of carriers.
TEST(Paver, M3_FanWhoseLinkingIsInDoubtIsLeftToTheSweep) {
  for (int passing = 0; passing < 12; ++passing) leave_a_linking_in_doubt(passing);
}

TEST(Paver, E4_SweepFreesNoFanThatACasCanStillLink) {
  Rush rush;
  Process* paver = nullptr;
  rush.on_each(rush.linking(), [&](Process& process) {
    paver = &process;
    for (Caller* trader : rush.traders) trader->process().pause();
    return Fate::kDelivered;
  });
  rush.trade_until([&] { return paver != nullptr; });
  rush.world().meddler = nullptr;
  const size_t fans = audit(rush.world()).fans;
  Engine& janitor = rush.janitor().process().engine();
  rush.pass_eras(2);
  rush.run(rush.janitor(), janitor.sweep().pass(0));
  rush.run(rush.janitor(), janitor.settle());
  rush.world().timeline().run_for(100 * kMillisecond);
  EXPECT_EQ(audit(rush.world()).fans, fans);
  paver->resume();
  rush.await_tidiness();
}

}  // namespace
}  // namespace farlist::sim
