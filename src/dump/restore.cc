#include <algorithm>
#include <random>

#include "base/for_each_concurrently.h"
#include "client/open_or_create.h"
#include "client/resolved.h"
#include "dump/dump.h"
#include "dump/run_loader.h"

namespace farlist {
namespace {

constexpr size_t kInFlight = 128;
// How often an insert is tried while no other succeeds. Each attempt may last for a deadline.
constexpr int kAttempts = 3;
constexpr size_t kListsLoadedAtOnce = 64;
constexpr size_t kShortestRun = 16;
constexpr int kMissesInARow = 4;
// So many first entries of a list stay in the home of its head, as they would if they were
// inserted.
constexpr size_t kEntriesBesideHead = 720;
constexpr size_t kShuffledAtOnce = 262'144;

Task<Result<void>> ask_after(Attempt attempt, HomeId home) {
  Round round(attempt.timeless());
  round.read_era({home, header::kMinEra}, nullptr);
  co_await round.run();
  co_return Result<void>();
}

// Loads what it can in runs, and inserts the rest one by one.
class Restorer {
 public:
  Restorer(AsyncClient& client, const Dump& dump, Progress progress)
      : client_(client),
        dump_(dump),
        progress_(progress),
        loader_(client),
        lists_(dump.lists.size()) {}

  Answer<void> require_empty_lists() {
    const Result<void> empty = for_each_concurrently(client_, lists_.size(), kInFlight,
                                                     [&](size_t i) { return check_empty(i); });
    if (empty) return {};
    if (empty.error() != Error::kExists) return failure("{}", explain(empty.error()));
    return failure(
        "the list {} has entries already; nothing changed. --merge would add to it, even the "
        "entries that were cancelled since the dump",
        nonempty_list_);
  }

  // Any home may hold the link that a list's name needs.
  Answer<void> require_writable_homes() {
    const Result<void> writable =
        for_each_concurrently(client_, client_.engine().memory().homes().count(), kInFlight,
                              [&](size_t home) { return check_writable(home); });
    if (writable) return {};
    return failure("some homes take no writes; nothing changed. See `farlist status`");
  }

  Answer<Restored> write(std::string_view advice) {
    Result<void> written = for_each_concurrently(client_, lists_.size(), kInFlight,
                                                 [&](size_t i) { return open_list(i); });
    if (written) {
      written = for_each_concurrently(client_, lists_.size(), kListsLoadedAtOnce,
                                      [&](size_t i) { return load_list(i); });
    }
    while (written && !left_over_.empty()) written = insert_some_left_over();
    client_.run(client_.settle());
    if (written) return restored_;
    return failure("stopped at `{}`, with {} of {} entries inserted{}",
                   file_error_.value_or(std::string(code(written.error()))), restored_.inserted,
                   total_, advice);
  }

 private:
  struct Item {
    size_t list;  // Its place in the dump.
    Entry entry;
  };
  // Adjacent entries of one list.
  struct Stretch {
    size_t list;
    size_t first;
    size_t count;
  };

  size_t done() const { return restored_.inserted + restored_.present + restored_.conflicting; }
  void tell_progress() { progress_.tell("{} of {} entries are in their lists.", done(), total_); }

  Result<std::vector<Entry>> read(const Stretch& stretch) {
    auto entries = dump_.lists[stretch.list].entries.read(stretch.first, stretch.count);
    if (entries) return std::move(*entries);
    file_error_ = entries.error();
    return tl::unexpected(Error::kInvalid);
  }

  // Trying again never helps a list that needs a lost home, so it must not hold up the others.
  Result<void> pass_over_lost(size_t index, Error error) {
    if (error != Error::kLost) return tl::unexpected(error);
    restored_.lost.insert(dump_.lists[index].name);
    return {};
  }
  bool is_lost(size_t index) const { return restored_.lost.contains(dump_.lists[index].name); }

  // A home that is being repaired gets as long as an insert would give it.
  Task<Result<void>> check_writable(HomeId home) {
    Memory& memory = client_.engine().memory();
    const auto body = [home](Attempt attempt) { return ask_after(attempt, home); };
    Operation operation = memory.begin();
    operation.deadline += (kAttempts - 1) * memory.deadline();
    while (!memory.homes().lost(home)) {
      const Result<void> answered = co_await memory.retry(memory.begin(), body);
      if (answered && memory.homes().route(home).mirrored()) break;
      if (memory.late(operation)) co_return tl::unexpected(Error::kUnavailable);
      if (answered) memory.repair().start(home);
      co_await memory.pause(operation, memory.deadline() / 20);
    }
    co_return Result<void>();
  }

  Task<Result<void>> check_empty(size_t index) {
    progress_.tell("Looked for {} of {} lists.", index, lists_.size());
    const Result<List> list = co_await client_.open(dump_.lists[index].name);
    if (!list && list.error() == Error::kNoSuchList) co_return Result<void>();
    if (!list) co_return pass_over_lost(index, list.error());
    const Result<Entry> first = co_await client_.first(*list);
    if (!first && first.error() == Error::kAbsent) co_return Result<void>();
    if (!first) co_return pass_over_lost(index, first.error());
    nonempty_list_ = dump_.lists[index].name;
    co_return tl::unexpected(Error::kExists);
  }

  Task<Result<void>> open_list(size_t index) {
    const Result<List> list = co_await open_or_create(client_, dump_.lists[index].name);
    if (!list) co_return pass_over_lost(index, list.error());
    lists_[index] = *list;
    progress_.tell("Created {} of {} lists.", index, lists_.size());
    co_return Result<void>();
  }

  Task<Result<void>> load_list(size_t index) {
    const size_t size = dump_.lists[index].entries.size();
    size_t first = 0;
    ++loading_;
    for (int misses = 0;
         size - first >= kShortestRun && misses < kMissesInARow && !is_lost(index);) {
      // In a cluster that has stopped, each list would take a deadline.
      if (failures_in_a_row_ >= kListsLoadedAtOnce) break;
      const Result<std::vector<Entry>> run = read({index, first, loader_.good_length(loading_)});
      if (!run) co_return tl::unexpected(run.error());
      const Result<size_t> loaded =
          co_await loader_.load(lists_[index], *run, first < kEntriesBesideHead);
      if (!loaded && loaded.error() == Error::kLost) restored_.lost.insert(dump_.lists[index].name);
      if (!loaded && loaded.error() == Error::kUnknown) co_return tl::unexpected(loaded.error());
      if (loaded.value_or(0) == 0) {
        // The inserts find out what is wrong, if anything is.
        left_over_.push_back({index, first, run->size()});
        first += run->size();
        misses = loaded ? misses + 1 : kMissesInARow;
        failures_in_a_row_ += loaded ? 0 : 1;
        continue;
      }
      misses = 0;
      failures_in_a_row_ = 0;
      first += *loaded;
      restored_.inserted += *loaded;
      tell_progress();
    }
    --loading_;
    if (first != size) left_over_.push_back({index, first, size - first});
    co_return Result<void>();
  }

  // In the dump's order, all the inserts in flight would fight over one link.
  Result<void> insert_some_left_over() {
    std::vector<Item> items;
    while (!left_over_.empty() && items.size() < kShuffledAtOnce) {
      Stretch& last = left_over_.back();
      const size_t count = std::min(last.count, kShuffledAtOnce - items.size());
      const Result<std::vector<Entry>> entries = read({last.list, last.first, count});
      FARLIST_TRY(entries);
      for (const Entry& entry : *entries) items.push_back({last.list, entry});
      last = {last.list, last.first + count, last.count - count};
      if (last.count == 0) left_over_.pop_back();
    }
    std::shuffle(items.begin(), items.end(), std::mt19937_64());
    return for_each_concurrently(client_, items.size(), kInFlight,
                                 [&](size_t i) { return write_item(items[i]); });
  }

  Task<Result<void>> write_item(Item item) {
    if (is_lost(item.list)) co_return Result<void>();
    const Result<void> inserted = co_await insert(lists_[item.list], item.entry);
    if (!inserted) co_return pass_over_lost(item.list, inserted.error());
    tell_progress();
    co_return inserted;
  }

  Task<Result<void>> insert(List list, Entry entry) {
    for (int attempt = 1;; ++attempt) {
      const size_t done_before = done();
      Doubt doubt;
      Result<Handle> inserted = co_await client_.insert_entry(list, entry, nullptr, &doubt);
      inserted = co_await resolved(client_, inserted, doubt);
      if (inserted) break;
      Error error = inserted.error();
      if (error == Error::kExists) {
        const Result<void> compared = co_await compare(list, entry);
        if (compared) co_return compared;
        error = compared.error();
      }
      if (done() != done_before) attempt = 0;
      if (error != Error::kUnavailable || attempt == kAttempts) co_return tl::unexpected(error);
    }
    ++restored_.inserted;
    co_return Result<void>();
  }

  // Counts an entry whose key exists already as present or conflicting. If a client cancels it
  // before the lookup, it counts as present and is not inserted again.
  Task<Result<void>> compare(List list, Entry entry) {
    const Result<uint64_t> value = co_await client_.find(list, entry.key);
    if (!value && value.error() != Error::kAbsent) co_return tl::unexpected(value.error());
    ++(value.value_or(entry.value) == entry.value ? restored_.present : restored_.conflicting);
    co_return Result<void>();
  }

  AsyncClient& client_;
  const Dump& dump_;
  const size_t total_ = dump_.entries();
  Progress progress_;
  RunLoader loader_;
  size_t loading_ = 0;            // Lists.
  size_t failures_in_a_row_ = 0;  // Of runs.
  std::vector<Stretch> left_over_;
  std::optional<std::string> file_error_;
  std::vector<List> lists_;  // In the order of the dump's.
  std::string nonempty_list_;
  Restored restored_;
};

}  // namespace

Answer<Restored> restore(AsyncClient& client, const Dump& dump, RestoreMode mode,
                         Progress progress) {
  Restorer restorer(client, dump, progress);
  if (mode == RestoreMode::kIntoEmptyLists) {
    FARLIST_TRY(restorer.require_empty_lists());
    FARLIST_TRY(restorer.require_writable_homes());
  }
  return restorer.write(mode == RestoreMode::kIntoNewCluster ? "" : "; --merge takes up the rest");
}

}  // namespace farlist
