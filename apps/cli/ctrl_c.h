// Puts off the end that SIGINT brings, for a process that has yet to tell what it has done.
#pragma once

#include <atomic>
#include <csignal>

#include "base/time.h"

namespace farlist::cli {

// A second Ctrl-C ends the process at once. A signal that is ignored stays so.
class CtrlC {
 public:
  static void watch() {
    struct sigaction action {};
    sigaction(SIGINT, nullptr, &action);
    if (action.sa_handler != SIG_DFL) return;
    action.sa_flags = SA_RESTART;
    action.sa_handler = [](int /*number*/) {
      if (!has_come()) came_at_ = monotonic_now();
      if (!is_put_off_ || monotonic_now() - came_at_ > kLongestEcho) end();
    };
    sigaction(SIGINT, &action, nullptr);
  }

  // Does not return if the signal has come, and is no longer put off.
  static void put_off(bool is_so) {
    is_put_off_ = is_so;
    if (!is_so && has_come()) end();
  }
  static bool has_come() { return came_at_ != 0; }

 private:
  // `timeout` sends its one signal to the process, and then to the whole group.
  static constexpr Nanos kLongestEcho = 200 * kMillisecond;

  static void end() {
    std::signal(SIGINT, SIG_DFL);
    std::raise(SIGINT);
  }

  static inline std::atomic<bool> is_put_off_ = false;
  static inline std::atomic<Nanos> came_at_ = 0;
};

}  // namespace farlist::cli
