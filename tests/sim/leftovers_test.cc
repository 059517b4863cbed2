// What dead clients have left at a list's front is cleared by those who pass it. All clients here
// are puppets, so no sweep runs unless a test says so.
#include <set>

#include "sim/fan_story.h"

namespace farlist::sim::fans {
namespace {

constexpr Nanos kTimeToClear = 100 * kMillisecond;
constexpr Key kBest = at_time(100 * kBeyond);

enum class Passer : uint8_t { kFirst, kTake, kWalk, kFind };

// No call changes an entry.
void pass(Story& story, Caller& client, Passer passer, const Key& best) {
  const List list = story.list();
  if (passer == Passer::kFirst) {
    EXPECT_EQ(story.run(client, client.first(list)).value().key, best);
  } else if (passer == Passer::kTake) {
    EXPECT_EQ(answer(story.run(client, client.take(list, best.price - 1, 1))), "absent");
  } else if (passer == Passer::kWalk) {
    EXPECT_EQ(story.run(client, client.walk(list)).value().front().key, best);
  } else {
    EXPECT_TRUE(story.run(client, client.find(list, best)));
  }
}

// The list begins with spines that are full of ribs and have no entry left. Nobody tends them.
class Jam : public FanStory {
 public:
  explicit Jam(uint32_t spines, uint32_t ribs_of_each, bool has_linked_bits = true)
      : FanStory({.slots_per_home = 8, .pages_per_home = 0, .fans_per_home = 1, .regions = 200},
                 0) {
    add(kBest.time);
    Slices outer = kSlices;
    outer.is_spine = outer.has_hint = true;
    for (Pointer pred = first; spines-- != 0; outer.base = outer.end()) {
      spine = lay(pred, outer, has_linked_bits);
      for (uint32_t i = 0; i < ribs_of_each; ++i) {
        const Slices rib = *Slices::between(outer.key_of(i), offset_of(outer.key_of(i + 1)));
        ribs.push_back(lay(Pointer::to_stone(spine.pointer, i), rib, has_linked_bits));
      }
      pred = Pointer::to_stone(spine.pointer, Slices::kLast);
    }
    Caller& canceller = new_puppet();
    EXPECT_TRUE(run(canceller, canceller.cancel(list(), at_time(1))));
    run(canceller, canceller.settle());
  }

  // As a lifter leaves it that dies before its unlink.
  void mark(const Held& block) {
    for (uint32_t i = 0; i < Slices::kCount; ++i) {
      const Pointer stone = Pointer::to_stone(block.pointer, i);
      const Link link = on_mirror(stone).link;
      forge(link_of(stone), link.pointing_to(link.target(), Link::kAnonymous).word());
    }
  }
  Caller& new_passer() {
    Caller& passer = new_puppet();
    run(passer, passer.open("book"));  // It learns the era.
    return passer;
  }
  Cue marking(const Held& block) {
    return [this, block](const Access& access) {
      return FanStory::marking()(access) && Link(access.desired).marked() &&
             access.stone().block() == Pointer::to_stone(block.pointer, 0).block();
    };
  }
  void wait() { world().timeline().run_for(kTimeToClear); }
  size_t fans() { return audit(world()).fans; }

  Held spine;  // The last.
  std::vector<Held> ribs;

 private:
  Held lay(Pointer pred, const Slices& cut, bool has_linked_bit) {
    slices = cut;
    link_fan(pred);
    if (has_linked_bit) set_linked_bit();
    --fan_home;
    return fan;
  }
};

TEST(AbandonedFans, AreLiftedByOnePassOfAnyReader) {
  for (const Passer passer : {Passer::kFirst, Passer::kWalk, Passer::kFind}) {
    Jam jam(3, 20);
    jam.pass_eras(tuning::kErasUntilAdoption);
    Caller& client = jam.new_passer();
    pass(jam, client, passer, kBest);
    jam.wait();
    EXPECT_EQ(jam.fans(), 0U) << static_cast<int>(passer);

    Caller& newcomer = jam.new_passer();
    const uint64_t before = stats(newcomer).round_trips;
    pass(jam, newcomer, Passer::kFirst, kBest);
    EXPECT_EQ(stats(newcomer).round_trips - before, 2U);
  }
}

TEST(AbandonedFans, AreLiftedByATake) {
  Jam jam(2, 20);
  jam.pass_eras(tuning::kErasUntilAdoption);
  Caller& taker = jam.new_passer();
  EXPECT_EQ(jam.run(taker, taker.take(jam.list(), kLevel, 1)).value().key, kBest);
  jam.wait();
  EXPECT_EQ(jam.fans(), 0U);
}

TEST(AbandonedFans, MarkedRibsGoWithTheirSpine) {
  Jam jam(1, 20);
  for (const Held& rib : jam.ribs) jam.mark(rib);
  jam.pass_eras(tuning::kErasUntilAdoption);
  pass(jam, jam.new_passer(), Passer::kFirst, kBest);
  jam.wait();
  EXPECT_EQ(jam.fans(), 0U);
}

TEST(AbandonedFans, ThoseWithoutALinkedBitAreLiftedToo) {
  Jam jam(1, 3, /*has_linked_bits=*/false);
  Caller& client = jam.new_passer();
  for (int passes = 0; passes < 2; ++passes) {  // The ribs are found only once the spine has gone.
    jam.pass_eras(tuning::kErasUntilAdoption);
    pass(jam, client, Passer::kFirst, kBest);
    pass(jam, client, Passer::kFirst, kBest);
    jam.wait();
  }
  EXPECT_EQ(jam.fans(), 0U);
}

TEST(AbandonedFans, OnlyOneOfManyPassersLiftsThem) {
  Jam jam(1, 5);
  jam.pass_eras(tuning::kErasUntilAdoption);
  std::vector<Caller*> passers;
  while (passers.size() < 20) passers.push_back(&jam.new_passer());
  std::set<const Process*> lifters;
  jam.world().meddler = [&](Process& process, NodeId, auto message) {
    if (any_access(message, jam.FanStory::marking())) lifters.insert(&process);
    return Fate::kDelivered;
  };
  for (Caller* passer : passers) jam.start(*passer, passer->first(jam.list()));
  jam.wait();
  jam.world().meddler = nullptr;
  EXPECT_EQ(jam.fans(), 0U);
  EXPECT_EQ(lifters.size(), 1U);
}

TEST(AbandonedFans, AreAdoptedAgainIfTheirAdopterDiesAtAnyStep) {
  for (int messages = 0;; ++messages) {
    Jam jam(1, 2);
    jam.pass_eras(tuning::kErasUntilAdoption);
    Caller& adopter = jam.new_passer();
    jam.world().meddler = [&, left = messages](Process& process, NodeId, auto) mutable {
      if (&process == &adopter.process() && left-- == 0) process.crash();
      return Fate::kDelivered;
    };
    jam.start(adopter, adopter.first(jam.list()));
    jam.wait();
    jam.pass_eras(tuning::kErasUntilAdoption);
    pass(jam, jam.new_passer(), Passer::kFirst, kBest);
    jam.wait();
    EXPECT_FALSE(jam.on_mirror(head_of(jam.list())).link.target().is_stone()) << messages;
    if (!adopter.process().crashed()) return;
  }
}

TEST(AbandonedFans, YoungOnesAreLeftAlone) {
  Jam jam(1, 2);
  pass(jam, jam.new_passer(), Passer::kFirst, kBest);
  jam.wait();
  EXPECT_EQ(jam.fans(), 3U);
}

Task<> watching(Warden& warden, List list, Laid fan) {
  warden.watch(list, fan, {.between_looks = 3 * kTimeToClear});
  co_return;
}

// Its warden looks at it once while the eras pass, and sees that it has been used.
TEST(AbandonedFans, OneThatItsWardenHasSignedIsLeftAlone) {
  Jam jam(1, 2);
  jam.pass_eras(tuning::kErasUntilAdoption);
  Caller& warden = jam.new_passer();
  Slices slices = kSlices;
  slices.is_spine = slices.has_hint = true;
  jam.run(warden, watching(Jam::engine(warden).warden(), jam.list(), {jam.spine, slices}));
  for (int i = 0; i < 4; ++i) jam.wait();
  pass(jam, jam.new_passer(), Passer::kFirst, kBest);
  jam.wait();
  EXPECT_EQ(jam.fans(), 3U);
}

// Without their spine, every reader would pass them one by one.
TEST(Nests, SpineStandsWhileItsRibsCannotBeLifted) {
  Jam jam(1, 2);
  jam.pass_eras(tuning::kErasUntilAdoption);
  Caller& adopter = jam.new_passer();
  size_t lost = 0;
  jam.world().meddler = [&](Process&, NodeId, auto message) {
    if (!any_access(message, jam.marking(jam.ribs.back()))) return Fate::kDelivered;
    ++lost;
    return Fate::kLost;
  };
  pass(jam, adopter, Passer::kFirst, kBest);
  jam.run_until([&] { return Jam::engine(adopter).scheduler().background_tasks() == 0; });
  jam.world().meddler = nullptr;
  EXPECT_NE(lost, 0U);
  EXPECT_FALSE(jam.on_mirror(Pointer::to_stone(jam.spine.pointer, 0)).link.marked());
}

TEST(Nests, SweepLiftsTheRibsBeforeTheirSpine) {
  Jam jam(1, 20);
  jam.pass_eras(40);
  bool has_marked = false;
  jam.world().meddler = [&](Process&, NodeId, auto message) {
    if (any_access(message, jam.marking(jam.spine)) && !std::exchange(has_marked, true)) {
      for (const Held& rib : jam.ribs) {
        EXPECT_TRUE(jam.on_mirror(Pointer::to_stone(rib.pointer, 0)).link.marked());
      }
    }
    return Fate::kDelivered;
  };
  jam.sweep();
  jam.world().meddler = nullptr;
  EXPECT_TRUE(has_marked);
}

// The cancellers of so many of the first entries die before they unlink them.
void expect_passers_to_unlink(Passer passer, int64_t marked) {
  Prices prices(marked + 1);
  std::iota(prices.begin(), prices.end(), 1);
  Story story(prices, {.slots_per_home = 200, .pages_per_home = 0});
  for (int64_t price = marked; price > 0; --price) {
    Caller& canceller = story.new_puppet();
    ASSERT_EQ(story.cancel(canceller, price), "ok");
    canceller.process().crash();
  }
  Caller& client = story.new_puppet();
  for (int calls = 0; calls < 8; ++calls) {
    pass(story, client, passer, at(marked + 1));
    story.pass_eras(1);
  }
  EXPECT_EQ(story.on_primary(head_of(story.list())).link.target(), story.slot_of(marked + 1))
      << marked << " marked entries, passer " << static_cast<int>(passer);
}

TEST(MarkedEntries, AreUnlinkedByCallsThatTakeNothing) {
  for (const Passer passer : {Passer::kFirst, Passer::kTake}) {
    for (const int64_t marked : {1, 3, 14}) expect_passers_to_unlink(passer, marked);
  }
}

// The take stops within a fan, behind stones that follow the marked entries.
TEST(MarkedEntries, TakeThatStopsInALadderUnlinksNoStone) {
  FanStory story(kUnindexed, 2);
  story.slices = {.base = {10, 0, 0}, .is_ladder = true};
  story.lay_fan(story.slot_of(2));
  for (const int64_t price : {2, 1}) {
    Caller& canceller = story.new_puppet();
    ASSERT_EQ(story.cancel(canceller, price), "ok");
    canceller.process().crash();
  }
  Caller& taker = story.new_puppet();
  EXPECT_EQ(answer(story.run(taker, taker.take(story.list(), 20, 1))), "absent");
  story.run(taker, taker.settle());
  EXPECT_EQ(story.times(), (Times{1}));
}

}  // namespace
}  // namespace farlist::sim::fans
