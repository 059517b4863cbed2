#include "directory/etcd_history.h"

#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <thread>

#include <gtest/gtest.h>

namespace farlist::etcd {
namespace {

Sighting head_at(uint64_t revision) {
  return {.etcd_id = 1, .revision = revision, .origin = 2, .written_in = 1, .count = revision};
}

// Members with old disks answer only once they have elected a leader, so they are most, and agree.
TEST(ChoiceOfAMember, TwoThatHaveGoneBackDoNotOutvoteTheTrueOne) {
  const Sighting old = head_at(54);
  const Sighting latest = head_at(77);
  std::array answers{old, old, latest};
  for (size_t turn = 0; turn < answers.size(); ++turn) {
    std::ranges::rotate(answers, answers.begin() + 1);
    EXPECT_EQ(answers.at(choose(answers, answers.size()).value()).revision, latest.revision);
  }
}

// The memory belongs to the whole process, so a child must not inherit its lock.
TEST(SharedSightings, CanBeRecalledByAChildThatWasForkedBesideAThread) {
  const std::string url = "etcd://nowhere";
  std::atomic<bool> has_begun = false;
  const std::jthread thread([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) has_begun = !Sightings::of_this_process().recall(url);
  });
  while (!has_begun) std::this_thread::yield();
  for (int i = 0; i < 50; ++i) {
    const pid_t child = fork();
    if (child == 0) {
      alarm(30);
      _exit(Sightings::of_this_process().recall(url) ? 1 : 0);
    }
    int status = -1;
    ASSERT_EQ(waitpid(child, &status, 0), child);
    ASSERT_EQ(status, 0);
  }
}

}  // namespace
}  // namespace farlist::etcd
