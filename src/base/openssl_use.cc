#include "base/openssl_use.h"

#include <atomic>
#include <chrono>
#include <cstdlib>
#include <thread>
#include <utility>

#include <openssl/ssl.h>

#include "base/time.h"

namespace farlist {
namespace {

// A thread that is stuck, as at a file that does not open, must not keep the process for ever.
constexpr Nanos kLongestWaitAtExit = 10 * kSecond;

std::atomic<int> uses = 0;
std::atomic<bool> is_exiting = false;
thread_local bool is_the_exiting_thread = false;

void await_uses() {
  is_exiting = is_the_exiting_thread = true;
  const Nanos limit = monotonic_now() + kLongestWaitAtExit;
  while (uses != 0 && monotonic_now() < limit) {
    std::this_thread::sleep_for(std::chrono::microseconds(100));
  }
}

// Handlers run in the reverse of the order in which they were registered, so ours precedes
// OpenSSL's.
bool start_openssl() { return OPENSSL_init_ssl(0, nullptr) == 1 && std::atexit(await_uses) == 0; }

// The thread that exits runs OpenSSL's clean-up itself, and so cannot race with it.
bool is_shut_out() { return is_exiting && !is_the_exiting_thread; }

// OpenSSL would otherwise do this by itself, under a global lock and without a NoFork.
struct ThreadEnd {
  ~ThreadEnd() {
    if (const OpenSslUse use; use) OPENSSL_thread_stop();
  }
};

}  // namespace

OpenSslUse::OpenSslUse() {
  if (is_shut_out()) return;
  ++uses;
  // The application may have ended OpenSSL by itself.
  if (!is_shut_out() && OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr) == 1) {
    static const bool kHasStarted = start_openssl();
    is_allowed_ = kHasStarted;
    if (thread_local bool is_known = false; !std::exchange(is_known, true)) {
      thread_local const ThreadEnd kEnd;
    }
  }
  if (!is_allowed_) --uses;
}

OpenSslUse::~OpenSslUse() {
  if (is_allowed_) --uses;
}

}  // namespace farlist
