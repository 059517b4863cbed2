// A client in a loop that sleeps on nothing but its descriptor.
#include <poll.h>
#include <sys/epoll.h>

#include "base/descriptor.h"
#include "cluster_test.h"
#include "farlist/farlist.h"

namespace farlist {
namespace {

constexpr int kPatienceMs = 120'000;

// The parameter is the options of the cluster.
class EventLoopTest : public ClusterTest, public testing::WithParamInterface<const char*> {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(start(GetParam()));
    client_.emplace(AsyncClient::connect(folder_, {.deadline = std::chrono::minutes(1)}).value());
    list_ = client_->run(client_->create("a")).value();
    // By edge, which is the stricter: an event that is not renewed never comes again.
    epoll_event event{.events = EPOLLIN | EPOLLET};
    ASSERT_EQ(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, client_->descriptor().value(), &event), 0);
  }

  void TearDown() override {
    client_.reset();
    ClusterTest::TearDown();
  }

  bool is_readable() {
    pollfd watched{.fd = client_->descriptor().value(), .events = POLLIN};
    return poll(&watched, 1, 0) == 1;
  }

  void loop_until(const auto& done) {
    for (epoll_event event{}; !done(); client_->poll()) {
      ASSERT_EQ(epoll_wait(epoll_.get(), &event, 1, kPatienceMs), 1);
    }
  }

  // Started by hand, as a coroutine of another library would start it.
  template <typename T>
  void expect_it_to_wake_the_loop(Task<T> task) {
    loop_until([&] { return !is_readable(); });
    task.start();
    EXPECT_TRUE(is_readable());
    loop_until([&] { return task.done(); });
  }

  const Descriptor epoll_{epoll_create1(0)};
  std::optional<AsyncClient> client_;
  List list_;
};

Task<> trade(AsyncClient& client, List list, int64_t price, int& open) {
  ++open;
  const Result<Handle> order = co_await client.insert(list, {price}, price);
  EXPECT_TRUE(order) << "the insert ended " << code(order.error());
  co_await client.sleep(std::chrono::milliseconds(1));
  const Result<uint64_t> found = co_await client.find(list, {price});
  EXPECT_TRUE(found) << "the find ended " << code(found.error());
  EXPECT_EQ(found, price);
  --open;
}

TEST_P(EventLoopTest, EveryCallEndsAndThenTheLoopSleeps) {
  int open = 0;
  for (int64_t price = 0; price < 300; ++price) client_->spawn(trade(*client_, list_, price, open));
  loop_until([&] { return open == 0; });
  loop_until([&] { return !is_readable(); });
}

TEST_P(EventLoopTest, WhatBeginsBetweenPollsWakesTheLoop) {
  expect_it_to_wake_the_loop(client_->insert(list_, {1}, 1));
  expect_it_to_wake_the_loop(client_->first(list_));
  expect_it_to_wake_the_loop(client_->open("not a name"));
  expect_it_to_wake_the_loop(client_->names());
  expect_it_to_wake_the_loop(client_->ping());
  expect_it_to_wake_the_loop(client_->sleep(std::chrono::milliseconds(1)));
  expect_it_to_wake_the_loop(client_->settle());
}

INSTANTIATE_TEST_SUITE_P(Transports, EventLoopTest,
                         testing::Values("", "--latency-us 500", "--transport tcp",
                                         "--transport tcp --latency-us 500",
                                         "--transport tcp --relay-columns 2"));

}  // namespace
}  // namespace farlist
