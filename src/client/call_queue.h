// The calls that wait for their admission, and the order in which they leave.
//
// Inserts wait behind all other calls, since a cancel that comes late needs more round trips, and
// leaves a longer list to everybody. Calls leave oldest first, but newest first while the oldest is
// *stale* (Maurer, "Fail at scale", 2015). Under overload some calls then wait in vain, and the
// others are as quick as ever.
//
// I1: The calls for one key leave in the order in which they came.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <deque>
#include <optional>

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
    uint64_t key = 0;  // A hash of its list and key. Zero if it has none.
  };

  bool empty() const { return size_ == 0; }
  size_t inserts() const { return inserts_; }
  size_t size() const { return size_; }
  bool has_older_than(Nanos time) const {
    return size_ != 0 && std::ranges::any_of(lines_, [&](const Line& line) {
             return !line.records.empty() && line.records.front().call.since < time;
           });
  }
  bool has_others() const { return size_ > inserts_; }
  void push(const Call& call, bool is_insert);
  // Requires that there is one that may leave. A call is stale if it came before `stale_before`.
  Call take_next(Nanos stale_before, bool inserts_may_leave);
  std::optional<Call> take_older_than(Nanos time);

 private:
  enum Kind : uint8_t { kInsert, kOther };
  struct Place {
    uint64_t number : 63;  // Among all the calls of its kind.
    uint64_t kind : 1;
    bool operator==(const Place&) const = default;
  };
  struct Record {
    Call call;
    Place next_for_key{};
    bool gone = false;  // It has left from the middle of its line.
  };
  // The calls of one kind. Neither end is gone.
  struct Line {
    std::deque<Record> records;
    uint64_t first_number = 0;
  };
  struct CallsForKey {
    Place first;
    Place last;
  };

  Record& at(Place place) {
    Line& line = lines_[place.kind];
    return line.records[place.number - line.first_number];
  }
  Call take_from_end(Kind kind, bool newest);

  std::array<Line, 2> lines_;
  absl::flat_hash_map<uint64_t, CallsForKey> by_key_;
  size_t size_ = 0;
  size_t inserts_ = 0;
  uint32_t inserts_passed_over_ = 0;
};

}  // namespace farlist
