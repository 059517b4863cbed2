// Real clients and real node memories, joined by a modelled network in virtual time.
//
// Processors are infinitely fast, and every client is polled once a millisecond. Time advances in
// *strides* of the shortest possible round trip, so nothing that is sent in a stride is answered in
// it. First each node serves all that could be answered in the stride, and then each client takes
// all its turns. That keeps the caches warm, and lets threads share the work without any effect on
// the outcome. journal/wind-tunnel.md has the figures.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "cost/client.h"
#include "fabric/memory.h"
#include "floor/check/crew.h"
#include "floor/report/results.h"
#include "tunnel/mail.h"
#include "tunnel/weather.h"

namespace farlist::tunnel {

// Whatever uses a client. Programs run side by side, and so must share nothing that changes.
class Program {
 public:
  // Makes the calls that are due, and polls the client.
  virtual void take_turn() = 0;
  // Within the poll, when replies have woken their tasks and those have not run yet.
  virtual void note_replies() = 0;
  // It then takes no more turns, and its replies are dropped.
  virtual bool is_dead() const = 0;

 protected:
  ~Program() = default;
};

class Network {
 public:
  struct Connection {
    std::unique_ptr<Engine> engine;  // It has not joined yet, and must not outlive the network.
    uint32_t machine;
  };

  Network(meter::Cluster& cluster, Links& links, floor::Crew& crew, uint64_t seed);
  Network(const Network&) = delete;
  ~Network();

  Answer<void> start_nodes();
  // Makes a client on the next machine in turn.
  Connection connect(Program& program);
  // Runs one stride, but not beyond `limit`.
  void advance(Nanos limit = floor::kNever);
  Nanos now() const { return now_; }
  // What each node has served since the last call.
  std::vector<floor::NodeLoad> take_loads();

 private:
  class Port;
  class Visits;
  struct alignas(64) Node {
    std::optional<fabric::NodeMemory> memory;
    std::vector<Nanos> last_replies;  // By client: when the latest arrives. None overtakes it.
    Nanos busy_until = 0;
    uint64_t served = 0;
    floor::NodeLoad load;
  };

  void serve(NodeId id, Nanos until, size_t hand);
  void answer(NodeId id, const Packet& message, const fabric::CheckedMessage& checked, size_t hand);
  uint32_t machine_of(uint32_t node_or_client) const { return node_or_client % links_.machines(); }

  meter::Cluster& cluster_;
  Links& links_;
  floor::Crew& crew_;
  uint64_t seed_;
  std::unique_ptr<Directory> directory_;
  Nanos now_ = kSecond;
  std::vector<Node> nodes_;
  std::vector<Port*> ports_;
  std::vector<Visits*> visits_;
  std::vector<Store> stores_;  // By hand.
  Mail messages_;
  Mail replies_;
  std::atomic<size_t> bytes_in_stride_ = 0;
};

}  // namespace farlist::tunnel
