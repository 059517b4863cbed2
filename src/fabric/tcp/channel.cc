#include "fabric/tcp/channel.h"

#include "fabric/tcp/socket.h"

namespace farlist::fabric::tcp {

Answer<size_t> Channel::receive(FrameQueue& plain, std::span<std::byte> scratch) {
  const size_t before = plain.bytes().size();
  Answer<size_t> count = tcp::receive(socket_, scratch);
  if (count && *count != 0 && !cipher_->open(scratch.first(*count), plain, unsent_)) {
    std::ignore = tcp::transmit(socket_, unsent_);  // It may be a refusal's reason.
    return failure("it sent what the cipher rejects");
  }
  progress_ |= plain.bytes().size() != before;
  return count;
}

// A backlog stays in `plain`, where its owner bounds it, until the socket has room.
Answer<void> Channel::transmit(FrameQueue& plain) {
  constexpr size_t kFewBytes = 1024;  // Such as the handshake's last, which then share a packet.
  do {
    if (unsent_.bytes().size() <= kFewBytes && !cipher_->seal(plain, unsent_)) {
      return failure("cannot encrypt");
    }
    FARLIST_TRY(tcp::transmit(socket_, unsent_));
  } while (!plain.empty() && !blocked() && established());
  return {};
}

}  // namespace farlist::fabric::tcp
