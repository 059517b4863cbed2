// An encrypted connection: a socket, and the cipher through which all its bytes pass.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <utility>

#include "base/answer.h"
#include "base/descriptor.h"
#include "fabric/frames.h"
#include "fabric/refusal.h"

namespace farlist::fabric::tcp {

// Turns what arrives into plain bytes, and plain bytes into what is to be sent. It knows no socket.
// handshake.h has the two that the program uses. False means close the connection.
class Cipher {
 public:
  virtual ~Cipher() = default;

  // Takes all that has arrived, in pieces of any size. The handshake answers into `to_send`.
  virtual bool open(std::span<const std::byte> arrived, FrameQueue& plain, FrameQueue& to_send) = 0;
  // Takes some of `plain`, but none until `established`.
  virtual bool seal(FrameQueue& plain, FrameQueue& to_send) = 0;

  // Whether the other end has proved itself.
  virtual bool established() const = 0;
  // Why the handshake failed, if it has.
  virtual std::optional<Refusal> refusal() const = 0;
};

// Never blocks. An error means that it is of no further use.
class Channel {
 public:
  Channel() = default;
  Channel(Descriptor socket, std::unique_ptr<Cipher> cipher)
      : socket_(std::move(socket)), cipher_(std::move(cipher)) {}

  explicit operator bool() const { return static_cast<bool>(socket_); }
  const Descriptor& socket() const { return socket_; }
  bool established() const { return cipher_ && cipher_->established(); }
  std::optional<Refusal> refusal() const { return cipher_ ? cipher_->refusal() : std::nullopt; }

  // Reads the socket once, by way of `scratch`, which a thread can share among all its channels.
  // Returns how many bytes that read, so that a full `scratch` means there may be more.
  Answer<size_t> receive(FrameQueue& plain, std::span<std::byte> scratch);
  // Whether `receive` has made plain bytes since the last call. Only those show that the other end
  // has spoken: anybody on the path can send the beginning of a record, as slowly as he likes.
  bool take_progress() { return std::exchange(progress_, false); }
  // Sends as much as the socket takes, and usually with one system call.
  Answer<void> transmit(FrameQueue& plain);
  // Whether the socket has yet to take some of what `transmit` took.
  bool blocked() const { return !unsent_.empty(); }

 private:
  Descriptor socket_;
  std::unique_ptr<Cipher> cipher_;
  FrameQueue unsent_;
  bool progress_ = false;
};

// The plain bytes of a connection.
struct PlainBuffers {
  FrameQueue in;
  FrameQueue out;
};

// A connection on which both ends have proved themselves, as it passes from one owner to the next.
struct Connection {
  Answer<size_t> receive(std::span<std::byte> scratch) {
    return channel.receive(buffers.in, scratch);
  }
  Answer<void> transmit() { return channel.transmit(buffers.out); }
  bool all_sent() const { return buffers.out.empty() && !channel.blocked(); }

  Channel channel;
  PlainBuffers buffers;
};

}  // namespace farlist::fabric::tcp
