// The shipped client, behind a transport and a directory that cost next to nothing.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "client/engine.h"
#include "farlist/async_client.h"
#include "floor/workload/order_flow.h"

namespace farlist::meter {

using Words = std::vector<uint64_t>;

// The parts of a run. Gateways trade from kWarm on, and callgrind watches from kWarmCache on.
enum Phase : uint64_t { kLoad, kLookUp, kWarm, kWarmCache, kMeasure, kEnd };

// What the directory holds, and the lists of the market's books.
struct Cluster {
  explicit Cluster(const floor::Market& market);

  uint32_t region_bytes = 0;
  std::vector<NodeInfo> nodes;
  std::vector<Placement> placements;
  std::vector<List> lists;
};

// The directory of that cluster. It never fails, and no node is ever absent from it.
std::unique_ptr<Directory> make_directory(Cluster& cluster);

// A transport that is handed each of its client's turns as words:
//
//   | time | phase | and for each reply: | node | length | the reply |
class Port : public fabric::Transport {
 public:
  void set_endpoint(NodeId, const fabric::Peer&) override {}
  void send(NodeId node, std::span<const std::byte> message) override {
    // A real transport reads the message too.
    std::memcpy(copy_.data(), message.data(), message.size());
    sent += message.size();
    if (on_send) on_send(node, message);
  }
  void flush() override {}
  void poll(fabric::Receiver& receiver) override {
    for (size_t at = 2; at < words; at += 2 + turn[at + 1]) {
      receiver.on_reply(turn[at], std::span(turn).subspan(at + 2, turn[at + 1]));
    }
  }
  void wait(Nanos limit) override { nap = limit; }
  Nanos now() override { return static_cast<Nanos>(turn[0]); }
  Phase phase() const { return static_cast<Phase>(turn[1]); }

  Words turn{kSecond, kLoad};
  size_t words = 2;   // Of `turn` that are in use.
  Nanos nap = 0;      // How long the client last asked to sleep.
  uint64_t sent = 0;  // In bytes.
  std::function<void(NodeId, std::span<const std::byte>)> on_send;

 private:
  std::array<std::byte, fabric::kMaxMessageBytes> copy_;
};

class Client {
 public:
  Client(Cluster& cluster, uint64_t seed);
  virtual ~Client() = default;

  // Begins new calls and polls. Returns whether the client had anything to do.
  bool take_turn();

  Port* port;
  std::unique_ptr<AsyncClient> client;
  Phase done = kEnd;  // The last phase that it has finished.

 private:
  virtual void admit() {}
};

}  // namespace farlist::meter
