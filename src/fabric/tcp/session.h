// What the two ends of a connection say once it is established, without the socket or the cipher:
// plain bytes go into `in` and come out of `out`. Each frame is one message, or one reply.
//
// An empty frame is a *challenge*, and gets no reply: see gate.h. If a node is put back in time,
// the connections that have carried anything since are broken, by their TLS counters. So only new
// and idle ones need a challenge, and it is the client's clock that says which those are.
#pragma once

#include "fabric/frames.h"
#include "fabric/pass.h"
#include "fabric/server.h"
#include "fabric/tcp/channel.h"
#include "fabric/transport.h"

namespace farlist::fabric::tcp {

// An *extension frame* begins with a header that is not a message's. It has a zero where a message
// has its `reply_bytes`, and is left to the server's extension (server.h).
constexpr size_t kExtensionHeaderBytes = 32;
constexpr size_t kMaxRequestFrameBytes = kExtensionHeaderBytes + kMaxMessageBytes;
constexpr size_t kMaxReplyFrameBytes = kExtensionHeaderBytes + kMaxReplyBytes;

inline bool is_extension_frame(std::span<const std::byte> frame) {
  if (frame.size() < kExtensionHeaderBytes) return false;
  MessageHeader header{};
  std::memcpy(&header, frame.data(), sizeof header);
  return header.reply_bytes == 0;
}

// The header's last byte is set if what follows is packed already.
inline bool has_packed_body(std::span<const std::byte> frame) {
  return is_extension_frame(frame) && frame[kExtensionHeaderBytes - 1] != std::byte{};
}

enum class Served : uint8_t {
  kAll,
  kUpToExtensionFrame,  // That frame is still in `in`.
  kUpToMalformed,       // Close the connection.
  kUpToTheGate,         // Read no more until the keeper has woken the server.
};

// A node's end. Runs every whole frame that has arrived, and sends what the gate has released.
// While the pass holds replies, call it again whenever the keeper wakes the server.
Served serve_frames(PlainBuffers& buffers, Service& service, Pass& pass);

class ClientSession {
 public:
  // A connection is idle if it has awaited no reply for this long.
  static constexpr Nanos kIdleAfter = 200 * kMillisecond;
  // So it is if nothing that was sent within this time has been answered. That is longer, or the
  // wait for one challenge would lead to the next. But it is far less than a fence takes.
  static constexpr Nanos kLongestWait = 2 * kSecond;

  // To be called before each `send`.
  void challenge_if_idle(Nanos now);
  void count_as_idle() { trusted_until_ = replies_until_timed_ = 0; }
  // Drops the message if too many wait.
  void send(std::span<const std::byte> message);

  // Hands over every whole frame that has arrived. False means close the connection.
  bool deliver(NodeId node, Receiver& receiver, Nanos now);

  size_t unanswered() const { return unanswered_; }
  bool awaits_reply() const { return unanswered_ > 0; }
  Nanos answered_at() const { return answered_at_; }
  bool has_had_a_reply() const { return answered_at_ != 0; }
  PlainBuffers& buffers() { return buffers_; }

 private:
  size_t unanswered_ = 0;
  Nanos trusted_until_ = 0;
  Nanos answered_at_ = 0;
  Nanos timed_sent_at_ = 0;  // One message at a time is timed.
  uint32_t replies_until_timed_ = 0;
  PlainBuffers buffers_;
};

}  // namespace farlist::fabric::tcp
