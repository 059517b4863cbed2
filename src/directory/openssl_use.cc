#include "directory/openssl_use.h"

#include <atomic>
#include <chrono>
#include <cstdlib>
#include <thread>

#include <openssl/ssl.h>

#include "base/time.h"

namespace farlist {
namespace {

// A thread that is stuck, as at a file that does not open, must not keep the process for ever.
constexpr Nanos kLongestWaitAtExit = 10 * kSecond;

std::atomic<int> uses = 0;
std::atomic<bool> is_exiting = false;

void await_uses() {
  is_exiting = true;
  const Nanos limit = monotonic_now() + kLongestWaitAtExit;
  while (uses != 0 && monotonic_now() < limit) {
    std::this_thread::sleep_for(std::chrono::microseconds(100));
  }
}

// Handlers run in the reverse of the order in which they were registered, so ours precedes
// OpenSSL's.
bool start_openssl() { return OPENSSL_init_ssl(0, nullptr) == 1 && std::atexit(await_uses) == 0; }

}  // namespace

OpenSslUse::OpenSslUse() {
  if (is_exiting) return;
  ++uses;
  // The application may have ended OpenSSL by itself.
  if (!is_exiting && OPENSSL_init_crypto(0, nullptr) == 1) {
    static const bool kHasStarted = start_openssl();
    is_allowed_ = kHasStarted;
  }
  if (!is_allowed_) --uses;
}

OpenSslUse::~OpenSslUse() {
  if (is_allowed_) --uses;
}

}  // namespace farlist
