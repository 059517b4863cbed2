// Fails the run if a call of one process outlasts its deadline by more than rules D1 to D3 allow.
#pragma once

#include <list>

#include "farlist/task.h"
#include "sim/network.h"
#include "sim/timeline.h"

namespace farlist::sim {

// Its clock is its own, and not the client's: it runs as fast as the process's, but stands still
// while the process is paused.
class DeadlineMonitor {
 public:
  DeadlineMonitor(Timeline& timeline, ProcessId process, Nanos deadline, int64_t clock_percent)
      : timeline_(timeline), process_(process), deadline_(deadline), percent_(clock_percent) {}

  // A call may take its deadline, and then wait for the round trips that it has begun.
  template <typename T>
  Task<T> watch_call(std::string_view what, Task<T> call) {
    const Watch watch(*this, {what, now() + deadline_, kTimeoutsAfterTheDeadline});
    co_return co_await call;
  }
  Task<> watch_settling(Task<> settle) {
    const Watch watch(*this, {"settle", now() + 2 * deadline_, 0});
    co_await settle;
  }

  void pause() { paused_at_ = timeline_.now(); }
  void resume() { paused_for_ += timeline_.now() - paused_at_; }
  // Before each turn of the process, which has this timeout for its nodes.
  void check(Nanos timeout);

 private:
  // The round trip that is under way, and the one that is interrupted. In a filling home each may
  // wait for a round trip of the Filler's first.
  static constexpr int kTimeoutsAfterTheDeadline = 4;

  struct Call {
    std::string_view what;
    Nanos due;
    int timeouts_allowed;
    Nanos longest_timeout = 0;
  };
  // Keeps a call among the open ones until it ends, or its process crashes.
  class Watch {
   public:
    Watch(DeadlineMonitor& monitor, const Call& call)
        : open_(monitor.open_), call_(open_.insert(open_.end(), call)) {}
    Watch(const Watch&) = delete;
    Watch& operator=(const Watch&) = delete;
    ~Watch() { open_.erase(call_); }

   private:
    std::list<Call>& open_;
    std::list<Call>::iterator call_;
  };

  Nanos now() const { return (timeline_.now() - paused_for_) * percent_ / 100; }

  Timeline& timeline_;
  ProcessId process_;
  Nanos deadline_;
  int64_t percent_;
  Nanos paused_at_ = 0;
  Nanos paused_for_ = 0;
  std::list<Call> open_;
};

}  // namespace farlist::sim
