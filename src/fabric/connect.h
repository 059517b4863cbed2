// How a client gets its `Transport`.
#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "base/answer.h"
#include "base/time.h"
#include "fabric/transport.h"

namespace farlist::fabric {

// Takes one of the segment's 4,096 places for clients, until it is destroyed or its process ends.
// Nodes are found by their ids, so endpoints are not needed. Not for use across a fork.
Answer<std::unique_ptr<Transport>> make_shm_transport(const std::string& segment);

// `secret` is the nodes', or empty if they have none.
Answer<std::unique_ptr<Transport>> make_tcp_transport(const std::string& secret);

// The same through the relays of a grid (relay/parcel.h), starting from the node `entry`.
Answer<std::unique_ptr<Transport>> make_relayed_transport(const std::string& secret, NodeId columns,
                                                          NodeId entry);
// Blocks to look up a host name.
bool is_on_this_machine(const std::string& endpoint);

// For injecting partitions. While `cut_off` is set, nothing is sent or heard. Afterwards what was
// held up arrives late, as it does over TCP.
std::unique_ptr<Transport> make_severable(std::unique_ptr<Transport> inner,
                                          const std::atomic<bool>& cut_off);

// How an error of `check_tcp_endpoint` ends if the node answered, and holds another secret.
constexpr std::string_view kWrongSecret = "its secret is not the one given";

// Says in words why a node cannot be used, such as a wrong secret, where a transport would only
// report a broken connection. Blocks for at most `limit`, apart from looking up a host name.
Answer<void> check_tcp_endpoint(const std::string& endpoint, const std::string& secret,
                                Nanos limit);

}  // namespace farlist::fabric
