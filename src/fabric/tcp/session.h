// The two ends of a connection, without the socket: bytes go into `in` and come out of `out`.
// After the handshake each frame is one message, or one reply.
#pragma once

#include "base/answer.h"
#include "fabric/frames.h"
#include "fabric/server.h"
#include "fabric/tcp/handshake.h"
#include "fabric/transport.h"

namespace farlist::fabric::tcp {

struct Pipes {
  FrameQueue in;
  FrameQueue out;
};

class NodeSession {
 public:
  // Opens with the challenge.
  explicit NodeSession(const Secret& secret);

  // Answers every whole frame that has arrived. False means close the connection.
  // It stops at a parcel, which is left for a relay.
  bool advance(Memory& memory, ServerCounters& counters);

  bool admitted() const { return admitted_; }
  bool met_parcel() const { return met_parcel_; }
  Pipes& pipes() { return pipes_; }

 private:
  bool admit(std::span<const std::byte> frame);
  bool serve(std::span<const std::byte> frame, Memory& memory, ServerCounters& counters);

  const Secret* secret_;
  Challenge challenge_;
  bool admitted_ = false;
  bool met_parcel_ = false;
  Pipes pipes_;
};

class ClientSession {
 public:
  explicit ClientSession(const Secret& secret) : secret_(&secret) {}

  // Holds the message back until the node has proved itself, and drops it if too many wait.
  void send(std::span<const std::byte> message);

  // Takes in every whole frame that has arrived. An error means close the connection.
  Answer<void> advance(NodeId node, Receiver& receiver);

  bool admitted() const { return stage_ == Stage::kAdmitted; }
  bool awaits_reply() const { return unanswered_ > 0; }
  Pipes& pipes() { return pipes_; }

 private:
  enum class Stage : uint8_t { kConnecting, kResponded, kAdmitted };

  Answer<void> respond(std::span<const std::byte> frame);
  Answer<void> enter(std::span<const std::byte> frame);
  Answer<void> deliver(std::span<const std::byte> frame, NodeId node, Receiver& receiver);

  const Secret* secret_;
  Stage stage_ = Stage::kConnecting;
  Challenge challenge_{};
  Response response_{};
  size_t unanswered_ = 0;
  FrameQueue held_back_;
  Pipes pipes_;
};

}  // namespace farlist::fabric::tcp
