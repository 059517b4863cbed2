// Real clients and real node memories, in one thread, joined by a modelled network in virtual time.
//
// Processors are infinitely fast. Every client is polled once in each tick, and they take turns at
// even intervals within it. Nothing arrives in the tick in which it was sent.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "cost/client.h"
#include "fabric/memory.h"
#include "tunnel/tracer.h"

namespace farlist::tunnel {

struct Weather {
  double round_trip_ms = 20;  // The mean for one message. A step waits for the slowest of several.
  double jitter = 0.5;        // The share of that which is random (exponential), on each way.
  double node_mb_s = 0;       // What a node can receive and send together; 0 is no limit.
  // The last few machines are short of cores, and add so much to the mean of a round trip.
  uint32_t slow_machines = 0;
  double slow_ms = 100;
};

// Whatever owns a client and makes its calls.
class Process {
 public:
  virtual ~Process() = default;
  virtual void begin_due_calls() {}

  std::unique_ptr<AsyncClient> client;
};

class Network {
 public:
  static constexpr Nanos kTick = kMillisecond;

  Network(meter::Cluster& cluster, uint64_t seed);

  // Gives the process its client, on the next machine in turn. Requires a round trip of zero.
  void connect(Process& process);
  void tick();
  Nanos now() const { return now_; }

  Weather weather{.round_trip_ms = 0};
  std::optional<Tracer> tracer;

 private:
  class Port;
  struct Packet {
    Nanos due;
    Port* port;
    size_t first_word;
    uint32_t bytes;
    NodeId node;
  };
  // What arrives in one tick.
  struct Arrivals {
    std::vector<Packet> messages;
    std::vector<Packet> replies;  // Each is due at a turn of its client.
    meter::Words words;
  };

  void post(std::vector<Packet> Arrivals::*kind, Packet packet, std::span<const std::byte> bytes);
  Nanos next_turn(const Port& port, Nanos earliest) const;
  Nanos delay(NodeId from, NodeId to, Nanos sent) const;
  void serve(const Packet& message);

  meter::Cluster& cluster_;
  uint64_t seed_;
  Nanos now_ = kSecond;
  Nanos tick_began_ = kSecond;
  uint32_t clients_ = 0;
  std::vector<fabric::NodeMemory> memories_;
  std::vector<Nanos> busy_until_;  // By node.
  std::vector<Port*> ports_;
  std::deque<Arrivals> calendar_{1};  // From the present tick on.
  std::span<const Packet> replies_;   // Those of the present tick that are not handed over yet.
  meter::Words reply_ = meter::Words(fabric::kMaxReplyBytes / kWordBytes);
};

}  // namespace farlist::tunnel
