#include "runtime/scheduler.h"

#include <algorithm>

namespace farlist {
namespace {

// A client that polls is back within this time, so any more between two polls was a pause.
constexpr Nanos kLongestIdle = 100 * kMillisecond;

}  // namespace

Scheduler::Scheduler(fabric::Transport& clock, uint64_t seed)
    : clock_(clock), now_(clock.now()), random_(seed) {}

Scheduler::Root::promise_type::promise_type(Scheduler& scheduler) {
  frame = std::coroutine_handle<promise_type>::from_promise(*this);
  previous = &scheduler.tasks_;
  next = scheduler.tasks_.next;
  previous->next = next->previous = this;
}

Scheduler::Root::promise_type::~promise_type() {
  previous->next = next;
  next->previous = previous;
}

void Scheduler::spawn(Task<> task) { run_root(std::move(task), nullptr); }

void Scheduler::drop_tasks() {
  may_abandon_waits() = true;
  while (tasks_.next != &tasks_) tasks_.next->frame.destroy();
}

void Scheduler::read_clock() {
  const Nanos before = std::exchange(now_, clock_.now());
  absent_ += std::max<Nanos>(0, now_ - before - kLongestIdle);
}

void Scheduler::begin_turn() {
  read_clock();
  in_turn_ = true;
}

bool Scheduler::run_ready() {
  for (; !timers_.empty() && timers_.top().due <= now_; timers_.pop()) wake(timers_.top().waiter);
  if (ready_.empty()) return false;
  // NOLINTNEXTLINE(modernize-loop-convert): a task that runs may add to the queue.
  for (size_t i = 0; i < ready_.size(); ++i) ready_[i].resume();
  ready_.clear();
  return true;
}

Nanos Scheduler::idle_for() {
  if (!ready_.empty()) return 0;
  return timers_.empty() ? kLongestIdle : std::min(kLongestIdle, timers_.top().due - now_);
}

}  // namespace farlist
