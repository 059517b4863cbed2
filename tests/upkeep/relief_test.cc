#include "upkeep/relief.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace farlist {
namespace {

constexpr uint32_t kRegions = 160;

class Timed {
 public:
  explicit Timed(size_t nodes) : round_trips(nodes, 5 * kMillisecond), replies_(nodes) {
    for (size_t id = 0; id < nodes; ++id) {
      nodes_.push_back({.id = static_cast<NodeId>(id), .regions = kRegions});
    }
  }

  // A node whose round trip is zero does not answer.
  void pass_seconds(int count) {
    for (; count != 0; --count) {
      for (size_t node = 0; node < nodes_.size(); ++node) {
        if (round_trips[node] != 0) replies_[node].add(round_trips[node]);
      }
      laggards_.note(replies_);
      news += relief.note(laggards_, nodes_, now_ += kSecond).size();
    }
  }
  bool is_spared(NodeId node) const { return relief.rests(node) || laggards_.is_shunned(node); }
  size_t count_giving_up_copies() const {
    return std::ranges::count_if(
        nodes_, [this](const NodeInfo& node) { return relief.surplus(node.id) != 0; });
  }

  Relief relief;
  std::vector<Nanos> round_trips;
  size_t news = 0;

 private:
  std::vector<ReplyTimes> replies_;
  std::vector<NodeInfo> nodes_;
  Laggards laggards_;
  Nanos now_ = 0;
};

TEST(Relief, NodeGivesUpMoreCopiesTheLongerItLagsAndNoneOnceItKeepsUp) {
  Timed timed(8);
  timed.round_trips[3] = 13 * kMillisecond;
  timed.pass_seconds(Relief::kLagsOfASlowNode - 1);
  EXPECT_EQ(timed.relief.surplus(3), 0U);
  EXPECT_TRUE(timed.is_spared(3));
  timed.pass_seconds(1);
  EXPECT_EQ(timed.relief.surplus(3), 11U);
  timed.relief.note_move_from(3);
  EXPECT_EQ(timed.relief.surplus(3), 10U);
  timed.pass_seconds(4);
  EXPECT_GE(timed.relief.surplus(3), kRegions);
  timed.round_trips[3] = 11 * kMillisecond;
  timed.pass_seconds(1);
  EXPECT_EQ(timed.relief.surplus(3), 0U);
  EXPECT_TRUE(timed.is_spared(3));
  EXPECT_EQ(timed.news, 1U);
}

TEST(Relief, DifferencesOfAMillisecondDoNotCount) {
  Timed timed(8);
  timed.round_trips.assign(8, 50 * kMicrosecond);
  timed.round_trips[0] = 2 * kMillisecond;
  timed.pass_seconds(60);
  EXPECT_EQ(timed.news, 0U);
}

TEST(Relief, NodesOfAFartherSiteAreNotSlow) {
  Timed timed(9);
  for (const size_t node : {6, 7, 8}) timed.round_trips[node] = 40 * kMillisecond;
  timed.pass_seconds(60);
  EXPECT_EQ(timed.news, 0U);
}

// In an overload the whole queue stands at one node, and at the next once that is relieved.
TEST(Relief, I1_AtMostAQuarterRestAtATime) {
  Timed timed(8);
  for (size_t node = 0; node < 3; ++node) {
    timed.round_trips.assign(8, 5 * kMillisecond);
    timed.round_trips[node] = 100 * kMillisecond;
    timed.pass_seconds(Relief::kLagsOfASlowNode);
    EXPECT_EQ(timed.count_giving_up_copies(), node < 2 ? 1U : 0U);
  }
}

TEST(Relief, RestsGrowUpToAnHourAndAreForgottenAfterAnother) {
  Timed timed(4);
  const auto rest_s = [&] {
    timed.round_trips[0] = 100 * kMillisecond;
    timed.pass_seconds(Relief::kLagsOfASlowNode);
    timed.round_trips[0] = timed.round_trips[1];
    int seconds = 0;
    for (; timed.is_spared(0); ++seconds) timed.pass_seconds(1);
    return seconds;
  };
  for (const int wanted : {60, 240, 960, 3600, 3600}) EXPECT_EQ(rest_s(), wanted);
  timed.pass_seconds(3600);
  EXPECT_EQ(rest_s(), 60);
}

TEST(Relief, SilenceSaysNothingEitherWay) {
  Timed timed(4);
  timed.round_trips[0] = 100 * kMillisecond;
  timed.pass_seconds(Relief::kLagsOfASlowNode);
  timed.round_trips[0] = timed.round_trips[1] = 0;
  timed.pass_seconds(100);
  EXPECT_TRUE(timed.is_spared(0));
  EXPECT_FALSE(timed.is_spared(1));
  EXPECT_EQ(timed.count_giving_up_copies(), 0U);
}

}  // namespace
}  // namespace farlist
