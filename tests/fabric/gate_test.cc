// A real server behind a gate (fabric/gate.h). Each test plays the part of the keeper.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "fabric/host_gate.h"
#include "fabric/tcp/session.h"
#include "rig.h"

namespace farlist::fabric {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr NodeId kNode = 0;
constexpr uint32_t kWord = 4096;
constexpr Nanos kForEver = INT64_MAX;
// Far more than an answer takes. On a crowded machine the tests may prove less, and do not fail.
constexpr Nanos kSilence = 300 * kMillisecond;

class GateTest : public ::testing::Test {
 protected:
  Caller connect() {
    auto transport = make_tcp_transport(cluster_, "").value();
    transport->set_endpoint(kNode, {server_->endpoint(), "m0", incarnation_});
    return Caller(std::move(transport));
  }

  // Sends the message, and returns once the server has met the challenge before it. The connection
  // is then vetted, so that G8 keeps nothing waiting.
  void send_behind_a_challenge(Caller& caller, const Message& message) {
    const Gate::Ticket before = gate_.asked();
    caller.send(kNode, message);
    ASSERT_TRUE(caller.poll_until([&] { return gate_.asked() > before; }));
    gate_.vet(gate_.arrivals());
  }

  Caller::Reply open_and_hear(Caller& caller) {
    const size_t before = caller.replies(kNode).size();
    gate_.open(gate_.asked(), kForEver);
    caller.poll_until([&] {
      if (gate_.holds_replies()) gate_.release(gate_.close_batch());
      return caller.replies(kNode).size() > before;
    });
    return caller.replies(kNode).size() > before ? caller.replies(kNode).back() : Caller::Reply();
  }

  static Message increment() { return Message().chain(0).cas(kWord, 0, 1); }

  const ClusterId cluster_ = draw_id();
  const Incarnation incarnation_ = draw_id();
  NodeMemory memory_ = NodeMemory::create(1, size_t{256} << 10).value();
  HostGate gate_{NodeMemory::create(1, kLedgerBytes).value()};
  ServerCounters counters_{};
  const std::unique_ptr<Server> server_ =
      start_tcp_server(
          {.identity = Peer{"", "m0", incarnation_}.identity(cluster_, kNode), .gate = &gate_},
          memory_, counters_)
          .value();
};

// A twin has the lease that the node had when they parted, and its keeper gets no more quorums.
TEST_F(GateTest, G2_TwinGivesNoStaleAnswerAtTheNodesAddress) {
  gate_.open(gate_.asked(), kForEver);
  Caller caller = connect();
  send_behind_a_challenge(caller, Message().chain(0).read(kWord));
  caller.poll_for(kSilence);
  EXPECT_THAT(caller.replies(kNode), IsEmpty());
}

TEST_F(GateTest, G2_IdleConnectionIsChallengedAgain) {
  Caller caller = connect();
  send_behind_a_challenge(caller, Message().chain(0).read(kWord));
  ASSERT_THAT(open_and_hear(caller), ElementsAre(0, kServed, 0));
  caller.poll_for(2 * tcp::ClientSession::kIdleAfter);

  send_behind_a_challenge(caller, increment());
  caller.poll_for(kSilence);
  EXPECT_EQ(caller.replies(kNode).size(), 1);
  EXPECT_THAT(open_and_hear(caller), ElementsAre(0, kServed, 0));
}

TEST_F(GateTest, G2_QuorumThatWasAskedBeforeTheChallengeDoesNotCount) {
  const Gate::Ticket earlier = gate_.asked();
  Caller caller = connect();
  send_behind_a_challenge(caller, increment());
  gate_.open(earlier, kForEver);
  caller.poll_for(kSilence);
  EXPECT_THAT(caller.replies(kNode), IsEmpty());
}

TEST_F(GateTest, G1_G3_MessageWaitsForTheLeaseAndThenRunsOnce) {
  Caller caller = connect();
  send_behind_a_challenge(caller, increment());
  gate_.open(gate_.asked(), gate_.now());
  caller.poll_for(kSilence);
  EXPECT_THAT(caller.replies(kNode), IsEmpty());
  EXPECT_EQ(counters_.messages, 0);
  EXPECT_THAT(open_and_hear(caller), ElementsAre(0, kServed, 0));
}

TEST_F(GateTest, G7_ReplyLeavesOnlyWithItsOwnBatch) {
  Caller caller = connect();
  send_behind_a_challenge(caller, increment());
  const auto have_run = [&](uint64_t messages) {
    return caller.poll_until([&] {
      gate_.open(gate_.asked(), kForEver);
      return counters_.messages == messages;
    });
  };
  ASSERT_TRUE(have_run(1));
  const Gate::Ticket first = gate_.close_batch();
  caller.send(kNode, increment());
  ASSERT_TRUE(have_run(2));
  caller.poll_for(kSilence);
  EXPECT_THAT(caller.replies(kNode), IsEmpty());

  gate_.release(first);
  ASSERT_TRUE(caller.poll_until([&] { return !caller.replies(kNode).empty(); }));
  caller.poll_for(kSilence);
  EXPECT_EQ(caller.replies(kNode).size(), 1);
  EXPECT_THAT(open_and_hear(caller), ElementsAre(0, kServed, 1));
}

TEST_F(GateTest, G8_NewConnectionWaitsUntilItIsVetted) {
  Caller caller = connect();
  caller.send(kNode, increment());
  ASSERT_TRUE(caller.poll_until([&] { return gate_.asked() > 0; }));
  gate_.open(gate_.asked(), kForEver);
  caller.poll_for(kSilence);
  EXPECT_EQ(counters_.messages, 0);
  EXPECT_EQ(caller.transport().look_at(kNode), Sighting::kAtWork) << "it would be failed over";
  gate_.vet(gate_.arrivals());
  EXPECT_THAT(open_and_hear(caller), ElementsAre(0, kServed, 0));
  EXPECT_EQ(caller.transport().look_at(kNode), Sighting::kNone);
}

TEST_F(GateTest, G4_LedgerIsServedWhileTheGateIsShut) {
  Caller caller = connect();
  EXPECT_THAT(caller.call(kNode, Message().chain(kToTheLedger).chain(0).cas(kWord, 0, 7)),
              ::testing::Not(IsEmpty()));
  caller.poll_for(2 * tcp::ClientSession::kIdleAfter);
  send_behind_a_challenge(caller, Message().chain(0).read(kWord));
  EXPECT_THAT(open_and_hear(caller), ElementsAre(0, kServed, 0)) << "it went to a region";
}

}  // namespace
}  // namespace farlist::fabric
