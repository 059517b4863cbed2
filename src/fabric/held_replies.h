#pragma once

#include "fabric/frames.h"
#include "fabric/gate.h"

namespace farlist::fabric {

// The replies that wait for the witnesses (G7 of gate.h), in order.
class HeldReplies {
 public:
  bool empty() const { return frames_.empty(); }
  size_t bytes() const { return frames_.bytes().size(); }

  // As in a FrameQueue. The message must have run before `commit`.
  std::byte* reserve(size_t count) {
    last_ = frames_.reserve_frame(sizeof(Gate::Ticket) + count);
    return last_ + sizeof(Gate::Ticket);
  }
  void commit(Gate& gate, size_t count) {
    const Gate::Ticket ticket = gate.hold();
    std::memcpy(last_, &ticket, sizeof ticket);
    frames_.commit_frame(sizeof ticket + count);
  }

  // Calls `send` with each reply that may leave.
  void release(const Gate& gate, auto send) {
    for (; !empty(); frames_.pop()) {
      const std::span<const std::byte> frame = frames_.front().value();
      Gate::Ticket ticket = 0;
      std::memcpy(&ticket, frame.data(), sizeof ticket);
      if (!gate.has_released(ticket)) return;
      send(frame.subspan(sizeof ticket));
    }
  }

 private:
  FrameQueue frames_;  // Each is a ticket and a reply.
  std::byte* last_ = nullptr;
};

}  // namespace farlist::fabric
