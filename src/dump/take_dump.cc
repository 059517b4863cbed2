#include "base/for_each_concurrently.h"
#include "dump/dump.h"

namespace farlist {
namespace {

constexpr size_t kListsAtOnce = 16;
constexpr size_t kBatch = 4096;

Task<Result<void>> read_list(AsyncClient& client, DumpedList& dumped, std::string& unreadable) {
  const Result<List> list = co_await client.open(dumped.name);
  Result<std::optional<Key>> from = list.map([](List) { return std::optional(Key::min()); });
  while (from && *from) from = co_await client.scan(*list, **from, kBatch, dumped.entries);
  if (from) co_return Result<void>();
  unreadable = dumped.name;
  co_return tl::unexpected(from.error());
}

}  // namespace

Answer<Dump> take_dump(AsyncClient& client) {
  const Result<std::vector<std::string>> names = client.run(client.names());
  if (!names) return failure("cannot read the names of the lists: {}", explain(names.error()));
  Dump dump;
  for (const std::string& name : *names) dump.lists.push_back({.name = name});

  std::string unreadable;
  const Result<void> read =
      for_each_concurrently(client, dump.lists.size(), kListsAtOnce,
                            [&](size_t i) { return read_list(client, dump.lists[i], unreadable); });
  if (!read) return failure("cannot read the list {}: {}", unreadable, explain(read.error()));
  return dump;
}

}  // namespace farlist
