#include "client/readings.h"

#include <algorithm>

namespace farlist::readings {
namespace {

constexpr size_t kFirstBatch = batch_after(0);

// Shows `visit` the entries for as long as it returns true.
template <typename Visit>
Task<Result<void>> walk(const Source& source, size_t batch, Visit& visit) {
  std::vector<Entry> entries;
  Cursor cursor{source.list};
  Result<void> outcome;
  for (size_t seen = 0; outcome && cursor.from; entries.clear()) {
    outcome = co_await source.advance(cursor, batch, entries);
    if (!std::ranges::all_of(entries, std::ref(visit))) {
      outcome = Result<void>();
      break;
    }
    seen += entries.size();
    batch = std::max(batch, batch_after(seen));
  }
  source.forget(cursor);
  co_return outcome;
}

Task<> read_depth(const Source& source, size_t levels, std::vector<Level>& out,
                  Result<void>& outcome) {
  Result<std::vector<Level>> found = co_await depth(source, levels);
  if (found) out = std::move(*found);
  if (!found && (outcome || outcome.error() == Error::kUnavailable))
    outcome = tl::unexpected(found.error());
}

}  // namespace

Task<Result<Entry>> locate(Source source, uint64_t id) {
  Result<Entry> found = tl::unexpected(Error::kAbsent);
  auto visit = [&](const Entry& entry) {
    if (entry.key.id == id) found = entry;
    return !found;
  };
  const Result<void> walked = co_await walk(source, kFirstBatch, visit);
  co_return walked ? found : tl::unexpected(walked.error());
}

Task<Result<uint64_t>> count(Source source) {
  uint64_t entries = 0;
  auto visit = [&](const Entry& /*entry*/) {
    ++entries;
    return true;
  };
  const Result<void> walked = co_await walk(source, SIZE_MAX, visit);
  co_return walked.map([&] { return entries; });
}

Task<Result<void>> range(Source source, int64_t low, int64_t high, std::vector<Entry>& out) {
  Cursor cursor{source.list, Key{.price = low}, Key{high, UINT64_MAX, UINT64_MAX}};
  // An empty range still finds out whether its list exists.
  std::vector<Entry> ignored;
  if (low > high) cursor = {source.list, Key::min(), Key::min()};
  Result<void> outcome;
  while (outcome && cursor.from) {
    outcome = co_await source.advance(cursor, SIZE_MAX, low > high ? ignored : out);
  }
  source.forget(cursor);
  co_return outcome;
}

// A level is known to be whole only once the walk has come to the next.
Task<Result<std::vector<Level>>> depth(Source source, size_t levels) {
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
  // Each level has an entry at least, so that many are no waste.
  const Result<void> walked = co_await walk(source, std::max(kFirstBatch, levels), visit);
  if (!walked) co_return tl::unexpected(walked.error());
  co_return found;
}

Task<Result<Depths>> depths(Scheduler& scheduler, std::span<const Source> sources, size_t levels) {
  Depths found(sources.size());
  Result<void> outcome;
  Group group(scheduler);
  for (size_t i = 0; i < sources.size(); ++i) {
    group.spawn(read_depth(sources[i], levels, found[i], outcome));
  }
  co_await group.join();
  if (!outcome) co_return tl::unexpected(outcome.error());
  co_return found;
}

}  // namespace farlist::readings
