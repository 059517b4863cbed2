// The calls that wait for their admission, and the order in which they leave.
//
// Inserts wait behind all other calls, since a cancel that comes late needs more round trips, and
// leaves a longer list to everybody. Calls leave oldest first, but newest first while the oldest is
// *stale* (Maurer, "Fail at scale", 2015). Under overload some calls then wait in vain, and the
// others are as quick as ever.
//
// A *follower* has first waited for earlier calls for its key (key_order.h), and that time counts
// towards its age. It is never passed over for being old, or overload would let an insert through
// and refuse the cancel behind it.
#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <optional>
#include <queue>

#include "runtime/scheduler.h"

namespace farlist {

class CallQueue {
 public:
  // All that a waiting call costs, besides the task that its caller holds. That task is not touched
  // here, since it has usually left the cache.
  struct Call {
    TaskFrame waiter;
    bool* refused = nullptr;
    Nanos since = 0;
  };

  bool empty() const { return size_ == 0; }
  size_t inserts() const { return inserts_; }
  size_t size() const { return size_; }
  // Followers do not count, since their age says nothing of this queue.
  bool has_older_than(Nanos time) const {
    return size_ != 0 && std::ranges::any_of(kinds_, [&](const Calls& calls) {
             return !calls.in_order.empty() && calls.in_order.front().since < time;
           });
  }
  bool has_others() const { return size_ > inserts_; }
  // Requires that no call in the queue is newer, but for followers.
  void push(const Call& call, bool is_insert) { add(is_insert).in_order.push_back(call); }
  void push_follower(const Call& call, bool is_insert) { add(is_insert).followers.push(call); }
  // Requires that there is one that may leave. A call is stale if it came before `stale_before`.
  Call take_next(Nanos stale_before, bool inserts_may_leave);
  std::optional<Call> take_older_than(Nanos time);
  // The same among the calls that are no inserts.
  std::optional<Call> take_other_older_than(Nanos time) { return take_older_than(kOther, time); }

 private:
  enum Kind : uint8_t { kInsert, kOther };
  struct IsNewer {
    bool operator()(const Call& a, const Call& b) const { return a.since > b.since; }
  };
  // The calls of one kind.
  struct Calls {
    std::deque<Call> in_order;
    std::priority_queue<Call, std::vector<Call>, IsNewer> followers;
  };

  Calls& add(bool is_insert) {
    ++size_;
    if (is_insert) ++inserts_;
    return kinds_[is_insert ? kInsert : kOther];
  }
  std::optional<Call> take_older_than(Kind kind, Nanos time);
  Call take_follower(Kind kind);
  Call take_from_end(Kind kind, bool newest);
  void count_out(Kind kind) {
    --size_;
    if (kind == kInsert) --inserts_;
  }

  std::array<Calls, 2> kinds_;
  size_t size_ = 0;
  size_t inserts_ = 0;
  uint32_t inserts_passed_over_ = 0;
};

}  // namespace farlist
