#include <algorithm>

#include "base/for_each_concurrently.h"
#include "dump/dump.h"
#include "dump/survivors.h"

namespace farlist {
namespace {

constexpr size_t kListsAtOnce = 16;
// A partial dump reads more, since each list that is out of reach takes a deadline.
constexpr size_t kListsAtOnceIfPartial = 128;

// Reads a list through its head if that is known, and otherwise by its name.
Task<Result<void>> read_list(AsyncClient& client, std::optional<List> head, DumpedList& dumped) {
  Result<List> list = head.value_or(List());
  if (!head) list = co_await client.open(dumped.name);
  Result<std::optional<Key>> from = list.map([](List) { return std::optional(Key::min()); });
  while (from && *from) from = co_await client.scan(*list, **from, SIZE_MAX, dumped.entries);
  co_return from.map([](const std::optional<Key>&) {});
}

Task<Result<void>> read_or_fail(AsyncClient& client, DumpedList& dumped, std::string& unreadable) {
  const Result<void> read = co_await read_list(client, std::nullopt, dumped);
  if (!read) unreadable = dumped.name;
  co_return read;
}

Task<Result<void>> read_or_note(AsyncClient& client, std::optional<List> head, DumpedList& dumped,
                                std::map<std::string, Error>& unreadable) {
  const Result<void> read = co_await read_list(client, head, dumped);
  if (!read) unreadable[dumped.name] = read.error();
  co_return Result<void>();
}

}  // namespace

const DumpedList* Dump::find(const std::string& name) const {
  const auto found = std::ranges::lower_bound(lists, name, {}, &DumpedList::name);
  return found != lists.end() && found->name == name ? &*found : nullptr;
}

Answer<Dump> take_dump(AsyncClient& client) {
  const Result<std::vector<std::string>> names = client.run(client.names());
  if (!names) return failure("cannot read the names of the lists: {}", explain(names.error()));
  Dump dump;
  for (const std::string& name : *names) dump.lists.push_back({.name = name});

  std::string unreadable;
  const Result<void> read = for_each_concurrently(
      client, dump.lists.size(), kListsAtOnce,
      [&](size_t i) { return read_or_fail(client, dump.lists[i], unreadable); });
  if (!read) return failure("cannot read the list {}: {}", unreadable, explain(read.error()));
  return dump;
}

Answer<PartialDump> take_partial_dump(AsyncClient& client, const std::string& cluster,
                                      const std::string& secret_file) {
  PartialDump partial;
  std::vector<DumpedList>& lists = partial.whole.lists;
  std::vector<std::optional<List>> heads;
  if (const Result<std::vector<std::string>> names = client.run(client.names())) {
    for (const std::string& name : *names) lists.push_back({.name = name});
    heads.resize(lists.size());
  } else {
    partial.names_unreadable = names.error();
    const auto survivors = find_surviving_lists(cluster, secret_file);
    FARLIST_TRY(survivors);
    for (const auto& [name, head] : *survivors) {
      lists.push_back({.name = name});
      heads.emplace_back(head);
    }
  }
  FARLIST_TRY(with_message(for_each_concurrently(
      client, lists.size(), kListsAtOnceIfPartial,
      [&](size_t i) { return read_or_note(client, heads[i], lists[i], partial.unreadable); })));
  std::erase_if(lists,
                [&](const DumpedList& list) { return partial.unreadable.contains(list.name); });
  return partial;
}

std::vector<DumpedList> PartialDump::only_in(const Dump& earlier) const {
  std::vector<DumpedList> lists;
  for (const DumpedList& list : earlier.lists) {
    const bool may_exist = names_unreadable || unreadable.contains(list.name);
    if (may_exist && whole.find(list.name) == nullptr) lists.push_back(list);
  }
  return lists;
}

}  // namespace farlist
