#include <algorithm>
#include <random>

#include "base/for_each_concurrently.h"
#include "client/open_or_create.h"
#include "dump/dump.h"

namespace farlist {
namespace {

constexpr size_t kInFlight = 128;
// How often to try one insert. Each attempt may last as long as the client's deadline.
constexpr int kAttempts = 3;

class Restorer {
 public:
  Restorer(AsyncClient& client, const Dump& dump)
      : client_(client), dump_(dump), lists_(dump.lists.size()) {}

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

  Answer<Restored> write() {
    Result<void> written = for_each_concurrently(client_, lists_.size(), kInFlight,
                                                 [&](size_t i) { return open_list(i); });
    if (written) {
      const std::vector<Item> items = shuffled_items();
      written = for_each_concurrently(client_, items.size(), kInFlight,
                                      [&](size_t i) { return write_item(items[i]); });
    }
    client_.run(client_.settle());
    if (written) return restored_;
    return failure("stopped at `{}`, with {} of {} entries inserted; --merge takes up the rest",
                   code(written.error()), restored_.inserted, dump_.entries());
  }

 private:
  struct Item {
    size_t list;  // Its place in the dump.
    const Entry* entry;
  };

  // Trying again never helps a list that needs a lost home, so it must not hold up the others.
  Result<void> pass_over_lost(size_t index, Error error) {
    if (error != Error::kLost) return tl::unexpected(error);
    restored_.lost.insert(dump_.lists[index].name);
    return {};
  }
  bool is_lost(size_t index) const { return restored_.lost.contains(dump_.lists[index].name); }

  Task<Result<void>> check_empty(size_t index) {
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
    co_return Result<void>();
  }

  // In the dump's order, all the inserts in flight would fight over one link.
  std::vector<Item> shuffled_items() const {
    std::vector<Item> items;
    items.reserve(dump_.entries());
    for (size_t i = 0; i < lists_.size(); ++i) {
      for (const Entry& entry : dump_.lists[i].entries) items.push_back({i, &entry});
    }
    std::shuffle(items.begin(), items.end(), std::mt19937_64());
    return items;
  }

  Task<Result<void>> write_item(Item item) {
    if (is_lost(item.list)) co_return Result<void>();
    const Result<void> inserted = co_await insert(lists_[item.list], *item.entry);
    if (!inserted) co_return pass_over_lost(item.list, inserted.error());
    co_return inserted;
  }

  Task<Result<void>> insert(List list, Entry entry) {
    for (int attempt = 1;; ++attempt) {
      const Result<Handle> inserted = co_await client_.insert_entry(list, entry);
      if (inserted) break;
      const Error error = inserted.error();
      if (error == Error::kExists) co_return co_await compare(list, entry);
      if (!is_retryable(error) || attempt == kAttempts) co_return tl::unexpected(error);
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
  std::vector<List> lists_;  // In the order of the dump's.
  std::string nonempty_list_;
  Restored restored_;
};

}  // namespace

Answer<Restored> restore(AsyncClient& client, const Dump& dump, RestoreMode mode) {
  Restorer restorer(client, dump);
  if (mode == RestoreMode::kIntoEmptyLists) FARLIST_TRY(restorer.require_empty_lists());
  return restorer.write();
}

}  // namespace farlist
