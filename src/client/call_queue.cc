#include "client/call_queue.h"

namespace farlist {
namespace {

constexpr uint32_t kMostPassedOver = 3;  // In a row, before an insert has its turn.
constexpr size_t kKeysPrefetched = 4;

}  // namespace

void CallQueue::push(const Call& call, bool is_insert) {
  const Kind kind = is_insert ? kInsert : kOther;
  Line& line = lines_[kind];
  const Place place{line.first_number + line.records.size(), kind};
  line.records.push_back({call});
  ++size_;
  if (is_insert) ++inserts_;
  if (call.key == 0) return;
  const auto [found, is_new] = by_key_.try_emplace(call.key, CallsForKey{place, place});
  if (!is_new) at(std::exchange(found->second.last, place)).next_for_key = place;
}

CallQueue::Call CallQueue::take_next(Nanos stale_before, bool inserts_may_leave) {
  const bool is_inserts_turn =
      lines_[kOther].records.empty() || inserts_passed_over_ >= kMostPassedOver;
  inserts_passed_over_ = is_inserts_turn ? 0 : inserts_passed_over_ + 1;
  const Kind kind = is_inserts_turn && inserts_may_leave && inserts_ != 0 ? kInsert : kOther;
  return take_from_end(kind, lines_[kind].records.front().call.since < stale_before);
}

std::optional<CallQueue::Call> CallQueue::take_older_than(Nanos time) {
  for (const Kind kind : {kInsert, kOther}) {
    const std::deque<Record>& records = lines_[kind].records;
    if (!records.empty() && records.front().call.since < time) return take_from_end(kind, false);
  }
  return std::nullopt;
}

// If an older call waits for the same key, that one leaves instead (I1).
CallQueue::Call CallQueue::take_from_end(Kind kind, bool newest) {
  const std::deque<Record>& records = lines_[kind].records;
  const auto index = [&](size_t from_end) {
    return newest ? records.size() - 1 - from_end : from_end;
  };
  if (records.size() > kKeysPrefetched) by_key_.prefetch(records[index(kKeysPrefetched)].call.key);

  Place place{lines_[kind].first_number + index(0), kind};
  if (const uint64_t key = at(place).call.key; key != 0) {
    const auto found = by_key_.find(key);
    place = std::exchange(found->second.first, at(found->second.first).next_for_key);
    if (place == found->second.last) by_key_.erase(found);
  }
  const Call call = at(place).call;
  at(place).gone = true;
  --size_;
  if (place.kind == kInsert) --inserts_;

  auto& [left, first_number] = lines_[place.kind];
  while (!left.empty() && left.back().gone) left.pop_back();
  for (; !left.empty() && left.front().gone; ++first_number) left.pop_front();
  return call;
}

}  // namespace farlist
