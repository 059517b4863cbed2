#include <algorithm>

#include "fabric/connect.h"

namespace farlist::fabric {
namespace {

constexpr Nanos kLeastWaitForStragglers = 100 * kMillisecond;

class Ping final : private Receiver {
 public:
  Ping(Transport& transport, std::span<const NodeId> nodes)
      : transport_(transport),
        awaited_(nodes.begin(), nodes.end()),
        to_ask_(awaited_),
        asked_(nodes.size()),
        began_(transport.now()) {}

  size_t run(Nanos timeout) {
    listen(timeout);
    if (answered_ == 0) {
      // One silent relay can silence every node.
      for (const NodeId node : awaited_) {
        if (transport_.try_another_path(node)) to_ask_.push_back(node);
      }
      if (!to_ask_.empty()) listen(timeout);
    }
    return answered_;
  }

 private:
  void listen(Nanos timeout) {
    for (progress_at_ = transport_.now(); !awaited_.empty();) {
      for (const NodeId node : std::exchange(to_ask_, {})) {
        transport_.send(node, std::as_bytes(std::span(&kEmptyMessage, 1)));
      }
      transport_.flush();
      transport_.wait(give_up_at(timeout) - transport_.now());
      const Nanos looked_at = transport_.now();  // Before the poll, in case this process is paused.
      transport_.poll(*this);
      for (const NodeId node : awaited_) {
        progress_at_ = std::max(progress_at_, transport_.held_back_until(node));
      }
      if (looked_at >= give_up_at(timeout)) return;
    }
  }

  // One failed machine silences at most half of the nodes, and should not hold up every new client
  // for long. But when many clients start together, slow answers foretell more slow ones.
  Nanos give_up_at(Nanos timeout) const {
    const bool only_stragglers = answered_ != 0 && 2 * awaited_.size() <= asked_;
    return progress_at_ +
           (only_stragglers ? std::max(kLeastWaitForStragglers, progress_at_ - began_) : timeout);
  }

  void on_reply(NodeId node, std::span<const uint64_t> /*reply*/) override {
    answered_ += std::erase(awaited_, node);
    progress_at_ = transport_.now();
  }
  void on_broken(NodeId node) override { std::erase(awaited_, node); }
  void on_lost(NodeId node) override { to_ask_.push_back(node); }

  Transport& transport_;
  std::vector<NodeId> awaited_;
  std::vector<NodeId> to_ask_;
  const size_t asked_;
  const Nanos began_;
  Nanos progress_at_ = 0;  // The latest answer, or step of a handshake.
  size_t answered_ = 0;
};

}  // namespace

size_t ping_all(Transport& transport, std::span<const NodeId> nodes, Nanos timeout) {
  return Ping(transport, nodes).run(timeout);
}

}  // namespace farlist::fabric
