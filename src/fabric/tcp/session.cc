#include "fabric/tcp/session.h"

#include <utility>

#include "fabric/connect.h"
#include "fabric/relay/parcel.h"

namespace farlist::fabric::tcp {
namespace {

tl::unexpected<std::string> not_a_node() {
  return failure("it does not answer as a node of this version of farlist");
}

}  // namespace

NodeSession::NodeSession(const Secret& secret) : secret_(&secret), challenge_(Secret::challenge()) {
  pipes_.out.push(encode(challenge_));
}

bool NodeSession::advance(Memory& memory, ServerCounters& counters) {
  while (pipes_.in.front_length() <= (admitted_ ? relay::kMaxRequestBytes : sizeof(Response))) {
    const auto frame = pipes_.in.front();
    met_parcel_ = admitted_ && frame && relay::label_of(*frame);
    if (!frame || met_parcel_) return true;
    if (!(admitted_ ? serve(*frame, memory, counters) : admit(*frame))) return false;
    pipes_.in.pop();
  }
  return false;
}

bool NodeSession::admit(std::span<const std::byte> frame) {
  const std::optional<Response> response = decode<Response>(frame);
  if (!response) return false;
  const std::optional<Admission> admission = secret_->admit(challenge_, *response);
  pipes_.out.push(encode(admission.value_or(Admission{})));
  admitted_ = admission.has_value();
  return admitted_;
}

bool NodeSession::serve(std::span<const std::byte> frame, Memory& memory,
                        ServerCounters& counters) {
  const std::optional<CheckedMessage> message = memory.check(frame);
  if (!message) return false;
  std::byte* reply = pipes_.out.reserve_frame(message->reply_words * sizeof(uint64_t));
  const size_t words = memory.run(*message, reinterpret_cast<uint64_t*>(reply));
  pipes_.out.commit_frame(words * sizeof(uint64_t));
  counters.add(1, message->verbs);
  return true;
}

void ClientSession::send(std::span<const std::byte> message) {
  FrameQueue& queue = admitted() ? pipes_.out : held_back_;
  if (queue.bytes().size() >= kMaxBacklogBytes) return;
  queue.push(message);
  ++unanswered_;
}

Answer<void> ClientSession::advance(NodeId node, Receiver& receiver) {
  while (pipes_.in.front_length() <= relay::kMaxParcelBytes) {
    const auto frame = pipes_.in.front();
    if (!frame) return {};
    Answer<void> taken = admitted()                     ? deliver(*frame, node, receiver)
                         : stage_ == Stage::kConnecting ? respond(*frame)
                                                        : enter(*frame);
    if (!taken) return taken;
    pipes_.in.pop();
  }
  return not_a_node();
}

Answer<void> ClientSession::respond(std::span<const std::byte> frame) {
  const std::optional<Challenge> challenge = decode<Challenge>(frame);
  if (!challenge || challenge->magic != Challenge::kMagic) return not_a_node();
  challenge_ = *challenge;
  response_ = secret_->respond(challenge_);
  pipes_.out.push(encode(response_));
  stage_ = Stage::kResponded;
  return {};
}

Answer<void> ClientSession::enter(std::span<const std::byte> frame) {
  const std::optional<Admission> admission = decode<Admission>(frame);
  if (!admission) return not_a_node();
  if (!secret_->trusts(challenge_, response_, *admission)) {
    return failure("{}", kWrongSecret);
  }
  pipes_.out = std::exchange(held_back_, {});  // The node has read all that was there.
  stage_ = Stage::kAdmitted;
  return {};
}

Answer<void> ClientSession::deliver(std::span<const std::byte> frame, NodeId node,
                                    Receiver& receiver) {
  if (!awaits_reply() || frame.empty() || frame.size() % sizeof(uint64_t) != 0) return not_a_node();
  --unanswered_;
  receiver.on_reply(
      node, {reinterpret_cast<const uint64_t*>(frame.data()), frame.size() / sizeof(uint64_t)});
  return {};
}

}  // namespace farlist::fabric::tcp
