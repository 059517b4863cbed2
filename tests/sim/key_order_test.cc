// One client's calls for one key take effect in the order in which it made them (O1 and O2).
#include "sim/story.h"

namespace farlist::sim {
namespace {

using testing::Each;
using testing::ElementsAre;

// Makes calls without waiting for them, and keeps their answers in the order of the calls.
class InOrder : public testing::Test {
 protected:
  explicit InOrder(Nanos latency = Story::kLatency, size_t machines = 3)
      : story_({10, 30}, {.machines = machines, .slots_per_home = 2000, .pages_per_home = 0}),
        caller_(story_.new_client({.latency = latency})) {
    story_.walk(caller_);
  }

  void insert(int64_t price) { note(caller_.insert(list_, at(price), price)); }
  void cancel(int64_t price) { note(caller_.cancel(list_, at(price))); }
  void find(int64_t price) { note(caller_.find(list_, at(price))); }
  void replace(int64_t price, uint64_t expected, uint64_t value) {
    note(caller_.replace(list_, at(price), expected, value));
  }
  template <typename T>
  void note(Task<T> call) {
    ++open_;
    answers_.emplace_back();
    process_.spawn(await(answers_.size() - 1, std::move(call)));
  }
  bool is_idle() const { return open_ == 0; }
  // Of the calls since it was last asked.
  std::vector<std::string> answers() {
    story_.run_until([this] { return is_idle(); });
    return std::exchange(answers_, {});
  }

  Story story_;
  Timeline& timeline_ = story_.world().timeline();
  List list_ = story_.list();
  Caller& caller_;
  Process& process_ = caller_.process();
  AsyncClient& client_ = process_.client();

 private:
  static std::string text_of(const Result<uint64_t>& value) {
    return value ? std::to_string(*value) : std::string(answer(value));
  }
  static std::string text_of(const Result<Replaced>& replaced) {
    return std::string(replaced && !replaced->done ? "differs" : answer(replaced));
  }
  template <typename T>
  static std::string text_of(const Result<T>& result) {
    return std::string(answer(result));
  }
  template <typename T>
  Task<> await(size_t index, Task<T> call) {
    const T result = co_await call;
    answers_[index] = text_of(result);
    --open_;
  }

  size_t open_ = 0;
  std::vector<std::string> answers_;
};

class InOrderOnSlowLink : public InOrder {
 protected:
  static constexpr Nanos kRoundTrip = 10 * kMillisecond;
  InOrderOnSlowLink() : InOrder(kRoundTrip / 2) {}
};

// With two machines and no directory, no failover can stop a late CAS by changing the fence keys.
class InOrderAfterADoubt : public InOrder {
 protected:
  InOrderAfterADoubt() : InOrder(Story::kLatency, 2) {}

  // The call ends `unknown`, while both halves of its CAS are still on their way.
  void leave_in_doubt(const std::function<void()>& call) {
    story_.befall(caller_, story_.link_on_mirror(), Fate::kHeld);
    story_.befall(caller_, story_.link_on_primary(), Fate::kHeld);
    call();
    story_.await_cues();
    process_.cut_from_directory = true;
    process_.mute.set();
    story_.run_until([this] { return is_idle(); });
    process_.mute.reset();
  }
  void let_it_land() {
    story_.world().network().release();
    story_.await_cues();
  }
};

TEST_F(InOrder, O1_CancelRightBehindItsInsertFindsIt) {
  for (int64_t price = 100; price < 300; ++price) {
    insert(price);
    cancel(price);
  }
  EXPECT_THAT(answers(), Each("ok"));
  EXPECT_EQ(story_.walk(), (Prices{10, 30}));
}

TEST_F(InOrder, O1_EveryKindOfCallSeesJustThoseBeforeIt) {
  const Handle stale = story_.on_primary(story_.slot_of(10)).handle(story_.list());
  find(10);
  replace(10, 10, 11);
  find(10);
  find(10);
  replace(10, 10, 12);
  note(caller_.cancel(stale));
  find(10);
  insert(10);
  insert(10);
  find(10);
  EXPECT_THAT(answers(),
              ElementsAre("10", "ok", "11", "11", "differs", "ok", "absent", "ok", "exists", "10"));
}

// Finds that ran side by side would overtake each other. They are too many for the history.
TEST_F(InOrder, O1_FindsDoNotGoBackInTime) {
  constexpr uint64_t kLast = 1200;
  const List list = story_.run(caller_, client_.create("asks")).value();
  ASSERT_TRUE(story_.run(caller_, client_.insert(list, at(1), 1000)));
  const auto keep_raising = [](AsyncClient& client, List asks) -> Task<bool> {
    for (uint64_t value = 1000; value < kLast; ++value) {
      std::ignore = co_await client.replace(asks, at(1), value, value + 1);
    }
    co_return true;
  };
  Caller& rival = story_.new_puppet();
  const auto raised = story_.start(rival, keep_raising(rival.process().client(), list));
  while (!raised->has_value()) {
    note(client_.find(list, at(1)));
    timeline_.run_for(Story::kLatency / 2);
  }
  const std::vector<std::string> values = answers();
  EXPECT_THAT(values, Each(testing::StartsWith("1")));
  EXPECT_TRUE(std::ranges::is_sorted(values));
}

TEST_F(InOrder, O1_FindDoesNotRideOnASearchThatBeganBeforeItWasMade) {
  story_.pause_before(caller_, Story::read_of(story_.slot_of(10)));
  find(10);
  story_.await_cues();
  process_.resume();
  timeline_.run_for(Story::kLatency / 4);
  process_.pause();
  timeline_.run_for(10 * Story::kLatency);
  Caller& rival = story_.new_puppet();
  ASSERT_TRUE(story_.run(rival, rival.replace(list_, at(10), 10, 11)));
  find(10);
  process_.resume();
  EXPECT_THAT(answers(), ElementsAre("10", "11"));
}

// These are too many for the history.
TEST_F(InOrder, O1_CancelDoesNotRideOnOneThatBeganBeforeItWasMade) {
  story_.pause_after(caller_, Story::read_of(story_.slot_of(30)), Fate::kDelivered);
  cancel(20);
  story_.await_cues();
  Caller& rival = story_.new_puppet();
  ASSERT_EQ(story_.insert(rival, 20), "ok");
  cancel(20);
  process_.resume();
  EXPECT_THAT(answers(), ElementsAre("absent", "ok"));
}

TEST_F(InOrder, O1_CancelDoesNotRideOnARemoveThatLeavesTheEntry) {
  find(10);
  note(caller_.remove(list_, at(10), 11));
  cancel(10);
  note(caller_.remove(list_, at(10)));
  insert(10);
  cancel(10);
  EXPECT_THAT(answers(), ElementsAre("10", "ok", "ok", "absent", "ok", "ok"));
}

// One after another they would outlast their deadlines. They are too many for the history.
TEST_F(InOrderOnSlowLink, CancelsOfOneKeyShareASearch) {
  const List list = story_.run(caller_, client_.create("asks")).value();
  ASSERT_TRUE(story_.run(caller_, client_.insert(list, at(1), 1)));
  const Nanos began = timeline_.now();
  for (int i = 0; i < 500; ++i) note(client_.cancel(list, at(1)));
  const std::vector<std::string> all = answers();
  EXPECT_EQ(all.front(), "ok");
  EXPECT_THAT(std::span(all).subspan(1), Each("absent"));
  EXPECT_LE(timeline_.now() - began, 20 * kRoundTrip);
}

TEST_F(InOrder, O3_ThousandTakesAtOnceLoseFewRaces) {
  constexpr uint64_t kTakes = 1000;
  const List list = story_.run(caller_, client_.create("asks")).value();
  ASSERT_TRUE(story_.run(caller_, client_.insert(list, at(1), kTakes)));
  Cost cost;
  for (uint64_t i = 0; i < kTakes; ++i) note(client_.take(list, 1, 1, std::nullopt, &cost));
  EXPECT_THAT(answers(), Each("ok"));
  EXPECT_LE(cost.failed_cas, 2 * kTakes);
}

TEST_F(InOrder, O1_CallIsMadeWhenItsTaskIsStarted) {
  Task<Result<void>> cancelling = caller_.cancel(list_, at(20));
  std::ignore = client_.insert(list_, at(20), 1);  // Never made, and so in nobody's way.
  insert(20);
  note(std::move(cancelling));
  EXPECT_THAT(answers(), ElementsAre("ok", "ok"));
}

// These are too many for the history.
TEST_F(InOrder, O1_ThousandsOfUpdatesOfOneKeyTakeAFewRoundTripsEach) {
  constexpr uint64_t kCalls = 3000;
  Cost cost;
  for (uint64_t i = 0; i < kCalls; ++i) {
    note(client_.replace(list_, at(10), 10 + i, 10 + (i + 1) % kCalls, &cost));
  }
  EXPECT_THAT(answers(), Each("ok"));
  EXPECT_EQ(cost.failed_cas, 0U);
  EXPECT_LE(cost.round_trips, 8 * kCalls);
}

TEST_F(InOrderOnSlowLink, FindsOfOneKeyAndCallsForOthersDoNotWaitForEachOther) {
  const Nanos began = timeline_.now();
  replace(10, 10, 11);
  for (int i = 0; i < 100; ++i) find(10);
  for (int64_t i = 1; i < 100; ++i) note(caller_.cancel(list_, {-i, static_cast<uint64_t>(i), 0}));
  EXPECT_THAT(answers(), Each(testing::AnyOf("ok", "11", "absent")));
  EXPECT_LE(timeline_.now() - began, 30 * kRoundTrip);
}

TEST_F(InOrderOnSlowLink, ConvoyThatIsTooLongIsRefusedInTimeAndLeavesNoTrace) {
  constexpr uint64_t kCalls = 200;
  const Nanos began = timeline_.now();
  for (uint64_t i = 0; i < kCalls; ++i) replace(10, 10 + i, 11 + i);
  const std::vector<std::string> all = answers();
  EXPECT_LE(timeline_.now() - began, Temperament().deadline);
  const auto first_refused = std::ranges::find(all, "unavailable");
  const uint64_t done = first_refused - all.begin();
  EXPECT_GT(done, 10U);
  EXPECT_THAT(std::span(all.begin(), first_refused), Each("ok"));
  EXPECT_THAT(std::span(first_refused, all.end()), Each("unavailable"));
  EXPECT_EQ(stats(caller_).calls_refused, kCalls - done);
  find(10);
  EXPECT_THAT(answers(), ElementsAre(std::to_string(10 + done)));
}

TEST_F(InOrderOnSlowLink, CallGoesOnBehindOneThatWasRefused) {
  client_.limit_begun_calls(1);
  for (int64_t i = 0; i < 400; ++i) insert(1000 - i);
  insert(20);
  timeline_.run_for(Temperament().deadline / 2);
  cancel(20);
  const std::vector<std::string> all = answers();
  EXPECT_THAT(std::span(all).last(2), ElementsAre("unavailable", "absent"));
}

TEST_F(InOrderOnSlowLink, BusyKeyDoesNotKeepItsPlaceFromOthers) {
  client_.limit_begun_calls(1);
  const auto keep_replacing = [](Caller& caller, List list, const bool& stop) -> Task<> {
    while (!stop) co_await caller.replace(list, at(10), 10, 10);
  };
  bool stop = false;
  for (int i = 0; i < 3; ++i) process_.spawn(keep_replacing(caller_, list_, stop));
  find(30);
  insert(20);
  EXPECT_THAT(answers(), ElementsAre("30", "ok"));
  stop = true;
  timeline_.run_for(Temperament().deadline);
}

TEST_F(InOrder, O1_CancelWaitsForAnInsertThatMeetsAFailover) {
  story_.before(caller_, story_.link_on_primary(), [this] {
    story_.kill(story_.placement(story_.slot_of(10)).primary);
    return Fate::kDelivered;
  });
  insert(20);
  cancel(20);
  EXPECT_THAT(answers(), ElementsAre("ok", "ok"));
  EXPECT_EQ(story_.walk(), (Prices{10, 30}));
}

TEST_F(InOrder, CallsBehindOneThatReachesNobodyEndByTheirDeadlines) {
  process_.cut_from_directory = true;
  process_.mute.set();
  for (int i = 0; i < 10; ++i) {
    insert(20);
    cancel(20);
    timeline_.run_for(Temperament().deadline / 7);
  }
  EXPECT_THAT(answers(), Each("unavailable"));  // The story times every call.
}

TEST_F(InOrderAfterADoubt, O2_InsertInDoubtCannotLandBehindItsCancel) {
  leave_in_doubt([this] { insert(20); });
  cancel(20);
  EXPECT_THAT(answers(), ElementsAre("unknown", "absent"));
  let_it_land();
  EXPECT_EQ(story_.walk(), (Prices{10, 30}));
  EXPECT_EQ(process_.engine().doubts().size(), 0U);
}

TEST_F(InOrderAfterADoubt, O2_CancelInDoubtCannotLandBehindTheNextInsert) {
  leave_in_doubt([this] { cancel(10); });
  insert(10);
  EXPECT_THAT(answers(), ElementsAre("unknown", "exists"));
  let_it_land();
  EXPECT_EQ(story_.walk(), (Prices{10, 30}));
}

TEST_F(InOrderAfterADoubt, O2_ReplaceInDoubtCannotLandBehindAFind) {
  leave_in_doubt([this] { replace(10, 10, 11); });
  find(10);
  EXPECT_THAT(answers(), ElementsAre("unknown", "10"));
  let_it_land();
  find(10);
  EXPECT_THAT(answers(), ElementsAre("10"));
}

TEST_F(InOrderAfterADoubt, O2_InsertInDoubtThatLandsJustInTimeIsCancelled) {
  leave_in_doubt([this] { insert(20); });
  story_.pause_before(caller_, story_.link_on_mirror());
  cancel(20);
  story_.await_cues();
  let_it_land();
  process_.resume();
  EXPECT_THAT(answers(), ElementsAre("unknown", "ok"));
  EXPECT_EQ(story_.walk(), (Prices{10, 30}));
}

TEST_F(InOrderAfterADoubt, O2_DoubtOutlivesACallThatFailsToEndIt) {
  leave_in_doubt([this] { insert(20); });
  story_.before(caller_, story_.link_on_mirror(), [this] {
    process_.mute.set();
    return Fate::kLost;
  });
  cancel(20);
  EXPECT_THAT(answers(), ElementsAre("unknown", "unavailable"));
  EXPECT_EQ(process_.engine().doubts().size(), 1U);
}

TEST_F(InOrderAfterADoubt, O2_DoubtIsForgottenOnceItsCasIsTooOldToLand) {
  leave_in_doubt([this] { insert(20); });
  EXPECT_THAT(answers(), ElementsAre("unknown"));
  for (int i = 0; i < 100 && process_.engine().doubts().size() != 0; ++i) {
    timeline_.run_for(kSecond / 10);
    find(10);
    answers();
  }
  EXPECT_EQ(process_.engine().doubts().size(), 0U);
  let_it_land();
  EXPECT_EQ(story_.walk(), (Prices{10, 30}));
}

TEST_F(InOrderAfterADoubt, O2_LastMachineAnswersAFindOfAKeyInDoubt) {
  leave_in_doubt([this] { insert(20); });
  process_.cut_from_directory = false;
  story_.kill(story_.placement(story_.slot_of(10)).mirror);
  find(20);
  EXPECT_THAT(answers(), ElementsAre("unknown", "absent"));
  let_it_land();
  EXPECT_EQ(story_.walk(), (Prices{10, 30}));
}

}  // namespace
}  // namespace farlist::sim
