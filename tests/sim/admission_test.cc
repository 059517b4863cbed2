// When a client's calls begin (client/admission.h).
#include "sim/story.h"

namespace farlist::sim {
namespace {

using testing::ElementsAre;

// Makes calls without waiting for them, and notes their answers in the order in which they come.
class Admitting : public testing::Test {
 protected:
  explicit Admitting(Nanos latency = Story::kLatency)
      : caller_(story_.new_client({.latency = latency})) {
    story_.walk(caller_);
  }

  void insert(int64_t price) { note('i', price, caller_.insert(story_.list(), at(price), 0)); }
  void cancel(int64_t price) { note('c', price, caller_.cancel(story_.list(), at(price))); }
  void find(int64_t price) { note('f', price, caller_.find(story_.list(), at(price))); }
  const std::vector<std::string>& answers() {
    story_.run_until([&] { return answers_.size() == calls_; });
    return answers_;
  }
  size_t count(std::string_view end) {
    return std::ranges::count_if(answers(), [&](const auto& one) { return one.ends_with(end); });
  }

  Story story_{{1, 2, 3, 4, 5}, {.machines = 5, .slots_per_home = 200, .regions = 40}};
  Timeline& timeline_ = story_.world().timeline();
  Caller& caller_;
  AsyncClient& client_ = caller_.process().client();

 private:
  template <typename T>
  void note(char kind, int64_t price, Task<T> call) {
    ++calls_;
    caller_.process().spawn(await(kind, price, std::move(call)));
  }
  template <typename T>
  Task<> await(char kind, int64_t price, Task<T> call) {
    const T result = co_await call;
    answers_.push_back(fmt::format("{}{} {}", kind, price, answer(result)));
  }

  size_t calls_ = 0;
  std::vector<std::string> answers_;
};

class AdmittingOnSlowLink : public Admitting {
 protected:
  static constexpr Nanos kRoundTrip = 10 * kMillisecond;
  AdmittingOnSlowLink() : Admitting(kRoundTrip / 2) {}
};

TEST_F(Admitting, CancelsGoFirstAndInsertsAreNotStarved) {
  client_.limit_begun_calls(1);
  for (const int64_t price : {10, 11, 12}) insert(price);
  for (const int64_t price : {1, 2, 3, 4, 5}) cancel(price);
  EXPECT_THAT(answers(), ElementsAre("i10 ok", "c1 ok", "c2 ok", "c3 ok", "i11 ok", "c4 ok",
                                     "c5 ok", "i12 ok"));
  EXPECT_EQ(stats(caller_).calls_queued, 7);
  EXPECT_GT(stats(caller_).queued_ns, 0);
}

// The frames of a call that has begun take about 4,000 bytes.
TEST_F(Admitting, CallThatWaitsHasNoFrameButThatOfItsTask) {
  const detail::FramePool& frames = detail::FramePool::of_this_thread();
  client_.limit_begun_calls(1);
  insert(10);
  Task<Result<Handle>> call = client_.insert(story_.list(), at(11), 0);
  const size_t bytes = frames.newest_bytes();
  EXPECT_LE(bytes, 512);
  call.start();
  EXPECT_EQ(frames.newest_bytes(), bytes);
  story_.run_until([&] { return call.done(); });
  EXPECT_EQ(answer(story_.run(caller_, client_.cancel(*call.take()))), "ok");
}

TEST_F(Admitting, CallsForOneKeyKeepTheirOrder) {
  client_.limit_begun_calls(1);
  for (const int64_t price : {10, 11, 12}) insert(price);
  cancel(12);
  insert(12);
  find(12);
  EXPECT_THAT(answers(), ElementsAre("i10 ok", "i11 ok", "i12 ok", "c12 ok", "i12 ok", "f12 ok"));
}

TEST_F(AdmittingOnSlowLink, CallsThatFindNoRoomFailInTimeAndChangeNothing) {
  constexpr int64_t kCalls = 200;
  client_.limit_begun_calls(1);
  const Nanos began = timeline_.now();
  for (int64_t i = 0; i < kCalls; ++i) insert(1000 - i);
  const size_t inserted = count("ok");
  EXPECT_LE(timeline_.now() - began, Temperament().deadline);
  EXPECT_LT(inserted, kCalls / 2);
  EXPECT_EQ(count("unavailable"), kCalls - inserted);
  EXPECT_EQ(stats(caller_).calls_refused, kCalls - inserted);
  EXPECT_EQ(story_.walk().size(), 5 + inserted);

  // The calls that were refused have left no trace in the count of those that have begun.
  cancel(1);
  EXPECT_EQ(answers().back(), "c1 ok");
}

TEST_F(AdmittingOnSlowLink, NewCallPassesAStaleQueueThatGrows) {
  client_.limit_begun_calls(1);
  for (int64_t i = 0; i < 200; ++i) {
    insert(1000 - i);
    timeline_.run_for(kRoundTrip / 3);
  }
  const Nanos began = timeline_.now();
  EXPECT_EQ(story_.insert(caller_, 0), "ok");
  EXPECT_LE(timeline_.now() - began, 30 * kRoundTrip);
  answers();
}

// Each call waits for about a third of its deadline, which is long enough to be stale.
TEST_F(AdmittingOnSlowLink, CallersThatEachAwaitOneCallDoNotStarveEachOther) {
  constexpr int kCallers = 22;
  client_.limit_begun_calls(1);
  const Nanos until = timeline_.now() + 6 * kSecond;
  const auto keep_looking = [](Caller& caller, List list, Timeline& timeline, Nanos until,
                               int64_t price) -> Task<> {
    while (timeline.now() < until) co_await caller.find(list, at(price));
  };
  for (int i = 0; i < kCallers; ++i) {
    caller_.process().spawn(keep_looking(caller_, story_.list(), timeline_, until, -i));
  }
  timeline_.run_for(8 * kSecond);
  EXPECT_GT(stats(caller_).queued_ns / stats(caller_).calls_queued, Temperament().deadline / 8);
  EXPECT_EQ(stats(caller_).calls_refused, 0);
}

TEST_F(AdmittingOnSlowLink, ThousandsOfCallsShareTheirRoundTrips) {
  const Nanos began = timeline_.now();
  for (int64_t i = 0; i < 2048; ++i) find(-i);
  EXPECT_EQ(count("absent"), 2048);
  EXPECT_LE(timeline_.now() - began, 40 * kRoundTrip);
}

TEST_F(Admitting, A2_CallerThatPollsOnceInEachTickIsRefusedNothing) {
  constexpr Nanos kTick = 20 * kMillisecond;
  constexpr int kCallsInATick = 100;
  Process& process = caller_.process();
  for (int64_t tick = 0; tick < 3 * kSecond / kTick; ++tick) {
    for (int i = 0; i < kCallsInATick; ++i) find(-(tick * kCallsInATick + i));
    client_.poll();
    process.pause();
    timeline_.run_for(kTick);
    process.resume();
  }
  EXPECT_EQ(count("unavailable"), 0);
}

// The nodes are nearly idle all along. But replies keep their order, so on a link with jitter the
// round trips do become shorter when the window is cut.
TEST_F(Admitting, LinkThatBecomesSlowerIsNotTakenForAQueue) {
  Nanos& latency = caller_.process().latency;
  const auto call_for = [&](Nanos duration, Nanos last_latency) {
    for (int64_t i = 0; i < duration / kMillisecond; ++i) {
      // By steps, since a sudden change would look like a failure of every node.
      latency = std::min(last_latency, latency + latency / 32);
      for (int j = 0; j < 2; ++j) find(-i);
      timeline_.run_for(kMillisecond);
    }
  };
  call_for(2 * kSecond, latency);
  call_for(10 * kSecond, 20 * kMillisecond);
  const uint64_t refused = stats(caller_).calls_refused;
  call_for(5 * kSecond, latency);
  answers();
  EXPECT_EQ(stats(caller_).calls_refused, refused);
}

// The client has no way to one list's home, and no standby or directory could give it another.
TEST_F(AdmittingOnSlowLink, CallsForASilentNodeKeepNoOthersFromBeginning) {
  const Placement lost = story_.placement(head_of(story_.list()));
  std::optional<List> other;
  for (int i = 0; !other; ++i) {
    const List list = *story_.run(caller_, caller_.create(fmt::format("other{}", i)));
    const Placement at = story_.placement(head_of(list));
    if (at.primary.node != lost.primary.node && at.mirror.node != lost.primary.node) other = list;
  }
  story_.run(caller_, caller_.settle());
  caller_.process().cut_from_directory = true;
  caller_.process().mute.set(lost.primary.node);

  constexpr int64_t kCalls = 8000;  // Several times what the window has room for.
  for (int64_t i = 0; i < kCalls; ++i) find(-i);
  for (int i = 0; i < 2; ++i) {  // Before the node is suspected, and after.
    const Nanos began = timeline_.now();
    EXPECT_EQ(answer(story_.run(caller_, caller_.find(*other, at(0)))), "absent");
    EXPECT_LT(timeline_.now() - began, caller_.process().engine().memory().rtt().timeout());
    timeline_.run_for(kSecond);
  }
  EXPECT_EQ(count("unavailable"), kCalls);
  caller_.process().cut_from_directory = false;
  caller_.process().mute.reset();
}

}  // namespace
}  // namespace farlist::sim
