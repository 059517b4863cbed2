// Only those of a client's takes wait in line that have to (O3).
#include "sim/story.h"

namespace farlist::sim {
namespace {

// These takes are too many for the history, and go past it.
class TakeLine : public testing::Test {
 protected:
  using Takes = std::vector<Story::Outcome<Result<Taken>>>;

  void offer(int64_t price, uint64_t quantity) {
    ASSERT_TRUE(story_.run(caller_, client_.insert(list_, at(price), quantity)));
  }
  Takes start(size_t count, int64_t limit_price, uint64_t quantity) {
    Takes takes(count);
    for (auto& take : takes)
      take = story_.start(caller_, client_.take(list_, limit_price, quantity));
    return takes;
  }
  int64_t count(const Takes& takes, std::string_view wanted) {
    return std::ranges::count_if(
        takes, [&](const auto& take) { return answer(story_.finish(take)) == wanted; });
  }

  Story story_{{}, {.slots_per_home = 256, .pages_per_home = 0}};
  Caller& caller_ = story_.new_client({.latency = 5 * kMillisecond});
  AsyncClient& client_ = caller_.process().client();
  List list_ = story_.run(caller_, client_.create("asks")).value();
};

TEST_F(TakeLine, TakesThatFindNothingGoSideBySide) {
  offer(1000, 5);
  EXPECT_EQ(count(start(500, 990, 1), "absent"), 500);
}

TEST_F(TakeLine, IsDismissedWhenNothingIsLeft) {
  offer(1, 5);
  offer(1000, 5);
  const Takes takes = start(500, 990, 1);
  EXPECT_EQ(count(takes, "ok"), 5);
  EXPECT_EQ(count(takes, "absent"), 495);
}

TEST_F(TakeLine, WholeTakesPassThoseThatWaitForMemory) {
  for (int64_t price = 1; price <= 10; ++price) offer(price, 100);
  Caller& filler = story_.new_client();
  AsyncClient& filling = filler.process().client();
  const List ballast = story_.run(filler, filling.create("ballast")).value();
  for (int64_t price = 0;
       answer(story_.run(filler, filling.insert(ballast, at(price), 1))) != "full";)
    --price;

  const Takes partial = start(60, 10, 1);
  EXPECT_EQ(count(start(5, 10, 100), "ok"), 5);
  EXPECT_EQ(count(partial, "unknown"), 0);
}

}  // namespace
}  // namespace farlist::sim
