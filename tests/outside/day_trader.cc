#include "day_trader.h"

#include <algorithm>
#include <iostream>
#include <numeric>
#include <random>
#include <thread>

#include "clerk.h"

namespace outside {
namespace {

constexpr uint64_t kDayNs = 1'000'000'000;
constexpr uint64_t kHourNs = kDayNs / 24;
constexpr uint64_t kDaysPerName = 4;  // A drop that stays in doubt clouds all lives of its name.
constexpr uint16_t kDayKeys = kKeysOfList[kDayBook];

class DayTrader {
 public:
  DayTrader(farlist_client* client, const DayTrading& how, const std::atomic<bool>& stopping)
      : clerk_(client, how.record),
        random_(how.seed),
        largest_rush_(std::clamp<uint64_t>(how.calls_per_s, 1, kDayKeys)),
        stopping_(stopping) {}

  void trade_for_a_day() {
    const uint64_t day = now_ns() / kDayNs + 1;
    if (!await_hour(day, 0, 0)) return;
    const auto name = static_cast<uint16_t>(day / kDaysPerName);
    std::optional<DayBook> book = clerk_.look_up(Verb::kCreate, name);
    if (!book) book = clerk_.look_up(Verb::kOpen, name);
    for (uint64_t hour = 0; book && hour < 18 && await_hour(day, hour, 3); hour += 9) {
      rush(*book);
      if (yesterday_) knock(*yesterday_);
      look(*book);
      if (!await_hour(day, hour + 4, 4)) break;
      if (below(3) == 0) {
        settle(*book, {.customer = below(kAccounts.size() + 1), .verb = Verb::kClear});
      }
      look(*book);
    }
    await_hour(day, 17, 4);
    drop(name);
    clerk_.call({.name = name}, {.verb = below(4) == 0 ? Verb::kNames : Verb::kOpen});
    if (book) knock(*book);
    if (book) yesterday_ = book;
  }

 private:
  uint16_t below(uint64_t bound) { return random_() % bound; }
  uint64_t new_value() { return random_() >> 24 | 1; }  // No sum of these overflows.

  // Until some time within `spread` hours of `hour`. Gives whether to go on trading.
  bool await_hour(uint64_t day, uint64_t hour, uint64_t spread) {
    const uint64_t due_ns = day * kDayNs + hour * kHourNs + random_() % (spread * kHourNs + 1);
    while (!stopping_ && now_ns() < due_ns) clerk_.idle_until(std::min(due_ns, now_ns() + kHourNs));
    return !stopping_;
  }

  // Inserts a run of keys all at once: rising, falling or shuffled. Some have further calls right
  // behind them.
  void rush(DayBook book) {
    std::vector<uint16_t> keys(1 + (below(largest_rush_) >> below(4)));
    std::iota(keys.begin(), keys.end(), below(2) * below(kDayKeys - keys.size() + 1));
    const uint16_t order = below(4);
    if (order == 0) std::ranges::reverse(keys);
    if (order == 1) std::ranges::shuffle(keys, random_);
    std::vector<Call> calls;
    for (const uint16_t key : keys) {
      const uint64_t value = new_value();
      calls.push_back({.value = value, .key = key, .verb = Verb::kInsert});
      for (int more = 0; more < 2 && below(6) == 0; ++more) calls.push_back(sequel(key, value));
    }
    clerk_.call_all(book, calls);
  }

  Call sequel(uint16_t key, uint64_t inserted) {
    const std::array sequels = {
        Call{.key = key, .verb = Verb::kCancel}, Call{.key = key, .verb = Verb::kFind},
        Call{.expected = below(2) * inserted, .key = key, .verb = Verb::kRemove},
        Call{.value = new_value(), .expected = inserted, .key = key, .verb = Verb::kReplace},
        Call{.value = new_value(), .key = key, .verb = Verb::kInsert}};
    return sequels[below(sequels.size())];
  }

  void look(DayBook book) {
    const auto levels = static_cast<uint16_t>(1 + below(80));
    clerk_.call_all(
        book,
        {{.verb = Verb::kWalk}, {.verb = Verb::kCount}, {.end_key = levels, .verb = Verb::kDepth}});
    clerk_.locate(book, below(kDayKeys));
    clerk_.call(book, {.customer = below(kAccounts.size() + 1),
                       .end_key = static_cast<uint16_t>(2 * below(2)),
                       .verb = Verb::kTake});
  }

  // Calls a book that has been dropped, whose name and memory may be another's by now.
  void knock(DayBook book) {
    clerk_.call_all(book, {sequel(below(kDayKeys), new_value()),
                           {.value = new_value(), .key = below(kDayKeys), .verb = Verb::kInsert},
                           {.key = below(kDayKeys), .verb = Verb::kWalk},
                           {.verb = Verb::kClear}});
  }

  void settle(DayBook book, const Call& request) {
    Doubts doubts;
    while (doubts.remain_after(clerk_.call(book, request)) && !stopping_) {
      clerk_.idle_until(now_ns() + kHourNs);
    }
  }

  // It insists, or each outage would leave a book behind.
  void drop(uint16_t name) {
    while (true) {
      const Answer answer = clerk_.call({.name = name}, {.verb = Verb::kDrop}).answer;
      if (stopping_ || (answer != Answer::kUnknown && answer != Answer::kUnavailable)) return;
      clerk_.idle_until(now_ns() + kHourNs);
    }
  }

  Clerk clerk_;
  std::mt19937_64 random_;
  uint64_t largest_rush_;
  const std::atomic<bool>& stopping_;
  std::optional<DayBook> yesterday_;
};

}  // namespace

void trade_by_the_day(const DayTrading& how, const std::atomic<bool>& stopping) {
  const farlist_options options{.deadline_ms = how.deadline_ms};
  std::array<char, 512> error{};
  while (!stopping) {
    if (farlist_client* client =
            farlist_connect(how.cluster, &options, error.data(), error.size())) {
      DayTrader trader(client, how, stopping);
      while (!stopping) trader.trade_for_a_day();
      farlist_close(client);
    } else {
      std::cerr << error.data() << '\n';
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
    }
  }
}

}  // namespace outside
