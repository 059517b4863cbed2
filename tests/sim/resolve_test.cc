// What becomes of an update that ended `unknown`: rules K1 to K6.
#include "sim/story.h"

namespace farlist::sim {
namespace {

constexpr int64_t kAnyPrice = 1000;

enum class Update : uint8_t { kInsert, kCancel, kRemove, kReplace, kTakePart, kTakeAll };

class Doubting : public testing::Test {
 protected:
  Doubting() { client_.ask_for_doubts(); }

  template <typename T>
  auto start_in_doubt(Caller& client, Task<Result<T>> call, Fate on_mirror, Fate on_primary) {
    const auto its_own = [](const Cue& link) {  // A take may unlink what it passes, too.
      return [link](const Access& access) {
        return link(access) && (std::is_same_v<T, Handle> || Link(access.desired).marked());
      };
    };
    story_.befall(client, its_own(story_.link_on_mirror()), on_mirror);
    story_.befall(client, its_own(story_.link_on_primary()), on_primary);
    const auto outcome = story_.start(client, std::move(call));
    story_.await_cues();
    return outcome;
  }

  // Its CAS meets these fates, and its client is cut off until the call has ended.
  template <typename T>
  void leave_in_doubt(Caller& client, Task<Result<T>> call, Fate on_mirror, Fate on_primary) {
    const auto outcome = start_in_doubt(client, std::move(call), on_mirror, on_primary);
    client.process().mute.set();
    ASSERT_EQ(answer(story_.finish(outcome)), "unknown");
    client.process().mute.reset();
  }

  void leave_in_doubt(Update update, Fate on_mirror, Fate on_primary) {
    make(update,
         [&](auto call) { leave_in_doubt(client_, std::move(call), on_mirror, on_primary); });
  }

  // Its CAS meets this fate, and its client gets no core until the CAS is too old to be repeated.
  void expect_ok_though_starved(Update update, Fate fate) {
    make(update, [&](auto call) {
      const auto outcome = start_in_doubt(client_, std::move(call), fate, fate);
      client_.process().pause();
      story_.pass_eras(kLag + 2);
      client_.process().resume();
      EXPECT_EQ(answer(story_.finish(outcome)), "ok");
    });
  }

  // An insert is of 5, and the others change 10.
  void make(Update update, const auto& with) {
    switch (update) {
      case Update::kInsert:
        return with(client_.insert(list_, at(5), 5));
      case Update::kCancel:
        return with(client_.cancel(list_, at(10)));
      case Update::kRemove:
        return with(client_.remove(list_, at(10), 10));
      case Update::kReplace:
        return with(client_.replace(list_, at(10), 10, 7));
      case Update::kTakePart:
        return with(client_.take(list_, kAnyPrice, 3));
      case Update::kTakeAll:
        return with(client_.take(list_, kAnyPrice, 10));
    }
  }
  static uint64_t shares_after(Update update) {
    constexpr std::array<uint64_t, 6> kShares{35, 20, 20, 27, 27, 20};
    return kShares.at(static_cast<size_t>(update));
  }

  std::string_view verdict(Caller& client) {
    const Result<Resolution> resolved = story_.run(client, client.resolve());
    constexpr std::array kVerdicts{"done", "not_done", "forgotten"};
    return resolved ? kVerdicts.at(resolved->verdict) : code(resolved.error());
  }
  std::string_view verdict() { return verdict(client_); }

  uint64_t shares() {
    uint64_t sum = 0;
    const std::vector<Entry> entries = story_.run(rival_, rival_.walk(list_)).value();
    for (const Entry& entry : entries) sum += entry.value;
    return sum;
  }

  void take_everything() {
    while (story_.run(rival_, rival_.take(list_, kAnyPrice, UINT64_MAX))) {
    }
    story_.run(rival_, rival_.settle());
  }

  // As a busy cluster would, but without the shortage that it takes to be sure of it.
  void reuse_all_that_comes_free() {
    story_.reclaim();
    World& world = story_.world();
    const BlockRange& slots = world.geometry().slots();
    for (HomeId home = 0; home < world.homes(); ++home) {
      const Era min_era = world.words(world.route(home).at.primary)[header::kMinEra / kWordBytes];
      for (uint32_t index = slots.first; index < slots.end; ++index) {
        const Pointer slot(home, index, 0);
        const Claim claim = story_.on_primary(slot).claim;
        if (!claim.free(min_era) || claim.era() == 0) continue;
        const Claim reused = claim.taken_in(min_era).retired_in(min_era);
        story_.forge(slot_word(slot, Slot::kClaimWord), reused.word());
        story_.forge(link_of(slot), 0);
      }
    }
  }

  Story story_{{10, 20}};
  const List list_ = story_.list();
  Caller& client_ = story_.new_puppet();
  Caller& rival_ = story_.new_puppet();
};

class EachUpdate : public Doubting, public testing::WithParamInterface<Update> {};

INSTANTIATE_TEST_SUITE_P(Doubting, EachUpdate,
                         testing::Values(Update::kInsert, Update::kCancel, Update::kRemove,
                                         Update::kReplace, Update::kTakePart, Update::kTakeAll));

TEST_P(EachUpdate, WithTimeLeftFindsOutThatItWasDone) {
  expect_ok_though_starved(GetParam(), Fate::kUnanswered);
  EXPECT_EQ(shares(), shares_after(GetParam()));
  story_.await_tidiness();
}

TEST_P(EachUpdate, WithTimeLeftBeginsAnewIfItWasNotDone) {
  expect_ok_though_starved(GetParam(), Fate::kHeld);
  story_.world().network().release();
  story_.await_cues();
  EXPECT_EQ(shares(), shares_after(GetParam()));
  story_.await_tidiness();
}

TEST_P(EachUpdate, K1_ThatWasNotDoneCannotLandAfterwards) {
  leave_in_doubt(GetParam(), Fate::kHeld, Fate::kHeld);
  EXPECT_EQ(verdict(), "not_done");
  story_.world().network().release();
  story_.await_cues();
  EXPECT_EQ(shares(), 30U);
}

TEST_P(EachUpdate, K1_IsDoneOnlyIfTheCopyThatHasItSurvives) {
  const bool inserts = GetParam() == Update::kInsert;
  const Placement copies = story_.placement(inserts ? head_of(list_) : story_.slot_of(10));
  leave_in_doubt(GetParam(), Fate::kLost, Fate::kUnanswered);
  story_.lose_and_mend(copies.mirror);
  EXPECT_EQ(verdict(), "done");
  EXPECT_NE(shares(), 30U);
}

TEST_P(EachUpdate, K1_DiesWithTheOnlyCopyThatHadIt) {
  const bool inserts = GetParam() == Update::kInsert;
  const Placement copies = story_.placement(inserts ? head_of(list_) : story_.slot_of(10));
  leave_in_doubt(GetParam(), Fate::kLost, Fate::kUnanswered);
  story_.lose_and_mend(copies.primary);
  EXPECT_EQ(verdict(), "not_done");
  EXPECT_EQ(shares(), 30U);
}

TEST_P(EachUpdate, K4_ThatWasDoneIsKnownAfterOthersHaveTidiedUp) {
  leave_in_doubt(GetParam(), Fate::kUnanswered, Fate::kUnanswered);
  take_everything();
  reuse_all_that_comes_free();
  EXPECT_EQ(verdict(), "done");
}

TEST_P(EachUpdate, K4_ThatWasNotDoneIsKnownAfterOthersHaveTidiedUp) {
  leave_in_doubt(GetParam(), Fate::kLost, Fate::kLost);
  take_everything();
  reuse_all_that_comes_free();
  EXPECT_EQ(verdict(), "not_done");
}

TEST_P(EachUpdate, IsResolvedAfterItsListHasBeenDropped) {
  leave_in_doubt(GetParam(), Fate::kLost, Fate::kLost);
  AsyncClient& dropper = rival_.process().client();
  ASSERT_TRUE(story_.run(rival_, dropper.drop("book")));
  EXPECT_EQ(verdict(), "not_done");
}

TEST_F(Doubting, K2_OfTwoWhoTookTheSameSharesOnlyOneIsToldDone) {
  leave_in_doubt(Update::kTakeAll, Fate::kLost, Fate::kUnanswered);
  leave_in_doubt(rival_, rival_.take(list_, kAnyPrice, 10), Fate::kUnanswered, Fate::kLost);
  EXPECT_EQ(verdict(client_), "not_done");
  const Resolution resolution = story_.run(rival_, rival_.resolve()).value();
  ASSERT_EQ(resolution.verdict, Resolution::kDone);
  EXPECT_EQ(std::get<Taken>(resolution.answer).quantity, 10U);
}

TEST_F(Doubting, K2_CancelDoesNotTakeARivalsMarkForItsOwn) {
  leave_in_doubt(Update::kCancel, Fate::kLost, Fate::kLost);
  EXPECT_EQ(story_.cancel(rival_, 10), "ok");
  rival_.process().crash();
  EXPECT_EQ(verdict(), "not_done");
}

TEST_F(Doubting, K4_SlotThatTheClearerRetiresIsKeptToo) {
  leave_in_doubt(Update::kTakeAll, Fate::kUnanswered, Fate::kUnanswered);
  Slot victim = story_.on_primary(story_.slot_of(10));
  victim.self = story_.slot_of(10);
  Engine& engine = story_.janitor().process().engine();
  engine.calls().unlinker().take_over(list_, {{victim, engine.memory().homes().era()}});
  story_.run_until([&] { return !story_.on_primary(victim.self).claim.held(); });
  reuse_all_that_comes_free();
  EXPECT_EQ(verdict(), "done");
}

TEST_F(Doubting, K5_ShortageTakesKeptSlotsAndTheOutcomeIsThenForgotten) {
  leave_in_doubt(Update::kTakeAll, Fate::kUnanswered, Fate::kUnanswered);
  story_.reclaim();
  ASSERT_TRUE(story_.on_primary(story_.slot_of(10)).claim.kept());
  Caller& filler = story_.new_client();
  for (int64_t price = 100; story_.insert(filler, price) != "full";) ++price;
  EXPECT_TRUE(story_.on_primary(story_.slot_of(10)).claim.held());
  EXPECT_EQ(verdict(), "forgotten");
}

TEST_F(Doubting, K6_OutcomeIsKnownUntilItsTimeIsOverAndThenForgotten) {
  leave_in_doubt(Update::kTakeAll, Fate::kUnanswered, Fate::kUnanswered);
  leave_in_doubt(rival_, rival_.take(list_, kAnyPrice, 20), Fate::kUnanswered, Fate::kUnanswered);
  story_.reclaim();
  story_.pass_eras(Claim::kErasKept - 100);
  reuse_all_that_comes_free();
  EXPECT_EQ(verdict(client_), "done");
  story_.pass_eras(200);
  reuse_all_that_comes_free();
  EXPECT_EQ(verdict(rival_), "forgotten");
}

TEST_F(Doubting, K4_LongDeadlineLeavesTheCallerItsMinute) {
  Caller& patient = story_.new_client({.latency = Story::kLatency, .deadline = 600 * kSecond});
  patient.ask_for_doubts();
  const auto taken = start_in_doubt(patient, patient.take(list_, kAnyPrice, 10), Fate::kUnanswered,
                                    Fate::kUnanswered);
  patient.process().mute.set();
  patient.process().cut_from_directory = true;
  Timeline& timeline = story_.world().timeline();
  const Nanos began = timeline.now();
  ASSERT_TRUE(timeline.run_until([&] { return taken->has_value(); }, 100 * kSecond));
  ASSERT_EQ(answer(**taken), "unknown");
  patient.process().pause();
  story_.pass_eras((timeline.now() - began + 60 * kSecond) / EraLength::kShortest);
  patient.process().mute.reset();
  patient.process().cut_from_directory = false;
  patient.process().resume();
  EXPECT_EQ(verdict(patient), "done");
}

class WithoutAFreeSlot : public EachUpdate {
 protected:
  WithoutAFreeSlot() {
    Caller& filler = story_.new_client();
    for (int64_t price = 100; story_.insert(filler, price) != "full";) ++price;
  }
};

INSTANTIATE_TEST_SUITE_P(Doubting, WithoutAFreeSlot,
                         testing::Values(Update::kCancel, Update::kRemove, Update::kTakeAll));

TEST_P(WithoutAFreeSlot, RemovalThatWasDoneIsResolved) {
  leave_in_doubt(GetParam(), Fate::kUnanswered, Fate::kUnanswered);
  EXPECT_EQ(verdict(), "done");
}

TEST_P(WithoutAFreeSlot, RemovalThatARivalForestalledIsResolved) {
  EXPECT_EQ(answer(story_.run(rival_, rival_.take(list_, kAnyPrice, 3))), "full");
  leave_in_doubt(GetParam(), Fate::kLost, Fate::kLost);
  EXPECT_EQ(story_.run(rival_, rival_.take(list_, kAnyPrice, 10))->quantity, 10U);
  EXPECT_EQ(verdict(), "not_done");
}

TEST_F(Doubting, ClientHasManyInDoubtAndEachGetsItsOwnAnswer) {
  leave_in_doubt(client_, client_.take(list_, kAnyPrice, 3), Fate::kUnanswered, Fate::kUnanswered);
  leave_in_doubt(client_, client_.take(list_, kAnyPrice, 4), Fate::kLost, Fate::kLost);
  leave_in_doubt(client_, client_.remove(list_, at(20)), Fate::kUnanswered, Fate::kUnanswered);
  EXPECT_EQ(std::get<Taken>(story_.run(client_, client_.resolve())->answer).left, 7U);
  EXPECT_EQ(verdict(), "not_done");
  EXPECT_EQ(std::get<Removed>(story_.run(client_, client_.resolve())->answer).value, 20U);
  EXPECT_EQ(shares(), 7U);
}

TEST_F(Doubting, DoubtThatTheClientHasNotGivenIsInvalid) {
  leave_in_doubt(Update::kTakeAll, Fate::kLost, Fate::kLost);
  AsyncClient& client = client_.process().client();
  for (const uint64_t id : {uint64_t{0}, uint64_t{1}, UINT64_MAX}) {
    EXPECT_EQ(answer(story_.run(client_, client.resolve({id}))), "invalid");
  }
}

}  // namespace
}  // namespace farlist::sim
