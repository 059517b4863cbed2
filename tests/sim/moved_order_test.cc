// Those who read a stretch and then act on it, beside an order that is moved: rules Z15 and Z16.
#include <set>

#include "sim/story.h"

namespace farlist::sim {
namespace {

constexpr uint32_t kMover = 7;
constexpr uint32_t kOther = 8;
constexpr uint64_t kEndless = 1'000'000;

enum class Reader : uint8_t { kTake, kTakeAll, kSelf, kTakeInto, kSweep, kFirst, kClear };

// The list has no index, so its entries are read one after another. The history does not know it.
class MovedOrder : public testing::Test {
 protected:
  static AsyncClient& of(Caller& caller) { return caller.process().client(); }
  static Key key(int64_t price, uint32_t account) { return {price, 0, account}; }
  Pointer offer(int64_t price, uint32_t account) {
    const Entry entry{key(price, account), kEndless, account};
    return slot_of(story_.run(owner_, of(owner_).insert_entry(asks_, entry)).value());
  }
  void move(int64_t from, int64_t to) {
    ASSERT_TRUE(story_.run(owner_, of(owner_).move(asks_, key(from, kMover), to, 0)));
    story_.run(owner_, owner_.settle());
  }
  void cancel(int64_t price) {
    ASSERT_TRUE(story_.run(owner_, of(owner_).cancel(asks_, key(price, kOther))));
    story_.run(owner_, owner_.settle());
  }

  // Gives the account of the order that it has come to.
  Task<Result<uint32_t>> read(Caller& caller, Reader reader) {
    AsyncClient& client = of(caller);
    cost_ = {};
    if (reader == Reader::kFirst) {
      const Result<Entry> first = co_await client.first(asks_, &cost_);
      co_return first.map(&Entry::account);
    }
    if (reader == Reader::kClear) {
      const Result<uint64_t> cleared = co_await client.clear(asks_, kMover);
      co_return cleared.map([](uint64_t count) { return count == 1 ? kMover : 0; });
    }
    if (reader == Reader::kSweep) {
      std::vector<Taken> fills;
      const SweepTerms terms{.limit_price = 999, .quantity = 1};
      const Result<Swept> swept = co_await client.sweep(asks_, terms, fills, &cost_);
      co_return swept.map([&](Swept) { return fills.empty() ? 0 : fills.front().account; });
    }
    const uint64_t quantity = reader == Reader::kTakeAll ? kEndless : 1;
    const std::optional<uint32_t> account =
        reader == Reader::kSelf ? std::optional(kMover) : std::nullopt;
    Task<Result<Taken>> take =
        reader == Reader::kTakeInto
            ? client.take_into(asks_, 999, 1, account, {records_, ++tags_}, &cost_)
            : client.take(asks_, 999, quantity, account, &cost_);
    const Result<Taken> taken = co_await take;
    co_return taken.map(&Taken::account);
  }

  // Moves the order at `price` up and down by one, as fast as it can, until that is gone.
  Task<> keep_moving(Caller& mover, int64_t price) {
    for (int64_t other = price + 1; !is_over_; ++moves_) {
      const Result<Moved> moved = co_await of(mover).move(asks_, key(price, kMover), other, 0);
      if (!moved && moved.error() == Error::kAbsent) break;
      EXPECT_EQ(answer(moved), "ok");
      std::swap(price, other);
    }
    is_over_ = true;
  }
  // A reader that is so far away that several moves fit into each of its round trips.
  Result<uint32_t> read_beside_a_busy_mover(Reader reader, int64_t price) {
    story_.new_client().process().engine().become_janitor();
    Caller& mover = story_.new_client();
    Caller& distant = story_.new_client({.latency = 20 * Story::kLatency});
    mover.process().spawn(keep_moving(mover, price));
    story_.run_until([this] { return moves_ > 2; });
    const Result<uint32_t> found = story_.run(distant, read(distant, reader));
    const uint64_t moves = moves_;
    story_.run_until([&] { return is_over_ || moves_ > moves + 2; });
    is_over_ = true;
    story_.world().timeline().run_for(100 * Story::kLatency);
    return found;
  }

  Story story_{{}, {.slots_per_home = 1000, .pages_per_home = 0}};
  Caller& reader_ = story_.new_puppet();
  Caller& owner_ = story_.new_puppet();
  List asks_ = story_.run(owner_, owner_.create("asks")).value();
  List records_ = story_.run(owner_, owner_.create("fills")).value();
  Cost cost_;
  uint64_t tags_ = 0;
  uint64_t moves_ = 0;
  bool is_over_ = false;
};

class EachReader : public MovedOrder, public testing::WithParamInterface<Reader> {};
INSTANTIATE_TEST_SUITE_P(MovedOrder, EachReader,
                         testing::Values(Reader::kTake, Reader::kTakeAll, Reader::kSelf,
                                         Reader::kTakeInto, Reader::kSweep, Reader::kFirst,
                                         Reader::kClear));

// Nothing that the reader comes to shows a trace of the move.
TEST_P(EachReader, Z15_FindsAnOrderThatMovesBehindIt) {
  const Pointer decoy = offer(10, kOther);
  offer(20, kMover);
  offer(900, kOther);
  story_.pause_before(reader_, Story::read_of(decoy));
  const auto found = story_.start(reader_, read(reader_, GetParam()));
  story_.await_cues();
  move(20, 5);
  cancel(10);
  reader_.process().resume();
  EXPECT_EQ(story_.finish(found), kMover);
}

TEST_P(EachReader, Z16_IsNotStarvedByABusyMover) {
  offer(20, kMover);
  offer(900, kOther);
  EXPECT_EQ(read_beside_a_busy_mover(GetParam(), 20), kMover);
}

TEST_F(MovedOrder, Z15_SweepDoesNotGoOnWithoutAMakerThatHasOnlyMoved) {
  offer(20, kMover);
  offer(900, kOther);
  std::vector<Taken> fills;
  const SweepTerms terms{.limit_price = 999, .quantity = kEndless + 1};
  story_.pause_before(reader_, story_.slot_write());
  const auto swept = story_.start(reader_, of(reader_).sweep(asks_, terms, fills));
  story_.await_cues();
  move(20, 21);
  reader_.process().resume();
  ASSERT_TRUE(story_.finish(swept));
  ASSERT_EQ(fills.size(), 2U);
  EXPECT_EQ(fills[0].key, key(21, kMover));
}

// The two keys would have the same record.
class Namesakes : public MovedOrder {
 protected:
  auto stop_between_two_keys() {
    const Entry early{{20, 1, kMover}, 1};
    const Entry between{{20, 2, kOther}, 1};
    EXPECT_TRUE(story_.run(owner_, of(owner_).insert_entry(asks_, early)));
    const Handle handle = story_.run(owner_, of(owner_).insert_entry(asks_, between)).value();
    story_.pause_before(reader_, Story::read_of(slot_of(handle)));
    const auto swept = story_.start(reader_, of(reader_).sweep(asks_, terms_, fills_));
    story_.await_cues();
    return swept;
  }

  SweepTerms terms_{.limit_price = 999, .quantity = 9, .all = true, .into = Into{records_, 1}};
  std::vector<Taken> fills_;
};

TEST_F(Namesakes, SweepDoesNotTakeAMovedOrderForTwo) {
  const auto swept = stop_between_two_keys();
  ASSERT_TRUE(story_.run(owner_, of(owner_).move(asks_, {20, 1, kMover}, 20, 3)));
  reader_.process().resume();
  EXPECT_EQ(answer(story_.finish(swept)), "ok");
}

TEST_F(Namesakes, SweepIsRefusedOnlyIfBothAreThereAtOnce) {
  const auto swept = stop_between_two_keys();
  ASSERT_TRUE(story_.run(owner_, of(owner_).cancel(asks_, {20, 1, kMover})));
  ASSERT_TRUE(story_.run(owner_, of(owner_).insert(asks_, {20, 3, kMover}, 1)));
  reader_.process().resume();
  EXPECT_EQ(answer(story_.finish(swept)), "ok");
  ASSERT_TRUE(story_.run(owner_, of(owner_).insert(asks_, {20, 4, kMover}, 1)));
  EXPECT_EQ(answer(story_.run(reader_, of(reader_).sweep(asks_, terms_, fills_))), "exists");
}

// The owner is told that all was left, so the second take's fill was never made.
TEST_F(MovedOrder, OwnOrderIsNotReportedAsAPlannedFillWouldLeaveIt) {
  offer(10, kOther);
  offer(20, kMover);
  const auto take = [this](uint64_t quantity, std::optional<uint32_t> account) {
    return story_.start(reader_,
                        of(reader_).take_into(asks_, 999, quantity, account, {records_, ++tags_}));
  };
  story_.pause_before(reader_, story_.slot_write());
  const std::array takes{take(kEndless, {}), take(30, {}), take(5, kMover)};
  story_.await_cues();
  EXPECT_EQ(story_.run(owner_, of(owner_).remove(asks_, key(20, kMover))).value().value, kEndless);
  reader_.process().resume();
  EXPECT_EQ(answer(story_.finish(takes[0])), "ok");
  EXPECT_EQ(answer(story_.finish(takes[1])), "absent");
  EXPECT_EQ(answer(story_.finish(takes[2])), "absent");
}

// The canceller has died, so the entry stays in the way.
TEST_F(MovedOrder, QuietListCostsNoFurtherRoundTripBehindAMarkedEntry) {
  offer(10, kOther);
  offer(20, kMover);
  Caller& canceller = story_.new_puppet();
  ASSERT_TRUE(story_.run(canceller, of(canceller).cancel(asks_, key(10, kOther))));
  canceller.process().crash();
  ASSERT_EQ(answer(story_.run(reader_, of(reader_).first(records_))),
            "absent");  // It learns the era.
  ASSERT_EQ(story_.run(reader_, read(reader_, Reader::kFirst)), kMover);
  EXPECT_EQ(cost_.round_trips, 3U);  // The head, and each entry.
  ASSERT_EQ(story_.run(reader_, read(reader_, Reader::kFirst)), kMover);
  EXPECT_EQ(cost_.round_trips, 2U);
  ASSERT_EQ(story_.run(reader_, read(reader_, Reader::kTakeAll)), kMover);
  EXPECT_EQ(cost_.round_trips, 5U);  // And a reservation and a mark.
}

// No move comes near the makers. But the mover's whole deadline is shorter than the sweep's pass.
TEST_F(MovedOrder, DISABLED_SweepSucceedsBesideAMoverThatCannotWaitForIt) {
  offer(10, kOther);
  offer(11, kOther);
  offer(900, kMover);
  story_.new_client().process().engine().become_janitor();
  Caller& mover = story_.new_client({.latency = Story::kLatency, .deadline = 10 * kMillisecond});
  Caller& distant = story_.new_client({.latency = 10 * kMillisecond, .deadline = kSecond});
  mover.process().spawn(keep_moving(mover, 900));
  std::vector<Taken> fills;
  const SweepTerms terms{.limit_price = 99, .quantity = kEndless + 1};
  EXPECT_TRUE(story_.run(distant, of(distant).sweep(asks_, terms, fills)))
      << "the sweep was starved";
  is_over_ = true;
  story_.world().timeline().run_for(20 * kMillisecond);
}

TEST(Stamps, AccountsShareNoneWithLists) {
  const Geometry geometry(kMinRegionBytes);
  std::set<uint32_t> of_lists;
  for (uint32_t id = 2; id < 500; ++id) {
    of_lists.insert(stamps::address_of(List{id}, geometry).offset);
    of_lists.insert(stamps::address_of_moves(List{id}, {}, geometry).offset);
  }
  for (uint32_t account = 0; account < 500; ++account) {
    const uint32_t offset = stamps::address_of_moves(List{2}, account, geometry).offset;
    ASSERT_FALSE(of_lists.contains(offset));
    ASSERT_TRUE(geometry.stamps().has(offset / kWordBytes));
  }
}

TEST_F(MovedOrder, Z16_HushOfADeadReaderHoldsUpOneMoveForItsTime) {
  offer(20, kMover);
  Memory& memory = reader_.process().engine().memory();
  constexpr Nanos kTime = 200 * Story::kLatency;
  const auto hush = [](Memory& memory, List list) -> Task<> {
    Hush().put_up(memory, stamps::address_of_moves(list, {}, memory.geometry()), kTime);
    co_await memory.scheduler().sleep(10 * Story::kLatency);
  };
  story_.run(reader_, hush(memory, asks_));
  reader_.process().crash();
  const auto time_of = [this](int64_t from, int64_t to) {
    const Nanos began = story_.world().timeline().now();
    EXPECT_TRUE(story_.run(owner_, of(owner_).move(asks_, key(from, kMover), to, 0)));
    return story_.world().timeline().now() - began;
  };
  EXPECT_THAT(time_of(20, 21), testing::AllOf(testing::Gt(kTime), testing::Lt(3 * kTime)));
  EXPECT_LT(time_of(21, 22), kTime);
}

}  // namespace
}  // namespace farlist::sim
