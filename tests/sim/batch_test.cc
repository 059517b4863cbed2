// Moves and batches: rules Z1 to Z8.
#include "sim/atomicity.h"
#include "sim/story.h"

namespace farlist::sim {
namespace {

using testing::AnyOf;
using testing::ElementsAre;

class Batches : public testing::Test {
 protected:
  static constexpr Shape kRoomy{.slots_per_home = 32, .pages_per_home = 0};

  explicit Batches(const Shape& shape = kRoomy) : story_({10, 20, 30}, shape) {}

  // These cues tell what a slot is by looking at it.
  Cue commit(const Cue& link) {
    return [this, link](const Access& access) {
      return link(access) && Link(access.desired).mark() == kCommitMark &&
             is_status(slot_at(access));
    };
  }
  Cue commit() {
    return commit([&, mirror = story_.link_on_mirror(), primary = story_.link_on_primary()](
                      const Access& access) { return mirror(access) || primary(access); });
  }
  Cue lift_on_primary() {
    return [this](const Access& access) {
      return access.writes() && access.on_primary() && FirstLink(access.desired).is_one() &&
             access.at_slot_word(story_.world().geometry(), Slot::kExtraWord) &&
             slot_at(access).is_conditional();
    };
  }
  Cue read_of_a_status() {
    return [this](const Access& access) {
      return access.reads() && access.at_slot_word(story_.world().geometry(), Slot::kOwnerWord) &&
             is_status(slot_at(access));
    };
  }
  Slot slot_at(const Access& access) {
    return story_.on_primary({access.key.home(), access.offset() / Geometry::kSlotBytes, 0});
  }
  Pointer held_status() {
    const BlockRange& slots = story_.world().geometry().slots();
    for (HomeId home = 0; home < story_.world().homes(); ++home) {
      for (uint32_t index = slots.first; index < slots.end; ++index) {
        const Slot slot = story_.on_primary({home, index, 0});
        if (is_status(slot) && slot.claim.held() && slot.owner.written_under(slot.claim))
          return slot.self;
      }
    }
    return {};
  }

  Task<Result<Moved>> move(Caller& client, int64_t from, int64_t to, Cost* cost = nullptr) {
    return client.move(list_, at(from), at(to), cost);
  }
  // It makes every kind of member, and two of them change a value.
  Task<Result<Batched>> requote(Caller& client) {
    return client.batch({BatchStep::move(list_, at(10), 15, 0, 10),
                         BatchStep::replace(list_, at(20), 20, 2),
                         BatchStep::replace(list_, at(30), 30, 3),
                         BatchStep::insert(list_, at(40), 4), BatchStep::cancel(list_, at(40))});
  }
  const std::vector<Entry> kBefore{{at(10), 10}, {at(20), 20}, {at(30), 30}};
  const std::vector<Entry> kAfter{{at(15), 10}, {at(20), 2}, {at(30), 3}};

  // Its owner is paused, with all members linked. Its commit is held up until `release`.
  template <typename T>
  auto leave_open(Task<T> call) {
    story_.befall(owner_, commit(story_.link_on_mirror()), Fate::kHeld);
    story_.pause_after(owner_, commit(story_.link_on_primary()), Fate::kHeld);
    const auto outcome = story_.start(owner_, std::move(call));
    story_.await_cues();
    EXPECT_FALSE(story_.on_primary(held_status()).link.marked()) << "the batch is not open";
    return outcome;
  }
  // Its commit meets these fates, and its owner is cut off until the call has ended.
  void leave_in_doubt(Fate on_mirror, Fate on_primary) {
    story_.befall(owner_, commit(story_.link_on_mirror()), on_mirror);
    story_.befall(owner_, commit(story_.link_on_primary()), on_primary);
    const auto outcome = story_.start(owner_, move(owner_, 10, 15));
    story_.await_cues();
    owner_.process().mute.set();
    ASSERT_EQ(answer(story_.finish(outcome)), "unknown");
    owner_.process().mute.reset();
  }
  void release() {
    story_.world().network().release();
    story_.world().timeline().run_for(20 * Story::kLatency);
  }

  std::vector<Entry> entries() { return story_.run(rival_, rival_.walk(list_)).value(); }
  std::string_view find(Caller& client, int64_t price) {
    return answer(story_.run(client, client.find(list_, at(price))));
  }
  Resolution::Verdict verdict() { return story_.run(owner_, owner_.resolve()).value().verdict; }
  void reclaim_all() {
    for (int i = 0; i < 3; ++i) story_.reclaim();
  }

  Story story_;
  List list_ = story_.list();
  Caller& owner_ = story_.new_puppet();
  Caller& rival_ = story_.new_puppet();
};

// In a small home, the slot that a member is about to claim is often in its own client's stock.
class BatchesInLargeHomes : public Batches {
 protected:
  BatchesInLargeHomes() : Batches({.slots_per_home = 4000, .pages_per_home = 0}) {}
};

TEST_F(BatchesInLargeHomes, MoveTakesFiveRoundTripsAndItsOwnerLeavesNothingBehind) {
  ASSERT_EQ(answer(story_.run(owner_, move(owner_, 10, 5))), "ok");
  story_.world().timeline().run_for(kMillisecond);
  Cost cost;
  const Result<Moved> moved = story_.run(owner_, move(owner_, 5, 4, &cost));
  EXPECT_EQ(moved.value().value, 10U);
  EXPECT_LE(cost.round_trips, 5U);
  story_.run(owner_, owner_.settle());
  EXPECT_FALSE(held_status());
  EXPECT_THAT(story_.walk(rival_), ElementsAre(4, 20, 30));
}

TEST_F(Batches, RefusalNamesTheFirstStepThatCannotBeDoneAndChangesNothing) {
  const auto refusal = [&](std::vector<BatchStep> steps) {
    return story_.run(owner_, owner_.batch(std::move(steps))).value();
  };
  const BatchStep sound = BatchStep::cancel(list_, at(10));
  const BatchStep absent = BatchStep::cancel(list_, at(11));
  const BatchStep differs = BatchStep::replace(list_, at(20), 21, 22);
  EXPECT_EQ(refusal({sound, absent, differs}), (Batched{Batched::kAbsent, 1}));
  EXPECT_EQ(refusal({sound, differs, absent}), (Batched{Batched::kDiffers, 1, 20}));
  EXPECT_EQ(refusal({BatchStep::move(list_, at(20), 30, 0), absent}),
            (Batched{Batched::kExists, 0}));
  EXPECT_EQ(entries(), kBefore);
}

class OwnerDies : public Batches, public testing::WithParamInterface<int> {};

TEST_P(OwnerDies, BeforeAnyOfItsMessagesAndAllOrNothingIsDone) {
  int messages = GetParam();
  const Cue changes_a_word = [](const Access& access) { return !access.reads(); };
  std::function<Fate()> count = [&] {
    if (messages-- != 0) {
      story_.before(owner_, changes_a_word, count);
      return Fate::kDelivered;
    }
    owner_.process().crash();
    return Fate::kLost;
  };
  story_.before(owner_, changes_a_word, count);
  const auto outcome = story_.start(owner_, requote(owner_));
  story_.world().timeline().run_for(100 * kMillisecond);
  // A batch that has needed fewer messages is followed by others, until the owner dies.
  while (!owner_.process().crashed()) {
    story_.start(owner_, owner_.batch({BatchStep::replace(list_, at(20), 2, 2)}));
    story_.world().timeline().run_for(100 * kMillisecond);
  }

  const std::vector<Entry> at_once = entries();
  EXPECT_THAT(at_once, AnyOf(kBefore, kAfter));
  if (outcome->has_value()) {
    EXPECT_EQ(at_once, kAfter);
  }
  story_.await_tidiness();
  EXPECT_EQ(entries(), at_once);
}

INSTANTIATE_TEST_SUITE_P(Batches, OwnerDies, testing::Range(0, 32));

TEST_F(Batches, Z3_ReadersTakeAnOpenBatchForNotDoneAndLetItCommit) {
  const auto outcome = leave_open(requote(owner_));
  EXPECT_EQ(entries(), kBefore);
  EXPECT_EQ(story_.run(rival_, rival_.find(list_, at(30))), 30U);
  EXPECT_EQ(find(rival_, 15), "absent");
  release();
  EXPECT_EQ(entries(), kAfter);
  EXPECT_EQ(story_.run(rival_, rival_.find(list_, at(30))), 3U);
  owner_.process().resume();
  EXPECT_TRUE(story_.finish(outcome).value().done());
}

TEST_F(Batches, Z3_ClearAbortsAnOpenBatch) {
  leave_open(move(owner_, 10, 15));
  owner_.process().crash();
  EXPECT_EQ(story_.run(rival_, rival_.process().client().clear(list_)), 3U);
  release();
  EXPECT_EQ(story_.run(rival_, rival_.process().client().count(list_)), 0U);
}

TEST_F(Batches, Z4_MemberThatIsLinkedBehindTheHeadOnOneCopyNeverAppears) {
  story_.leave_half_done(Story::kPrimary, owner_,
                         owner_.batch({BatchStep::insert(list_, at(5), 5)}));
  // The sweep would settle that link for the member's own sake. This is as if it had put that off.
  const Pointer status = held_status();
  ASSERT_TRUE(status);
  story_.pass_eras(2 * kLag);
  Engine& janitor = story_.janitor().process().engine();
  const auto take_over = [&](Attempt attempt) -> Task<> {
    Slot slot = story_.on_primary(status);
    slot.self = Pointer::to_block(status.block(), slot.claim.generation());
    slot.set_link(slot.link);
    return janitor.finisher().take_over(attempt, slot);
  };
  Memory& memory = janitor.memory();
  ASSERT_TRUE(story_.run(story_.janitor(),
                         memory.try_once(Urgency::kNow, memory.homes().era(), take_over)));
  story_.run_until([&] { return !held_status(); });
  story_.lose_and_mend(story_.placement(head_of(list_)).mirror);
  EXPECT_EQ(entries(), kBefore);
}

TEST_F(Batches, Z4_MemberThatIsLiftedOnOneCopyIsLiftedOnTheOther) {
  story_.crash_before(owner_, lift_on_primary());
  story_.start(owner_, owner_.batch({BatchStep::replace(list_, at(20), 20, 2)}));
  story_.await_cues();
  reclaim_all();
  EXPECT_FALSE(held_status());
  EXPECT_EQ(audit(story_.world()).damage.value_or(""), "");
  EXPECT_EQ(story_.run(rival_, rival_.find(list_, at(20))), 2U);
}

TEST_F(Batches, Z4_SweepPutsBackTheOldValuesOfADeadOwner) {
  leave_open(requote(owner_));
  owner_.process().crash();
  story_.await_tidiness();
  release();
  EXPECT_EQ(entries(), kBefore);
}

TEST_F(Batches, Z5_ReaderThatSleepsUntilTheStatusIsReusedBeginsAgain) {
  leave_open(move(owner_, 10, 15));
  owner_.process().crash();
  const Pointer status = held_status();
  story_.before(rival_, read_of_a_status(), [&] {
    rival_.process().pause();
    return Fate::kHeld;
  });
  const auto found = story_.start(rival_, rival_.find(list_, at(15)));
  story_.await_cues();
  reclaim_all();
  ASSERT_FALSE(held_status());
  const Claim claim = story_.on_primary(status).claim;
  story_.forge(slot_word(status, Slot::kClaimWord), claim.taken_in(1).retired_in(1).word());
  rival_.process().resume();
  EXPECT_EQ(answer(story_.finish(found)), "absent");
}

TEST_F(Batches, M6_CommitOnThePrimaryAloneDoesNotAppearAfterItHasBeenDenied) {
  story_.pause_after(owner_, commit(story_.link_on_mirror()), Fate::kLost);
  story_.start(owner_, move(owner_, 10, 15));
  story_.await_cues();
  owner_.process().crash();
  ASSERT_TRUE(is_committed(story_.on_primary(held_status())));
  const Site mirror = story_.placement(held_status()).mirror;
  EXPECT_EQ(find(rival_, 15), "absent");
  story_.kill(mirror);
  EXPECT_EQ(find(story_.new_client(), 15), "absent");
}

TEST_F(Batches, Z6_PausedOwnerCostsAPlainCallABoundedNumberOfRoundTrips) {
  const auto outcome = leave_open(move(owner_, 10, 15));
  Cost cost;
  EXPECT_EQ(story_.run(rival_, rival_.take(list_, 100, 10, {}, &cost)).value().key, at(10));
  EXPECT_LE(cost.round_trips, kLooksAtAnOpenBatch + 12);
  release();
  owner_.process().resume();
  EXPECT_EQ(answer(story_.finish(outcome)), "absent");
  EXPECT_THAT(story_.walk(rival_), ElementsAre(20, 30));
}

TEST_F(Batches, Z6_BatchThatAPlainCallHasAbortedTriesAgain) {
  const auto outcome = leave_open(requote(owner_));
  EXPECT_EQ(story_.insert(rival_, 30), "exists");
  EXPECT_EQ(story_.cancel(rival_, 15), "absent");
  release();
  owner_.process().resume();
  EXPECT_TRUE(story_.finish(outcome).value().done());
  EXPECT_EQ(entries(), kAfter);
}

class RivalBatches : public Batches {
 protected:
  RivalBatches() : Batches({.slots_per_home = 2048, .pages_per_home = 4}) {}

  // Every one of them wants all three keys, and can be done at any time.
  Task<bool> touch_all(Caller& client) {
    for (int i = 0; i < 20; ++i) {
      std::vector<BatchStep> steps;
      for (const Entry& entry : kBefore) {
        steps.push_back(BatchStep::replace(list_, entry.key, entry.value, entry.value));
      }
      const Result<Batched> done = co_await client.process().client().batch(steps);
      if (!done || !done->done()) co_return false;
    }
    co_return true;
  }
};

TEST_F(RivalBatches, Z7_AllSucceedThoughEachIsInTheWayOfEveryOther) {
  std::vector<Caller*> clients;
  for (int i = 0; i < 8; ++i)
    clients.push_back(&story_.new_client({.latency = (i % 4 + 2) * 100 * kMicrosecond}));
  std::vector<Story::Outcome<bool>> outcomes;
  for (Caller* const client : clients)
    outcomes.push_back(story_.start(*client, touch_all(*client)));
  for (const auto& outcome : outcomes) EXPECT_TRUE(story_.finish(outcome));
  EXPECT_EQ(entries(), kBefore);
}

TEST_F(RivalBatches, H6_DistantReaderIsNotOutrunByBatchesThatReplaceOneKey) {
  Caller& near = story_.new_client();
  Caller& far = story_.new_client({.latency = 5 * kMillisecond});
  story_.new_client().process().engine().become_janitor();
  bool goes_on = true;
  const auto hammer = [](Caller& client, List list, const bool& goes_on) -> Task<bool> {
    const BatchStep step = BatchStep::replace(list, at(20), 20, 20);
    while (goes_on) {
      std::ignore = co_await client.process().client().batch(std::span(&step, 1));
      co_await client.process().client().sleep(std::chrono::microseconds(500));
    }
    co_return true;
  };
  const auto hammering = story_.start(near, hammer(near, list_, goes_on));
  for (int i = 0; i < 5; ++i) {
    EXPECT_EQ(find(far, 20), "ok");
    EXPECT_THAT(story_.walk(far), ElementsAre(10, 20, 30));
  }
  goes_on = false;
  story_.finish(hammering);
}

TEST_F(RivalBatches, LargestBatchFillsOneGapInFewRoundTrips) {
  std::vector<BatchStep> steps;
  for (uint64_t i = 0; i < kMostBatchSteps; ++i)
    steps.push_back(BatchStep::insert(list_, {15, i, i}, i));
  Cost cost;
  EXPECT_TRUE(story_.run(owner_, owner_.batch(steps, &cost)).value().done());
  EXPECT_LE(cost.round_trips, 32U);
  EXPECT_EQ(entries().size(), kMostBatchSteps + 3);
  steps.push_back(BatchStep::cancel(list_, at(10)));
  EXPECT_EQ(answer(story_.run(owner_, owner_.process().client().batch(steps))), "invalid");
}

TEST_F(RivalBatches, LadderIsRepricedInFewRoundTripsThoughEachNewKeyFollowsAnOldOne) {
  constexpr int64_t kLowest = 100;
  std::vector<BatchStep> steps;
  for (int64_t price = kLowest; steps.size() < kMostBatchSteps; ++price) {
    ASSERT_EQ(story_.insert(owner_, price), "ok");
    steps.push_back(BatchStep::move(list_, at(price), price, 1, price));
  }
  story_.run(owner_, owner_.settle());
  for (int turn = 0; turn < 4; ++turn) {
    Cost cost;
    EXPECT_TRUE(story_.run(owner_, owner_.batch(steps, &cost)).value().done());
    EXPECT_LE(cost.round_trips, 32U) << turn;
    for (BatchStep& step : steps) step.key.time = step.new_time++;
  }
}

// Its owner dies as it is about to commit, when few of its members have hints.
class LargestBatchOfADeadOwner : public RivalBatches {
 protected:
  // What an insert behind the members, then `first` and then a take cost.
  std::array<uint64_t, 3> round_trips_of_passing() {
    std::vector<BatchStep> steps;
    for (uint64_t i = 0; i < kMostBatchSteps; ++i) {
      steps.push_back(BatchStep::insert(list_, {5, i, i}, i));
      EXPECT_EQ(story_.insert(rival_, 100 + i), "ok");  // So that the list has an index.
    }
    story_.run(rival_, rival_.settle());
    story_.crash_before(owner_, commit());
    story_.start(owner_, owner_.batch(steps));
    story_.await_cues();
    EXPECT_FALSE(story_.on_primary(held_status()).link.marked());
    return {round_trips_of(rival_.insert(list_, at(6), 6)), round_trips_of(rival_.first(list_)),
            round_trips_of(rival_.take(list_, 100, 1))};
  }

 private:
  template <typename T>
  uint64_t round_trips_of(Task<T> call) {
    const uint64_t before = stats(rival_).round_trips;
    EXPECT_EQ(answer(story_.run(rival_, std::move(call))), "ok");
    return stats(rival_).round_trips - before;
  }
};

TEST_F(LargestBatchOfADeadOwner, Z11_CostsThoseWhoPassItFewRoundTrips) {
  const auto [insert, first, take] = round_trips_of_passing();
  EXPECT_TRUE(insert <= 64 && first <= 64 && take <= 128)
      << "the calls were slow: " << insert << ", " << first << " and " << take << " round trips";
}

TEST_F(Batches, Z8_ResolveSaysDoneLongAfterTheSweepHasFinishedTheBatch) {
  leave_in_doubt(Fate::kUnanswered, Fate::kUnanswered);
  reclaim_all();
  ASSERT_FALSE(held_status());
  for (int64_t price = 100; story_.insert(rival_, price) == "ok" && price < 300; ++price) {
  }
  const Resolution resolution = story_.run(owner_, owner_.resolve()).value();
  ASSERT_EQ(resolution.verdict, Resolution::kDone);
  EXPECT_EQ(std::get<Moved>(resolution.answer).value, 10U);
}

TEST_F(Batches, Z8_CommitThatComesAfterNotDoneHasNoEffect) {
  leave_in_doubt(Fate::kHeld, Fate::kHeld);
  EXPECT_EQ(verdict(), Resolution::kNotDone);
  release();
  EXPECT_EQ(entries(), kBefore);
}

TEST_F(Batches, Z8_CommitDoesNotLandAfterItsClientsNextCallForAnyOfItsKeys) {
  leave_in_doubt(Fate::kHeld, Fate::kHeld);
  EXPECT_EQ(find(owner_, 15), "absent");
  release();
  EXPECT_EQ(entries(), kBefore);
}

TEST_F(Batches, O1_CallsThatAreMadeTogetherFollowAnOrderThroughItsMoves) {
  const auto inserted = story_.start(owner_, owner_.insert(list_, at(1), 7));
  const auto first = story_.start(owner_, move(owner_, 1, 2));
  const auto second = story_.start(owner_, move(owner_, 2, 3));
  const auto removed = story_.start(owner_, owner_.remove(list_, at(3), 7));
  EXPECT_EQ(answer(story_.finish(inserted)), "ok");
  EXPECT_EQ(answer(story_.finish(first)), "ok");
  EXPECT_EQ(answer(story_.finish(second)), "ok");
  EXPECT_EQ(answer(story_.finish(removed)), "ok");
  EXPECT_EQ(entries(), kBefore);
}

TEST_F(Batches, DropNeedsNoJanitorForWhatADeadOwnerHasLeft) {
  leave_open(requote(owner_));
  owner_.process().crash();
  EXPECT_EQ(answer(story_.run(rival_, rival_.process().client().drop("book"))), "ok");
  story_.await_tidiness();
}

TEST_F(Batches, MoveThatFindsTooFewSlotsIsFullAndLeavesTheOrderWhereItWas) {
  Caller& client = story_.new_client();
  story_.new_client().process().engine().become_janitor();
  int64_t price = 100;
  for (std::string_view said; said != "full"; price += said == "ok" ? 1 : 0)
    said = story_.insert(client, price);
  for (int free_slots = 0; free_slots < 4; ++free_slots) {
    EXPECT_EQ(answer(story_.run(client, move(client, 10, 15))), "full") << free_slots;
    EXPECT_EQ(answer(story_.run(client, move(client, 10, 20))), "exists");
    EXPECT_EQ(find(client, 10), "ok");
    EXPECT_EQ(story_.cancel(client, --price), "ok");
  }
  story_.await_tidiness();
  EXPECT_EQ(answer(story_.run(client, move(client, 10, 15))), "ok");
}

// Two keys, each with a batch's step from 2 to 9, and a look from 3 to 4 or from 5 to 6.
std::vector<std::vector<Step>> history_of(uint64_t early_look, uint64_t late_look, bool certain) {
  const Step insert{.began = 2, .ended = 9, .after = 1, .certain = certain, .batch = 2};
  return {{insert, {.began = 3, .ended = 4, .before = early_look}},
          {insert, {.began = 5, .ended = 6, .before = late_look}}};
}

TEST(Atomicity, ConvictsABatchThatIsSeenOnOneKeyAndLaterMissedOnAnother) {
  for (const bool certain : {true, false}) {
    EXPECT_EQ(find_torn_batch(history_of(1, kNothing, certain)), 2U);
    EXPECT_EQ(find_torn_batch(history_of(kNothing, 1, certain)), std::nullopt);
    EXPECT_EQ(find_torn_batch(history_of(1, 1, certain)), std::nullopt);
    EXPECT_EQ(find_torn_batch(history_of(kNothing, kNothing, certain)), std::nullopt);
  }
}

}  // namespace
}  // namespace farlist::sim
