#include "floor/workers/walker.h"

#include <algorithm>

#include <fmt/format.h>

namespace farlist::floor {

Task<Result<void>> Walker::advance(size_t depth, Cost* cost) {
  constexpr size_t kBatch = 4096;
  batch_.clear();
  const Result<void> outcome =
      co_await walk_.advance(std::min(kBatch, depth - delivered_), batch_, cost);
  check_batch();
  co_return outcome;
}

void Walker::check_batch() {
  const auto object = [&](Breach breach, const Key& key, std::string_view why) {
    seat_.object(breach, fmt::format("a walk showed {}, {}", describe({book_, key}), why));
    sound_ = false;
  };
  for (const Entry& entry : batch_) {
    if (entry.value != value_of(book_, entry.key)) {
      object(Breach::kGarbage, entry.key, "whose value is not its checksum");
    }
    if (entry.key <= last_) object(Breach::kDisorder, entry.key, "twice or out of order");
    last_ = entry.key;
  }
  delivered_ += batch_.size();
}

}  // namespace farlist::floor
