#include <sys/wait.h>
#include <unistd.h>

#include <future>
#include <optional>
#include <thread>

#include <gtest/gtest.h>

#include "base/openssl_use.h"

namespace farlist {
namespace {

using namespace std::chrono_literals;

bool forks_a_child_that_ends() {
  const pid_t child = fork();
  if (child == 0) _exit(0);
  int status = -1;
  return waitpid(child, &status, 0) == child && status == 0;
}

// As in a signal's handler.
TEST(NoFork, HoldsUpNoForkOfItsOwnThread) {
  const auto fork_within_one = [] {
    alarm(30);
    const NoFork no_fork;
    _exit(forks_a_child_that_ends() ? 0 : 1);
  };
  EXPECT_EXIT(fork_within_one(), testing::ExitedWithCode(0), "");
}

TEST(NoFork, ThreadThatHasUsedOpenSslDoesNotEndDuringAFork) {
  std::promise<void> has_used_it;
  std::promise<void> may_end;
  std::thread user([&] {
    EXPECT_TRUE(OpenSslUse());
    has_used_it.set_value();
    may_end.get_future().wait();
  });
  has_used_it.get_future().wait();
  const auto end = std::async(std::launch::async, [&] { user.join(); });
  std::optional<NoFork> no_fork(std::in_place);
  auto forking = std::async(std::launch::async, forks_a_child_that_ends);
  EXPECT_EQ(forking.wait_for(2s), std::future_status::timeout);
  may_end.set_value();
  EXPECT_EQ(end.wait_for(200ms), std::future_status::timeout);
  no_fork.reset();
  EXPECT_TRUE(forking.get());
}

}  // namespace
}  // namespace farlist
