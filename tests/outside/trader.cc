// A client that fights other traders over a fixed set of keys, and records every call and answer.
//
//   outside_trader CLUSTER RECORD SEED CALLS_PER_S [DEADLINE_MS]
//
// It trades until SIGTERM, beside a day trader. With a rate of 0 it reads every list once instead.
#include <algorithm>
#include <chrono>
#include <cmath>
#include <csignal>
#include <iostream>
#include <queue>
#include <random>
#include <thread>
#include <vector>

#include "day_trader.h"
#include "farlist/farlist.h"
#include "registrar.h"
#include "scribe.h"

namespace outside {
namespace {

using farlist::Error;
using farlist::Key;
using farlist::Result;
using farlist::Task;
using namespace std::chrono_literals;

constexpr int kUpdaters = 16;
constexpr int kWalkers = 2;
constexpr int kWalkedKeysPerCall = 4;  // The walkers' pace, against the updaters'.
constexpr int kCallsPerTake = 32;
constexpr int kErrorsOfACursor = 2;  // So that it also goes on after one.
constexpr int kCallsPerDayCall = 8;
constexpr uint32_t kHotKeys = 8;
constexpr uint64_t kHotStepNs = 2'000'000;
constexpr uint64_t kTideNs = 4'000'000'000;
constexpr uint64_t kBurstNs = 50'000'000;
constexpr double kSoonestRegretNs = 1e4;
constexpr double kLatestRegretNs = 2e9;

std::atomic<bool> stopping = false;

// Neighbours tie on price and on time. The low bits are noise, so that no mixture of two keys is a
// third.
std::vector<Key> make_keys(uint16_t list) {
  std::mt19937_64 noise(list);
  const int64_t count = kKeysOfList[list];
  std::vector<Key> keys;
  uint64_t time = 0;
  for (int64_t i = 0; i < count; ++i) {
    if (i % 4 == 0) time = static_cast<uint64_t>(i / 4 % 4) << 62 | noise() >> 2;
    const uint64_t id = static_cast<uint64_t>(i % 4) << 62 | noise() >> 2;
    keys.push_back({(i / 16 - count / 32) * 1'000'000'007, time, id});
  }
  keys.front() = Key::min();
  keys.back() = Key::max();
  return keys;
}

// This trader's latest insert of a key. It is kept long after it has gone stale.
struct Receipt {
  farlist::Handle handle;
  uint64_t at_ns = 0;
};

struct Book {
  uint16_t position_of(Key key) const { return std::ranges::lower_bound(keys, key) - keys.begin(); }
  uint32_t recognize(Key key, uint32_t account) const {
    const uint32_t position = position_of(key);  // In range: the last key is Key::max().
    return keys[position] == key && account == account_of(position) ? position : kGarbageKey;
  }

  uint16_t number = 0;
  farlist::List list;
  std::vector<Key> keys;
  std::vector<std::optional<Receipt>> receipts;
  std::vector<bool> busy;  // One update a key from each trader keeps the judge's search small.
};

// A cancel of the trader's own young entry, which a client may send without looking first.
struct Regret {
  bool operator<(const Regret& other) const { return due_ns > other.due_ns; }

  uint64_t due_ns = 0;
  Book* book = nullptr;
  uint16_t key = 0;
};

class Trader {
 public:
  Trader(farlist::AsyncClient client, Record record, uint64_t seed)
      : client_(std::move(client)), scribe_(record), random_(seed) {}

  void open_books() {
    for (uint16_t number = 0; number < kBooks; ++number) client_.run(open_book(number));
  }

  void read_everything() {
    for (Book& book : books_) {
      std::optional<Key> from = Key::min();
      while (from && !stopping) from = client_.run(walk_batch(book, *from, book.keys.size()));
    }
    client_.run(registrar_.names());
  }

  void trade(uint64_t calls_per_s) {
    if (books_.empty()) return;
    call_gap_ns_ = 1'000'000'000 / calls_per_s;
    for (int i = 0; i < kUpdaters; ++i) client_.spawn(keep_updating());
    for (int i = 0; i < kWalkers; ++i) client_.spawn(keep_walking());
    client_.spawn(keep_taking());
    client_.spawn(keep_registering(&Registrar::create_at_next_tick));
    client_.spawn(keep_registering(&Registrar::look_at_next_tick));
    while (running_ > 0) {
      if (!client_.poll()) client_.wait(1ms);
    }
  }

 private:
  enum class Pace : bool { kPaced, kAtOnce };

  uint64_t below(uint64_t bound) { return random_() % bound; }

  Task<> open_book(uint16_t number) {
    const std::string name = "outside." + std::to_string(number);
    Book book{.number = number, .keys = make_keys(number)};
    for (bool open = false; !open;) {
      Call& call = scribe_.begin({.list = number, .verb = Verb::kOpen});
      const Result<farlist::List> list = co_await client_.open(name);
      Scribe::end(call, answer_of(list));
      if (stopping || (!list && call.answer != Answer::kUnavailable)) co_return;
      open = list.has_value();
      if (open) book.list = *list;
    }
    book.receipts.resize(book.keys.size());
    book.busy.resize(book.keys.size());
    books_.push_back(std::move(book));
  }

  Task<> keep_registering(Task<> (Registrar::*job)()) {
    ++running_;
    while (!stopping) co_await (registrar_.*job)();
    --running_;
  }

  Task<> pace(uint64_t& due_ns, uint64_t cost_ns) {
    const uint64_t now = now_ns();
    due_ns = std::max(due_ns, now - kBurstNs) + cost_ns;
    if (due_ns > now) co_await client_.sleep(std::chrono::nanoseconds(due_ns - now));
  }

  // Most calls meet in a narrow window, which all traders move along the list together.
  uint16_t pick_key(const Book& book) {
    const uint64_t hot = now_ns() / kHotStepNs + below(kHotKeys);
    return (below(3) == 0 ? random_() : hot) % book.keys.size();
  }

  // Lists fill and empty by turns, so that their index splits and merges.
  Verb pick_verb() {
    if (below(4) == 0) return Verb::kFind;
    const uint64_t inserts_in_ten = std::array{9, 5, 1, 5}[now_ns() / kTideNs % 4];
    if (below(10) < inserts_in_ten) return Verb::kInsert;
    return below(4) == 0 ? Verb::kRemove : Verb::kCancel;
  }

  std::pair<Book&, Call> pick_request() {
    if (!regrets_.empty() && regrets_.top().due_ns <= now_ns()) {
      const Regret regret = regrets_.top();
      regrets_.pop();
      return {*regret.book,
              {.key = regret.key, .list = regret.book->number, .verb = Verb::kCancel}};
    }
    Book& book = books_[below(books_.size())];
    return {
        book,
        {.value = random_() | 1, .key = pick_key(book), .list = book.number, .verb = pick_verb()}};
  }

  // Every order of magnitude is as likely, so that some come before any rival, and some after the
  // entry's memory has been reused.
  void plan_regret(Book& book, uint16_t key) {
    std::uniform_real_distribution exponent(std::log(kSoonestRegretNs), std::log(kLatestRegretNs));
    regrets_.push({now_ns() + static_cast<uint64_t>(std::exp(exponent(random_))), &book, key});
  }

  Task<> keep_updating() {
    ++running_;
    while (!stopping) {
      co_await pace(updates_due_ns_, call_gap_ns_);
      std::pair<Book&, Call> picked = pick_request();
      Book& book = picked.first;
      Call& request = picked.second;
      if (book.busy[request.key]) continue;
      book.busy[request.key] = true;
      const Call* call = co_await send_until_settled(book, request);
      if (call->verb == Verb::kFind && call->answer == Answer::kOk) {
        request.verb = below(4) == 0 ? Verb::kRemove : Verb::kReplace;
        request.expected = call->value;
        co_await send_until_settled(book, request);
      }
      book.busy[request.key] = false;
      if (!is_definite(call->answer)) co_await client_.sleep(1ms);
    }
    --running_;
  }

  Task<const Call*> send_until_settled(Book& book, Call request) {
    Doubts doubts;
    while (true) {
      Call& call = scribe_.begin(request);
      const Answer answer = co_await send(book, call);
      Scribe::end(call, answer);
      if (answer == Answer::kOk && call.verb != Verb::kFind)
        ++scribe_.progress().updates[call.list];
      if (answer == Answer::kOk && (call.verb == Verb::kInsert || call.verb == Verb::kReplace)) {
        ++running_;
        client_.spawn(spot_check(book, call.key));
      }
      if (!doubts.remain_after(call) || stopping) co_return &call;
      co_await client_.sleep(1ms);
    }
  }

  Task<Answer> send(Book& book, Call& call) {
    switch (call.verb) {
      case Verb::kInsert:
        return insert(book, call);
      case Verb::kCancel:
        return cancel(book, call);
      case Verb::kReplace:
        return replace(book, call);
      case Verb::kRemove:
        return remove(book, call);
      default:
        return find(book, call);
    }
  }

  // Half of the updates are settled by `resolve`, and the others by being repeated.
  farlist::Doubt* perhaps(farlist::Doubt& doubt) { return below(2) == 0 ? &doubt : nullptr; }

  // Gives the answer to record. If the update was done after all, `result` becomes what it got.
  template <typename T>
  Task<Answer> conclude(Result<T>& result, farlist::Doubt doubt) {
    while (doubt.id != 0 && !stopping) {
      const Result<farlist::Resolution> resolved = co_await client_.resolve(doubt);
      if (!resolved && resolved.error() == Error::kUnavailable) continue;
      if (!resolved && resolved.error() != Error::kLost) co_return Answer::kRefused;
      if (!resolved || resolved->verdict == farlist::Resolution::kForgotten) break;
      if (resolved->verdict == farlist::Resolution::kNotDone) co_return Answer::kNotDone;
      if constexpr (!std::is_void_v<T>) result = std::get<T>(resolved->answer);
      co_return Answer::kOk;
    }
    co_return answer_of(result);
  }

  Task<Answer> insert(Book& book, Call& call) {
    farlist::Doubt doubt;
    const farlist::Entry entry{book.keys[call.key], call.value, account_of(call.key)};
    auto task = entry.account == 0
                    ? client_.insert(book.list, entry.key, entry.value, nullptr, perhaps(doubt))
                    : client_.insert_entry(book.list, entry, nullptr, perhaps(doubt));
    auto handle = co_await task;
    const Answer answer = co_await conclude(handle, doubt);
    if (handle) {
      call.expected = handle->slot;
      book.receipts[call.key] = Receipt{*handle, now_ns()};
      ++scribe_.progress().inserts;
      if (below(2) == 0) plan_regret(book, call.key);
    }
    co_return answer;
  }

  Task<Answer> cancel(const Book& book, Call& call) {
    const std::optional<Receipt>& receipt = book.receipts[call.key];
    const bool by_handle = receipt && below(2) == 0;
    if (receipt) call.expected = call.began_ns - receipt->at_ns;
    call.end_key = by_handle ? 1 : 0;
    farlist::Doubt doubt;
    auto task = by_handle ? client_.cancel(receipt->handle, nullptr, perhaps(doubt))
                          : client_.cancel(book.list, book.keys[call.key], nullptr, perhaps(doubt));
    Result<void> result = co_await task;
    co_return co_await conclude(result, doubt);
  }

  Task<Answer> remove(const Book& book, Call& call) {
    const auto expected = call.expected != kNoValue ? std::optional(call.expected) : std::nullopt;
    farlist::Doubt doubt;
    auto removed =
        co_await client_.remove(book.list, book.keys[call.key], expected, nullptr, perhaps(doubt));
    const Answer answer = co_await conclude(removed, doubt);
    if (!removed) co_return answer;
    call.value = removed->value;
    co_return removed->done ? Answer::kOk : Answer::kDiffers;
  }

  Task<> keep_taking() {
    ++running_;
    for (uint64_t due_ns = 0; !stopping;) {
      co_await pace(due_ns, kCallsPerTake * call_gap_ns_);
      const Book& book = books_[below(books_.size())];
      // An even quantity leaves an odd value, and so never kNoValue.
      const auto part = static_cast<uint16_t>(2 * below(2));
      const auto customer = static_cast<uint16_t>(below(2) * (1 + below(kAccounts.size())));
      const auto account = customer != 0 ? std::optional(kAccounts[customer - 1]) : std::nullopt;
      Call& call = scribe_.begin(
          {.customer = customer, .end_key = part, .list = book.number, .verb = Verb::kTake});
      const int64_t limit = book.keys[kKeysTakenFrom - 1].price;
      const uint64_t quantity = part != 0 ? part : UINT64_MAX;
      farlist::Doubt doubt;
      auto taken = co_await client_.take(book.list, limit, quantity, account, nullptr, &doubt);
      const Answer answer = co_await conclude(taken, doubt);
      if (taken) {
        call.key = book.recognize(taken->key, taken->account);
        call.expected = taken->quantity + taken->left;
        call.value = taken->left;
      }
      Scribe::end(call, taken && taken->self ? Answer::kSelf : answer);
      if (!is_definite(answer)) co_await client_.sleep(1ms);
    }
    --running_;
  }

  Task<Answer> replace(const Book& book, Call& call) {
    farlist::Doubt doubt;
    auto replaced = co_await client_.replace(book.list, book.keys[call.key], call.expected,
                                             call.value, nullptr, perhaps(doubt));
    const Answer answer = co_await conclude(replaced, doubt);
    if (!replaced) co_return answer;
    call.value = replaced->value;
    co_return replaced->done ? Answer::kOk : Answer::kDiffers;
  }

  Task<Answer> find(const Book& book, Call& call) {
    const Result<uint64_t> value = co_await client_.find(book.list, book.keys[call.key]);
    call.value = value.value_or(kNoValue);
    co_return answer_of(value);
  }

  // Whole walks, peeks at the first entry, and short walks through the window of the updates.
  Task<> keep_walking() {
    ++running_;
    while (!stopping) {
      Book& book = books_[below(books_.size())];
      const uint64_t kind = below(64);
      if (kind == 0 && below(2) == 0) {
        co_await walk_by_cursor(book);
      } else if (kind == 0) {
        std::optional<Key> from = Key::min();
        while (from && !stopping) from = co_await walk_batch(book, *from, 1 + below(2000));
      } else if (kind < 8) {
        co_await peek(book);
      } else if (kind < 12) {
        co_await range(book);
      } else {
        const size_t from = std::max<int>(0, pick_key(book) - kHotKeys);
        co_await walk_batch(book, book.keys[from], 1 + below(4 * kHotKeys));
      }
    }
    --running_;
  }

  // Walks to an entry that this trader has just made. One that is hinted and not linked answers
  // every other call correctly, and is usually cancelled before the walkers come its way. Nothing
  // waits for this walk, so a regret comes no later for it.
  Task<> spot_check(const Book& book, uint16_t key) {
    co_await walk_batch(book, book.keys[key], 1, Pace::kAtOnce);
    --running_;
  }

  // Returns where to go on, which is nowhere after `lost`.
  Task<std::optional<Key>> walk_batch(const Book& book, Key from, size_t limit,
                                      Pace how = Pace::kPaced) {
    std::vector<farlist::Entry> entries;
    Call& call =
        scribe_.begin({.key = book.position_of(from), .list = book.number, .verb = Verb::kWalk});
    const auto next = co_await client_.scan(book.list, from, limit, entries);
    std::optional<Key> rest = from;
    if (!entries.empty()) rest = entries.back().key.successor();
    if (next) rest = *next;
    end_walk(book, call, entries, rest, answer_of(next));
    if (how == Pace::kAtOnce) co_return rest;
    co_await rest_after(call);
    if (call.answer == Answer::kLost) rest.reset();
    co_return rest;
  }

  // It is one call to the judge, since a batch may show what an earlier one has read ahead.
  Task<> walk_by_cursor(const Book& book) {
    std::vector<farlist::Entry> entries;
    Call& call = scribe_.begin({.list = book.number, .verb = Verb::kWalk});
    farlist::Cursor cursor{book.list};
    Result<void> batch;
    for (int errors = 0; cursor.from && errors < kErrorsOfACursor; errors += batch ? 0 : 1) {
      const size_t limit = below(4) == 0 ? SIZE_MAX : 1 + below(book.keys.size() / 4);
      batch = co_await client_.advance(cursor, limit, entries);
    }
    end_walk(book, call, entries, cursor.from, answer_of(batch));
    co_await rest_after(call);
  }

  Task<> range(const Book& book) {
    const size_t key = pick_key(book);
    const int64_t low = book.keys[key].price;
    const int64_t high = book.keys[std::min(key + below(4 * kHotKeys), book.keys.size() - 1)].price;
    std::optional<Key> rest = Key{low, 0, 0};
    std::vector<farlist::Entry> entries;
    Call& call =
        scribe_.begin({.key = book.position_of(*rest), .list = book.number, .verb = Verb::kWalk});
    const Result<void> done = co_await client_.range(book.list, low, high, entries);
    if (!entries.empty()) rest = entries.back().key.successor();
    if (done) rest = Key{high, UINT64_MAX, UINT64_MAX}.successor();
    end_walk(book, call, entries, rest, answer_of(done));
    co_await rest_after(call);
  }

  Task<> rest_after(const Call& walk) {
    count_walk(walk);
    const uint64_t keys = 1 + std::max(0, walk.end_key - walk.key);
    co_await pace(walks_due_ns_, keys * call_gap_ns_ / kWalkedKeysPerCall);
    if (walk.answer != Answer::kOk) co_await client_.sleep(1ms);
  }

  Task<> peek(const Book& book) {
    Call& call = scribe_.begin({.list = book.number, .verb = Verb::kWalk});
    const Result<farlist::Entry> first = co_await client_.first(book.list);
    if (first) {
      end_walk(book, call, {*first}, first->key.successor(), Answer::kOk);
    } else if (first.error() == Error::kAbsent) {
      end_walk(book, call, {}, std::nullopt, Answer::kOk);
    } else {
      end_walk(book, call, {}, Key::min(), answer_of(first));
    }
    count_walk(call);
  }

  // Spot checks do not count, so that they cannot hide a walker that is held up.
  void count_walk(const Call& call) {
    if (call.answer == Answer::kOk) ++scribe_.progress().walks[call.list];
  }

  void end_walk(const Book& book, Call& call, const std::vector<farlist::Entry>& entries,
                std::optional<Key> rest, Answer answer) {
    std::vector<Sighting> seen;
    for (const farlist::Entry& entry : entries) {
      seen.push_back({book.recognize(entry.key, entry.account), entry.value});
    }
    scribe_.end_walk(call, seen, rest ? book.position_of(*rest) : book.keys.size(), answer);
  }

  farlist::AsyncClient client_;
  Scribe scribe_;
  Registrar registrar_{client_, scribe_};
  std::mt19937_64 random_;
  std::vector<Book> books_;
  std::priority_queue<Regret> regrets_;
  uint64_t call_gap_ns_ = 0;
  uint64_t updates_due_ns_ = 0;
  uint64_t walks_due_ns_ = 0;
  int running_ = 0;
};

}  // namespace
}  // namespace outside

int main(int argc, char** argv) {
  using namespace outside;
  if (argc != 5 && argc != 6) {
    std::cerr << "usage: outside_trader CLUSTER RECORD SEED CALLS_PER_S [DEADLINE_MS]\n";
    return 2;
  }
  std::signal(SIGTERM, [](int) { stopping = true; });
  const Record record(argv[2], /*create=*/true);
  farlist::Options options;
  if (argc == 6) options.deadline = std::chrono::milliseconds(std::stoi(argv[5]));
  auto client = farlist::AsyncClient::connect(argv[1], options);
  for (; !client; client = farlist::AsyncClient::connect(argv[1], options)) {
    std::cerr << client.error() << '\n';
    if (stopping) return 0;
    std::this_thread::sleep_for(100ms);
  }
  Trader trader(std::move(*client), record, std::stoull(argv[3]));
  trader.open_books();
  const uint64_t calls_per_s = std::stoull(argv[4]);
  if (calls_per_s == 0) {
    trader.read_everything();
    return 0;
  }
  const DayTrading days{.cluster = argv[1],
                        .deadline_ms = static_cast<uint64_t>(options.deadline.count()),
                        .record = Record(argv[2] + std::string("-days"), /*create=*/true),
                        .seed = std::stoull(argv[3]),
                        .calls_per_s = calls_per_s / kCallsPerDayCall};
  const std::jthread day_trader([&] { trade_by_the_day(days, stopping); });
  trader.trade(calls_per_s);
}
