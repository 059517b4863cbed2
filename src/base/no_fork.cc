#include "base/no_fork.h"

#include <atomic>
#include <chrono>
#include <cstdint>
#include <thread>

#include <pthread.h>

namespace farlist {
namespace {

// Not a shared mutex, which lets readers starve a fork, and which the child could not unlock.
constexpr uint32_t kForking = 1U << 31;
std::atomic<uint32_t> holders = 0;  // The threads that hold a NoFork, and perhaps kForking.
thread_local int depth = 0;

void wait_a_little() { std::this_thread::sleep_for(std::chrono::microseconds(50)); }

void before_fork() {
  while ((holders.fetch_or(kForking) & kForking) != 0) wait_a_little();
  while (holders != kForking) wait_a_little();
}

// At the program's start, since a fork could catch a later registration half done.
[[maybe_unused]] const int kRegistered = pthread_atfork(
    before_fork, [] { holders &= ~kForking; }, [] { holders = 0; });

}  // namespace

NoFork::NoFork() {
  if (depth++ != 0) return;
  while ((holders++ & kForking) != 0) {
    --holders;
    while ((holders & kForking) != 0) wait_a_little();
  }
}

NoFork::~NoFork() {
  if (--depth == 0) --holders;
}

}  // namespace farlist
