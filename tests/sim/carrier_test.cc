// One insert is made to lose, again and again, until it offers a fan. paver_test.cc has real
// crowds.
#include "sim/story.h"

namespace farlist::sim {
namespace {

using Times = std::vector<uint64_t>;

constexpr uint64_t kOpening = 1'000'000;
constexpr Key at_time(uint64_t time) { return {1000, kOpening + time, 0}; }

// The loser's key lies near the end of a gap within a price level, and its rivals' near the start.
class Race : public Story {
 public:
  static constexpr uint64_t kOwn = 11'000;
  static constexpr uint64_t kEndOfGap = 12'000;

  Race() : Story({}, {.slots_per_home = 64, .pages_per_home = 0, .fans_per_home = 1}) {
    for (const uint64_t time : Times{1, kEndOfGap, 20'000}) add(time);
  }

  void add(uint64_t time) {
    ASSERT_TRUE(run(rival, rival.insert(list(), at_time(time), time)));
    run(rival, rival.process().client().settle());
  }
  // Starts an insert, and lets it lose so often. It is paused just before it learns of the last
  // loss.
  void lose(uint32_t times, uint64_t time = kOwn) {
    inserted = start(loser, loser.insert(list(), at_time(time), time));
    for (uint32_t i = 0; i < times; ++i) {
      pause_before(loser, next_try());
      loser.process().resume();
      await_cues();
      add(last_rival_ += 1000);
    }
  }
  // The same, until it is paused before the CAS that would link its fan.
  void offer() {
    lose(tuning::kRivalsInAGap);
    pause_before(loser, linking(link_on_mirror()));
    loser.process().resume();
    await_cues();
  }
  std::string_view end() {
    loser.process().resume();
    return answer(finish(inserted));
  }

  // Narrows a cue for the CAS of a link to one that links a fan, and notes that fan.
  Cue linking(Cue is_link) {
    return [this, is_link = std::move(is_link)](const Access& access) {
      if (!is_link(access) || !Link(access.desired).target().is_stone()) return false;
      fan = Link(access.desired).target();
      linked_in = access.era;
      return true;
    };
  }
  Claim claim_of_the_fan() { return on_primary(fan).claim; }
  std::string damage() { return audit(world()).damage.value_or(""); }
  Times times() {
    Caller& reader = new_puppet();
    const std::vector<Entry> entries = run(reader, reader.walk(list())).value();
    Times times;
    for (const Entry& entry : entries) times.push_back(entry.key.time - kOpening);
    return times;
  }

  Caller& loser = new_puppet();
  Caller& rival = new_puppet();
  Outcome<Result<Handle>> inserted;
  Pointer fan;
  Era linked_in = 0;

 private:
  // A CAS that the loser was paused before comes up again when it resumes.
  Cue next_try() {
    return [this, is_link = link_on_mirror()](const Access& access) {
      const std::pair cas(access.offset(), access.expected);
      return is_link(access) && std::exchange(last_try_, cas) != cas;
    };
  }

  std::pair<uint32_t, uint64_t> last_try_;
  uint64_t last_rival_ = 0;
};

TEST(Carrier, InsertThatLosesOnlyNowAndThenOffersNoFan) {
  Race race;
  race.lose(tuning::kRivalsInAGap - 1);
  EXPECT_EQ(race.end(), "ok");
  EXPECT_EQ(stats(race.loser).fans_laid, 0U);
}

TEST(Carrier, LoserLinksAFanAndThenItsEntryAndLeavesNothingBehind) {
  Race race;
  race.offer();
  EXPECT_EQ(race.end(), "ok");
  EXPECT_EQ(stats(race.loser).fans_laid, 1U);
  race.run(race.loser, race.loser.process().client().settle());
  EXPECT_EQ(audit(race.world()).fans, 0U);
  EXPECT_EQ(race.times(), (Times{1, 1000, 2000, 3000, Race::kOwn, Race::kEndOfGap, 20'000}));
}

// The fan was cut before the loser knew the last winner's key.
TEST(Carrier, S1_LinksNoStoneBeforeTheWinner) {
  Race race;
  race.offer();
  EXPECT_EQ(race.end(), "ok");
  EXPECT_GT(race.fan.stone(), 0U);
  EXPECT_EQ(race.damage(), "");
}

TEST(Carrier, S1_FanIsCutAgainWhenARivalShortensItsGap) {
  Race race;
  race.offer();
  race.add(Race::kOwn + 500);
  EXPECT_EQ(race.end(), "ok");
  EXPECT_EQ(stats(race.loser).fans_laid, 1U);
  EXPECT_EQ(race.damage(), "");
}

TEST(Carrier, S2_FanIsWrittenAgainWhenTheNodeBehindItsGapGoes) {
  Race race;
  race.offer();
  ASSERT_TRUE(race.run(race.rival, race.rival.cancel(race.list(), at_time(Race::kEndOfGap))));
  race.run(race.rival, race.rival.process().client().settle());
  EXPECT_EQ(race.end(), "ok");
  EXPECT_EQ(stats(race.loser).fans_laid, 1U);
  EXPECT_EQ(race.damage(), "");
}

// One loss makes the client stock blocks, and a later insert carries one of them.
TEST(Carrier, E3_FanIsLinkedInTheEraOfItsClaim) {
  Race race;
  race.lose(1, Race::kEndOfGap - 1);
  EXPECT_EQ(race.end(), "ok");
  race.world().timeline().run_for(kMillisecond);
  race.pass_eras(tuning::kErasAheadOfAFansClaim + 2);
  race.run(race.loser, race.loser.find(race.list(), Key::min()));
  race.offer();
  EXPECT_LT(race.claim_of_the_fan().era(), race.loser.process().engine().memory().homes().era());
  EXPECT_LE(race.linked_in, race.claim_of_the_fan().era());
  EXPECT_EQ(race.end(), "ok");
}

TEST(Carrier, M3_FanWhoseLinkingIsInDoubtIsLeftToTheSweep) {
  Race race;
  race.lose(tuning::kRivalsInAGap);
  race.before(race.loser, race.linking(race.link_on_primary()), [&] {
    race.world().timeline().after(0, [&] { race.loser.process().pause(); });
    return Fate::kLost;
  });
  race.loser.process().resume();
  race.await_cues();
  race.pass_eras(kLag + 1);
  EXPECT_EQ(race.end(), "ok");
  race.run(race.loser, race.loser.process().client().settle());
  EXPECT_TRUE(race.claim_of_the_fan().held());
  race.await_tidiness();
}

TEST(Carrier, M4_BlockWithAnUnansweredWriteDoesNotGoBackToTheStock) {
  Race race;
  race.lose(tuning::kRivalsInAGap);
  const Cue writing = [&](const Access& access) {
    if (!access.writes() || !access.at_stone(race.world().geometry())) return false;
    race.fan = access.stone();
    return true;
  };
  race.befall(race.loser, writing, Fate::kHeld);
  EXPECT_EQ(race.end(), "ok");
  race.world().timeline().run_for(2 * tuning::kRetireDelay);
  EXPECT_FALSE(race.claim_of_the_fan().held());
  race.world().network().release();
}

// The entry is written in the round of the fan's CAS, which goes on though another chain has
// failed. That takes an entry on other nodes than its predecessor, which only some of the stories
// have.
TEST(Carrier, M4_EntryWhoseWriteBesideTheFansCasWasLostIsNotLinked) {
  constexpr int kStories = 24;
  const int first_seed = GTEST_FLAG_GET(random_seed) * kStories;
  bool was_lost = false;
  for (int i = 0; i < kStories; ++i) {
    GTEST_FLAG_SET(random_seed, first_seed + i);  // GoogleTest restores it after the test.
    Race race;
    const Claim taken = race.on_primary(head_of(race.list())).claim;
    Locality& locality = race.loser.process().engine().locality();
    const HomeId home = head_of(race.list()).home();
    while (!locality.is_crowded(home)) locality.note_sample(home, 0, std::span(&taken, 1), 0);
    race.lose(tuning::kRivalsInAGap);

    const auto leads_to_a_stone = [&](bool by_cas) -> Cue {
      return [&race, by_cas](const Access& access) {
        return access.at_slot_word(race.world().geometry(), Slot::kLinkWord) && !access.reads() &&
               access.is_cas() == by_cas && Link(access.desired).target().is_stone();
      };
    };
    race.world().meddler = [&](Process& /*process*/, NodeId /*node*/, auto message) {
      const bool only_writes = any_access(message, leads_to_a_stone(false)) &&
                               !any_access(message, leads_to_a_stone(true));
      return only_writes && !std::exchange(was_lost, true) ? Fate::kLost : Fate::kDelivered;
    };
    EXPECT_EQ(race.end(), "ok");
    race.world().meddler = nullptr;
    EXPECT_EQ(race.damage(), "");
    race.await_tidiness();
    EXPECT_EQ(race.times(), (Times{1, 1000, 2000, 3000, Race::kOwn, Race::kEndOfGap, 20'000}));
  }
  EXPECT_TRUE(was_lost);
}

// A rival beats the insert's first fan, so that it cuts another. `strike` then decides the fate of
// one of its messages, and the story is told again for each of them.
void at_each_step(const std::function<Fate(Race&, NodeId)>& strike,
                  const std::function<void(Race&)>& afterwards) {
  for (int step = 0;; ++step) {
    SCOPED_TRACE(step);
    Race race;
    race.offer();
    race.add(Race::kOwn + 500);
    int left = step;
    race.world().meddler = [&](Process& process, NodeId node, auto /*message*/) {
      return &process == &race.loser.process() && left-- == 0 ? strike(race, node)
                                                              : Fate::kDelivered;
    };
    race.loser.process().resume();
    race.world().timeline().run_for(50 * kMillisecond);
    race.world().meddler = nullptr;
    afterwards(race);
    race.await_tidiness();
    Times times = race.times();
    std::erase(times, Race::kOwn);  // The history checks it against the insert's answer.
    EXPECT_EQ(times, (Times{1, 1000, 2000, 3000, Race::kOwn + 500, Race::kEndOfGap, 20'000}));
    if (left < 0) continue;
    EXPECT_EQ(stats(race.loser).fans_laid, 1U);
    return;
  }
}

TEST(Carrier, CrashAtAnyStepLosesNothingAndLeaksNothing) {
  const auto crash = [](Race& race, NodeId /*node*/) {
    race.loser.process().crash();
    return Fate::kLost;
  };
  at_each_step(crash, [](Race& /*race*/) {});
}

TEST(Carrier, MessageThatRunsAfterTheSweepDoesNoHarm) {
  const auto hold = [](Race& race, NodeId /*node*/) {
    race.world().timeline().after(0, [&] { race.loser.process().pause(); });
    return Fate::kHeld;
  };
  at_each_step(hold, [](Race& race) {
    race.pass_eras(40);
    race.reclaim();
    race.world().network().release();
    race.end();
  });
}

TEST(Carrier, MessageThatRunsAfterItWasRepeatedDoesNoHarm) {
  at_each_step([](Race& /*race*/, NodeId /*node*/) { return Fate::kHeld; },
               [](Race& race) {
                 race.end();
                 race.world().network().release();
               });
}

TEST(Carrier, LossOfAnyMachineAtAnyStepLosesNothing) {
  for (size_t offset = 0; offset < Shape().machines; ++offset) {
    std::optional<NodeId> victim;
    const auto pause = [&](Race& race, NodeId node) {
      victim = (node + offset) % race.world().network().nodes().size();
      race.world().timeline().after(0, [&] { race.loser.process().pause(); });
      return Fate::kLost;
    };
    at_each_step(pause, [&](Race& race) {
      if (victim) race.lose_and_mend({*std::exchange(victim, std::nullopt), 0});
      race.end();
    });
  }
}

}  // namespace
}  // namespace farlist::sim
