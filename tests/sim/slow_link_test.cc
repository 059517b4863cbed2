// Load on a slow network. These tests judge how long calls wait, which is repeatable here because
// the time is simulated.
#include <numeric>

#include "floor/workload/draws.h"
#include "sim/story.h"
#include "slots/block_scan.h"

namespace farlist::sim {
namespace {

// One way. Messages queue behind the slower ones, so under load a round trip takes about 5 ms.
constexpr Nanos kSlowLatency = kMillisecond;
constexpr Nanos kRoundTrip = 5 * kMillisecond;
constexpr Shape kRoomy{.slots_per_home = 4096, .pages_per_home = 256};
constexpr int64_t kRestingOrders = 2000;

// The waits of some calls, and how many of them failed.
struct Waits {
  std::vector<Nanos> all;
  size_t errors = 0;

  Nanos p99() {
    std::ranges::sort(all);
    return all.at(all.size() * 99 / 100);
  }
};

// One list, and what became of the trades in it.
struct Book {
  List list;
  Waits inserts;
  Waits cancels;
};

class SlowLink : public testing::Test {
 protected:
  SlowLink() { new_client().process().engine().become_janitor(); }

  Nanos now() { return timeline_.now(); }
  Caller& new_client() { return story_.new_client({.latency = kSlowLatency}); }

  // Makes a list with the prices 0 to `count` - 1, by a client with a fast link that then leaves.
  List fill(const std::string& name, int64_t count) {
    Caller& filler = story_.new_puppet();
    const List list = story_.run(filler, filler.create(name)).value();
    for (int64_t price = 0; price < count; ++price) {
      EXPECT_EQ(answer(story_.run(filler, filler.insert(list, at(price), 0))), "ok");
    }
    story_.run(filler, filler.process().client().settle());
    filler.process().crash();
    return list;
  }

  void start(Caller& client, Task<> task) { client.process().spawn(counted(std::move(task))); }

  // Starts a trade about every `gap` until `finish`, however many are still open. This share of
  // them is at the best price, and the others are anywhere.
  Task<> keep_trading(Caller& client, Book& book, Nanos gap, uint64_t percent_at_best) {
    Scheduler& scheduler = client.process().engine().scheduler();
    for (Nanos due = now(); trading_; due += dice_.between(0, 2 * gap)) {
      if (due > now()) co_await scheduler.sleep(due - now());
      const bool at_best = dice_.below(100) < percent_at_best;
      start(client, trade(client, book, at_best ? 0 : dice_.between(0, kRestingOrders - 1)));
    }
  }

  // Cancels from the back of `prices` until none is left. Many of these can share the work.
  Task<> cancel_all(Caller& client, List list, Prices& prices, Waits& waits) {
    while (!prices.empty()) {
      const Key key = at(prices.back());
      prices.pop_back();
      std::ignore = co_await timed(client.cancel(list, key), waits);
    }
  }

  // Reads a whole list in batches of the walker's choosing, and gives their sizes.
  std::vector<size_t> walk(Caller& client, List list, Cost& cost) {
    std::vector<size_t> sizes;
    for (std::optional<Key> from = Key::min(); from;) {
      std::vector<Entry> batch;
      const auto next =
          story_.run(client, client.process().client().scan(list, *from, SIZE_MAX, batch, &cost));
      EXPECT_EQ(answer(next), "ok");
      from = next.value_or(std::nullopt);
      sizes.push_back(batch.size());
    }
    return sizes;
  }

  // A quick fill may leave a few entries in a row without hints, which a later walk restores.
  void restore_hints(List list) {
    story_.pass_eras(kLag + 1);
    Caller& walker = story_.new_puppet();
    Cost cost;
    walk(walker, list, cost);
    story_.run(walker, walker.process().client().settle());
    walker.process().crash();
  }

  // Ends the trading, and returns how long the clients then take to finish calls and unlinks.
  Nanos finish(const std::vector<Caller*>& clients) {
    const Nanos began = now();
    trading_ = false;
    story_.run_until([&] { return running_ == 0; });
    for (Caller* client : clients) start(*client, client->process().client().settle());
    story_.run_until([&] { return running_ == 0; });
    return now() - began;
  }

  // How many marked entries still hold their slots.
  size_t not_unlinked() {
    World& world = story_.world();
    const BlockRange& range = world.geometry().slots();
    size_t count = 0;
    for (HomeId home = 0; home < world.homes(); ++home) {
      for (uint32_t index = range.first; index < range.end; ++index) {
        const Slot slot = story_.on_primary(Pointer(home, index, 0));
        count += static_cast<size_t>(slot.claim.held() && slot.owner.written_under(slot.claim) &&
                                     slot.link.marked());
      }
    }
    return count;
  }

  // Calls that meet no rival take up to five round trips, and the network has its slow moments.
  static void expect_undisturbed(Book& book) {
    EXPECT_EQ(book.inserts.errors + book.cancels.errors, 0);
    EXPECT_LT(book.inserts.p99(), 12 * kRoundTrip);
    EXPECT_LT(book.cancels.p99(), 8 * kRoundTrip);
  }

  Story story_{{}, kRoomy};
  Timeline& timeline_ = story_.world().timeline();
  Dice& dice_ = timeline_.dice();

 private:
  Task<> counted(Task<> task) {
    ++running_;
    co_await task;
    --running_;
  }

  template <typename T>
  Task<Result<T>> timed(Task<Result<T>> call, Waits& waits) {
    const Nanos began = now();
    const Result<T> result = co_await call;
    waits.all.push_back(now() - began);
    waits.errors += static_cast<size_t>(!result);
    co_return result;
  }

  // Enters an order at the end of its price. Four in five are cancelled a few round trips later.
  Task<> trade(Caller& client, Book& book, int64_t price) {
    const Key key{price, static_cast<uint64_t>(now()), ++orders_};
    const Result<Handle> order = co_await timed(client.insert(book.list, key, 0), book.inserts);
    if (!order || dice_.one_in(5)) co_return;
    co_await client.process().engine().scheduler().sleep(dice_.between(0, 8 * kRoundTrip));
    std::ignore = co_await timed(client.cancel(*order), book.cancels);
  }

  bool trading_ = true;
  size_t running_ = 0;
  uint64_t orders_ = 0;
};

// The busy list gets 20 orders in a round trip, of which four race for the end of its best price.
TEST_F(SlowLink, BusyListHoldsUpNoOtherAndItsUnlinksKeepPace) {
  constexpr size_t kGateways = 4;
  Book busy{fill("busy", kRestingOrders)};
  Book quiet{fill("quiet", kRestingOrders)};
  std::vector<Caller*> gateways(kGateways);
  for (Caller*& gateway : gateways) gateway = &new_client();
  for (Caller* gateway : gateways) {
    start(*gateway, keep_trading(*gateway, busy, kGateways * kRoundTrip / 20, 20));
    start(*gateway, keep_trading(*gateway, quiet, kRoundTrip, 0));
  }
  timeline_.run_for(400 * kRoundTrip);

  EXPECT_LT(finish(gateways), 200 * kRoundTrip);
  EXPECT_EQ(not_unlinked(), 0);
  expect_undisturbed(quiet);
  EXPECT_EQ(busy.inserts.errors + busy.cancels.errors, 0);
  EXPECT_LT(busy.cancels.p99(), 16 * kRoundTrip);
}

// Most of a walk's round trips go to the best price, where it gets only a few hundred entries.
TEST_F(SlowLink, WalkOfABusyListGetsHundredsOfEntriesInARoundTrip) {
  constexpr size_t kGateways = 4;
  constexpr int kWalks = 8;
  Book busy{fill("busy", 8 * kRestingOrders)};
  std::vector<Caller*> gateways(kGateways);
  for (Caller*& gateway : gateways) gateway = &new_client();
  Caller& far = new_client();
  for (Caller* gateway : gateways) {
    start(*gateway, keep_trading(*gateway, busy, kGateways * kRoundTrip / 40, 40));
  }
  timeline_.run_for(100 * kRoundTrip);

  Cost cost;
  size_t entries = 0;
  for (int i = 0; i < kWalks; ++i) {
    for (const size_t size : walk(far, busy.list, cost)) entries += size;
  }
  finish(gateways);
  fmt::print("{} entries in a round trip\n", entries / cost.round_trips);
  EXPECT_GE(entries / cost.round_trips, 300U);

  // A client with a fast link keeps its batches shorter.
  const std::vector<size_t> near = walk(story_.new_puppet(), busy.list, cost);
  EXPECT_THAT(near, testing::Each(testing::Le(2 * BatchSizer::kOnFastLink)));
  EXPECT_LT(walk(far, busy.list, cost).size(), near.size());
}

class DistantClient : public SlowLink {
 protected:
  Caller& connect() {
    Caller& far = story_.new_client({.latency = 75 * kMillisecond});
    far.process().is_steady = true;
    far.process().engine().memory().batcher().rtt().expect(150 * kMillisecond);
    return far;
  }
  Era eras_in(Nanos duration) {
    const Homes& homes = near_.process().engine().memory().homes();
    const Era before = homes.era();
    timeline_.run_for(duration);
    return homes.era() - before;
  }

  // The near client enters an order and cancels it. Gives the time until its slot may be reused.
  Nanos time_until_reuse() {
    const Handle order = story_.run(near_, near_.insert(book_.list, {30, 1, 0}, 0)).value();
    EXPECT_EQ(answer(story_.run(near_, near_.cancel(order))), "ok");
    const Nanos cancelled = now();
    const Pointer slot = slot_of(order);
    story_.run_until([&] { return !story_.on_primary(slot).claim.held(); });
    const Claim retired = story_.on_primary(slot).claim;
    story_.run_until([&] {
      const std::span<const uint64_t> words = story_.world().words(story_.placement(slot).primary);
      return retired.free(
          era_for_reuse(words[header::kMinEra / kWordBytes], words[header::kSafeEra / kWordBytes]));
    });
    return now() - cancelled;
  }

  // Until the client crashes.
  Task<> keep_reading(Caller& client) {
    for (;;) std::ignore = co_await client.find(book_.list, at(0));
  }

  // Gives how many of these creates end `unavailable` or `unknown`.
  int failures_of_creates(Caller& client, std::string_view prefix, int count) {
    int failures = 0;
    for (int i = 0; i < count; ++i) {
      const auto end = answer(story_.run(client, client.create(fmt::format("{}{}", prefix, i))));
      EXPECT_THAT(end, testing::AnyOf("ok", "unavailable", "unknown"));
      failures += static_cast<int>(end != "ok");
    }
    return failures;
  }

  DistantClient() {
    start(near_, keep_trading(near_, book_, 10 * kRoundTrip, 0));
    timeline_.run_for(3 * kSecond);  // The janitor gives every home its standby.
  }
  ~DistantClient() override { finish({&near_}); }

  Book book_{fill("quiet", 60)};
  Caller& near_ = new_client();
};

TEST_F(DistantClient, U3_IsServedWhileOthersTradeNearTheJanitor) {
  Caller& far = connect();
  EXPECT_EQ(answer(story_.run(far, far.create("own"))), "ok");
  // Among the resting orders. At the list's end the near client would win every race.
  for (int64_t price = 10; price < 20; ++price) {
    EXPECT_EQ(answer(story_.run(far, far.insert(book_.list, {price, 1, 0}, 0))), "ok");
  }
  for (int64_t price = 10; price < 20; ++price) {
    EXPECT_EQ(answer(story_.run(far, far.cancel(book_.list, Key{price, 1, 0}))), "ok");
  }
  EXPECT_EQ(answer(story_.run(far, far.walk(book_.list))), "ok");
}

TEST_F(DistantClient, U3_SlowsTheErasOnlyWhileItMakesCalls) {
  Caller& far = connect();
  const Era usual = eras_in(2 * kSecond);
  for (int i = 0; i < 5; ++i) story_.run(far, far.find(book_.list, at(i)));
  EXPECT_LT(eras_in(kSecond), usual / 3);
  timeline_.run_for(3 * kSecond);
  EXPECT_GT(eras_in(2 * kSecond), usual * 2 / 3);

  // Nor does a janitor that comes later take the old request for a new one.
  const Geometry& geometry = story_.world().geometry();
  const Placement at = story_.world().route(0).at;
  EXPECT_EQ(story_.world().words(at.primary)[geometry.request_for_time() / kWordBytes], 0U);
}

// A known issue. The longer eras that it asks for are everybody's.
TEST_F(DistantClient, DISABLED_SlowsNobodysReuse) {
  Caller& far = connect();
  timeline_.run_for(5 * kSecond);
  const Nanos usual = time_until_reuse();
  ASSERT_LT(usual, kSecond);
  far.process().spawn(keep_reading(far));
  timeline_.run_for(2 * kSecond);
  const Nanos beside_its_calls = time_until_reuse();
  far.process().crash();
  EXPECT_LT(beside_its_calls, 3 * usual) << "the slot came free late";
}

// A known issue. It asks for eras by its quickest replies, so its slower attempts expire.
TEST_F(DistantClient, DISABLED_CreatesListsThoughItsRoundTripVaries) {
  constexpr int kCreates = 20;
  Caller& far = connect();
  ASSERT_EQ(failures_of_creates(far, "steady", kCreates), 0);
  far.process().is_steady = false;  // The mean round trip stays about the same.
  EXPECT_EQ(failures_of_creates(far, "varying", kCreates), 0) << "creates have failed";
}

enum class Order : uint8_t { kAscending, kDescending, kRandom };

struct MassCancel {
  Order order;
  size_t in_flight;
  size_t least_per_round_trip;  // Entries that are cancelled, unlinked and retired.
};

std::ostream& operator<<(std::ostream& out, const MassCancel& cancel) {
  constexpr std::array kNames{"Ascending", "Descending", "Random"};
  return out << kNames.at(static_cast<size_t>(cancel.order)) << cancel.in_flight;
}

class SlowMassCancel : public SlowLink, public testing::WithParamInterface<MassCancel> {};

TEST_P(SlowMassCancel, KeepsItsPaceAndHoldsUpNoOtherList) {
  constexpr int64_t kEntries = 4000;
  const auto [order, in_flight, least_per_round_trip] = GetParam();
  const List doomed = fill("doomed", kEntries);
  Book quiet{fill("quiet", kRestingOrders)};
  restore_hints(quiet.list);
  Prices prices(kEntries);
  std::iota(prices.begin(), prices.end(), 0);
  if (order == Order::kAscending) std::ranges::reverse(prices);
  if (order == Order::kRandom) floor::shuffle(prices, dice_);

  Caller& client = new_client();
  start(client, keep_trading(client, quiet, kRoundTrip, 0));
  timeline_.run_for(100 * kRoundTrip);  // The client measures the network.
  const Nanos began = now();
  Waits cancels;
  for (size_t i = 0; i < in_flight; ++i) start(client, cancel_all(client, doomed, prices, cancels));
  story_.run_until([&] { return cancels.all.size() == kEntries; });
  finish({&client});

  EXPECT_LT(now() - began, kEntries * kRoundTrip / least_per_round_trip);
  EXPECT_EQ(cancels.errors, 0);
  // With a quarter of the list in flight, a few searches outlast their eras, and leave their
  // entries to the sweep.
  EXPECT_LE(not_unlinked(), in_flight < kEntries / 4 ? 0 : kEntries / 50);
  expect_undisturbed(quiet);
  for (Nanos waited = 0; not_unlinked() != 0; waited += kSecond) {
    ASSERT_LT(waited, 30 * kSecond) << "the sweep does not take them";
    timeline_.run_for(kSecond);
  }
}

INSTANTIATE_TEST_SUITE_P(
    , SlowMassCancel,
    testing::Values(MassCancel{Order::kAscending, 64, 3}, MassCancel{Order::kDescending, 64, 5},
                    MassCancel{Order::kRandom, 64, 8}, MassCancel{Order::kAscending, 1024, 3},
                    MassCancel{Order::kDescending, 1024, 3}, MassCancel{Order::kRandom, 1024, 4}),
    testing::PrintToStringParamName());

}  // namespace
}  // namespace farlist::sim
