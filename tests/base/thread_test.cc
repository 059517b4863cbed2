#include "base/thread.h"

#include <dlfcn.h>
#include <gtest/gtest.h>
#include <pthread.h>

#include <atomic>
#include <chrono>

namespace {

std::atomic<bool> has_ended = false;
std::atomic<bool> had_ended_when_detached = false;

}  // namespace

// Gives the thread ample time to end first, as a host does that takes the caller's core away.
extern "C" int pthread_detach(pthread_t thread) noexcept {  // NOLINT(*-parameter-name)
  std::this_thread::sleep_for(std::chrono::milliseconds(200));
  had_ended_when_detached = has_ended.load();
  return reinterpret_cast<int (*)(pthread_t)>(dlsym(RTLD_NEXT, "pthread_detach"))(thread);
}

namespace farlist {
namespace {

TEST(Thread, DoesNotEndWhileItIsBeingDetached) {
  // Its deleter runs as the thread ends.
  std::shared_ptr<void> token(nullptr, [](void*) { has_ended = true; });
  auto answer = answer_soon([token = std::move(token)] { return Answer<int>(7); });
  EXPECT_EQ(answer.get(), 7);
  EXPECT_FALSE(had_ended_when_detached);
}

}  // namespace
}  // namespace farlist
