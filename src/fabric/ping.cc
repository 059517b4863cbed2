#include <algorithm>

#include "fabric/connect.h"

namespace farlist::fabric {
namespace {

// Once a node has answered, the others get at least this long after the latest answer.
constexpr Nanos kLeastWaitForStragglers = 100 * kMillisecond;

// A message without chains. A client counts its ids up from zero, so it ignores a late reply.
constexpr MessageHeader kAreYouThere{.id = UINT32_MAX, .reply_bytes = sizeof(uint64_t)};

class Ping final : private Receiver {
 public:
  Ping(Transport& transport, std::span<const NodeId> nodes)
      : transport_(transport),
        awaited_(nodes.begin(), nodes.end()),
        to_ask_(awaited_),
        began_(transport.now()) {}

  size_t run(Nanos patience) {
    listen(patience);
    if (answered_ == 0) {
      // One silent relay can silence every node.
      for (const NodeId node : awaited_) {
        if (transport_.try_another_way(node)) to_ask_.push_back(node);
      }
      if (!to_ask_.empty()) listen(patience);
    }
    return answered_;
  }

 private:
  void listen(Nanos patience) {
    for (give_up_at_ = transport_.now() + patience; !awaited_.empty();) {
      for (const NodeId node : std::exchange(to_ask_, {})) {
        transport_.send(node, std::as_bytes(std::span(&kAreYouThere, 1)));
      }
      transport_.flush();
      const Nanos left = give_up_at_ - transport_.now();
      transport_.wait(left);
      const Nanos looked_at = transport_.now();
      transport_.poll(*this);
      if (looked_at >= give_up_at_) return;
    }
  }

  // When many clients start together, a long wait for one answer foretells a long one for the next.
  void on_reply(NodeId node, std::span<const uint64_t> /*reply*/) override {
    answered_ += std::erase(awaited_, node);
    const Nanos now = transport_.now();
    give_up_at_ = now + std::max(kLeastWaitForStragglers, now - began_);
  }
  void on_broken(NodeId node) override { std::erase(awaited_, node); }
  void on_lost(NodeId node) override { to_ask_.push_back(node); }

  Transport& transport_;
  std::vector<NodeId> awaited_;
  std::vector<NodeId> to_ask_;
  const Nanos began_;
  Nanos give_up_at_ = 0;
  size_t answered_ = 0;
};

}  // namespace

size_t ping_all(Transport& transport, std::span<const NodeId> nodes, Nanos patience) {
  return Ping(transport, nodes).run(patience);
}

}  // namespace farlist::fabric
