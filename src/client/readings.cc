#include "client/readings.h"

#include <algorithm>

namespace farlist::readings {
namespace {

constexpr size_t kFirstBatch = batch_after(0);

// Shows `visit` the entries from `from` on, for as long as it returns true.
template <typename Visit>
Task<Result<void>> walk(const Scan& scan, std::optional<Key> from, size_t batch, Visit& visit) {
  std::vector<Entry> entries;
  for (size_t seen = 0; from; entries.clear()) {
    const Result<std::optional<Key>> next = co_await scan(*from, batch, entries);
    for (const Entry& entry : entries) {
      if (!visit(entry)) co_return Result<void>();
    }
    if (!next) co_return tl::unexpected(next.error());
    from = *next;
    seen += entries.size();
    batch = std::max(batch, batch_after(seen));
  }
  co_return Result<void>();
}

// The first entry, or the first with the id.
Task<Result<Entry>> find(Scan scan, std::optional<uint64_t> id) {
  Result<Entry> found = tl::unexpected(Error::kAbsent);
  auto visit = [&](const Entry& entry) {
    if (!id || entry.key.id == *id) found = entry;
    return !found;
  };
  const Result<void> walked = co_await walk(scan, Key::min(), id ? kFirstBatch : 1, visit);
  co_return walked ? found : tl::unexpected(walked.error());
}

}  // namespace

Task<Result<Entry>> first(Scan scan) { return find(std::move(scan), std::nullopt); }

Task<Result<Entry>> locate(Scan scan, uint64_t id) { return find(std::move(scan), id); }

Task<Result<uint64_t>> count(Scan scan) {
  uint64_t entries = 0;
  auto visit = [&](const Entry& /*entry*/) {
    ++entries;
    return true;
  };
  const Result<void> walked = co_await walk(scan, Key::min(), SIZE_MAX, visit);
  co_return walked.map([&] { return entries; });
}

Task<Result<void>> range(Scan scan, int64_t low, int64_t high, std::vector<Entry>& out) {
  auto visit = [&](const Entry& entry) {
    if (entry.key.price <= high) out.push_back(entry);
    return entry.key.price <= high;
  };
  const Key from{.price = low};
  co_return co_await walk(scan, from, kFirstBatch, visit);
}

// A level is known to be whole only once the walk has come to the next.
Task<Result<std::vector<Level>>> depth(Scan scan, size_t levels) {
  std::vector<Level> found;
  auto visit = [&](const Entry& entry) {
    if (found.empty() || found.back().price != entry.key.price) {
      if (found.size() == levels) return false;
      found.push_back({.price = entry.key.price});
    }
    Level& level = found.back();
    level.quantity += entry.value;
    level.quantity_high += level.quantity < entry.value ? 1 : 0;
    ++level.orders;
    return true;
  };
  const Result<void> walked = co_await walk(scan, Key::min(), kFirstBatch, visit);
  if (!walked) co_return tl::unexpected(walked.error());
  co_return found;
}

}  // namespace farlist::readings
