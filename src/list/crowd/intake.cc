#include "list/crowd/intake.h"

#include <algorithm>

namespace farlist {

bool Intake::is_shut(List list) const {
  const auto found = windows_.find(list.id);
  if (found == windows_.end()) return false;
  return !found->second.waiters.empty() || room(list, found->second) == 0;
}

size_t Intake::room(List list, const Window& window) const {
  const size_t unused = window.size - std::min(window.size, index_.queue().size(list));
  const size_t most = std::max(unused, tuning::kLeastIntake);
  return most - std::min(most, window.searching);
}

bool Intake::is_too_late(Nanos deadline) const {
  return deadline - memory_.scheduler().active_time() < memory_.deadline() / 4;  // I1
}

Task<Result<void>> Intake::wait(const Operation& operation, List list) {
  Signal turn;
  auto& waiters = windows_.at(list.id).waiters;
  waiters.push({operation.deadline, &turn});
  if (waiters.size() == 1) memory_.scheduler().spawn(let_in(list));
  co_await turn.wait();
  if (is_too_late(operation.deadline)) co_return tl::unexpected(Error::kUnavailable);
  co_return Result<void>();
}

// The map may move its windows whenever this sleeps.
Task<> Intake::let_in(List list) {
  Scheduler& scheduler = memory_.scheduler();
  for (bool any_waits = true; any_waits;) {
    co_await scheduler.sleep(std::min(memory_.rtt().round_trip() / 2, memory_.deadline() / 8));
    Window& window = windows_.at(list.id);
    const size_t free = room(list, window);
    for (size_t woken = 0; !window.waiters.empty(); ++woken, window.waiters.pop()) {
      if (woken >= free && !is_too_late(window.waiters.top().deadline)) break;
      window.waiters.top().turn->notify_all(scheduler);
    }
    any_waits = !window.waiters.empty();
    if (!any_waits && window.searching == 0) windows_.erase(list.id);
  }
}

void Intake::count_in(List list) {
  const auto [found, is_new] = windows_.try_emplace(list.id);
  Window& window = found->second;
  ++window.searching;
  if (!is_new) return;
  const bool is_long = index_.tree().root(list).level() >= tuning::kRootLevelOfALongList;
  window.size = is_long ? tuning::kFirstIntakeOfALongList : tuning::kLeastIntake;
}

void Intake::count_out(List list, uint32_t hops) {
  const auto found = windows_.find(list.id);
  FARLIST_CHECK(found != windows_.end() && found->second.searching != 0);
  Window& window = found->second;
  if (hops > tuning::kHopsOfAServedInsert) {
    window.size = std::max(window.size - 1, tuning::kLeastIntake);
  } else if (!window.waiters.empty() && index_.queue().size(list) < tuning::kQueuedHintsOfALag) {
    ++window.size;
  }
  if (--window.searching == 0 && window.waiters.empty()) windows_.erase(found);
}

}  // namespace farlist
