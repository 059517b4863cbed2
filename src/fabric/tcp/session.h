// What the two ends of a connection say once it is established, without the socket or the cipher:
// plain bytes go into `in` and come out of `out`. Each frame is one message, or one reply.
#pragma once

#include "fabric/frames.h"
#include "fabric/server.h"
#include "fabric/tcp/channel.h"
#include "fabric/transport.h"

namespace farlist::fabric::tcp {

enum class Served : uint8_t {
  kAll,
  kUpToParcel,     // Which is left for a relay.
  kUpToMalformed,  // Close the connection.
};

// A node's end. Answers every whole frame that has arrived.
Served serve_frames(Pipes& pipes, Memory& memory, ServerCounters& counters);

class ClientSession {
 public:
  // Drops the message if too many wait.
  void send(std::span<const std::byte> message);

  // Hands over every whole frame that has arrived. False means close the connection.
  bool deliver(NodeId node, Receiver& receiver);

  bool awaits_reply() const { return unanswered_ > 0; }
  Pipes& pipes() { return pipes_; }

 private:
  size_t unanswered_ = 0;
  Pipes pipes_;
};

}  // namespace farlist::fabric::tcp
