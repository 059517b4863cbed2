#include "list/core/marked_runs.h"

#include <algorithm>

namespace farlist {
namespace {

constexpr size_t kMostRuns = 256;  // A dump reads up to 128 lists at once.

bool begin_alike(const MarkedRuns::Run& one, const MarkedRuns::Run& other) {
  return one.first.pointer == other.first.pointer && one.first.claim == other.first.claim;
}

}  // namespace

const MarkedRuns::Run* MarkedRuns::beyond(const Run& run) const {
  const auto known =
      std::ranges::find_if(runs_, [&](const Run& one) { return begin_alike(one, run); });
  return known != runs_.end() && known->last > run.last ? &*known : nullptr;
}

const MarkedRuns::Run* MarkedRuns::before(List list, const Key& key) const {
  const auto known = std::find_if(runs_.rbegin(), runs_.rend(), [&](const Run& run) {
    return run.list == list && run.after < key && (key <= run.last || key == run.sought);
  });
  return known != runs_.rend() ? &*known : nullptr;
}

void MarkedRuns::forget(const Run& run) {
  std::erase_if(runs_, [&](const Run& one) { return begin_alike(one, run); });
}

void MarkedRuns::note(const Run& run) {
  forget(run);
  if (runs_.size() == kMostRuns) runs_.erase(runs_.begin());
  runs_.push_back(run);
}

}  // namespace farlist
