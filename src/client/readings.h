// The calls that are walks: each goes on from batch to batch until it has its answer.
#pragma once

#include <algorithm>
#include <functional>
#include <span>
#include <vector>

#include "farlist/types.h"
#include "runtime/scheduler.h"

namespace farlist::readings {

// Batches begin small, so that a walk which stops near the best price reads little that it does not
// use. They grow until the walker finds them long enough for the network.
constexpr size_t batch_after(size_t delivered) { return std::max<size_t>(64, 4 * delivered); }

// A list, and how to walk it.
struct Source {
  List list;
  std::function<Task<Result<void>>(Cursor&, size_t limit, std::vector<Entry>& out)> advance;
  std::function<void(const Cursor&)> forget;  // For a walk that stops before its end.
};

Task<Result<Entry>> locate(Source source, uint64_t id);
Task<Result<uint64_t>> count(Source source);
Task<Result<void>> range(Source source, int64_t low, int64_t high, std::vector<Entry>& out);
Task<Result<std::vector<Level>>> depth(Source source, size_t levels);
// The same for several lists side by side.
Task<Result<Depths>> depths(Scheduler& scheduler, std::span<const Source> sources, size_t levels);

}  // namespace farlist::readings
