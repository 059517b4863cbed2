// A price level of tens of thousands of orders is entered or cancelled, with many calls open and a
// round trip of about 2 ms.
#include <numeric>

#include "sim/story.h"

namespace farlist::sim {
namespace {

using testing::IsEmpty;

// These calls are too many for the history.
class PriceLevel : public testing::Test {
 protected:
  // One call for each of the orders, by callers that each await one at a time.
  struct Job {
    std::vector<uint64_t> orders;
    size_t next = 0;
    size_t callers = 0;
    size_t done = 0;  // The calls that have changed the list.
    std::map<std::string_view, size_t> errors;
  };

  ~PriceLevel() override {
    for (Process& process : story_.world().processes()) process.crash();
    timeline_.run_for(10 * kMillisecond);
  }

  // Inserts that race lose some hints. Here `unhinted` orders in a row lack them, in every 200.
  void fill(size_t orders, size_t unhinted = 1) {
    orders_ = orders;
    start_janitor();
    Caller& filler = story_.new_puppet();
    const Job& job = start(filler.process(), shuffled(), 16, /*inserts=*/true);
    story_.run_until([&] { return job.callers == 0; });
    ASSERT_EQ(job.done, orders);
    timeline_.run_for(kSecond);
    story_.run(filler, walk(filler.process().client()));  // It restores all hints.
    timeline_.run_for(kSecond);
    std::vector<Slot> entries;
    for (const auto& [order, slot] : slots_) {
      if (order % 200 >= 200 - unhinted) entries.push_back(story_.on_primary(slot));
    }
    story_.run(filler, filler.process().client().first(story_.list()));  // It learns the era.
    filler.process().engine().index().remove_all(entries);
    story_.run(filler, filler.process().client().settle());
    // The sweep is then anywhere in its pass.
    timeline_.run_for(static_cast<Nanos>(dice_.below(kSecond)));
  }
  void expect_all_entered(size_t orders, size_t callers, Nanos latency) {
    orders_ = orders;
    start_janitor();
    Process& gateway = story_.new_client({.latency = latency}).process();
    const Job& job = start(gateway, shuffled(), callers, /*inserts=*/true);
    story_.run_until([&] { return job.callers == 0; });
    EXPECT_THAT(job.errors, IsEmpty()) << "inserts have failed";
  }
  void expect_opening(size_t orders, size_t gateways) {
    start_janitor();
    for (size_t first = 0; first < gateways; ++first) {
      std::vector<uint64_t> own;
      for (size_t order = first; order < orders; order += gateways) own.push_back(order);
      start(story_.new_client({}).process(), own, own.size(), /*inserts=*/true);
    }
    for (const Job& job : jobs_) {
      story_.run_until([&] { return job.callers == 0; });
      EXPECT_THAT(job.errors, IsEmpty()) << "inserts have failed";
    }
  }
  void expect_next_order_after_a_death(size_t orders) {
    start_janitor();
    std::vector<uint64_t> all(orders);
    std::iota(all.begin(), all.end(), 0);
    Process& gateway = story_.new_client({}).process();
    const Job& rush = start(gateway, all, orders, /*inserts=*/true);
    story_.run_until([&] { return rush.done >= orders / 2; });
    gateway.crash();
    const Job& next = start(story_.new_client({}).process(), {orders}, 1, /*inserts=*/true);
    story_.run_until([&] { return next.callers == 0; });
    EXPECT_EQ(next.done, 1U);
  }
  // It takes the place of any other. The first pass of its sweep visits every home.
  void start_janitor() {
    if (janitor_ != nullptr) janitor_->crash();
    janitor_ = &story_.new_client({}).process();
    janitor_->engine().become_janitor();
    story_.run_until([&] { return janitor_->stats().eras_advanced != 0; });
  }
  std::vector<uint64_t> newest_first() const {
    std::vector<uint64_t> orders(orders_);
    std::iota(orders.rbegin(), orders.rend(), 0);
    return orders;
  }
  std::vector<uint64_t> shuffled() {
    std::vector<uint64_t> orders = newest_first();
    for (size_t i = orders.size(); i > 1; --i) std::swap(orders[i - 1], orders[dice_.below(i)]);
    return orders;
  }
  // Its unlinks are far behind its marks, so it leaves up to half of the orders marked.
  // Or as soon after that as it leaves more than `marked` slots behind.
  void kill_a_gateway_halfway(size_t marked = 0) {
    Process& gateway = story_.new_client({}).process();
    const Job& job = start(gateway, newest_first(), orders_ / 2);
    story_.run_until([&] { return job.done >= orders_ / 2; });
    while (job.callers != 0 && marked_slots() <= marked) timeline_.run_for(kMillisecond);
    gateway.crash();
  }
  void expect_all_cancelled(std::vector<uint64_t> orders, size_t callers) {
    const Job& job = start(story_.new_client({}).process(), std::move(orders), callers);
    story_.run_until([&] { return job.callers == 0; });
    ASSERT_THAT(job.errors, IsEmpty()) << "cancels have failed";
    EXPECT_THAT(story_.walk(), IsEmpty());
  }
  size_t marked_slots() {
    World& world = story_.world();
    const BlockRange& range = world.geometry().slots();
    size_t marked = 0;
    for (HomeId home = 0; home < world.homes(); ++home) {
      const Site site = world.route(home).at.primary;
      for (uint32_t i = range.first; i < range.end; ++i) {
        const Slot slot = world.slot(site, Pointer(home, i, 0));
        marked += static_cast<size_t>(slot.claim.held() && slot.link.marked());
      }
    }
    return marked;
  }

  Story story_{{},
               {.slots_per_home = 4000,
                .pages_per_home = 133,
                .fans_per_home = 20,
                .regions = 60,
                .standbys = true}};
  Timeline& timeline_ = story_.world().timeline();

 private:
  Job& start(Process& process, std::vector<uint64_t> orders, size_t callers, bool inserts = false) {
    Job& job = jobs_.emplace_back(Job{.orders = std::move(orders), .callers = callers});
    for (size_t i = 0; i < callers; ++i) process.spawn(work(process.client(), job, inserts));
    return job;
  }
  Task<> work(AsyncClient& client, Job& job, bool inserts) {
    while (job.next < job.orders.size()) {
      const uint64_t order = job.orders[job.next++];
      const Key key{100'000, 1'799'000'000'000'000'000 + 1000 * order, order};
      std::string_view end;
      if (inserts) {
        const Result<Handle> handle = co_await client.insert(story_.list(), key, 0);
        if (handle) slots_[order] = slot_of(*handle);
        end = answer(handle);
      } else {
        end = answer(co_await client.cancel(story_.list(), key));
      }
      if (end == "ok") ++job.done;
      if (end != "ok" && end != "absent") ++job.errors[end];
    }
    --job.callers;
  }
  Task<> walk(AsyncClient& client) {
    std::vector<Entry> entries;
    Result<std::optional<Key>> from = Key::min();
    while (from && *from) from = co_await client.scan(story_.list(), **from, SIZE_MAX, entries);
  }

  Process* janitor_ = nullptr;
  size_t orders_ = 0;
  std::map<uint64_t, Pointer> slots_;  // By order.
  Random dice_{static_cast<uint64_t>(GTEST_FLAG_GET(random_seed))};
  std::deque<Job> jobs_;
};

TEST_F(PriceLevel, IsCancelledNewestFirstWithThousandsOfCallsOpen) {
  fill(60'000, 4);
  expect_all_cancelled(newest_first(), 4000);
}

TEST_F(PriceLevel, IsCancelledAtRandomAfterAGatewayHasDiedHalfway) {
  fill(30'000);
  kill_a_gateway_halfway();
  expect_all_cancelled(shuffled(), 512);
}

// The sweep has visited some homes already, so its first pass finds only a part of the run.
TEST_F(PriceLevel, SlotsComeBackSoonAfterAGatewayHasDiedHalfway) {
  fill(30'000);
  start_janitor();
  timeline_.run_for(100 * kMillisecond);
  kill_a_gateway_halfway(1000);
  EXPECT_GT(marked_slots(), 1000U);
  timeline_.run_for(5 * kSecond);
  EXPECT_EQ(marked_slots(), 0U);
}

TEST_F(PriceLevel, IsCancelledNewestFirstThoughManyHintsAreMissing) {
  fill(8000, 100);
  expect_all_cancelled(newest_first(), 4000);
}

TEST_F(PriceLevel, IsCancelledAtRandomThoughManyHintsAreMissing) {
  fill(20'000, 50);
  kill_a_gateway_halfway();
  expect_all_cancelled(shuffled(), 512);
}

TEST_F(PriceLevel, IsEnteredInARush) { expect_all_entered(4000, 1024, 4 * kMillisecond); }

TEST_F(PriceLevel, IsEnteredAllAtOnceInTheOrderOfTime) { expect_opening(10'000, 1); }

TEST_F(PriceLevel, IsEnteredAllAtOnceBySeveralGateways) { expect_opening(10'000, 4); }

// The hints that it has queued are lost with it.
TEST_F(PriceLevel, TakesTheNextOrderAfterAGatewayHasDiedInARush) {
  expect_next_order_after_a_death(10'000);
}

}  // namespace
}  // namespace farlist::sim
