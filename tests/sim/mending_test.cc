// `accept --last-copy` of copies that are out of date (AC1 to AC7). Traders, a registrar and a
// janitor run throughout. No monitor watches, since memory goes back in time. But no client may
// ever find a list damaged, and the audit reads all memory afterwards.
#include "mending/mending.h"

#include "sim/settings_store.h"
#include "sim/story.h"

namespace farlist::sim {
namespace {

using Content = std::optional<uint64_t>;  // The value of a key, if it is present.

// What the clients know of one key.
struct Order {
  void begin(const Content& wanted) {
    possible.insert(wanted);
    ever.insert(wanted);
    ended_at = INT64_MAX;
  }

  std::set<Content> possible{Content()};
  std::set<Content> ever{Content()};
  Nanos began_at = 0;  // The first call.
  Nanos ended_at = 0;  // The last.
};

struct Book {
  std::string name;
  List list;
  Nanos began_at = 0;  // Its `create`.
  Nanos created_at = 0;
  Nanos dropped_at = INT64_MAX;  // When the drop began.
  bool is_dropped = false;       // It was acknowledged.
  std::map<Key, Order> orders{};
};

class Acceptance {
 public:
  enum Copies : uint8_t { kCurrent, kStale };
  enum Flow : uint8_t { kPlain, kWithBatches };

  Acceptance(uint64_t seed, Copies copies, Flow flow)
      : world_(seed,
               {.machines = 4,
                .slots_per_home = 120,
                .pages_per_home = 6,
                .fans_per_home = 2,
                .regions = 20,
                .standbys = true},
               std::getenv("FARLIST_TRACE") != nullptr),
        copies_(copies),
        flow_(flow) {}

  void tell() {
    world_.found();
    EXPECT_TRUE(directory()->propose({.region_bytes = kMinRegionBytes,
                                      .bootstrapped = true,
                                      .cluster_id = 1,
                                      .layout_version = 1,
                                      .wire_version = fabric::kWireVersion}));
    new_client().engine().become_janitor();
    Process& registrar = new_client();
    registrar.spawn(list_and_delist(registrar.client()));
    std::vector<Process*> clients{&registrar};
    for (int i = 0; i < 3; ++i) {
      Process& trader = *clients.emplace_back(&new_client());
      for (int j = 0; j < 4; ++j) trader.spawn(trade(trader.client()));
    }
    timeline_.run_for(dice_.spread(100 * kMillisecond, 600 * kMillisecond));

    lose_copies(clients);
    timeline_.run_for(dice_.spread(kMillisecond, kSecond));
    accept();
    for (Process* client : clients) client->resume();
    timeline_.run_for(300 * kMillisecond);
    goes_on_ = false;
    timeline_.run_for(12 * kSecond);

    const Audit found = audit(world_);
    EXPECT_EQ(found.damage.value_or(""), "");
    if (!world_.anything_lost()) {
      EXPECT_THAT(found.litter.value_or(""), testing::AnyOf("", testing::StartsWith("page")));
    }
    judge();
    for (Process& process : world_.processes()) process.crash();
    timeline_.run_for(kMillisecond);
    EXPECT_EQ(timeline_.failure().value_or(""), "");
  }

  size_t judged_orders = 0;  // In lists that were not named.
  size_t undone_orders = 0;

 private:
  Nanos now() const { return timeline_.now(); }
  template <typename T>
  static Task<> store(Task<T> task, std::optional<T>& outcome) {
    outcome = co_await task;
  }
  template <typename T>
  T run(Process& process, Task<T> task) {
    std::optional<T> outcome;
    process.spawn(store(std::move(task), outcome));
    if (!timeline_.run_until([&] { return outcome.has_value(); }, 30 * kSecond)) {
      throw std::runtime_error(timeline_.failure().value_or("the story is stuck"));
    }
    return outcome.value();
  }
  Process& new_client() {
    Process& process = world_.add_process({.latency = dice_.spread(20'000, 300'000)});
    run(process, process.engine().join());
    return process;
  }
  std::unique_ptr<ClusterDirectory> directory() {
    return std::make_unique<ClusterDirectory>(std::make_unique<SettingsStore>(settings_, [] {}));
  }

  // A name is used again only if it is known to be free.
  Task<> list_and_delist(AsyncClient& client) {
    std::vector<std::string> free_names;
    for (size_t made = 0; goes_on_; ++made) {
      if (free_names.empty() || dice_.one_in(2)) free_names.push_back(fmt::format("b{}", made));
      const std::string name = free_names.back();
      free_names.pop_back();
      const Nanos began_at = now();
      const Result<List> list = co_await client.create(name);
      if (list) open_.push_back(&books_.emplace_back(Book{name, *list, began_at, now()}));
      if (open_.size() < 8) continue;
      co_await client.sleep(std::chrono::nanoseconds(dice_.spread(kMillisecond, kSecond / 8)));
      std::swap(open_.back(), open_[2 + dice_.below(open_.size() - 2)]);
      Book& book = *open_.back();
      open_.pop_back();
      book.dropped_at = now();
      const Result<void> dropped = co_await client.drop(book.name);
      book.is_dropped = dropped.has_value();
      if (dropped) free_names.push_back(book.name);
    }
  }

  template <typename T>
  void note(Order& order, const Content& wanted, const Result<T>& outcome) {
    order.ended_at = now();
    if (outcome) order.possible = {wanted};
  }

  // They all wake at once, and so race for the first two lists.
  Task<> trade(AsyncClient& client) {
    constexpr Nanos kPeriod = 20 * kMillisecond;
    for (std::vector<std::pair<Book*, Handle>> own; goes_on_;) {
      co_await client.sleep(std::chrono::nanoseconds(kPeriod - now() % kPeriod));
      if (open_.size() < 2) continue;
      Book* book = open_[dice_.below(dice_.one_in(3) ? open_.size() : 2)];
      const Key key{dice_.between(0, 1), static_cast<uint64_t>(now()), ++ids_};
      Order* order = &book->orders[key];
      order->began_at = now();
      order->begin(0);
      const Result<Handle> inserted = co_await client.insert(book->list, key, 0);
      note(*order, 0, inserted);
      if (!inserted && inserted.error() != Error::kUnknown) order->possible = {Content()};
      if (inserted) own.emplace_back(book, *inserted);
      if (own.size() < 10) continue;

      std::swap(own.back(), dice_.among(own));
      const Handle old = own.back().second;
      order = &own.back().first->orders[old.key];
      if (flow_ == kWithBatches && dice_.one_in(2)) {
        Book& from = *own.back().first;
        own.pop_back();
        co_await swap(client, from, old.key, *own.back().first, own.back().second.key);
        continue;
      }
      if (dice_.one_in(4) && order->ever.size() == 2) {
        order->begin(1);
        const auto replaced = co_await client.replace(old.list, old.key, 0, 1);
        note(*order, 1, replaced);
      }
      own.pop_back();
      if (dice_.one_in(8)) continue;
      order->begin(std::nullopt);
      const Result<void> cancelled = co_await client.cancel(old);
      note(*order, std::nullopt, cancelled);
    }
  }

  // One batch moves an order, and amends another unless that has been amended before.
  Task<> swap(AsyncClient& client, Book& book, Key key, Book& other, Key amended) {
    const Key to{key.price, static_cast<uint64_t>(now()), ++ids_};
    std::vector steps{BatchStep::cancel(book.list, key), BatchStep::insert(book.list, to, 0)};
    std::vector<std::pair<Order*, Content>> changes{{&book.orders[key], std::nullopt},
                                                    {&book.orders[to], 0}};
    book.orders[to].began_at = now();
    if (other.orders[amended].ever.size() == 2) {
      steps.push_back(BatchStep::replace(other.list, amended, 0, 1));
      changes.emplace_back(&other.orders[amended], 1);
    }
    for (const auto& [order, wanted] : changes) order->begin(wanted);
    const Result<Batched> outcome = co_await client.batch(steps);
    for (const auto& [order, wanted] : changes) {
      order->ended_at = now();
      if (outcome && outcome->done()) order->possible = {wanted};
    }
  }

  // Some homes keep one copy, which may be as it was at some earlier time. Now and then one is
  // lost.
  void lose_copies(const std::vector<Process*>& clients) {
    struct Snapshot {
      HomeId home;
      bool of_mirror;
      std::vector<uint64_t> words;
    };
    const auto kept_site = [this](const Snapshot& one) {
      const Placement at = world_.record(one.home).at;
      return one.of_mirror ? at.mirror : at.primary;
    };
    fell_behind_at_ = now();
    std::vector<Snapshot> snapshots;
    const uint32_t odds = dice_.between(1, 5);
    for (size_t i = 0, first = dice_.below(world_.homes()); i < world_.homes(); ++i) {
      if (i != 0 && !dice_.one_in(odds)) continue;
      Snapshot& one = snapshots.emplace_back(
          Snapshot{static_cast<HomeId>((first + i) % world_.homes()), dice_.one_in(2), {}});
      if (copies_ == kCurrent || (i != 0 && dice_.one_in(3))) continue;
      const std::span<const uint64_t> words = world_.words(kept_site(one));
      one.words.assign(words.begin(), words.end());
      if (i == 0 || dice_.one_in(3)) timeline_.run_for(dice_.spread(kMillisecond, 2 * kSecond));
    }
    for (Process* client : clients) {
      timeline_.run_for(dice_.spread(1, 20 * kMillisecond));
      if (dice_.one_in(3)) client->pause();
    }
    const auto is_safe = [this](const Snapshot& one) {
      return world_.safe(one.home) && world_.route(one.home).stage == Stage::kRecorded;
    };
    ASSERT_TRUE(
        timeline_.run_until([&] { return std::ranges::all_of(snapshots, is_safe); }, 10 * kSecond));
    timeline_.trace("copies are lost");
    const bool loses_one = snapshots.size() > 1 && dice_.one_in(5);
    for (const Snapshot& one : snapshots) {
      const Placement at = world_.record(one.home).at;
      const bool is_lost = loses_one && &one == &snapshots.back();
      for (const Site site : {at.primary, at.mirror, at.standby}) {
        if (is_lost || site != kept_site(one)) std::ranges::fill(world_.words(site), 0);
      }
    }
    if (loses_one) snapshots.pop_back();
    // A copy that has fallen behind gets nothing from the clients who know better.
    const auto is_shut = [this](const Snapshot& one) {
      return world_.record(one.home).at.unproven;
    };
    ASSERT_TRUE(
        timeline_.run_until([&] { return std::ranges::all_of(snapshots, is_shut); }, 20 * kSecond));
    for (const Snapshot& one : snapshots) {
      if (one.words.empty()) continue;
      const std::span<uint64_t> words = world_.words(world_.record(one.home).at.primary);
      const Geometry& geometry = world_.geometry();
      for (size_t word = Slot::kWords; word < words.size(); ++word) {
        if (word - geometry.partner_note() / kWordBytes >= Geometry::kPartnerNoteWords) {
          words[word] = one.words[word];
        }
      }
    }
  }

  // The latest era that one could have, or zero if no home takes writes.
  Era newest_claim_of_a_fan() {
    for (HomeId home = 0; home < world_.homes(); ++home) {
      if (!world_.sound(home)) continue;
      const uint64_t least =
          world_.words(world_.route(home).at.mirror)[header::kMinEra / kWordBytes];
      return without_closure(least) + kLag + tuning::kErasAheadOfAFansClaim;
    }
    return 0;
  }

  // As the command does. It may stall before one of its changes, while another run does it all.
  void accept(bool may_stall = true) {
    Process& process = world_.add_process({.latency = Story::kLatency, .deadline = 10 * kSecond});
    run(process, process.engine().memory().homes().reload());
    int64_t steps_left = may_stall && dice_.one_in(3) ? dice_.spread(1, 400) : -1;
    bool has_stalled = false;
    const auto usual = world_.meddler;
    world_.meddler = [&](Process& sender, NodeId /*node*/, std::span<const std::byte> message) {
      const auto changes = [](const Access& one) { return !one.reads(); };
      if (&sender == &process && any_access(message, changes) && --steps_left == 0) sender.pause();
      return Fate::kDelivered;
    };
    Engine& engine = process.engine();
    Closure closure(directory(), engine, mix(++ids_));
    const auto command = [&] {
      const Era newest_claim = newest_claim_of_a_fan();
      const auto mended = mend_lists(closure, [this](const Mending& mending) {
        suspects_.insert(mending.suspects.begin(), mending.suspects.end());
        return Answer<void>();
      });
      EXPECT_TRUE(mended || has_stalled) << mended.error();
      if (!mended) return;
      EXPECT_GE(engine.eras().safe_era(), newest_claim) << "a claimed fan can still be laid";
      for (const HomeId home : *mended) {
        engine.run(engine.memory().repair().decide_unproven(home, Repair::Verdict::kKeepLastCopy));
      }
      accepted_at_ = now();
      timeline_.trace("accepted {}", fmt::join(*mended, " "));
    };
    process.run_blocking(command, [&] {
      has_stalled = true;
      accept(false);
      timeline_.run_for(100 * kMillisecond);
    });
    world_.meddler = usual;
    process.crash();
  }

  void judge() {
    Process& reader = new_client();
    for (const Book& book : books_) {
      SCOPED_TRACE(
          fmt::format("{} at {}, made at {}", book.name, head_of(book.list), book.created_at));
      const Result<List> opened = run(reader, reader.client().open(book.name));
      const bool is_named = copies_ == kStale && suspects_.contains(book.name);
      const bool is_late = copies_ == kStale && is_in_the_gap(book.began_at, book.created_at);
      if (!opened && opened.error() == Error::kLost && world_.anything_lost()) continue;
      if (opened != book.list) {
        EXPECT_TRUE(book.dropped_at != INT64_MAX || is_late) << "the list is gone";
      } else if (book.is_dropped) {
        EXPECT_TRUE(is_named) << "a dropped list is back, and was not named";
      } else if (book.dropped_at == INT64_MAX) {
        judge_orders(reader, book, is_named);
      }
    }
  }

  // An entry whose linked bit is still on its way is known only by the link that leads to it.
  bool is_in_the_gap(Nanos from, Nanos to) const {
    constexpr Nanos kTimeForALinkedBit = 50 * kMillisecond;
    return to + kTimeForALinkedBit >= fell_behind_at_ && from <= accepted_at_;
  }

  void judge_orders(Process& reader, const Book& book, bool is_named) {
    std::vector<Entry> entries;
    Result<std::optional<Key>> from = Key::min();
    while (from && *from) {
      from = run(reader, reader.client().scan(book.list, **from, SIZE_MAX, entries));
    }
    if (!from && from.error() == Error::kLost && world_.anything_lost()) return;
    ASSERT_EQ(answer(from), "ok");
    std::map<Key, Content> contents;
    for (const Entry& entry : entries) {
      EXPECT_TRUE(book.orders.contains(entry.key)) << "an order of another list";
      contents[entry.key] = entry.value;
    }
    for (const auto& [key, order] : book.orders) {
      const Content content = contents[key];
      SCOPED_TRACE(key.id);
      EXPECT_TRUE(order.ever.contains(content)) << "an order that was never inserted";
      judged_orders += is_named ? 0 : 1;
      if (order.possible.contains(content)) continue;
      ++undone_orders;
      EXPECT_TRUE(is_named) << "an update is undone in a list that was not named";
      EXPECT_TRUE(is_in_the_gap(order.began_at, order.ended_at) || world_.anything_lost())
          << "an update is undone that the copy had not missed: from " << order.began_at << " to "
          << order.ended_at << ", against " << fell_behind_at_;
    }
  }

  World world_;
  Timeline& timeline_ = world_.timeline();
  Dice& dice_ = timeline_.dice();
  const Copies copies_;
  const Flow flow_;
  Record settings_;
  std::deque<Book> books_;
  std::vector<Book*> open_;
  std::set<std::string> suspects_;
  uint64_t ids_ = 0;
  bool goes_on_ = true;
  Nanos fell_behind_at_ = 0;
  Nanos accepted_at_ = 0;
};

// FARLIST_VARIANTS has each told so often.
void tell_variants(Acceptance::Copies copies, size_t& judged, size_t& undone,
                   Acceptance::Flow flow = Acceptance::kPlain) {
  const char* const given = std::getenv("FARLIST_VARIANTS");
  const uint64_t variants = given != nullptr ? std::stoull(given) : 24;
  for (uint64_t variant = 0; variant < variants && !testing::Test::HasFailure(); ++variant) {
    const uint64_t seed = GTEST_FLAG_GET(random_seed) + 100'000 * variant;
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Acceptance acceptance(seed, copies, flow);
    acceptance.tell();
    judged += acceptance.judged_orders;
    undone += acceptance.undone_orders;
  }
}

TEST(Accepting, CurrentCopiesLosesNothing) {
  size_t judged = 0;
  size_t undone = 0;
  tell_variants(Acceptance::kCurrent, judged, undone);
  EXPECT_GT(judged, 0U);
  EXPECT_EQ(undone, 0U);
}

TEST(Accepting, StaleCopiesDamagesNoListAndNamesAllThatLoseUpdates) {
  size_t judged = 0;
  size_t undone = 0;
  tell_variants(Acceptance::kStale, judged, undone);
  EXPECT_GT(judged, 0U) << "every list was named";
  EXPECT_GT(undone, 0U) << "no copy was out of date";
}

TEST(Accepting, AC7_CurrentCopiesLosesNoBatch) {
  size_t judged = 0;
  size_t undone = 0;
  tell_variants(Acceptance::kCurrent, judged, undone, Acceptance::kWithBatches);
  EXPECT_EQ(undone, 0U);
}

TEST(Accepting, AC7_StaleCopiesLeavesNoMemberWithoutItsBatch) {
  size_t judged = 0;
  size_t undone = 0;
  tell_variants(Acceptance::kStale, judged, undone, Acceptance::kWithBatches);
  EXPECT_GT(undone, 0U) << "no copy was out of date";
}

}  // namespace
}  // namespace farlist::sim
