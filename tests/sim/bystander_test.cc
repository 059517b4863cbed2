// A client's calls in a sound cluster, beside what another client does or has left. Each story
// first runs without its trigger, and must pass. With the trigger it has one expectation, which
// fails if the story is of a known issue. CMakeLists.txt says with which words.
#include <numeric>

#include "sim/story.h"

namespace farlist::sim {
namespace {

// One key is amended 200 times a second, and a client with a round trip of 20 ms makes a call.
// Reads get past it (H6). An update needs the link of a version, which is marked before it is
// there.
class AmendedOrder : public testing::Test {
 protected:
  template <typename MakeCall>
  static void expect_success(const MakeCall& make_call) {
    ASSERT_EQ(end_of(make_call, /*in_its_list=*/false), "ok");
    const std::string end = end_of(make_call, /*in_its_list=*/true);
    EXPECT_EQ(end, "ok") << "the call ended " << end;
  }

 private:
  template <typename MakeCall>
  static std::string end_of(const MakeCall& make_call, bool in_its_list) {
    Story story({10, 20, 30}, {.slots_per_home = 2000, .pages_per_home = 8});
    story.new_client().process().engine().become_janitor();
    Caller& gateway = story.new_client();
    const List other = story.run(gateway, gateway.create("other")).value();
    EXPECT_TRUE(story.run(gateway, gateway.insert(other, at(20), 20)));
    Caller& slow = story.new_client({.latency = 10 * kMillisecond});
    for (Caller* caller : {&gateway, &slow}) caller->process().is_steady = true;
    story.walk(slow);
    gateway.process().spawn(keep_amending(gateway.process(), in_its_list ? story.list() : other));
    story.world().timeline().run_for(100 * kMillisecond);
    return std::string(answer(story.run(slow, make_call(slow, story.list()))));
  }
  // The value stays as it is, so the history need not hear of these.
  static Task<> keep_amending(Process& gateway, List list) {
    for (;;) {
      const auto replaced = co_await gateway.client().replace(list, at(20), 20, 20);
      EXPECT_EQ(answer(replaced), "ok");
      co_await gateway.client().sleep(std::chrono::milliseconds(5));
    }
  }
};

TEST_F(AmendedOrder, IsPassedByASlowerWalk) {
  expect_success([](Caller& slow, List list) { return slow.walk(list); });
}

TEST_F(AmendedOrder, IsFoundByASlowerClient) {
  expect_success([](Caller& slow, List list) { return slow.find(list, at(20)); });
}

TEST_F(AmendedOrder, DISABLED_LetsASlowerClientInsertBehindIt) {
  expect_success([](Caller& slow, List list) { return slow.insert(list, at(25), 25); });
}

enum class Verb : uint8_t { kInsert, kRemove, kReplace, kInsertBehind, kFind, kFirst };

// Orders with rising times at one price. The calls are too many for the history.
class Book {
 public:
  static constexpr Nanos kLatency = 4 * kMillisecond;

  // One call for each of the orders, by callers that each await one at a time.
  struct Job {
    Verb verb;
    std::vector<uint64_t> orders;
    size_t begun = 0;
    size_t ended = 0;
    size_t unavailable = 0;
  };

  explicit Book(int64_t price)
      : story({}, {.slots_per_home = 4000,
                   .pages_per_home = 97,
                   .fans_per_home = 100,
                   .regions = 60,
                   .standbys = true}),
        price_(price) {
    Process& janitor = story.new_client({.latency = kLatency}).process();
    janitor.engine().become_janitor();
    story.run_until([&] { return janitor.stats().eras_advanced != 0; });
  }
  ~Book() {
    for (Process& process : story.world().processes()) process.crash();
    story.world().timeline().run_for(100 * kMillisecond);
  }

  Caller& new_client(Nanos deadline = 2 * kSecond) {
    return story.new_client({.latency = kLatency, .deadline = deadline});
  }
  Caller& new_distant_client() { return story.new_client({.latency = 10 * kMillisecond}); }
  const Job& start(Caller& client, Verb verb, std::vector<uint64_t> orders, size_t callers) {
    Job& job = jobs_.emplace_back(Job{.verb = verb, .orders = std::move(orders)});
    Process& process = client.process();
    for (size_t i = 0; i < callers; ++i) process.spawn(work(process.client(), job));
    return job;
  }
  // The client ends in order.
  void load(Caller& client, const std::vector<uint64_t>& orders, size_t callers) {
    EXPECT_TRUE(is_served(client, Verb::kInsert, orders, callers));
    story.run(client, client.process().client().settle());
    client.process().crash();
  }
  // False as soon as a call is `unavailable`.
  bool is_served(Caller& client, Verb verb, std::vector<uint64_t> orders, size_t callers = 1) {
    const Job& job = start(client, verb, std::move(orders), callers);
    while (job.ended < job.orders.size() && job.unavailable == 0) {
      story.run_until([&, before = job.ended] { return job.ended != before; });
    }
    return job.unavailable == 0;
  }

  Story story;

 private:
  Task<> work(AsyncClient& client, Job& job) {
    const List list = story.list();
    while (job.begun < job.orders.size()) {
      const uint64_t order = job.orders[job.begun++];
      const Key key{price_, 1'800'000'000'000'000'000 + 1000 * order, order};
      std::string_view end;
      if (job.verb == Verb::kRemove) {
        end = answer(co_await client.remove(list, key));
      } else if (job.verb == Verb::kReplace) {
        end = answer(co_await client.replace(list, key, 5, 6));
      } else if (job.verb == Verb::kInsertBehind) {
        end = answer(co_await client.insert(list, key.successor().value(), 5));
      } else if (job.verb == Verb::kFind) {
        end = answer(co_await client.find(list, key));
      } else if (job.verb == Verb::kFirst) {
        end = answer(co_await client.first(list));
      } else {
        end = answer(co_await client.insert(list, key, 5));
      }
      EXPECT_THAT(end, testing::AnyOf("ok", "unavailable"));
      job.unavailable += static_cast<size_t>(end != "ok");
      ++job.ended;
    }
  }

  int64_t price_;
  std::deque<Job> jobs_;
};

std::vector<uint64_t> oldest_first(size_t count) {
  std::vector<uint64_t> orders(count);
  std::iota(orders.begin(), orders.end(), 0);
  return orders;
}

std::vector<uint64_t> shuffled(size_t count) {
  std::vector<uint64_t> orders = oldest_first(count);
  Random dice(1);
  for (size_t i = count; i > 1; --i) std::swap(orders[i - 1], orders[dice.below(i)]);
  return orders;
}

// Newest first, so that no search is helped by the one before.
std::vector<uint64_t> sample_of(size_t count, size_t step) {
  std::vector<uint64_t> orders;
  for (size_t end = count; end >= step; end -= step) orders.push_back(end - 1);
  return orders;
}

// A gateway removes all orders but the last, with all its calls open at once. What its death leaves
// depends on the moment, so several are tried.
TEST(BulkWork, DeathInAMassRemovalLeavesTheFirstEntryInReach) {
  constexpr size_t kOrders = 20'000;
  const auto is_served_after = [](size_t answers) {
    Book book(1000);
    book.load(book.story.new_client(), shuffled(kOrders + 1), 16);
    Caller& gateway = book.new_client(30 * kSecond);
    const Book::Job& job = book.start(gateway, Verb::kRemove, oldest_first(kOrders), kOrders);
    book.story.run_until([&] { return job.ended >= answers; });
    if (answers == kOrders) book.story.run(gateway, gateway.process().client().settle());
    gateway.process().crash();
    return book.is_served(book.new_distant_client(), Verb::kFirst, {0});
  };
  ASSERT_TRUE(is_served_after(kOrders));
  bool is_served = true;
  for (size_t tenths = 1; tenths < 10 && is_served; ++tenths) {
    is_served = is_served_after(kOrders * tenths / 10);
  }
  EXPECT_TRUE(is_served) << "a call ended unavailable";
}

// The old entries stay marked, and the new ones lack their hints and their linked bits.
TEST(BulkWork, DeathInAMassReplaceFailsNoInsert) {
  constexpr size_t kOrders = 20'000;
  for (const size_t answers : {kOrders / 4, kOrders / 2}) {
    Book book(1000);
    book.load(book.story.new_client(), shuffled(kOrders), 16);
    Caller& gateway = book.new_client(30 * kSecond);
    const Book::Job& job = book.start(gateway, Verb::kReplace, oldest_first(kOrders), kOrders);
    book.story.run_until([&] { return job.ended >= answers; });
    gateway.process().crash();
    EXPECT_TRUE(book.is_served(book.new_client(), Verb::kInsertBehind, sample_of(kOrders, 1000)));
  }
}

// Rising orders at a price of many digits have tied prefixes, and crowd into the slices of fans.
// Not every rush leaves a stretch without hints, so several are tried.
TEST(BulkWork, RushThatEndsInOrderLeavesEveryOrderInReach) {
  const auto is_served_after_loading = [](const std::vector<uint64_t>& orders) {
    Book book(6'500'000'000'000);
    book.load(book.new_client(), orders, 1024);
    book.story.world().timeline().run_for(10 * kSecond);
    return book.is_served(book.new_distant_client(), Verb::kFind, sample_of(orders.size(), 100));
  };
  ASSERT_TRUE(is_served_after_loading(shuffled(50'000)));
  bool is_served = true;
  for (size_t orders = 50'000; orders > 40'000 && is_served; orders -= 1000) {
    is_served = is_served_after_loading(oldest_first(orders));
  }
  EXPECT_TRUE(is_served) << "a call ended unavailable";
}

}  // namespace
}  // namespace farlist::sim
