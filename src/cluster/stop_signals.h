#pragma once

#include <algorithm>
#include <array>
#include <csignal>

#include "base/time.h"

namespace farlist {

// Blocks SIGINT, SIGTERM and SIGQUIT during its lifetime, in this thread and in those that the
// thread starts. A signal that nobody has taken by then is delivered on destruction.
class StopSignals {
 public:
  StopSignals() {
    sigemptyset(&held_);
    for (const int number : kNumbers) sigaddset(&held_, number);
    pthread_sigmask(SIG_BLOCK, &held_, &before_);
  }
  StopSignals(const StopSignals&) = delete;
  StopSignals& operator=(const StopSignals&) = delete;
  ~StopSignals() { pthread_sigmask(SIG_SETMASK, &before_, nullptr); }

  static bool pending() {
    sigset_t pending;
    sigpending(&pending);
    return std::ranges::any_of(kNumbers,
                               [&](int number) { return sigismember(&pending, number) == 1; });
  }

  // Drops those that are pending, and all that are to come. For a process that is about to exit.
  static void ignore_from_now_on() {
    for (const int number : kNumbers) std::signal(number, SIG_IGN);
  }

  struct Signal {
    int number = 0;
    pid_t sender = 0;
  };
  // Waits for a signal, and consumes it.
  Signal take() const {
    siginfo_t signal{};
    while (sigwaitinfo(&held_, &signal) < 0) continue;  // Interrupted, as by SIGCONT.
    return {signal.si_signo, signal.si_pid};
  }

 private:
  static constexpr std::array kNumbers = {SIGINT, SIGTERM, SIGQUIT};

  sigset_t held_{};
  sigset_t before_{};
};

}  // namespace farlist
