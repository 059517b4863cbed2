#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <mutex>

namespace farlist::python {

// A lock that threads get in the order in which they asked. With a plain mutex, the thread that has
// just let go usually takes it again, and others starve.
class Turns {
 public:
  // Gives false if the turn has not come in time.
  bool try_lock_for(std::chrono::milliseconds patience) {
    std::unique_lock guard(mutex_);
    std::condition_variable waiter;
    queue_.push_back(&waiter);
    const auto is_first = [&] { return queue_.front() == &waiter; };
    if (waiter.wait_for(guard, std::min(patience, kLongestWait), is_first)) {
      queue_.front() = nullptr;
      return true;
    }
    std::erase(queue_, &waiter);
    return false;
  }

  void lock() {
    while (!try_lock_for(kLongestWait)) continue;
  }

  void unlock() {
    const std::lock_guard guard(mutex_);
    queue_.pop_front();
    if (!queue_.empty()) queue_.front()->notify_one();
  }

 private:
  // Much longer waits would overflow the clock.
  static constexpr std::chrono::milliseconds kLongestWait = std::chrono::years(10);

  std::mutex mutex_;
  std::deque<std::condition_variable*>
      queue_;  // The first has the turn, and is null once it knows.
};

}  // namespace farlist::python
