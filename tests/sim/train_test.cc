// Several inserts of one client want the same gap, and are linked by one CAS (T1).
#include "sim/story.h"

namespace farlist::sim {
namespace {

using testing::SizeIs;

class TrainOfInserts : public testing::Test {
 protected:
  static constexpr size_t kInserts = 24;

  void start() {
    story_.walk(gateway_);
    for (size_t i = 1; i <= kInserts; ++i) {
      calls_.push_back(story_.start(gateway_, gateway_.insert(story_.list(), at(10 + i), 0)));
    }
  }
  // The half of a link's change that leads to a new entry, which leads to another. The first
  // train will not do, since an insert that went alone has usually changed that link already.
  Cue of_a_train(const Cue& half) {
    return [this, half](const Access& access) {
      if (!half(access) || access.at_stone(story_.world().geometry())) return false;
      const Pointer pred(access.key.home(), access.offset() / Geometry::kSlotBytes, 0);
      if (story_.on_primary(pred).link != Link(access.expected)) return false;
      std::vector<Slot> train;
      for (Pointer at = Link(access.desired).target(); at != Link(access.expected).target();) {
        if (!at || at.is_stone()) return false;
        at = train.emplace_back(story_.on_primary(at)).link.target();
      }
      if (train.size() > 1) train_ = train;
      return train.size() > 1;
    };
  }
  // The gateway then hears nothing more, and so forms no other train from the same inserts.
  void deafen_at(const Cue& half, Fate fate) {
    story_.before(gateway_, of_a_train(half), [this, fate] {
      gateway_.process().deaf.set();
      return fate;
    });
  }
  void expect_all_entered() {
    for (const auto& call : calls_) EXPECT_EQ(answer(story_.finish(call)), "ok");
    EXPECT_THAT(story_.walk(), SizeIs(kInserts + 2));
  }

  Story story_{{10, 100}, {.slots_per_home = 200, .pages_per_home = 0}};
  Caller& gateway_ = story_.new_client();
  std::vector<Story::Outcome<Result<Handle>>> calls_;
  std::vector<Slot> train_;  // That a cue has met.
};

TEST_F(TrainOfInserts, T1_IsWhollyPresentOrAbsentIfItsClientDiesInItsCas) {
  deafen_at(story_.link_on_primary(), Fate::kLost);
  start();
  story_.await_cues();
  gateway_.process().crash();
  story_.world().timeline().run_for(kMillisecond);
  // An insert that went alone may have beaten it.
  Pointer node = story_.slot_of(10);
  while (node && node != train_.front().self) node = story_.world().on_mirror(node)->link.target();
  Caller& reader = story_.new_client();
  for (const Slot& entry : train_) {
    EXPECT_EQ(answer(story_.run(reader, reader.find(story_.list(), entry.key))),
              node ? "ok" : "absent");
  }
  story_.await_tidiness();
}

TEST_F(TrainOfInserts, T1_LeavesNothingIfItsClientDiesBeforeTheCas) {
  deafen_at(story_.link_on_primary(), Fate::kLost);
  story_.befall(gateway_, of_a_train(story_.link_on_mirror()), Fate::kLost);
  start();
  story_.await_cues();
  gateway_.process().crash();
  story_.await_tidiness();
  EXPECT_LE(story_.walk().size(), kInserts + 2 - train_.size());
}

TEST_F(TrainOfInserts, T1_AllAreAnsweredThoughItsCasIsLostOnOneCopy) {
  story_.befall(gateway_, of_a_train(story_.link_on_mirror()), Fate::kLost);
  start();
  story_.await_cues();
  expect_all_entered();
}

TEST_F(TrainOfInserts, T1_AllAreAnsweredThoughAMachineDiesInItsCas) {
  story_.before(gateway_, of_a_train(story_.link_on_mirror()), [&] {
    story_.kill(story_.placement(story_.slot_of(10)).mirror);
    return Fate::kLost;
  });
  start();
  story_.await_cues();
  expect_all_entered();
}

TEST_F(TrainOfInserts, T1_EachSettlesItsOwnDoubtThoughOneWasCancelledMeanwhile) {
  deafen_at(story_.link_on_mirror(), Fate::kDelivered);
  start();
  story_.await_cues();
  story_.world().timeline().run_for(10 * Story::kLatency);
  gateway_.process().pause();
  // An insert that went alone may have beaten it.
  const bool was_linked = story_.cancel(story_.new_client(), train_.back().key.price) == "ok";
  story_.pass_eras(kLag + 1);
  story_.reclaim();
  gateway_.process().deaf.reset();
  gateway_.process().resume();
  for (const auto& call : calls_) EXPECT_EQ(answer(story_.finish(call)), "ok");
  EXPECT_THAT(story_.walk(), SizeIs(kInserts + (was_linked ? 1 : 2)));
}

TEST_F(TrainOfInserts, T1_AllBeginAgainIfTheirSlotsAreTakenBackDuringAPause) {
  story_.pause_before(gateway_, of_a_train(story_.link_on_mirror()));
  start();
  story_.await_cues();
  story_.pass_eras(kLag + 1);
  story_.reclaim();
  gateway_.process().resume();
  expect_all_entered();
}

// Takes inserts into one gap by hand. A train of them leaves, and one more comes while that is
// under way.
class Platform {
 public:
  // `uses_later` is how often the predecessor's block seems to have been reused meanwhile. A stone
  // has the same pointer and link in every use.
  Trains::Ride ride_of_a_latecomer(int uses_later) {
    uses_later_ = uses_later;
    story_.walk(gateway_);
    std::vector<Story::Outcome<Trains::Ride>> rides;
    for (size_t i = 0; i <= kLatecomer; ++i) rides.push_back(story_.start(gateway_, insert(i)));
    for (size_t i = 0; i < kLatecomer; ++i)
      EXPECT_EQ(story_.finish(rides[i]), Trains::Ride::kLinked);
    return story_.finish(rides.back());
  }

 private:
  static constexpr size_t kLatecomer = tuning::kShortestTrain;

  Task<Trains::Ride> insert(size_t number) {
    const auto body = [&](Attempt attempt) { return ride(attempt, number); };
    const Result<Trains::Ride> outcome =
        co_await engine_.memory().retry(engine_.memory().begin(), body);
    co_return outcome.value();
  }
  Task<Result<Trains::Ride>> ride(Attempt attempt, size_t number) {
    const Result<Held> block = co_await engine_.slots().take(attempt.operation());
    Position position(list_, at(10 + number), Position::Goal::kGap);
    NewEntry entry(attempt, locality_, list_, {.key = position.key}, block.value());
    position.entry = &entry;
    co_await engine_.list().find(attempt, position);
    co_await entry.write(position.home_for_entry(), position.next());
    if (ready_++ < kLatecomer) co_await all_ready_.wait();
    all_ready_.notify_all(engine_.scheduler());
    if (number == kLatecomer) {
      co_await engine_.scheduler().sleep(kMicrosecond);
      Claim& claim = position.pred().claim;
      for (int i = 0; i < uses_later_; ++i) claim = claim.taken_in(claim.era());
    }
    co_return co_await trains_.ride(attempt, position);
  }

  Story story_{{}, {.slots_per_home = 200, .pages_per_home = 0}};
  Caller& gateway_ = story_.new_puppet();
  Engine& engine_ = gateway_.process().engine();
  const List list_ = story_.list();
  Locality locality_{engine_.memory()};
  Trains trains_{engine_.memory(), engine_.list()};
  Signal all_ready_;
  size_t ready_ = 0;
  int uses_later_ = 0;
};

TEST(TrainUnderWay, T1_IsAwaitedByAnInsertIntoItsGap) {
  EXPECT_EQ(Platform().ride_of_a_latecomer(0), Trains::Ride::kLeft);
}

TEST(TrainUnderWay, T1_GivesNoPositionInTheNextUseOfItsBlock) {
  EXPECT_EQ(Platform().ride_of_a_latecomer(1), Trains::Ride::kAlone);
}

}  // namespace
}  // namespace farlist::sim
