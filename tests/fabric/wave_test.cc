#include "fabric/tcp/wave.h"

#include <gtest/gtest.h>

#include "rig.h"

namespace farlist::fabric::tcp {
namespace {

Wave wave_of(NodeId nodes, size_t bytes_each) {
  Wave wave;
  wave.begin(0);
  for (NodeId node = 0; node < nodes; ++node) wave.add(node, bytes_each);
  return wave;
}

TEST(Wave, ASmallOneHoldsNothingBack) {
  EXPECT_FALSE(Wave().holds_back(0));
  EXPECT_FALSE(wave_of(4, Wave::kLeastBytes / 4 - 1).holds_back(0));
  EXPECT_FALSE(wave_of(Wave::kLeastNodes - 1, Wave::kLeastBytes).holds_back(0));
}

TEST(Wave, ALargeOneHoldsBackUntilEveryNodeHasAnswered) {
  Wave wave = wave_of(4, Wave::kLeastBytes);
  for (NodeId node = 0; node < 4; ++node) {
    EXPECT_TRUE(wave.holds_back(0));
    wave.finish(node);
  }
  EXPECT_FALSE(wave.holds_back(0));
}

TEST(Wave, ASilentNodeHoldsBackOnlyUntilTheDeadline) {
  const Wave wave = wave_of(4, Wave::kLeastBytes);
  EXPECT_TRUE(wave.holds_back(Wave::kLongestHold - 1));
  EXPECT_FALSE(wave.holds_back(Wave::kLongestHold));
}

// Four connected nodes, of which the first is frozen.
class FrozenWaveTest : public testing::Test {
 protected:
  static constexpr NodeId kNodes = 4;

  FrozenWaveTest() {
    for (NodeId node = 0; node < kNodes; ++node) rig_.start(node);
    caller_.emplace(rig_.connect());
    for (NodeId node = 0; node < kNodes; ++node) caller_->call(node, Message().chain(0));
    rig_.process(0).freeze();
  }

  void send_large_wave() {
    const Message large = Message().chain(0).read_words(64, Wave::kLeastBytes / sizeof(Verb));
    for (NodeId node = 0; node < kNodes; ++node) caller_->transport().send(node, large.bytes());
    caller_->transport().flush();
  }

  Rig rig_{{.kind = Kind::kTcp}};
  std::optional<Caller> caller_;
};

// If holding back counted in the frozen node's favour, a busy client would never suspect it.
TEST_F(FrozenWaveTest, TheOthersAreServedAndTheFrozenNodesSilenceKeepsCounting) {
  const Nanos silent_since = caller_->transport().held_back_until(0);
  for (size_t waves = 2; waves <= 100; waves += 2) {
    send_large_wave();
    send_large_wave();
    for (NodeId node = 1; node < kNodes; ++node) {
      ASSERT_TRUE(caller_->poll_until([&] { return caller_->replies(node).size() == 1 + waves; }));
    }
    if (caller_->breaks(0) != 0) break;  // Its silent connection is being remade.
    EXPECT_EQ(caller_->transport().held_back_until(0), silent_since);
  }
}

// The client pauses while a message is held back. Whether it is depends on this thread's speed, but
// a message that had not run before the pause ended must not count as sent before then.
TEST_F(FrozenWaveTest, TimeHeldBackDoesNotCountAgainstANode) {
  send_large_wave();
  ASSERT_TRUE(caller_->poll_until([&] { return caller_->replies(1).size() == 2; }));
  caller_->send(1, Message().chain(0).write(64, 7));
  Caller witness(rig_.connect());
  witness.poll_for(50 * kMillisecond);
  const bool had_run = witness.call(1, Message().chain(0).read(64)).back() == 7;
  const Nanos resumed_at = monotonic_now();
  ASSERT_TRUE(caller_->poll_until([&] { return caller_->replies(1).size() == 3; }));
  EXPECT_TRUE(had_run || caller_->transport().held_back_until(1) >= resumed_at);
}

}  // namespace
}  // namespace farlist::fabric::tcp
