#pragma once

#include <algorithm>
#include <array>
#include <csignal>

#include "base/time.h"

namespace farlist {

// Blocks SIGINT and SIGTERM during its lifetime, in this thread and in those that the thread
// starts. A signal that nobody has taken by then is delivered on destruction.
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

  // Waits for a signal, and consumes it. Gives its sender.
  pid_t take() const {
    siginfo_t signal{};
    while (sigwaitinfo(&held_, &signal) < 0) continue;  // Interrupted, as by SIGCONT.
    return signal.si_pid;
  }
  // The same, but gives up after `limit`. Returns whether one came.
  bool take_within(Nanos limit) const {
    const timespec span{limit / kSecond, limit % kSecond};
    return sigtimedwait(&held_, nullptr, &span) > 0;
  }

 private:
  static constexpr std::array kNumbers = {SIGINT, SIGTERM};

  sigset_t held_{};
  sigset_t before_{};
};

}  // namespace farlist
