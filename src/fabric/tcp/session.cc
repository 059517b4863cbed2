#include "fabric/tcp/session.h"

namespace farlist::fabric::tcp {

Served serve_frames(PlainBuffers& buffers, NodeMemory& memory, ServerCounters& counters) {
  for (; buffers.in.front_length() <= kMaxRequestFrameBytes; buffers.in.pop()) {
    const auto frame = buffers.in.front();
    if (!frame) return Served::kAll;
    if (is_extension_frame(*frame)) return Served::kUpToExtensionFrame;
    const std::optional<CheckedMessage> message = memory.check(*frame);
    if (!message) break;
    std::byte* reply = buffers.out.reserve_frame(message->reply_words * sizeof(uint64_t));
    const size_t words = memory.run(*message, reinterpret_cast<uint64_t*>(reply));
    buffers.out.commit_frame(words * sizeof(uint64_t));
    counters.add(1, message->verbs);
  }
  return Served::kUpToMalformed;
}

void ClientSession::send(std::span<const std::byte> message) {
  if (buffers_.out.bytes().size() >= kMaxBacklogBytes) return;
  buffers_.out.push(message);
  ++unanswered_;
}

bool ClientSession::deliver(NodeId node, Receiver& receiver) {
  for (; buffers_.in.front_length() <= kMaxReplyFrameBytes; buffers_.in.pop()) {
    const auto frame = buffers_.in.front();
    if (!frame) return true;
    if (!awaits_reply() || frame->empty() || frame->size() % sizeof(uint64_t) != 0) return false;
    --unanswered_;
    receiver.on_reply(
        node, {reinterpret_cast<const uint64_t*>(frame->data()), frame->size() / sizeof(uint64_t)});
  }
  return false;
}

}  // namespace farlist::fabric::tcp
