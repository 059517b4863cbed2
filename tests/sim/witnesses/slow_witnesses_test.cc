// Votes move off a machine that stays slow, and come back after a rest.
#include "sim/witnesses/story.h"

namespace farlist::witnesses {
namespace {

constexpr Nanos kLag = 4 * kMillisecond;

class SlowWitness : public testing::Test {
 protected:
  SlowWitness() { story_.trade_busily(0); }

  Hosts seated() { return story_.hosts_of(story_.node(0).lease().witnesses()); }
  bool seats_change_within(Nanos span) {
    return story_.timeline.run_until([&, before = seated()] { return seated() != before; }, span);
  }

  Story story_{{.machines = 7}};
  const Seats first_ = story_.node(0).lease().witnesses();
  std::map<Host, Nanos>& lags_ = story_.network.lags;
};

TEST_F(SlowWitness, TwoAreReplacedOneAtATime) {
  const Hosts slow = story_.hosts_of({first_[0], first_[1]});
  lags_ = {{first_[0].node, kLag}, {first_[1].node, kLag}};
  for (const int left : {1, 0}) {
    ASSERT_TRUE(seats_change_within(15 * kSecond));
    EXPECT_EQ(std::popcount(seated() & slow), left);
    EXPECT_EQ(std::popcount(seated()), 4);
  }
  EXPECT_FALSE(seats_change_within(3 * Rest::kFirst / 2));
}

TEST_F(SlowWitness, GetsItsSeatBackAfterARestThatGrowsWithARelapse) {
  for (const Nanos rest : {Rest::kFirst, 4 * Rest::kFirst}) {
    lags_[first_[0].node] = kLag;
    ASSERT_TRUE(seats_change_within(15 * kSecond));
    lags_.clear();
    EXPECT_FALSE(seats_change_within(rest - kSecond));
    EXPECT_TRUE(seats_change_within(5 * kSecond));
    EXPECT_EQ(seated(), story_.hosts_of(first_));
  }
}

TEST_F(SlowWitness, KeepsItsSeatThroughShortSpells) {
  for (int spell = 0; spell < 4; ++spell) {
    lags_[first_[0].node] = kLag;
    EXPECT_FALSE(seats_change_within(3 * kSecond));
    lags_.clear();
    EXPECT_FALSE(seats_change_within(10 * kSecond));
  }
}

TEST_F(SlowWitness, KeepsItsSeatWhileNobodyQuickerIsFree) {
  for (Host host = 1; host < 7; ++host) {
    if ((seated() & only(host)) == 0) lags_[host] = kLag;
  }
  lags_[first_[0].node] = kLag;
  EXPECT_FALSE(seats_change_within(20 * kSecond));
  EXPECT_EQ(story_.node(0).lease().slow_witness(), first_[0]);
}

TEST_F(SlowWitness, NodeThatIsSlowItselfBlamesNone) {
  story_.run_for(5 * kSecond);
  lags_[0] = kLag;
  EXPECT_FALSE(story_.timeline.run_until(
      [&] { return story_.node(0).lease().slow_witness().has_value(); }, 20 * kSecond));
}

}  // namespace
}  // namespace farlist::witnesses
