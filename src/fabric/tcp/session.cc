#include "fabric/tcp/session.h"

#include "fabric/relay/parcel.h"

namespace farlist::fabric::tcp {

Served serve_frames(Pipes& pipes, Memory& memory, ServerCounters& counters) {
  for (; pipes.in.front_length() <= relay::kMaxRequestBytes; pipes.in.pop()) {
    const auto frame = pipes.in.front();
    if (!frame) return Served::kAll;
    if (relay::label_of(*frame)) return Served::kUpToParcel;
    const std::optional<CheckedMessage> message = memory.check(*frame);
    if (!message) break;
    std::byte* reply = pipes.out.reserve_frame(message->reply_words * sizeof(uint64_t));
    const size_t words = memory.run(*message, reinterpret_cast<uint64_t*>(reply));
    pipes.out.commit_frame(words * sizeof(uint64_t));
    counters.add(1, message->verbs);
  }
  return Served::kUpToMalformed;
}

void ClientSession::send(std::span<const std::byte> message) {
  if (pipes_.out.bytes().size() >= kMaxBacklogBytes) return;
  pipes_.out.push(message);
  ++unanswered_;
}

bool ClientSession::deliver(NodeId node, Receiver& receiver) {
  for (; pipes_.in.front_length() <= relay::kMaxParcelBytes; pipes_.in.pop()) {
    const auto frame = pipes_.in.front();
    if (!frame) return true;
    if (!awaits_reply() || frame->empty() || frame->size() % sizeof(uint64_t) != 0) return false;
    --unanswered_;
    receiver.on_reply(
        node, {reinterpret_cast<const uint64_t*>(frame->data()), frame->size() / sizeof(uint64_t)});
  }
  return false;
}

}  // namespace farlist::fabric::tcp
