#include "client/call_queue.h"

#include "base/check.h"

namespace farlist {
namespace {

constexpr uint32_t kMostPassedOver = 3;  // In a row, before an insert has its turn.

}  // namespace

CallQueue::Call CallQueue::take_next(Nanos stale_before, bool inserts_may_leave) {
  const bool is_inserts_turn = !has_others() || inserts_passed_over_ >= kMostPassedOver;
  inserts_passed_over_ = is_inserts_turn ? 0 : inserts_passed_over_ + 1;
  const Kind kind = is_inserts_turn && inserts_may_leave && inserts_ != 0 ? kInsert : kOther;
  const auto& [in_order, followers] = kinds_[kind];
  if (in_order.empty()) return take_follower(kind);
  const bool is_stale = in_order.front().since < stale_before;
  if (!followers.empty() && (is_stale || followers.top().since < in_order.front().since)) {
    return take_follower(kind);
  }
  return take_from_end(kind, is_stale);
}

std::optional<CallQueue::Call> CallQueue::take_older_than(Nanos time) {
  const std::optional<Call> insert = take_older_than(kInsert, time);
  return insert ? insert : take_older_than(kOther, time);
}

std::optional<CallQueue::Call> CallQueue::take_older_than(Kind kind, Nanos time) {
  const auto& [in_order, followers] = kinds_[kind];
  if (!in_order.empty() && in_order.front().since < time) return take_from_end(kind, false);
  if (!followers.empty() && followers.top().since < time) return take_follower(kind);
  return std::nullopt;
}

CallQueue::Call CallQueue::take_follower(Kind kind) {
  FARLIST_CHECK(!kinds_[kind].followers.empty());
  const Call call = kinds_[kind].followers.top();
  kinds_[kind].followers.pop();
  count_out(kind);
  return call;
}

CallQueue::Call CallQueue::take_from_end(Kind kind, bool newest) {
  std::deque<Call>& calls = kinds_[kind].in_order;
  const Call call = newest ? calls.back() : calls.front();
  if (newest) {
    calls.pop_back();
  } else {
    calls.pop_front();
  }
  count_out(kind);
  return call;
}

}  // namespace farlist
