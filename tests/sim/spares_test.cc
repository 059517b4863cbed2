// Takes and replaces in full memory: rule A3.
#include "sim/story.h"

namespace farlist::sim {
namespace {

class Spares : public testing::Test {
 protected:
  Spares() {
    story_.new_client().process().engine().become_janitor();
    fill();
  }

  // Gives how many it has inserted.
  int64_t fill() {
    const int64_t first = next_price_;
    for (std::string_view said; said != "full"; next_price_ += said == "ok" ? 1 : 0) {
      said = story_.insert(client_, next_price_);
    }
    return next_price_ - first;
  }
  std::string_view reduce(int64_t price) {
    return answer(story_.run(client_, client_.replace(story_.list(), at(price), price, 1)));
  }

  Story story_{{100}, {.pages_per_home = 0, .spares_per_home = 1}};
  Caller& client_ = story_.new_client();
  int64_t next_price_ = 101;
};

TEST_F(Spares, A3_FullBookIsTradedDownOneShareAtATime) {
  for (uint64_t left = 99; left >= 60; --left) {
    ASSERT_EQ(story_.run(client_, client_.take(story_.list(), 100, 1)).value().left, left);
    fill();
  }
}

TEST_F(Spares, A3_EveryOrderOfAFullBookIsReduced) {
  for (int64_t price = 100; price < next_price_; ++price) ASSERT_EQ(reduce(price), "ok") << price;
  story_.await_tidiness();
}

TEST_F(Spares, A3_RunOutOnlyOnceInsertsHaveTakenWhatTheyFreed) {
  const auto spares = static_cast<int64_t>(story_.world().homes());
  for (int64_t price = 100; price < 100 + spares; ++price) {
    ASSERT_EQ(reduce(price), "ok");
    story_.await_tidiness();
    ASSERT_EQ(fill(), 1);
  }
  EXPECT_EQ(reduce(100 + spares), "full");
  ASSERT_EQ(story_.cancel(client_, 100), "ok");
  story_.await_tidiness();
  EXPECT_EQ(reduce(100 + spares), "ok");
}

}  // namespace
}  // namespace farlist::sim
