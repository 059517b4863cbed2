// farlist/c.h under the sanitizers. system/test_install.py uses it from C itself.
#include <gmock/gmock.h>
#include <poll.h>

#include <algorithm>
#include <cstring>
#include <set>
#include <span>

#include "cluster_test.h"
#include "farlist/c.h"

namespace farlist {
namespace {

class CInterface : public ClusterTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(start());
    connect();
    ASSERT_EQ(call({.call = FARLIST_CREATE, .name = "a"}), FARLIST_OK);
    list_ = reply_.list;
  }

  void TearDown() override {
    farlist_close(client_);
    ClusterTest::TearDown();
  }

  void connect() {
    const farlist_options options{.deadline_ms = UINT64_MAX};
    client_ = farlist_connect(folder_.c_str(), &options, nullptr, 0);
  }

  uint32_t call(farlist_request request) {
    if (request.list == 0) request.list = list_;
    return farlist_call(client_, &request, &reply_);
  }

  // Each is tagged with its place, and has that for its value too.
  std::vector<farlist_request> inserts(uint64_t count) const {
    std::vector<farlist_request> requests;
    for (uint64_t i = 0; i < count; ++i) {
      requests.push_back(
          {.tag = i, .call = FARLIST_INSERT, .list = list_, .key = {-1, i, 0}, .value = i});
    }
    return requests;
  }

  std::vector<uint64_t> walk(uint64_t batch) {
    std::vector<uint64_t> values;
    farlist_request request{.call = FARLIST_SCAN, .limit = batch};
    do {
      EXPECT_EQ(call(request), FARLIST_OK);
      const std::span rows(static_cast<const farlist_entry*>(reply_.rows), reply_.row_count);
      for (const farlist_entry& entry : rows) values.push_back(entry.value);
      request = {.call = FARLIST_SCAN_FROM, .key = reply_.key, .limit = batch};
    } while (reply_.more != 0);
    return values;
  }

  farlist_client* client_ = nullptr;
  uint64_t list_ = 0;
  farlist_reply reply_{};
};

TEST_F(CInterface, EachCallGivesEachOfItsAnswers) {
  const farlist_key key{INT64_MIN, 2, UINT64_MAX};
  EXPECT_EQ(call({.call = FARLIST_FIRST}), FARLIST_ABSENT);
  EXPECT_EQ(call({.call = FARLIST_INSERT, .key = key, .value = 4}), FARLIST_OK);
  EXPECT_EQ(call({.call = FARLIST_INSERT, .key = key}), FARLIST_EXISTS);
  EXPECT_EQ(call({.call = FARLIST_REPLACE, .key = key, .expected = 9}), FARLIST_DIFFERS);
  EXPECT_EQ(reply_.value, 4U);
  EXPECT_EQ(call({.call = FARLIST_REPLACE, .key = key, .value = 5, .expected = 4}), FARLIST_OK);
  EXPECT_EQ(call({.call = FARLIST_FIND, .key = key}), FARLIST_OK);
  EXPECT_EQ(reply_.value, 5U);
  EXPECT_EQ(call({.tag = 7, .call = FARLIST_FIRST}), FARLIST_OK);
  EXPECT_THAT(reply_.key, testing::FieldsAre(key.price, key.time, key.id));
  EXPECT_EQ(reply_.tag, 7U);
  EXPECT_EQ(call({.call = FARLIST_CANCEL, .key = key}), FARLIST_OK);
  EXPECT_EQ(call({.call = FARLIST_CANCEL, .key = key}), FARLIST_ABSENT);
  EXPECT_EQ(call({.call = FARLIST_SETTLE}), FARLIST_OK);

  EXPECT_EQ(call({.call = FARLIST_OPEN, .name = "a"}), FARLIST_OK);
  EXPECT_EQ(reply_.list, list_);
  EXPECT_EQ(call({.call = FARLIST_CREATE, .name = "b"}), FARLIST_OK);
  ASSERT_EQ(call({.call = FARLIST_NAMES}), FARLIST_OK);
  ASSERT_EQ(reply_.row_count, 2U);
  EXPECT_STREQ(static_cast<const farlist_name*>(reply_.rows)[1], "b");
}

TEST_F(CInterface, WalkGoesOnByItsNumberOrWithoutIt) {
  for (const farlist_request& insert : inserts(6)) ASSERT_EQ(call(insert), FARLIST_OK);
  ASSERT_EQ(call({.call = FARLIST_ADVANCE, .key = {-1, 0, 0}, .limit = 2}), FARLIST_OK);
  const uint64_t number = reply_.value;
  EXPECT_NE(number, 0U);
  for (const uint64_t first : {2, 4}) {  // The second time, the number is out of date.
    ASSERT_EQ(reply_.more, 1U);
    ASSERT_EQ(call({.call = FARLIST_ADVANCE, .key = reply_.key, .value = number, .limit = 2}),
              FARLIST_OK);
    ASSERT_EQ(reply_.row_count, 2U);
    EXPECT_EQ(static_cast<const farlist_entry*>(reply_.rows)->value, first);
  }
}

TEST_F(CInterface, BadInputIsRefused) {
  EXPECT_EQ(call({}), FARLIST_INVALID);
  EXPECT_EQ(call({.call = 999}), FARLIST_INVALID);
  EXPECT_EQ(call({.call = FARLIST_OPEN, .name = "b"}), FARLIST_NO_SUCH_LIST);
  EXPECT_EQ(call({.call = FARLIST_INSERT, .list = UINT32_MAX}), FARLIST_NO_SUCH_LIST);
  farlist_request request{.call = FARLIST_INSERT};  // Its list was forgotten.
  EXPECT_EQ(farlist_call(client_, &request, nullptr), FARLIST_NO_SUCH_LIST);
  request.call = FARLIST_CREATE;
  std::ranges::fill(request.name, 'x');  // With no zero.
  EXPECT_EQ(call(request), FARLIST_INVALID);

  std::array<char, 8> error{};
  EXPECT_EQ(farlist_connect((folder_ + "/none").c_str(), nullptr, error.data(), 8), nullptr);
  EXPECT_EQ(std::strlen(error.data()), 7U);
  farlist_close(nullptr);
  EXPECT_STREQ(farlist_code(FARLIST_NO_SUCH_LIST), "no_such_list");
  EXPECT_STREQ(farlist_code(999), "no_such_status");
}

TEST_F(CInterface, ManyCallsAreAnsweredInTheirPlaces) {
  const std::vector<farlist_request> requests = inserts(1000);
  std::vector<farlist_reply> replies(requests.size());
  EXPECT_EQ(farlist_call_many(client_, nullptr, nullptr, 0), 0U);
  EXPECT_EQ(call(requests[500]), FARLIST_OK);
  EXPECT_EQ(farlist_call_many(client_, requests.data(), replies.data(), requests.size()), 1U);
  std::vector<uint64_t> tags;
  for (const farlist_reply& reply : replies) tags.push_back(reply.tag);
  EXPECT_EQ(replies[500].status, FARLIST_EXISTS);
  EXPECT_EQ(walk(0), tags);
  EXPECT_EQ(walk(33), tags);
}

TEST_F(CInterface, RepliesThatWaitKeepTheDescriptorReadable) {
  pollfd watched{.fd = farlist_descriptor(client_), .events = POLLIN};
  const std::vector<farlist_request> requests = inserts(20);
  farlist_submit(client_, requests.data(), requests.size());
  while (walk(0).size() < requests.size()) continue;
  std::set<uint64_t> tags;
  while (tags.size() < requests.size()) {
    ASSERT_EQ(poll(&watched, 1, 120'000), 1);
    if (farlist_poll(client_, &reply_, 1) == 1) tags.insert(reply_.tag);
  }

  const std::array<farlist_request, 2> refused{};  // Both end in one poll.
  farlist_submit(client_, refused.data(), refused.size());
  call({.call = FARLIST_FIRST});
  EXPECT_EQ(farlist_poll(client_, &reply_, 1), 1U);
  EXPECT_EQ(poll(&watched, 1, 0), 1);
}

TEST_F(CInterface, ClosingWaitsForOpenCalls) {
  const std::vector<farlist_request> requests = inserts(100);
  farlist_submit(client_, requests.data(), requests.size());
  farlist_close(client_);
  connect();
  EXPECT_EQ(walk(0).size(), requests.size());
}

TEST_F(CInterface, SubmitsABatchWhoseStepsAreGoneBeforeItBegins) {
  {
    std::vector<farlist_request> steps = inserts(3);
    steps.push_back({.call = FARLIST_MOVE_IF, .list = list_, .key = {-1, 0, 0}, .new_time = 9});
    const farlist_request batch{.call = FARLIST_BATCH, .step_count = 4, .steps = steps.data()};
    farlist_submit(client_, &batch, 1);
  }
  while (farlist_poll(client_, &reply_, 1) == 0) farlist_wait(client_, 1000);
  EXPECT_EQ(reply_.status, FARLIST_OK);
  EXPECT_THAT(walk(0), testing::ElementsAre(1, 2, 0));
  EXPECT_EQ(call({.call = FARLIST_MOVE, .key = {-1, 2, 0}, .new_price = -2}), FARLIST_OK);
  EXPECT_EQ(reply_.value, 2U);

  std::vector<farlist_request> steps = inserts(2);
  farlist_request batch{.call = FARLIST_BATCH, .step_count = 2, .steps = steps.data()};
  EXPECT_EQ(call(batch), FARLIST_EXISTS);
  EXPECT_EQ(reply_.step, 1U);
  steps[1].call = FARLIST_FIND;
  EXPECT_EQ(call(batch), FARLIST_INVALID);
  batch.steps = nullptr;
  EXPECT_EQ(call(batch), FARLIST_INVALID);
  EXPECT_THAT(walk(0), testing::ElementsAre(2, 1, 0));
}

}  // namespace
}  // namespace farlist
