#include <gmock/gmock.h>

#include "rig.h"

namespace farlist::fabric {
namespace {

using testing::ElementsAre;

//   0 1
//   2 3    The client enters at 0, and so reaches 3 by way of 1, or else of 2.
constexpr NodeId kColumns = 2;
constexpr NodeId kEntry = 0;
constexpr NodeId kUsualVia = 1;
constexpr NodeId kOtherVia = 2;
constexpr NodeId kTarget = 3;
constexpr uint32_t kWord = 64;

class RelayTest : public testing::Test {
 protected:
  RelayTest() {
    for (NodeId node = 0; node <= kTarget; ++node) rig_.start(node);
    caller_.emplace(rig_.connect_through(kEntry));
  }

  Message increment() { return Message(count_).chain(0).cas(kWord, count_, count_ + 1); }

  // Returns once a message has been answered through relays, and leaves the client on the direct
  // way.
  void await_relaying() {
    for (;;) {
      const bool answered = !caller_->call(kTarget, Message().chain(0)).empty();
      if (caller_->transport().try_another_way(kTarget) && answered) return;
    }
  }

  Rig rig_{{.kind = Kind::kTcp, .secret = "sesame", .relay_columns = kColumns}};
  std::optional<Caller> caller_;
  uint32_t count_ = 0;
};

TEST_F(RelayTest, MessagesRunOnceAndInOrderWhileTheWayKeepsChanging) {
  constexpr int kChanges = 3;
  constexpr uint32_t kBurst = 50;
  for (int changes = 0; changes < kChanges; ++changes) {
    await_relaying();
    caller_->poll_for(150 * kMillisecond);  // So that the burst begins with a probe.
    const size_t first = caller_->replies(kTarget).size();
    for (uint32_t i = 0; i < kBurst; ++i, ++count_) {
      caller_->send(kTarget, increment());
      caller_->poll_for(50 * kMicrosecond);
    }
    ASSERT_TRUE(
        caller_->poll_until([&] { return caller_->replies(kTarget).size() >= first + kBurst; }));
    for (uint32_t i = 0; i < kBurst; ++i) {
      const uint64_t number = count_ - kBurst + i;
      EXPECT_THAT(caller_->replies(kTarget)[first + i], ElementsAre(number, kServed, number));
    }
  }
}

TEST_F(RelayTest, FrozenRelaysBlockNobody) {
  await_relaying();
  for (const NodeId node : {kEntry, kUsualVia, kOtherVia}) rig_.process(node).freeze();
  caller_->transport().try_another_way(kTarget);
  EXPECT_THAT(caller_->call(kTarget, increment()), ElementsAre(0, kServed, 0));
  EXPECT_EQ(caller_->breaks(kTarget), 0);
}

TEST_F(RelayTest, TheEntryTellsOfASilentRelayUnasked) {
  await_relaying();
  rig_.process(kOtherVia).freeze();
  // Once the probes have brought the client back to the relays, the one that is left freezes too.
  caller_->poll_for(150 * kMillisecond);
  ASSERT_FALSE(caller_->call(kTarget, Message().chain(0)).empty());
  caller_->poll_for(150 * kMillisecond);
  rig_.process(kUsualVia).freeze();
  const size_t replies = caller_->replies(kTarget).size();
  EXPECT_TRUE(caller_->poll_until([&] {
    caller_->send(kTarget, Message().chain(0));
    return caller_->replies(kTarget).size() > replies;
  }));
  EXPECT_EQ(caller_->breaks(kTarget), 0);
}

TEST_F(RelayTest, TheOtherCornerTakesOverFromADeadOne) {
  await_relaying();
  rig_.kill(kUsualVia);
  await_relaying();
  EXPECT_EQ(caller_->breaks(kTarget), 0);
}

TEST_F(RelayTest, ADeadEntryIsNotHeldAgainstTheTarget) {
  rig_.process(kEntry).freeze();
  caller_->send(kTarget, Message().chain(0));
  rig_.kill(kEntry);
  ASSERT_TRUE(caller_->poll_until([&] { return caller_->losses(kTarget) == 1; }));
  EXPECT_THAT(caller_->call(kTarget, increment()), ElementsAre(0, kServed, 0));
  EXPECT_EQ(caller_->breaks(kTarget), 0);
}

TEST_F(RelayTest, ADeadTargetIsReportedByTheDirectConnection) {
  await_relaying();
  rig_.kill(kTarget);
  EXPECT_TRUE(caller_->poll_until([&] {
    caller_->send(kTarget, Message().chain(0));
    return caller_->breaks(kTarget) > 0;
  }));
}

}  // namespace
}  // namespace farlist::fabric
