// Stories of docs/known-issues.md in which calls fail without any fault. Each asserts that a
// milder load is served, and then has one expectation, which fails if the story is DISABLED. Their
// calls are too many for the history.
#include <fmt/format.h>

#include "base/for_each_concurrently.h"
#include "sim/story.h"

namespace farlist::sim {
namespace {

const Temperament kBusy{.latency = Story::kLatency, .time_of_a_step = 20 * kMicrosecond};
constexpr Shape kRoomy{.slots_per_home = 8000, .pages_per_home = 250, .fans_per_home = 40};

// A story with a janitor, and a near client that sets the scene.
class Load : public Story {
 public:
  explicit Load(const Shape& shape = kRoomy) : Story({}, shape) {
    Process& janitor = new_client().process();
    janitor.engine().become_janitor();
    run_until([&] { return janitor.stats().eras_advanced != 0; });
  }

  Caller& new_distant_client(Nanos round_trip) {
    Caller& caller = new_client({.latency = round_trip / 2});
    caller.process().is_steady = true;
    caller.process().engine().memory().batcher().rtt().expect(round_trip);
    return caller;
  }

  List fill(int64_t entries, Key (*key_of)(int64_t) = at, Nanos pause = 0) {
    AsyncClient& client = filler_.process().client();
    const List list = run(filler_, client.create(fmt::format("list{}", lists_++))).value();
    for (int64_t i = 0; i < entries; ++i) {
      EXPECT_EQ(answer(run(filler_, client.insert(list, key_of(i), 1))), "ok");
      if (pause != 0) rest(pause);
    }
    run(filler_, client.settle());
    return list;
  }

  int64_t doubts() const { return doubts_; }
  void rest(Nanos time) { world().timeline().run_for(time); }

  // Makes `call(client, i)` for each i below `calls`, all at once, and gives how many have failed.
  int64_t failures(Caller& caller, int64_t calls, const auto& call) {
    open_ = calls;
    failed_ = 0;
    Process& process = caller.process();
    for (int64_t i = 0; i < calls; ++i) process.spawn(count(call(process.client(), i)));
    run_until([this] { return open_ == 0; });
    return failed_;
  }

  // The same, but no more are open at once than the calls in bulk have.
  int64_t failures_in_bulk(Caller& caller, int64_t calls, const auto& call) {
    open_ = calls;
    failed_ = 0;
    int64_t next = 0;
    Process& process = caller.process();
    for (size_t i = 0; i < kDefaultConcurrency; ++i) {
      process.spawn(count_in_turn(process.client(), next, calls, call));
    }
    while (open_ != 0) {
      const int64_t before = open_;
      run_until([&] { return open_ <= std::max<int64_t>(before - 1000, 0); });
    }
    return failed_;
  }

 private:
  template <typename Call>
  Task<> count_in_turn(AsyncClient& client, int64_t& next, int64_t calls, const Call& call) {
    while (next < calls) {
      Task<> one = count(call(client, next++));
      co_await one;
    }
  }

  template <typename T>
  Task<> count(Task<Result<T>> call) {
    const Result<T> result = co_await call;
    EXPECT_THAT(answer(result), testing::AnyOf("ok", "unavailable", "unknown"));
    failed_ += static_cast<int64_t>(!result);
    doubts_ += static_cast<int64_t>(answer(result) == "unknown");
    --open_;
  }

  Caller& filler_ = new_client();
  int lists_ = 0;
  int64_t open_ = 0;
  int64_t failed_ = 0;
  int64_t doubts_ = 0;
};

// These two keep the name alive. `Load::fill` gives the same names.
Task<Result<List>> create(AsyncClient& client, int64_t number) {
  const std::string name = fmt::format("list{}", number);
  co_return co_await client.create(name);
}

Task<Result<void>> drop(AsyncClient& client, int64_t number) {
  const std::string name = fmt::format("list{}", number);
  co_return co_await client.drop(name);
}

auto count_of(List list) {
  return [list](AsyncClient& client, int64_t /*i*/) { return client.count(list); };
}

TEST(AllAtOnce, ThousandsOfClearsSucceed) {
  const auto failures = [](int64_t count) {
    Load load;
    std::vector<List> lists(count);
    for (List& list : lists) list = load.fill(6);
    return load.failures(load.new_client(kBusy), count,
                         [&](AsyncClient& client, int64_t i) { return client.clear(lists[i]); });
  };
  ASSERT_EQ(failures(100), 0);
  EXPECT_EQ(failures(6000), 0) << "calls have failed";
}

TEST(AllAtOnce, ThousandsOfDropsSucceed) {
  const auto failures = [](int64_t count) {
    Load load;
    for (int64_t i = 0; i < count; ++i) load.fill(0);
    return load.failures(load.new_client(kBusy), count, drop);
  };
  ASSERT_EQ(failures(50), 0);
  EXPECT_EQ(failures(9000), 0) << "calls have failed";
}

// Those that wait must not each spend a deadline of their own.
TEST(AllAtOnce, ClearsThatCannotBeServedFailTogether) {
  Load load;
  const List list = load.fill(6);
  Caller& caller = load.new_client();
  caller.process().client().limit_begun_calls(2);
  caller.process().mute.set();
  const Nanos began = load.world().timeline().now();
  const auto clear = [&](AsyncClient& client, int64_t /*i*/) { return client.clear(list); };
  EXPECT_EQ(load.failures(caller, 100, clear), 100);
  EXPECT_LT(load.world().timeline().now() - began, 5 * kSecond);
}

// For more calls than the client can serve in a deadline. `prepare` sets the scene, and gives the
// call. In bulk all succeed. Made all at once they are served about as fast, and the excess is
// `unavailable`, but for a few whose time runs out in their CAS.
void overload(const Temperament& temperament, int64_t calls, const auto& prepare) {
  double served_in_time = 0;
  {
    Load load;
    const auto call = prepare(load);
    const Nanos began = load.world().timeline().now();
    EXPECT_EQ(load.failures_in_bulk(load.new_client(temperament), calls, call), 0);
    served_in_time = 0.75 * static_cast<double>(temperament.deadline * calls) /
                     static_cast<double>(load.world().timeline().now() - began);
  }
  Load load;
  const auto call = prepare(load);
  Caller& caller = load.new_client(temperament);
  const int64_t failed = load.failures(caller, calls, call);
  EXPECT_GE(calls - failed, 0.5 * std::min<double>(served_in_time, calls)) << "too few were served";
  EXPECT_LE(load.doubts(), calls / 100);
}

TEST(AllAtOnce, OfThousandsOfCreatesOnlyTheExcessFails) {
  overload(kBusy, 8000, [](Load& /*load*/) { return &create; });
}

TEST(AllAtOnce, OfReplacesOfOneKeyOnlyTheExcessFails) {
  overload({}, 1000, [](Load& load) {
    return [list = load.fill(1)](AsyncClient& client, int64_t /*i*/) {
      return client.replace(list, at(0), 1, 1);
    };
  });
}

TEST(AllAtOnce, DISABLED_OfTensOfThousandsOfCancelsOnlyTheExcessFails) {
  constexpr int64_t kCancels = 40'000;
  overload(kBusy, kCancels, [](Load& load) {
    return [list = load.fill(kCancels)](AsyncClient& client, int64_t i) {
      return client.cancel(list, at(i * 7919 % kCancels));
    };
  });
}

TEST(AllAtOnce, LongClearsLeaveAPlaceForAFind) {
  const auto find_beside_a_clear = [](size_t places) {
    Load load;
    const List large = load.fill(15'000);
    const List small = load.fill(1);
    Caller& caller = load.new_distant_client(20 * kMillisecond);
    AsyncClient& client = caller.process().client();
    client.limit_begun_calls(places);
    const auto cleared = load.start(caller, client.clear(large));
    const std::string_view end = answer(load.run(caller, client.find(small, at(0))));
    EXPECT_EQ(answer(load.finish(cleared)), "ok");
    EXPECT_EQ(caller.process().stats().calls_refused, end == "ok" ? 0U : 1U);
    return end;
  };
  EXPECT_EQ(find_beside_a_clear(2), "ok");
  find_beside_a_clear(1);  // There is no place to leave (P91), so it may be refused (P88).
}

// Each node sends 20 Mbit/s.
TEST(AllAtOnce, DISABLED_LongWalksShareANarrowLink) {
  Load load;
  const List list = load.fill(5000);
  Caller& reader = load.new_distant_client(2 * kMillisecond);
  load.world().network().time_of_a_byte = 400;
  ASSERT_EQ(load.failures(reader, 1, count_of(list)), 0);
  EXPECT_EQ(load.failures(reader, 128, count_of(list)), 0) << "calls have failed";
}

// Orders join the ends of ten prices. With a quarter of a real cluster's share of pages, the index
// of so short a list is thinned several times.
TEST(FromAfar, DISABLED_FindsSucceedInNearlyFullMemory) {
  constexpr int64_t kOrders = 16'000;
  const auto key_of = [](int64_t order) {
    return Key{order % 10, static_cast<uint64_t>(order), 0};
  };
  const auto failures = [&](uint32_t pages) {
    Load load({.slots_per_home = 2100, .pages_per_home = pages});
    const List list = load.fill(kOrders, key_of, 2 * kMillisecond);
    load.rest(10 * kSecond);
    return load.failures(
        load.new_distant_client(20 * kMillisecond), kOrders / 97,
        [&](AsyncClient& client, int64_t i) { return client.find(list, key_of(97 * i)); });
  };
  ASSERT_EQ(failures(400), 0);
  EXPECT_EQ(failures(16), 0) << "calls have failed";
}

// It enters twenty orders at one price, and runs for a tenth of each tick, as `poll` may.
TEST(FromAfar, DISABLED_LoopThatPollsTenTimesASecondIsServed) {
  const auto failures = [](Nanos tick) {
    Load load;
    const List list = load.fill(1000);
    Caller& caller = load.new_distant_client(20 * kMillisecond);
    Process& process = caller.process();
    Timeline& timeline = load.world().timeline();
    for (Nanos when = 0; when < 30 * kSecond; when += tick) {
      timeline.after(when + tick / 10, [&process] { process.pause(); });
      timeline.after(when + tick, [&process] { process.resume(); });
    }
    return load.failures(caller, 20, [&](AsyncClient& client, int64_t i) {
      return client.insert(list, {500, static_cast<uint64_t>(i) + 1, 0}, 1);
    });
  };
  ASSERT_EQ(failures(kMillisecond), 0);
  EXPECT_EQ(failures(100 * kMillisecond), 0) << "calls have failed";
}

Task<> keep_inserting(AsyncClient& client, List list, uint64_t id) {
  for (uint64_t time = 1;; ++time) {
    const Key key{-1, time, id};
    std::ignore = co_await client.insert(list, key, 1);
    co_await client.sleep(std::chrono::milliseconds(100));
  }
}

// Each node sends 100 Mbit/s.
TEST(Crowd, DISABLED_OfInsertersInFullMemoryFailsNoWalk) {
  const auto failures = [](bool is_full) {
    Load load({.slots_per_home = 2048, .pages_per_home = 64});
    const List list = load.fill(2000);
    std::vector<List> books(400);
    for (List& book : books) book = load.fill(0);
    Caller& reader = load.new_client();
    AsyncClient& client = reader.process().client();
    for (int64_t price = 0;
         is_full && answer(load.run(reader, client.insert(load.list(), at(price), 1))) != "full";)
      ++price;
    load.world().network().time_of_a_byte = 80;
    std::vector<Process*> inserters(books.size());
    for (Process*& inserter : inserters) inserter = &load.new_client({}).process();
    for (size_t i = 0; i < books.size(); ++i) {
      inserters[i]->spawn(keep_inserting(inserters[i]->client(), books[i], i));
      load.rest(5 * kMillisecond);
    }
    int64_t failed = 0;
    for (int i = 0; i < 5 && failed == 0; ++i) failed = load.failures(reader, 1, count_of(list));
    return failed;
  };
  ASSERT_EQ(failures(false), 0);
  EXPECT_EQ(failures(true), 0) << "calls have failed";
}

Task<> enter_order(AsyncClient& client, List list, Key key, std::vector<std::string_view>& ends) {
  const Result<Handle> order = co_await client.insert(list, key, 1);
  ends.push_back(answer(order));
}

// For a second, new gateways with a round trip of 20 ms enter orders at the end of one price.
TEST(Crowd, DISABLED_AtOnePriceIsServedWithFewFans) {
  const auto failures = [](uint32_t fans) {
    constexpr size_t kOrders = 2000;
    std::vector<std::string_view> ends;
    Load load({.slots_per_home = 4000, .pages_per_home = 125, .fans_per_home = fans});
    const List list = load.fill(10);
    std::vector<Process*> gateways(50);
    for (Process*& gateway : gateways)
      gateway = &load.new_distant_client(20 * kMillisecond).process();
    for (size_t order = 0; order < kOrders; ++order) {
      Process& gateway = *gateways[order % gateways.size()];
      const Key key{0, static_cast<uint64_t>(load.world().timeline().now()), order};
      gateway.spawn(enter_order(gateway.client(), list, key, ends));
      load.rest(kSecond / kOrders);
    }
    load.run_until([&] { return ends.size() == kOrders; });
    return std::ranges::count(ends, "unavailable") + std::ranges::count(ends, "unknown");
  };
  ASSERT_EQ(failures(200), 0);
  EXPECT_EQ(failures(1), 0) << "calls have failed";
}

TEST(FromAfar, DISABLED_LongWalksSucceedThoughTheRoundTripVaries) {
  const auto failures = [](bool is_steady) {
    Load load;
    const List list = load.fill(20'000);
    Caller& caller = load.new_distant_client(150 * kMillisecond);
    caller.process().is_steady = is_steady;
    int64_t failed = 0;
    for (int i = 0; i < 10; ++i) failed += load.failures(caller, 1, count_of(list));
    return failed;
  };
  ASSERT_EQ(failures(true), 0);
  EXPECT_EQ(failures(false), 0) << "calls have failed";
}

TEST(FromAfar, CreateSucceedsBesideALongDropOfItsName) {
  const auto create_beside_a_drop = [](int64_t entries) {
    Load load;
    const List list = load.fill(entries);
    Caller& dropper = load.new_distant_client(20 * kMillisecond);
    Caller& maker = load.new_distant_client(20 * kMillisecond);
    const auto dropped = load.start(dropper, drop(dropper.process().client(), 0));
    load.run_until([&] { return Dropper::has_begun_on(load.on_primary(head_of(list))); });
    const std::string_view end = answer(load.run(maker, create(maker.process().client(), 0)));
    std::ignore = load.finish(dropped);
    return end;
  };
  ASSERT_EQ(create_beside_a_drop(10), "ok");
  const std::string_view end = create_beside_a_drop(30'000);
  EXPECT_EQ(end, "ok") << "the create ended " << end;
}

Task<> keep_replacing_orders(AsyncClient& client, List list, int64_t price) {
  for (;;) {
    const Result<Handle> order = co_await client.insert(list, at(price), 1);
    if (order) std::ignore = co_await client.cancel(*order);
    co_await client.sleep(std::chrono::milliseconds(1));
  }
}

// The eras are short while a near client trades, and long only while the other asks for that.
TEST(FromAfar, DISABLED_InsertAfterARestIsNotLeftInDoubt) {
  const auto doubts = [](Nanos round_trip) {
    Load load;
    const List list = load.fill(1);
    const List busy = load.fill(0);
    Process& near = load.new_client({}).process();
    near.spawn(keep_replacing_orders(near.client(), busy, 0));
    Caller& caller = load.new_distant_client(round_trip);
    caller.process().is_steady = false;
    AsyncClient& client = caller.process().client();
    int unknown = 0;
    for (Nanos rest = kSecond / 4; rest < 2 * kSecond; rest += 20 * kMillisecond) {
      load.rest(rest);
      const auto end = answer(load.run(caller, client.insert(list, at(rest), 1)));
      unknown += static_cast<int>(end == "unknown");
    }
    return unknown;
  };
  ASSERT_EQ(doubts(kMillisecond), 0);
  EXPECT_EQ(doubts(80 * kMillisecond), 0) << "inserts ended unknown";
}

// A near client would use more slots than there are, in a list of its own.
TEST(FromAfar, DISABLED_InsertWinsAFreeSlotInTheEnd) {
  const auto failures = [](Nanos round_trip) {
    Load load({.slots_per_home = 32, .pages_per_home = 4});
    const List list = load.fill(0);
    const List busy = load.fill(0);
    Process& near = load.new_client().process();
    for (int64_t price = 0; price < 8; ++price)
      near.spawn(keep_replacing_orders(near.client(), busy, price));
    load.rest(kSecond);
    Caller& caller = load.new_distant_client(round_trip);
    int64_t failed = 0;
    for (int64_t price = 0; price < 3; ++price) {
      failed += load.failures(caller, 1, [&](AsyncClient& client, int64_t /*i*/) {
        return client.insert(list, at(price), 1);
      });
    }
    return failed;
  };
  ASSERT_EQ(failures(2 * Story::kLatency), 0);
  EXPECT_EQ(failures(20 * kMillisecond), 0) << "calls have failed";
}

Task<> keep_finding_in_all(AsyncClient& client, const std::vector<List>& lists, int64_t price) {
  for (size_t next = price;; ++next) {
    std::ignore = co_await client.find(lists[next % lists.size()], at(price));
  }
}

// One node of twelve carries little, and a client always has thousands of finds to make.
TEST(OverloadedNode, DISABLED_SlowsAClientDownThoughTheOthersAreIdle) {
  constexpr Nanos kTimeOfAByte = 4 * kMicrosecond;
  constexpr Nanos kTolerableQueue = 300 * kMillisecond;  // The window aims at 200 ms at most.
  const auto longest_queue = [](bool between_machines) {
    Load load({.machines = 12, .slots_per_home = 200, .pages_per_home = 50, .regions = 72});
    World& world = load.world();
    std::vector<List> lists(200);
    for (List& list : lists) list = load.fill(1);
    Process& process = load.new_client({.between_machines = between_machines}).process();
    Node& slow = world.network().nodes()[5];
    Nanos longest = 0;
    const auto usual = world.meddler;
    world.meddler = [&](Process& /*sender*/, NodeId id, std::span<const std::byte> message) {
      if (id != slow.info.id) return Fate::kDelivered;
      const Nanos now = world.timeline().now();
      slow.busy_until = std::max(slow.busy_until, now) + kTimeOfAByte * std::ssize(message);
      longest = std::max(longest, slow.busy_until - now);
      return Fate::kDelivered;
    };
    for (int64_t price = 0; price < 4000; ++price) {
      process.spawn(keep_finding_in_all(process.client(), lists, price));
      load.rest(kMillisecond);
    }
    longest = 0;
    load.rest(2 * kSecond);
    process.crash();
    world.meddler = usual;
    return longest;
  };
  ASSERT_LT(longest_queue(/*between_machines=*/false), kTolerableQueue);
  EXPECT_LT(longest_queue(true), kTolerableQueue) << "the node's queue grew";
}

}  // namespace
}  // namespace farlist::sim
