// The calls that are walks: each goes on from batch to batch until it has its answer.
#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <vector>

#include "farlist/task.h"
#include "farlist/types.h"

namespace farlist::readings {

// Batches begin small, so that a walk which stops near the best price reads little that it does not
// use. They grow until the walker finds them long enough for the network.
constexpr size_t batch_after(size_t delivered) { return std::max<size_t>(64, 4 * delivered); }

// AsyncClient::scan of one list.
using Scan = std::function<Task<Result<std::optional<Key>>>(Key from, size_t limit,
                                                            std::vector<Entry>& out)>;

Task<Result<Entry>> first(Scan scan);
Task<Result<Entry>> locate(Scan scan, uint64_t id);
Task<Result<uint64_t>> count(Scan scan);
Task<Result<void>> range(Scan scan, int64_t low, int64_t high, std::vector<Entry>& out);
Task<Result<std::vector<Level>>> depth(Scan scan, size_t levels);

}  // namespace farlist::readings
