#include <algorithm>
#include <deque>
#include <utility>
#include <vector>

#include "fabric/connect.h"

namespace farlist::fabric {
namespace {

class Delayed final : public Transport {
 public:
  Delayed(std::unique_ptr<Transport> inner, Nanos delay)
      : inner_(std::move(inner)), delay_(delay) {}

  void set_endpoint(NodeId node, const Peer& peer) override { inner_->set_endpoint(node, peer); }
  void note_ended(NodeId node) override { inner_->note_ended(node); }
  void doubt() override { inner_->doubt(); }
  void send(NodeId node, std::span<const std::byte> message) override {
    inner_->send(node, message);
  }
  void flush() override { inner_->flush(); }
  void prepare(NodeId node) override { inner_->prepare(node); }
  bool take_cold() override { return inner_->take_cold(); }

  void poll(Receiver& receiver) override {
    Holder holder(*this, receiver);
    inner_->poll(holder);
    for (const Nanos now = inner_->now(); !held_.empty() && held_.front().due <= now;) {
      receiver.on_reply(held_.front().node, held_.front().words);
      held_.pop_front();
    }
  }

  void wait(Nanos limit) override {
    if (!held_.empty()) limit = std::min(limit, held_.front().due - inner_->now());
    if (limit > 0) inner_->wait(limit);
  }
  int descriptor() const override { return inner_->descriptor(); }
  Nanos idle_for() override {
    const Nanos idle = inner_->idle_for();
    return held_.empty() ? idle : std::min(idle, held_.front().due - inner_->now());
  }

  bool try_another_path(NodeId node) override {
    const bool changed = inner_->try_another_path(node);
    if (changed) drop_replies(node);
    return changed;
  }
  bool is_relayed(NodeId node) const override { return inner_->is_relayed(node); }
  Nanos held_back_until(NodeId node) const override { return inner_->held_back_until(node); }
  void allow_silence(Nanos extra) override { inner_->allow_silence(extra); }
  Sighting look_at(NodeId node) override { return inner_->look_at(node); }
  bool has_shut_down() const override { return inner_->has_shut_down(); }
  std::optional<Refusal> refusal(NodeId node) const override { return inner_->refusal(node); }
  Nanos now() override { return inner_->now(); }

 private:
  struct Reply {
    Nanos due;
    NodeId node;
    std::vector<uint64_t> words;
  };

  // A failure is reported at once, since later it would also cover messages that were sent after
  // it. The replies that were still on their way are lost with the connection.
  class Holder final : public Receiver {
   public:
    Holder(Delayed& transport, Receiver& receiver) : transport_(transport), receiver_(receiver) {}

    void on_reply(NodeId node, std::span<const uint64_t> reply) override {
      const Nanos due = monotonic_now() + transport_.delay_;
      transport_.held_.push_back({due, node, {reply.begin(), reply.end()}});
    }
    void on_broken(NodeId node) override {
      transport_.drop_replies(node);
      receiver_.on_broken(node);
    }
    void on_lost(NodeId node) override {
      transport_.drop_replies(node);
      receiver_.on_lost(node);
    }

   private:
    Delayed& transport_;
    Receiver& receiver_;
  };

  void drop_replies(NodeId node) {
    std::erase_if(held_, [&](const Reply& reply) { return reply.node == node; });
  }

  std::unique_ptr<Transport> inner_;
  const Nanos delay_;
  std::deque<Reply> held_;  // The earliest first.
};

}  // namespace

std::unique_ptr<Transport> make_delayed(std::unique_ptr<Transport> inner, Nanos delay) {
  return std::make_unique<Delayed>(std::move(inner), delay);
}

}  // namespace farlist::fabric
