// How a client gets its `Transport`.
#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <string>

#include "base/answer.h"
#include "base/time.h"
#include "fabric/transport.h"

namespace farlist::fabric {

// Takes one of the segment's 4,096 client areas, until it is destroyed or its process ends.
// Nodes are found by their ids, so endpoints are ignored. Not for use across a fork.
Answer<std::unique_ptr<Transport>> make_shm_transport(ClusterId cluster,
                                                      const std::string& segment);

// `secret` is the nodes', or empty if they have none.
Answer<std::unique_ptr<Transport>> make_tcp_transport(ClusterId cluster, const std::string& secret);

// When a client relays: while its machine's clients send more than a *budget* (relay/load.h).
struct RelayPolicy {
  static constexpr RelayPolicy always() {
    return {.least_budget = 0, .messages_per_round_trip = 0};
  }

  // The budget is the greater of these two. Networks with short round trips also carry more
  // packets, and a client that makes one call at a time stays below the second on any network.
  double least_budget = 20'000;  // Messages a second.
  double messages_per_round_trip = 6;
  // Relaying ends when the load has been below half the budget for this long.
  Nanos calm_time = kSecond;
  // Whether any node is on another machine. Otherwise late replies tell of no full link.
  bool crosses_a_link = false;
};

// A TCP transport that, while `policy` calls for it, sends through the relays of a grid
// (relay/envelope.h), starting from the node `entry`.
Answer<std::unique_ptr<Transport>> make_relayed_transport(ClusterId cluster,
                                                          const std::string& secret, NodeId columns,
                                                          NodeId entry, const RelayPolicy& policy);
// Blocks to look up a host name.
bool is_on_this_machine(const std::string& endpoint);

// For injecting partitions. While `cut_off` is set, nothing is sent or heard. Afterwards what was
// held up arrives late, as it does over TCP.
std::unique_ptr<Transport> make_partitionable(std::unique_ptr<Transport> inner,
                                              const std::atomic<bool>& cut_off);

// For injecting latency. Each reply is handed over `delay` after it arrived.
std::unique_ptr<Transport> make_delayed(std::unique_ptr<Transport> inner, Nanos delay);

// Sends each of `nodes` an empty message, which opens the connections to them, and returns how many
// answered. Blocks for `timeout` if none does, or twice that through relays. Once half have, it
// waits only briefly for silent ones, as it does for a silent relay. Nothing else may be in flight.
size_t ping_all(Transport& transport, std::span<const NodeId> nodes, Nanos timeout);

}  // namespace farlist::fabric
