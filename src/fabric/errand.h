// Short work that has a thread of its own, but which another thread, its *helper*, may take over
// for a while. A helper that polls anyway does it without a wake-up, which costs several times as
// much as a vote does. journal/errands.md
//
// Only one of the two is at the work at a time. The own thread still looks in every few
// milliseconds, so a helper that is held up elsewhere does not stop it.
#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <functional>
#include <mutex>

namespace farlist::fabric {

class Errand {
 public:
  static constexpr std::chrono::milliseconds kLongestAbsence{3};

  // The own thread has one for as long as it does the work.
  class Owner {
   public:
    // `turn` does what there is to do at the moment. Only the helper calls it.
    Owner(Errand& errand, std::function<void()> turn) : errand_(errand), lock_(errand.mutex_) {
      errand_.turn_ = std::move(turn);
    }
    ~Owner() { errand_.turn_ = nullptr; }

    // In place of waiting for work. False at once if nobody helps.
    bool stand_by() {
      if (!errand_.is_helped_) return false;
      errand_.help_has_ended_.wait_for(lock_, kLongestAbsence);
      return true;
    }

   private:
    Errand& errand_;
    std::unique_lock<std::mutex> lock_;
  };

  // These two are for the helper, which calls `help` again and again until `stop_helping`. Neither
  // waits for the own thread.
  void help() {
    if (!is_helped_) is_helped_ = true;
    if (const std::unique_lock lock(mutex_, std::try_to_lock); lock && turn_) turn_();
  }
  void stop_helping() {
    if (is_helped_ && is_helped_.exchange(false)) help_has_ended_.notify_one();
  }

 private:
  std::mutex mutex_;
  std::function<void()> turn_;  // Guarded by `mutex_`.
  std::condition_variable help_has_ended_;
  std::atomic<bool> is_helped_ = false;
};

}  // namespace farlist::fabric
