#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "base/random.h"
#include "fabric/transport.h"

namespace farlist::bench {

// Makes shared memory behave like a slow network, during the stage's act.
//
// A message waits for its node's next *tick*, which comes after a random part of the jitter, and
// then for the delay. That is how a relay gathers messages. Each client has its own ticks for each
// node, so the two copies of a home see rivals in different orders, as on a real network.
class SlowLink : public fabric::Transport {
 public:
  SlowLink(std::unique_ptr<Transport> inner, uint64_t seed)
      : inner_(std::move(inner)), random_(seed) {}

  void set_endpoint(fabric::NodeId node, const fabric::Peer& peer) override {
    inner_->set_endpoint(node, peer);
  }
  void send(fabric::NodeId node, std::span<const std::byte> message) override;
  void flush() override;
  void poll(fabric::Receiver& receiver) override;
  void wait(Nanos limit) override;
  Nanos now() override { return now_ = inner_->now(); }

 private:
  struct Message {
    Nanos due;
    std::vector<std::byte> bytes;
  };
  struct Queue {
    Nanos tick = 0;
    std::deque<Message> messages;
  };

  double strength() const;

  std::unique_ptr<Transport> inner_;
  Random random_;
  Nanos now_ = 0;
  std::vector<Queue> queues_;  // By node.
};

}  // namespace farlist::bench
