// Puts off the end that SIGINT brings, for a process that has yet to tell what it has done.
#pragma once

#include <atomic>
#include <csignal>

namespace farlist::cli {

// A second signal ends the process at once. One that is ignored stays so.
class CtrlC {
 public:
  static void watch() {
    struct sigaction action {};
    sigaction(SIGINT, nullptr, &action);
    if (action.sa_handler != SIG_DFL) return;
    action.sa_flags = static_cast<int>(SA_RESETHAND | SA_RESTART);
    action.sa_handler = [](int /*number*/) {
      has_come_ = true;
      if (!is_put_off_) std::raise(SIGINT);
    };
    sigaction(SIGINT, &action, nullptr);
  }

  // Does not return if the signal has come, and is no longer put off.
  static void put_off(bool is_so) {
    is_put_off_ = is_so;
    if (!is_so && has_come_) std::raise(SIGINT);
  }
  static bool has_come() { return has_come_; }

 private:
  static inline std::atomic<bool> is_put_off_ = false;
  static inline std::atomic<bool> has_come_ = false;
};

}  // namespace farlist::cli
