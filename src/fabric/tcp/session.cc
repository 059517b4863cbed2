#include "fabric/tcp/session.h"

namespace farlist::fabric::tcp {
namespace {

constexpr size_t kMostHeldBytes = 16 * kMaxReplyBytes;  // For one connection.

Served run_frames(PlainBuffers& buffers, Service& service, Pass& pass) {
  for (; buffers.in.front_length() <= kMaxRequestFrameBytes; buffers.in.pop()) {
    const auto frame = buffers.in.front();
    if (!frame) return Served::kAll;
    if (is_extension_frame(*frame)) return Served::kUpToExtensionFrame;
    if (frame->empty()) {
      pass.challenge();
      continue;
    }
    const Target target = service.target_of(*frame);
    if (!pass.reaches(target) || !service.takes(*frame)) break;
    if (!pass.admits(target)) return Served::kUpToTheGate;
    if (pass.held_bytes() > kMostHeldBytes) return Served::kUpToTheGate;
    const std::optional<CheckedMessage> message = service.check(target, *frame);
    if (!message) break;
    pass.run(service, target, *message);
    pass.release(service, buffers.out);
  }
  return Served::kUpToMalformed;
}

}  // namespace

// A connection is neither closed nor handed on while it is owed replies.
Served serve_frames(PlainBuffers& buffers, Service& service, Pass& pass) {
  pass.release(service, buffers.out);
  const Served served = run_frames(buffers, service, pass);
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
