#include "fabric/tcp/session.h"

namespace farlist::fabric::tcp {
namespace {

constexpr size_t kMostHeldBytes = 16 * kMaxReplyBytes;  // For one connection.

RegionId first_region_of(std::span<const std::byte> message) {
  ChainHeader first{};
  if (message.size() < sizeof(MessageHeader) + sizeof first) return 0;
  std::memcpy(&first, message.data() + sizeof(MessageHeader), sizeof first);
  return first.region;
}

Served run_frames(PlainBuffers& buffers, NodeMemory& regions, ServerCounters& counters,
                  Pass& pass) {
  for (; buffers.in.front_length() <= kMaxRequestFrameBytes; buffers.in.pop()) {
    const auto frame = buffers.in.front();
    if (!frame) return Served::kAll;
    if (is_extension_frame(*frame)) return Served::kUpToExtensionFrame;
    if (frame->empty()) {
      pass.challenge();
      continue;
    }
    const RegionId first = pass.ledger() != nullptr ? first_region_of(*frame) : 0;
    if (!pass.reaches(first)) break;
    const bool is_exempt = first == kToTheLedger || first == kOnlyProbes;  // G4, G5
    if (!is_exempt && !pass.is_valid()) return Served::kUpToTheGate;
    // A reply that is not held must not overtake one that is.
    if (pass.held_bytes() > (is_exempt ? 0 : kMostHeldBytes)) return Served::kUpToTheGate;
    NodeMemory& memory = first == kToTheLedger ? *pass.ledger() : regions;
    const std::optional<CheckedMessage> message = memory.check(*frame);
    if (!message || (first == kOnlyProbes && message->verbs != 0)) break;
    pass.run(memory, *message, is_exempt, buffers.out);
    if (!is_exempt) counters.add(1, message->verbs);
  }
  return Served::kUpToMalformed;
}

}  // namespace

// A connection is neither closed nor handed on while it is owed replies.
Served serve_frames(PlainBuffers& buffers, NodeMemory& regions, ServerCounters& counters,
                    Pass& pass) {
  pass.release(buffers.out);
  const Served served = run_frames(buffers, regions, counters, pass);
  return served != Served::kAll && pass.held_bytes() != 0 ? Served::kUpToTheGate : served;
}

void ClientSession::challenge_if_idle(Nanos now) {
  const bool has_rested = !awaits_reply() && now >= answered_at_ + kIdleAfter;
  if (has_rested || now >= trusted_until_) {
    buffers_.out.push({});
    trusted_until_ = now + kLongestWait;
  }
  if (replies_until_timed_ != 0) return;
  replies_until_timed_ = unanswered_ + 1;
  timed_sent_at_ = now;
}

void ClientSession::send(std::span<const std::byte> message) {
  if (buffers_.out.bytes().size() >= kMaxBacklogBytes) return;
  buffers_.out.push(message);
  ++unanswered_;
}

bool ClientSession::deliver(NodeId node, Receiver& receiver, Nanos now) {
  for (; buffers_.in.front_length() <= kMaxReplyFrameBytes; buffers_.in.pop()) {
    const auto frame = buffers_.in.front();
    if (!frame) return true;
    if (!awaits_reply() || frame->empty() || frame->size() % sizeof(uint64_t) != 0) return false;
    --unanswered_;
    answered_at_ = now;
    if (replies_until_timed_ != 0 && --replies_until_timed_ == 0) {
      trusted_until_ = std::max(trusted_until_, timed_sent_at_ + kLongestWait);
    }
    receiver.on_reply(
        node, {reinterpret_cast<const uint64_t*>(frame->data()), frame->size() / sizeof(uint64_t)});
  }
  return false;
}

}  // namespace farlist::fabric::tcp
