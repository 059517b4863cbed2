#pragma once

#include "fabric/held_replies.h"

namespace farlist::fabric {

// One connection's way through the gate, if the node has one.
class Pass {
 public:
  enum class Reach : uint8_t { kAll, kLedger };  // G6

  explicit Pass(Gate* gate = nullptr, Reach reach = Reach::kAll)
      : gate_(gate), reach_(reach), arrival_(gate != nullptr ? gate->arrive() : 0) {}

  bool reaches(RegionId first) const { return reach_ == Reach::kAll || first == kToTheLedger; }
  void challenge() {
    if (gate_ != nullptr) ticket_ = gate_->challenge();
  }
  bool is_valid() const {
    return gate_ == nullptr || (gate_->has_vetted(arrival_) && gate_->admits(ticket_));
  }
  NodeMemory* ledger() const { return gate_ != nullptr ? &gate_->ledger() : nullptr; }

  // Runs the message. Its reply goes into `out`, but only by `release` if it is to be held (G7).
  void run(NodeMemory& memory, const CheckedMessage& message, bool is_exempt, FrameQueue& out) {
    const bool is_held = gate_ != nullptr && !is_exempt;
    const size_t most = message.reply_words * sizeof(uint64_t);
    std::byte* const reply = is_held ? held_.reserve(most) : out.reserve_frame(most);
    const size_t bytes = memory.run(message, reinterpret_cast<uint64_t*>(reply)) * sizeof(uint64_t);
    is_held ? held_.commit(*gate_, bytes) : out.commit_frame(bytes);
  }
  void release(FrameQueue& out) {
    if (gate_ != nullptr) held_.release(*gate_, [&](auto reply) { out.push(reply); });
  }
  size_t held_bytes() const { return held_.bytes(); }

 private:
  Gate* gate_;
  Reach reach_;
  Gate::Ticket arrival_;
  Gate::Ticket ticket_ = 0;
  HeldReplies held_;
};

}  // namespace farlist::fabric
