// How long a new client waits for its first answers, on a clock that only `wait` advances.
#include <gtest/gtest.h>

#include <map>
#include <numeric>
#include <set>

#include "fabric/connect.h"

namespace farlist::fabric {
namespace {

constexpr NodeId kNodes = 16;
constexpr Nanos kNever = 1000 * kSecond;

// Every path begins on the relays, at node 0.
class Paths final : public Transport {
 public:
  Nanos through_relays = kMillisecond;
  Nanos directly = kMillisecond;
  std::set<NodeId> frozen;
  std::set<NodeId> gone_direct;

  size_t ping() {
    std::vector<NodeId> nodes(kNodes);
    std::iota(nodes.begin(), nodes.end(), 0);
    return ping_all(*this, nodes, kSecond);
  }

  void set_endpoint(NodeId /*node*/, const Peer& /*peer*/) override {}
  void send(NodeId node, std::span<const std::byte> /*message*/) override {
    const bool is_stuck = frozen.contains(node) || (is_relayed(node) && frozen.contains(0));
    due_[node] = now_ + (is_stuck ? kNever : is_relayed(node) ? through_relays : directly);
  }
  void flush() override {}
  void poll(Receiver& receiver) override {
    for (auto& [node, due] : due_) {
      if (due > now_) continue;
      due = kNever;
      receiver.on_reply(node, {});
    }
  }
  void wait(Nanos /*limit*/) override { now_ += kMillisecond; }
  bool try_another_path(NodeId node) override { return gone_direct.insert(node).second; }
  bool is_relayed(NodeId node) const override { return !gone_direct.contains(node); }
  Nanos now() override { return now_; }

 private:
  Nanos now_ = 0;
  std::map<NodeId, Nanos> due_;
};

TEST(Ping, AFrozenEntryCostsLittleMoreThanAnyFrozenNode) {
  Paths paths;
  paths.frozen = {0};
  EXPECT_EQ(paths.ping(), kNodes - 1);
  EXPECT_LT(paths.now(), 350 * kMillisecond);
}

TEST(Ping, AFrozenEntryIsPassedThoughTheScoutsAreFrozenToo) {
  Paths paths;
  paths.frozen = {0, 1};
  EXPECT_EQ(paths.ping(), kNodes - 2);
  EXPECT_LT(paths.now(), 1200 * kMillisecond);
}

TEST(Ping, RelaysThatWorkAreNotLeft) {
  Paths paths;
  paths.frozen = {1};
  EXPECT_EQ(paths.ping(), kNodes - 1);
  EXPECT_TRUE(paths.gone_direct.empty());
}

TEST(Ping, ASlowStartBringsNoHandshakeWithEveryNode) {
  Paths paths;
  paths.through_relays = 900 * kMillisecond;
  paths.directly = 500 * kMillisecond;
  EXPECT_EQ(paths.ping(), kNodes);
  EXPECT_LE(paths.gone_direct.size(), 2);
}

}  // namespace
}  // namespace farlist::fabric
