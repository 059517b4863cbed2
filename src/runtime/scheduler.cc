#include "runtime/scheduler.h"

#include <algorithm>
#include <array>
#include <span>

#include "base/prefetch.h"

namespace farlist {
namespace {

// A client that polls is back within this time, so any more between two polls was a pause.
constexpr Nanos kLongestIdle = 100 * kMillisecond;

// The frames of so many tasks are prefetched together, and so much of each. journal/cache-misses.md
constexpr size_t kTasksPrefetched = 16;
constexpr size_t kFrameBytesPrefetched = 1536;

// Prefetches the frames of `tasks` and of their callers. Only a frame says where its caller's is,
// so this goes up all the chains of callers side by side, and their cache misses overlap.
void prefetch_frames(std::span<const std::coroutine_handle<>> tasks) {
  using Frame =
      std::coroutine_handle<detail::PromiseBase>;  // Every Task's promise begins with one.
  std::array<void*, kTasksPrefetched> frames{};
  size_t count = 0;
  for (const auto task : tasks) prefetch_line(frames[count++] = task.address());
  while (count != 0) {
    for (void* const frame : std::span(frames).first(std::exchange(count, 0))) {
      const detail::PromiseBase& promise = Frame::from_address(frame).promise();
      if (promise.waiter_is_task) prefetch_line(frames[count++] = promise.waiter.address());
      prefetch(frame, std::min<size_t>(promise.frame_bytes, kFrameBytesPrefetched));
    }
  }
}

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

bool Scheduler::run_ready(bool cold) {
  for (; !timers_.empty() && timers_.top().due <= now_; timers_.pop()) wake(timers_.top().waiter);
  if (ready_.empty()) return false;
  // A task that runs may add to the queue.
  for (size_t next = 0; next < ready_.size();) {
    const size_t end = std::min(next + kTasksPrefetched, ready_.size());
    if (cold) prefetch_frames(std::span(ready_).subspan(next, end - next));
    while (next < end) ready_[next++].resume();
  }
  ready_.clear();
  return true;
}

Nanos Scheduler::idle_for() {
  if (!ready_.empty()) return 0;
  return timers_.empty() ? kLongestIdle : std::min(kLongestIdle, timers_.top().due - now_);
}

}  // namespace farlist
