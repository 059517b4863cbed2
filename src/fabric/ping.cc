#include <algorithm>

#include "fabric/connect.h"

namespace farlist::fabric {
namespace {

constexpr Nanos kLeastWaitForStragglers = 100 * kMillisecond;
// Of two, at least one is not the relay that all messages begin at.
constexpr size_t kScouts = 2;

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
    if (only_scouts_have_answered()) {
      // One silent relay can silence every node.
      ask_directly(awaited_);
      scouts_.emplace();
      answered_scouts_ = 0;
      began_ = transport_.now();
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
      transport_.wait(std::min(give_up_at(timeout), scout_at()) - transport_.now());
      const Nanos looked_at = transport_.now();  // Before the poll, in case this process is paused.
      transport_.poll(*this);
      for (const NodeId node : awaited_) {
        progress_at_ = std::max(progress_at_, transport_.held_back_until(node));
      }
      if (looked_at >= give_up_at(timeout)) return;
      if (looked_at >= scout_at()) {
        const auto scouts = std::span(awaited_).first(std::min(kScouts, awaited_.size()));
        scouts_.emplace(scouts.begin(), scouts.end());
        std::erase_if(*scouts_, [this](NodeId node) { return !transport_.is_relayed(node); });
        ask_directly(*scouts_);
      }
    }
  }

  void ask_directly(std::span<const NodeId> nodes) {
    for (const NodeId node : nodes) {
      if (transport_.try_another_path(node)) to_ask_.push_back(node);
    }
  }

  // If nothing comes through the relays, a few nodes are asked directly: the *scouts*. Their
  // answers tell a silent relay from a slow start, in which a handshake with each node would do
  // harm.
  Nanos scout_at() const {
    return answered_ == 0 && !scouts_ ? progress_at_ + kLeastWaitForStragglers : INT64_MAX;
  }
  bool only_scouts_have_answered() const { return answered_ == answered_scouts_; }

  // One failed machine silences at most half of the nodes, and should not hold up every new client
  // for long. But when many clients start together, slow answers foretell more slow ones.
  Nanos give_up_at(Nanos timeout) const {
    const bool only_stragglers =
        answered_ != 0 && (2 * awaited_.size() <= asked_ || only_scouts_have_answered());
    return progress_at_ +
           (only_stragglers ? std::max(kLeastWaitForStragglers, progress_at_ - began_) : timeout);
  }

  void on_reply(NodeId node, std::span<const uint64_t> /*reply*/) override {
    const size_t news = std::erase(awaited_, node);
    answered_ += news;
    if (scouts_ && std::ranges::count(*scouts_, node) != 0) answered_scouts_ += news;
    progress_at_ = transport_.now();
  }
  void on_broken(NodeId node) override { std::erase(awaited_, node); }
  void on_lost(NodeId node) override { to_ask_.push_back(node); }

  Transport& transport_;
  std::vector<NodeId> awaited_;
  std::vector<NodeId> to_ask_;
  const size_t asked_;
  Nanos began_;
  Nanos progress_at_ = 0;  // The latest answer, or step of a handshake.
  size_t answered_ = 0;
  std::optional<std::vector<NodeId>> scouts_;  // Once their time has come.
  size_t answered_scouts_ = 0;
};

}  // namespace

size_t ping_all(Transport& transport, std::span<const NodeId> nodes, Nanos timeout) {
  return Ping(transport, nodes).run(timeout);
}

}  // namespace farlist::fabric
