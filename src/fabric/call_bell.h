#pragma once

#include <atomic>

#include "base/bell.h"

namespace farlist::fabric {

// Lets any thread call one that polls or sleeps. That takes a system call only while it sleeps.
class CallBell {
 public:
  void ring() {
    if (!is_rung_.exchange(true) && is_asleep_) bell_.ring();
  }

  // The rest is for the thread that is called.
  bool is_rung() const { return is_rung_.load(std::memory_order_relaxed); }
  // Whether it was rung since the last call.
  bool answer() { return is_rung() && is_rung_.exchange(false); }
  // Unless it is rung, calls `sleep`, which must return once `descriptor` is readable.
  void sleep_unless_rung(auto sleep) {
    is_asleep_ = true;
    if (!is_rung_) sleep();
    is_asleep_ = false;
  }
  // It stays readable until `silence`.
  const Descriptor& descriptor() const { return bell_.descriptor(); }
  void silence() const { bell_.silence(); }

 private:
  std::atomic<bool> is_rung_ = false;
  std::atomic<bool> is_asleep_ = false;
  Bell bell_;
};

}  // namespace farlist::fabric
