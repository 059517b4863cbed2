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

}  // namespace
}  // namespace farlist
