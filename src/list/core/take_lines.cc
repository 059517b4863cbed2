#include "list/core/take_lines.h"

namespace farlist {

bool TakeLines::join(List list, const Operation& take, const TakeTerms& terms) {
  auto place = find(list, take);
  if (place == places_.end()) {
    place = places_.emplace(std::pair(list.number(), take.deadline), Place{&take, terms, {}});
  }
  return place == first_of(list);
}

Task<> TakeLines::wait(List list, const Operation& take) {
  Signal& turn = find(list, take)->second.turn;
  ++waiting_;
  co_await turn.wait();
  --waiting_;
}

void TakeLines::leave(List list, const Operation& take) {
  const auto place = find(list, take);
  if (place == places_.end()) return;
  places_.erase(place);
  const auto next = first_of(list);
  if (next != end_of(list)) next->second.turn.notify_all(take.memory->scheduler());
}

void TakeLines::dismiss(List list, const Operation& take,
                        absl::FunctionRef<bool(const TakeTerms&)> waits_in_vain) {
  if (find(list, take) == places_.end()) return;
  for (auto place = first_of(list), end = end_of(list); place != end;) {
    Place& other = place->second;
    if (other.turn.waiters() != 0 && waits_in_vain(other.terms)) {
      other.turn.notify_all(take.memory->scheduler());
      place = places_.erase(place);
    } else {
      ++place;
    }
  }
}

TakeLines::Places::iterator TakeLines::find(List list, const Operation& take) {
  const Places::key_type key(list.number(), take.deadline);
  for (auto at = places_.lower_bound(key); at != places_.end() && at->first == key; ++at) {
    if (at->second.take == &take) return at;
  }
  return places_.end();
}

}  // namespace farlist
