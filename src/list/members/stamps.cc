#include "list/members/stamps.h"

#include <algorithm>

namespace farlist::stamps {
namespace {

bool are_of_one_try(const Slot& status, const Slot& later) {
  return later.self == status.self && later.claim.is_same_use(status.claim);
}

}  // namespace

// No look can end in a list whose head is lost.
Task<> stamp(Attempt attempt, std::span<const List> lists) {
  Memory& memory = attempt.memory();
  static_assert(kBlank >> 63 != 0);
  const uint64_t fresh = memory.random().next() >> 1;
  Round round(attempt);
  for (const List list : lists) {
    const Address address = address_of(list, memory.geometry());
    if (!memory.homes().lost(address.home)) round.write(address, std::span(&fresh, 1));
  }
  co_await round.run();
}

Task<Result<bool>> Watch::end_pass(Attempt attempt) {
  Memory& memory = attempt.memory();
  std::vector<Reading> readings(lists_.size());
  std::vector<Slot> open;
  std::vector<Slot> committed;
  for (const Slot& status : statuses_) {
    if (!status.link.marked()) open.push_back(status);
    if (is_committed(status)) committed.push_back(status);
  }
  std::vector<Slot> now = open;

  Round round(attempt);
  for (size_t i = 0; i < lists_.size(); ++i) {
    const Address address = address_of(lists_[i], memory.geometry());
    round.read(address, 1, &readings[i].stamp);
    readings[i].serial = memory.homes().route(address.home).serial();
  }
  for (Slot& status : now) read_slot(round, status);
  co_await round.run();

  const auto has_not_committed = [](const Slot& status, const Slot& later) {
    return is_whole_slip(later) && are_of_one_try(status, later) && !is_committed(later);
  };
  const auto is_from_before = [this](const Slot& status) {
    return std::ranges::any_of(committed_,
                               [&](const Slot& known) { return are_of_one_try(known, status); });
  };
  bool is_whole = readings == readings_;
  is_whole &= std::ranges::equal(open, now, has_not_committed);
  is_whole &= std::ranges::all_of(committed, is_from_before);
  readings_ = std::move(readings);
  committed_ = std::move(committed);
  statuses_.clear();
  co_return is_whole;
}

}  // namespace farlist::stamps
