// What becomes of the frames of tasks that one thread begins and another ends.
#include "farlist/task.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <thread>
#include <vector>

namespace farlist {
namespace {

Task<> nothing() { co_return; }

std::vector<Task<>> tasks(size_t count) {
  std::vector<Task<>> tasks;
  while (tasks.size() < count) tasks.push_back(nothing());
  return tasks;
}

// Sanitizers have heaps of their own, of which this sees nothing.
size_t heap_bytes() { return mallinfo2().uordblks; }

constexpr size_t kAllowedGrowth = size_t{8} << 20;

TEST(FramePool, AThreadThatEndsTheTasksOfOthersKeepsOnlySoManyFrames) {
  const size_t before = heap_bytes();
  for (int round = 0; round < 30; ++round) {
    std::vector<Task<>> begun_elsewhere;
    std::thread([&] { begun_elsewhere = tasks(10'000); }).join();
  }
  EXPECT_LT(heap_bytes(), before + kAllowedGrowth);
}

// As when each thread has a client of its own, which is destroyed after the thread's pool.
TEST(FramePool, TasksThatEndAsTheirThreadDoesLeaveNothing) {
  const size_t before = heap_bytes();
  for (int round = 0; round < 30; ++round) {
    std::thread([] {
      thread_local const std::vector<Task<>> until_the_end = tasks(10'000);
      tasks(1);
    }).join();
  }
  EXPECT_LT(heap_bytes(), before + kAllowedGrowth);
}

}  // namespace
}  // namespace farlist
