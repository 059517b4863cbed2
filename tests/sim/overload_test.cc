// A floor that is offered twice what it can do. Its gateways make each call when it is
// due, and its checkers know nothing of each other. All is judged in simulated time, and
// journal/admission.md discusses the figures that these tests print.
#include "sim/story.h"

namespace farlist::sim {
namespace {

constexpr Nanos kOneWay = kMillisecond;
// Five nodes then serve about 45,000 updates a second.
constexpr Nanos kTimeOfAByte = 40;
constexpr size_t kLists = 2000;
constexpr size_t kCheckers = 8;
constexpr Nanos kTimeOfAnEntry = 200 * kMicrosecond;  // At which the checkers together walk.
constexpr Nanos kMeanRest = 20 * kMillisecond;        // Of an order, before it is cancelled.

struct Case {
  std::string name;
  size_t gateways;
  // That the gateways' processors can take, all together. An update has about five. Zero: any.
  Nanos steps_per_s;
  double least_share;               // Of the best rate, that is delivered under overload.
  uint32_t slots_per_home = 12000;  // There are 14 homes, and 14,000 slots stay in use.
  uint32_t pages_per_home = 400;
};

// What the floor did during some time.
struct Figures {
  double updates_per_s = 0;
  double entries_per_s = 0;
};

class Overload : public testing::TestWithParam<Case> {
 protected:
  struct Wait {
    Nanos due;
    Nanos length;  // A failure counts as the whole deadline.
  };

  Overload() {
    story_.new_client({.latency = kOneWay}).process().engine().become_janitor();
    Caller& founder = story_.new_client({.latency = kOneWay});
    for (size_t i = 0; i < kLists; ++i) {
      lists_.push_back(*story_.run(founder, founder.create(fmt::format("book{}", i))));
    }
    const size_t gateways = GetParam().gateways;
    const Nanos steps_per_s = GetParam().steps_per_s;
    const Nanos step = steps_per_s == 0 ? 0 : kSecond * static_cast<Nanos>(gateways) / steps_per_s;
    for (size_t i = 0; i < gateways; ++i) gateways_.push_back(&new_process(step));
    for (size_t i = 0; i < 5 * kLists; ++i) {
      const Key key = draw_key();
      story_.run(founder, founder.process().client().insert(draw_list(), key, 0));
    }
    story_.world().network().time_of_a_byte = kTimeOfAByte;
    for (size_t i = 0; i < kCheckers; ++i) {
      Process& checker = new_process(0);
      checker.spawn(keep_walking(checker.client()));
    }
  }
  ~Overload() override {
    stop();
    walking_ = false;
    story_.world().network().time_of_a_byte = 0;
    timeline_.run_for(kSecond);
  }

  // The gateways keep so many orders open, all together.
  double rate_flat_out(size_t orders) {
    ++phase_;
    for (size_t i = 0; i < orders; ++i) {
      Process& gateway = *gateways_[i % gateways_.size()];
      gateway.spawn(trade_flat_out(gateway.client()));
    }
    timeline_.run_for(kSecond / 2);
    const double rate = measure(kSecond).updates_per_s;
    stop();
    return rate;
  }

  void offer(double updates_per_s) {
    ++phase_;
    const auto gap = static_cast<Nanos>(2.0 * kSecond * gateways_.size() / updates_per_s);
    for (Process* gateway : gateways_) gateway->spawn(trade_at_rate(gateway->client(), gap));
  }

  void stop() {
    ++phase_;
    story_.run_until([&] { return open_ == 0; });
  }

  Figures measure(Nanos duration) {
    updates_ = entries_ = 0;
    timeline_.run_for(duration);
    const double seconds = static_cast<double>(duration) / kSecond;
    return {updates_ / seconds, entries_ / seconds};
  }

  // Of the updates that fell due in the second from then on.
  Nanos p99(Nanos from) const {
    std::vector<Nanos> lengths;
    for (const auto& [due, length] : waits_) {
      if (due >= from && due < from + kSecond) lengths.push_back(length);
    }
    std::ranges::sort(lengths);
    return lengths.at(lengths.size() * 99 / 100);
  }

  Story story_{{},
               {.machines = 5,
                .slots_per_home = GetParam().slots_per_home,
                .pages_per_home = GetParam().pages_per_home,
                .fans_per_home = 200,
                .regions = 30,
                .standbys = true}};
  Timeline& timeline_ = story_.world().timeline();
  std::vector<Process*> processes_;
  size_t failed_cancels_ = 0;
  size_t failed_walks_ = 0;
  size_t unknown_ = 0;

 private:
  Process& new_process(Nanos time_of_a_step) {
    Caller& caller = story_.new_client({.latency = kOneWay, .time_of_a_step = time_of_a_step});
    return *processes_.emplace_back(&caller.process());
  }
  List draw_list() {
    return lists_[2 * dice_.spread(1, kLists / 2) - 1 - dice_.below(2)];
  }  // The first are the busiest.
  Key draw_key() {
    const auto price = static_cast<int64_t>(dice_.one_in(3) ? 0 : dice_.spread(1, 200));
    return {price, static_cast<uint64_t>(timeline_.now()), ++orders_};
  }
  std::chrono::nanoseconds around(Nanos mean) {
    return std::chrono::nanoseconds(dice_.between(0, 2 * mean));
  }

  Task<> trade_flat_out(AsyncClient& client) {
    for (const int phase = phase_; phase == phase_;) co_await trade(client);
  }
  Task<> trade_at_rate(AsyncClient& client, Nanos gap) {
    const int phase = phase_;
    for (Nanos due = timeline_.now() + dice_.between(0, gap); phase == phase_;) {
      co_await client.sleep(std::chrono::nanoseconds(due - timeline_.now()));
      for (; due <= timeline_.now(); due += around(gap).count()) {
        client.spawn(trade(client));
      }
    }
  }
  Task<> trade(AsyncClient& client) {
    ++open_;
    const std::optional<Handle> order = co_await insert(client);
    if (order) client.spawn(cancel_later(client, *order));
    --open_;
  }
  Task<std::optional<Handle>> insert(AsyncClient& client) {
    const Nanos due = timeline_.now();
    const Result<Handle> order = co_await client.insert(draw_list(), draw_key(), 0);
    count(due, order.has_value());
    if (order) co_return *order;
    unknown_ += static_cast<size_t>(order.error() != Error::kUnavailable);
    co_return std::nullopt;
  }
  Task<> cancel_later(AsyncClient& client, Handle order) {
    ++open_;
    co_await client.sleep(around(kMeanRest));
    const Nanos due = timeline_.now();
    const Result<void> cancelled = co_await client.cancel(order);
    count(due, cancelled.has_value());
    failed_cancels_ += static_cast<size_t>(!cancelled);
    --open_;
  }
  void count(Nanos due, bool succeeded) {
    updates_ += static_cast<size_t>(succeeded);
    waits_.push_back({due, succeeded ? timeline_.now() - due : Temperament().deadline});
  }

  Task<> keep_walking(AsyncClient& client) {
    std::vector<Entry> entries;
    while (walking_) {
      const Nanos began = timeline_.now();
      const List list = draw_list();
      entries.clear();
      for (std::optional<Key> from = Key::min(); from;) {
        const auto next = co_await client.scan(list, *from, SIZE_MAX, entries);
        failed_walks_ += static_cast<size_t>(!next);
        from = next.value_or(std::nullopt);
      }
      entries_ += entries.size();
      const Nanos due = began + static_cast<Nanos>(entries.size() * kCheckers) * kTimeOfAnEntry;
      co_await client.sleep(std::chrono::nanoseconds(due - timeline_.now()));
    }
  }

  Dice& dice_ = timeline_.dice();
  std::vector<List> lists_;
  std::vector<Process*> gateways_;
  std::vector<Wait> waits_;
  int phase_ = 0;
  bool walking_ = true;
  size_t open_ = 0;
  uint64_t orders_ = 0;
  size_t updates_ = 0;
  size_t entries_ = 0;
};

TEST_P(Overload, FloorKeepsItsRateAndRecovers) {
  double best = 0;
  for (const size_t orders : {256, 512, 1024}) best = std::max(best, rate_flat_out(orders));

  offer(best / 2);
  timeline_.run_for(kSecond / 2);
  const Nanos calm_from = timeline_.now();
  const Figures calm = measure(kSecond);

  offer(2 * best);
  const Figures at_first = measure(2 * kSecond);
  const Figures overloaded = measure(3 * kSecond);

  offer(best / 2);
  const Nanos ended = timeline_.now();
  timeline_.run_for(3 * kSecond);
  stop();

  uint64_t suspicions = 0;
  for (const Process* process : processes_) suspicions += process->stats().suspicions;
  fmt::print(
      "{}: best {:.0f}/s, overloaded {:.0f}/s ({:.0f} at first); entries/s {:.0f} calm, {:.0f} "
      "overloaded; "
      "p99 {} us before, {} a second after, {} two seconds after\n",
      GetParam().name, best, overloaded.updates_per_s, at_first.updates_per_s, calm.entries_per_s,
      overloaded.entries_per_s, p99(calm_from) / kMicrosecond, p99(ended + kSecond) / kMicrosecond,
      p99(ended + 2 * kSecond) / kMicrosecond);
  EXPECT_GE(overloaded.updates_per_s, GetParam().least_share * best);
  EXPECT_GE(overloaded.entries_per_s, calm.entries_per_s / 4);
  EXPECT_LE(p99(ended + 2 * kSecond), p99(calm_from) * 3 / 2);  // A p99 varies by a third.
  EXPECT_EQ(failed_cancels_, 0);
  EXPECT_EQ(failed_walks_, 0);
  EXPECT_LE(unknown_, 10);  // An insert that begins late may still be racing at its deadline.
  EXPECT_EQ(suspicions, 0);
}

// On one machine the gateways' processors are the limit. Where the nodes are, the queues there
// lengthen the races on the busiest lists, and hundreds of clients cannot keep them as short.
// With hardly any memory, the reuse of slots is the limit. With little, it is the overload that
// makes slots run short.
INSTANTIATE_TEST_SUITE_P(
    Harlow, Overload,
    testing::Values(Case{"SixteenBusyGateways", 16, 150'000, 0.85},
                    Case{"FourHundredBusyGateways", 400, 150'000, 0.85},
                    Case{"SixteenGatewaysAndBusyNodes", 16, 0, 0.85},
                    Case{"FourHundredGatewaysAndBusyNodes", 400, 0, 0.65},
                    Case{"FourHundredGatewaysAndHardlyAnyMemory", 400, 0, 0.85, 1500, 128},
                    Case{"FourHundredGatewaysAndLittleMemory", 400, 0, 0.65, 4000, 128}),
    [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace farlist::sim
