#include "mirror/batcher.h"

#include <gtest/gtest.h>

namespace farlist {
namespace {

// Reports on a node at each poll, as a transport does whose pings were not all answered in time.
class Latecomer final : public fabric::Transport {
 public:
  void set_endpoint(NodeId /*node*/, const fabric::Peer& /*peer*/) override {}
  void send(NodeId /*node*/, std::span<const std::byte> /*message*/) override {}
  void flush() override {}
  void wait(Nanos /*limit*/) override {}
  void poll(fabric::Receiver& receiver) override {
    const uint64_t id = UINT32_MAX;
    receiver.on_reply(7, {&id, 1});
    receiver.on_lost(7);
    receiver.on_broken(7);
  }
};

TEST(Batcher, IgnoresNewsOfANodeThatIsNotIntroducedYet) {
  Latecomer transport;
  Scheduler scheduler(transport, 1);
  Batcher batcher(transport, scheduler);
  batcher.receive();
  EXPECT_EQ(scheduler.stats().suspicions, 0);
}

// Its one connection opens later than any node is waited for.
class SlowToOpen final : public fabric::Transport {
 public:
  void set_endpoint(NodeId /*node*/, const fabric::Peer& /*peer*/) override {}
  void send(NodeId /*node*/, std::span<const std::byte> /*message*/) override {}
  void flush() override {}
  void wait(Nanos /*limit*/) override {}
  void poll(fabric::Receiver& /*receiver*/) override {}
  Nanos held_back_until(NodeId /*node*/) const override { return 10 * kSecond; }
  Nanos now() override { return time; }

  Nanos time = kSecond;
};

TEST(Batcher, CountsANodesSilenceFromTheHandshake) {
  SlowToOpen transport;
  Scheduler scheduler(transport, 1);
  Batcher batcher(transport, scheduler);
  const auto is_silent_at = [&](Nanos time) {
    transport.time = time;
    batcher.receive();
    return batcher.suspected(0);
  };
  batcher.introduce({.id = 0});
  batcher.post({{0, 0}, FenceKey()}, 0, Urgency::kNow);
  batcher.send_due();
  EXPECT_FALSE(is_silent_at(kSecond));
  EXPECT_FALSE(is_silent_at(10 * kSecond + kMillisecond));
  EXPECT_TRUE(is_silent_at(11 * kSecond));
}

// No node answers, and a relay has said so of the first.
class Informed final : public fabric::Transport {
 public:
  void set_endpoint(NodeId /*node*/, const fabric::Peer& /*peer*/) override {}
  void send(NodeId /*node*/, std::span<const std::byte> /*message*/) override {}
  void flush() override {}
  void wait(Nanos /*limit*/) override {}
  void poll(fabric::Receiver& /*receiver*/) override {}
  bool reported_silent(NodeId node) override { return node == 0; }
  Nanos now() override { return time; }

  Nanos time = kSecond;
};

TEST(Batcher, StillTriesANodeThatARelayFoundSilentButNotForLong) {
  Informed transport;
  Scheduler scheduler(transport, 1);
  Batcher batcher(transport, scheduler);
  for (const NodeId node : {0, 1}) {
    batcher.introduce({.id = node});
    batcher.post({{node, 0}, FenceKey()}, 0, Urgency::kNow);
  }
  batcher.send_due();
  batcher.receive();
  transport.time += batcher.rtt().second_opinion() - 1;
  batcher.receive();
  EXPECT_FALSE(batcher.suspected(0));
  transport.time += 1;
  batcher.receive();
  EXPECT_TRUE(batcher.suspected(0));
  EXPECT_FALSE(batcher.suspected(1));
}

// Nodes answer only when told to, and all of them look as `sighting` says.
class Sightings : public testing::Test, public fabric::Transport {
 protected:
  void set_endpoint(NodeId /*node*/, const fabric::Peer& /*peer*/) override {}
  void send(NodeId /*node*/, std::span<const std::byte> /*message*/) override {}
  void flush() override {}
  void wait(Nanos /*limit*/) override {}
  void poll(fabric::Receiver& receiver) override {
    const uint64_t id = fabric::kFirstMessageId;
    for (const NodeId node : std::exchange(answering_, {})) receiver.on_reply(node, {&id, 1});
  }
  fabric::Sighting look_at(NodeId node) override {
    ++looks_;
    return node == stopped_ ? fabric::Sighting::kStopped : sighting_;
  }
  bool is_relayed(NodeId node) const override { return node == relayed_; }
  Nanos now() override { return time_; }

  // Timeouts are long until the network has been measured.
  void measure() {
    for (int i = 0; i < 100; ++i) batcher_.rtt().age(time_ += 50 * kMillisecond);
  }
  void call(NodeId node, const std::string& machine = "") {
    batcher_.introduce({.id = node, .machine = machine});
    batcher_.post({{node, 0}, FenceKey()}, 0, Urgency::kNow);
    batcher_.send_due();
    batcher_.receive();
  }
  // Takes turns until the node is suspected or `limit` has passed, and returns how long that was.
  Nanos watch(NodeId node, Nanos limit = 10 * kSecond) {
    const Nanos began = time_;
    while (!batcher_.suspected(node) && time_ - began < limit) {
      time_ += kTurn;
      batcher_.receive();
    }
    return time_ - began;
  }

  static constexpr Nanos kTurn = 10 * kMicrosecond;
  Nanos time_ = kSecond;
  fabric::Sighting sighting_ = fabric::Sighting::kNone;
  size_t looks_ = 0;
  std::optional<NodeId> relayed_;
  std::optional<NodeId> stopped_;  // Whatever `sighting_` says.
  std::vector<NodeId> answering_;
  Scheduler scheduler_{*this, 1};
  Batcher batcher_{*this, scheduler_};
};

// A suspicion drops the open message, but leaves its place in the queue, and its id, to the next.
TEST_F(Sightings, MessageThatIsHeldBackLeavesThoughTheOneBeforeItWasDropped) {
  call(0);
  batcher_.post({{0, 0}, FenceKey()}, 0, Urgency::kSoon);
  watch(0);
  answering_ = {0};
  batcher_.receive();
  ASSERT_FALSE(batcher_.suspected(0));
  batcher_.send_due();
  EXPECT_EQ(scheduler_.stats().messages, 1);

  batcher_.post({{0, 0}, FenceKey()}, 0, Urgency::kLater);
  ASSERT_LT(batcher_.idle_for(), kSecond);
  time_ += kSecond;
  batcher_.send_due();
  EXPECT_EQ(scheduler_.stats().messages, 2);
}

TEST_F(Sightings, R5_NodeThatCannotBeSeenHasTheUsualTimeout) {
  call(0);
  EXPECT_EQ(watch(0), batcher_.rtt().timeout());
}

TEST_F(Sightings, R5_NodeAtWorkIsWaitedForLongerButNotForEverAndIsSeldomLookedAt) {
  sighting_ = fabric::Sighting::kAtWork;
  call(0);
  EXPECT_EQ(watch(0), RttEstimator::timeout_if_at_work());
  EXPECT_LT(looks_, 25);
}

TEST_F(Sightings, R5_StoppedNodeIsSuspectedSooner) {
  sighting_ = fabric::Sighting::kStopped;
  call(0);
  EXPECT_EQ(watch(0), batcher_.rtt().timeout_if_stopped());
  EXPECT_LT(batcher_.rtt().timeout_if_stopped(), batcher_.rtt().timeout());
}

// A thread that is told to stop is still at work until it next has a core.
TEST_F(Sightings, R5_NodeThatStopsWhileItIsWaitedForIsSoonSuspected) {
  sighting_ = fabric::Sighting::kAtWork;
  call(0);
  const Nanos silence = watch(0, 200 * kMillisecond);
  sighting_ = fabric::Sighting::kStopped;
  EXPECT_LE(watch(0), silence / tuning::kLooksInASilence + kTurn);
}

TEST_F(Sightings, R5_NoNodeIsSuspectedOnAnOldSighting) {
  call(0);
  watch(0, batcher_.rtt().timeout() - kTurn);
  sighting_ = fabric::Sighting::kAtWork;
  EXPECT_GT(watch(0), batcher_.rtt().timeout());
}

TEST_F(Sightings, R5_SuspectedNodeAtWorkDoesNotHideTheSilenceOfAnother) {
  sighting_ = fabric::Sighting::kAtWork;
  call(0);
  watch(0);
  batcher_.probe(0);
  batcher_.send_due();
  sighting_ = fabric::Sighting::kNone;
  call(1);
  const size_t looks = looks_;
  watch(1, batcher_.rtt().timeout() - kTurn);
  EXPECT_EQ(looks_, looks);
  EXPECT_EQ(watch(1), kTurn);
}

TEST_F(Sightings, R5_NodesAtWorkDoNotHideOneThatIsStopped) {
  sighting_ = fabric::Sighting::kAtWork;
  stopped_ = 2;
  for (const NodeId node : {0, 1, 2, 3}) call(node);
  EXPECT_LE(watch(2), 2 * batcher_.rtt().timeout_if_stopped());
  EXPECT_EQ(scheduler_.stats().suspicions, 1);
  watch(0, 500 * kMillisecond);
  EXPECT_EQ(scheduler_.stats().suspicions, 1);
  EXPECT_LT(looks_, 50);
}

class ThreeSilent : public Sightings {
 protected:
  ThreeSilent() {
    measure();
    for (const NodeId node : {0, 1, 2}) call(node, std::to_string(node));
  }
};

TEST_F(ThreeSilent, R5_AreWaitedForLongerButNotForEver) {
  EXPECT_EQ(watch(0), batcher_.rtt().timeout_among_many());
  EXPECT_GT(batcher_.rtt().timeout_among_many(), batcher_.rtt().timeout());
  EXPECT_TRUE(batcher_.suspected(1) && batcher_.suspected(2));
}

TEST_F(ThreeSilent, R5_LastToWakeIsNotSuspectedAtOnce) {
  const Nanos timeout = batcher_.rtt().timeout();
  watch(0, 2 * timeout - kTurn);
  answering_ = {1, 2};
  const Nanos more = watch(0);
  EXPECT_GE(more, timeout / 2);
  EXPECT_LE(more, timeout);
}

TEST_F(ThreeSilent, R5_OneThatIsRelayedDoesNotCountSinceAnotherMayBeItsRelay) {
  relayed_ = 2;
  EXPECT_EQ(watch(0), batcher_.rtt().timeout());
}

TEST_F(ThreeSilent, R5_AreNoExcuseForANodeThatIsSeenToBeStopped) {
  sighting_ = fabric::Sighting::kStopped;
  EXPECT_EQ(watch(0), batcher_.rtt().timeout_if_stopped());
}

TEST_F(Sightings, R5_TwoMachinesHaveTheUsualTimeoutHoweverManyNodesTheyHave) {
  measure();
  for (const NodeId node : {0, 1, 2, 3, 4, 5}) call(node, std::to_string(node % 2));
  EXPECT_EQ(watch(5), batcher_.rtt().timeout());
}

// Nodes 0 to 2 answer at once. Node 3 is asked only once in a period, as if it had no copies.
class OwnTime : public testing::Test, public fabric::Transport {
 protected:
  static constexpr NodeId kEmpty = 3;
  static constexpr Nanos kLong = 8 * kMillisecond;

  OwnTime() {
    batcher_.rtt().set_between_machines(true);
    for (NodeId node = 0; node <= kEmpty; ++node) batcher_.introduce({.id = node});
  }

  void set_endpoint(NodeId /*node*/, const fabric::Peer& /*peer*/) override {}
  void send(NodeId node, std::span<const std::byte> /*message*/) override { asked_ = node; }
  void flush() override {}
  void wait(Nanos /*limit*/) override {}
  void poll(fabric::Receiver& receiver) override {
    if (!std::exchange(has_answered_, false)) return;
    const uint64_t id = fabric::kFirstMessageId + replies_[asked_]++;
    receiver.on_reply(asked_, {&id, 1});
  }
  bool take_cold() override { return is_crowded_; }
  Nanos now() override { return time_; }

  void take_turn(Nanos length, std::optional<NodeId> to_ask = {}) {
    scheduler_.begin_turn();
    batcher_.receive();
    if (to_ask) batcher_.greet(*to_ask);
    time_ += length;
    batcher_.send_due();
    batcher_.end_turn();
    scheduler_.end_turn();
    batcher_.idle_for();
  }

  // Where the time of one round trip goes.
  struct Times {
    Nanos sending_turn = 0;
    Nanos next_turn = 0;
    Nanos between_turns = 50 * kMicrosecond;
  };
  void ask(NodeId node, Times times) {
    take_turn(times.sending_turn, node);
    take_turn(times.next_turn);
    time_ += times.between_turns;
    has_answered_ = true;
    take_turn(0);
  }
  bool lags_with(Times times) {
    take_turn(0);
    for (NodeId node = 0; node < kEmpty; ++node) ask(node, {});
    ask(kEmpty, times);
    time_ += Laggards::kPeriod;
    take_turn(0);
    EXPECT_GE(batcher_.laggards().of(kEmpty).round_trip, kLong);
    return batcher_.laggards().of(kEmpty).has_lagged;
  }

  Nanos time_ = kSecond;
  bool is_crowded_ = false;
  bool has_answered_ = false;
  NodeId asked_ = 0;
  std::array<uint32_t, kEmpty + 1> replies_{};
  Scheduler scheduler_{*this, 1};
  Batcher batcher_{*this, scheduler_};
};

TEST_F(OwnTime, NodeThatIsWaitedForLags) {
  EXPECT_TRUE(lags_with({.between_turns = kLong}));
  EXPECT_TRUE(lags_with({.sending_turn = kLong, .next_turn = kLong, .between_turns = kLong}));
}

TEST_F(OwnTime, InTheTurnThatSendsMakesNoNodeLag) {
  EXPECT_FALSE(lags_with({.sending_turn = kLong}));
}

TEST_F(OwnTime, InTheTurnBeforeTheReplyMakesNoNodeLag) {
  EXPECT_FALSE(lags_with({.next_turn = kLong}));
}

TEST_F(OwnTime, WithoutACoreMakesNoNodeLag) {
  is_crowded_ = true;
  EXPECT_FALSE(lags_with({.between_turns = kLong}));
}

}  // namespace
}  // namespace farlist
