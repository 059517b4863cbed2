#pragma once

#include "fabric/serve.h"

namespace farlist::fabric {

// One connection's way through the gate, if the node has one.
class Pass {
 public:
  enum class Reach : uint8_t { kAll, kLedger };  // G6

  explicit Pass(Gate* gate = nullptr, Reach reach = Reach::kAll)
      : gate_(gate), reach_(reach), arrival_(gate != nullptr ? gate->arrive() : 0) {}

  bool reaches(Target target) const { return reach_ == Reach::kAll || target == Target::kLedger; }
  void challenge() {
    if (gate_ != nullptr) ticket_ = gate_->challenge();
  }
  bool is_valid() const {
    return gate_ == nullptr || (gate_->has_vetted(arrival_) && gate_->admits(ticket_));
  }
  // Whether a message for `target` may run now.
  bool admits(Target target) const {
    if (gate_ != nullptr && gate_->is_backed_up()) return false;
    if (target == Target::kLedger) return !gate_->is_reloaded() && !gate_->is_disowned();  // G4
    return target == Target::kProbes || is_valid();                                        // G5
  }

  // Runs the message. Its reply comes out by `release`.
  void run(Service& service, Target target, const CheckedMessage& message) {
    std::byte* const reply = held_.reserve(message.reply_words * sizeof(uint64_t));
    const auto [words, hold] = service.run(target, message, reinterpret_cast<uint64_t*>(reply));
    held_.commit(hold, words * sizeof(uint64_t));
  }
  void release(const Service& service, FrameQueue& out) {
    held_.release(service, [&](auto reply) { out.push(reply); });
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
