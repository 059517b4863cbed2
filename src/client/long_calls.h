// The line in which a client's clears and drops wait, before their admission.
//
// Each of those has many steps, and may run for minutes. Thousands at once would share the
// processor until all their steps were late. So only a few are under way, and the others wait in
// order, for as long as that takes. In an outage they fail together, and not a deadline apart.
#pragma once

#include <algorithm>
#include <deque>

#include "runtime/scheduler.h"

namespace farlist {

class LongCalls {
 public:
  explicit LongCalls(Scheduler& scheduler) : scheduler_(scheduler) {}

  // They leave half of the admission's places to other calls.
  void fit_into(size_t places) { most_ = std::clamp<size_t>(places / 2, 1, kMost); }

  struct Place {
    TaskFrame waiter;
    Nanos waits_since = 0;
    bool is_refused = false;
    uint64_t answered_before = 0;
  };
  struct [[nodiscard]] Enter {
    LongCalls& line;
    Place& place;

    bool await_ready() const { return line.waiting_.empty() && line.try_to_begin(place); }
    void await_suspend(TaskFrame waiter) const {
      place.waiter = waiter;
      place.waits_since = line.scheduler_.active_time();
      line.waiting_.push_back(&place);
    }
    bool await_resume() const { return !place.is_refused; }
  };
  // Gives whether the call may begin. If so, it must `leave` as it ends.
  Enter enter(Place& place) { return {*this, place}; }

  void leave(const Place& place, bool has_timed_out) {
    --under_way_;
    answered_ += has_timed_out ? 0 : 1;
    const bool is_outage = answered_ == place.answered_before;
    while (!waiting_.empty() && (is_outage || try_to_begin(*waiting_.front()))) {
      end_wait(*waiting_.front(), /*is_refused=*/is_outage);
      waiting_.pop_front();
    }
  }

 private:
  static constexpr size_t kMost = 256;

  bool try_to_begin(Place& place) {
    if (under_way_ >= most_) return false;
    ++under_way_;
    place.answered_before = answered_;
    return true;
  }

  void end_wait(Place& place, bool is_refused) {
    Stats& stats = scheduler_.stats();
    ++stats.calls_queued;
    stats.queued_ns += scheduler_.active_time() - place.waits_since;
    stats.calls_refused += is_refused ? 1 : 0;
    place.is_refused = is_refused;
    scheduler_.wake(place.waiter);
  }

  Scheduler& scheduler_;
  std::deque<Place*> waiting_;
  size_t most_ = kMost;
  size_t under_way_ = 0;
  uint64_t answered_ = 0;
};

}  // namespace farlist
