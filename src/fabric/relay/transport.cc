// A client's side of relaying (parcel.h). Messages go through the node on its own machine, the
// *entry*, for as long as that works, and otherwise directly.
//
// Z1: Only a direct connection can show a node to be silent or broken. Any failure on the way
//     through relays sends the client to that connection, so no relay can block or slander a node.
// Z2: A node's answered messages ran in the order sent. So the way to it changes only once all that
//     is on the old way has been answered, or written off together with its trip's number.
#include <array>
#include <vector>

#include "base/check.h"
#include "fabric/connect.h"
#include "fabric/frames.h"
#include "fabric/relay/parcel.h"
#include "fabric/tcp/transport.h"

namespace farlist::fabric {
namespace relay {
namespace {

constexpr Nanos kProbePeriod = 100 * kMillisecond;

// The inner transport knows the entry twice: as a node, and under this number for parcels.
constexpr NodeId kParcelLink = 0;
constexpr NodeId direct_link(NodeId node) { return node + 1; }
constexpr NodeId node_of(NodeId link) { return link - 1; }

class RelayedTransport final : public Transport, private Receiver {
 public:
  RelayedTransport(std::unique_ptr<tcp::DirectTransport> inner, ClusterId cluster, Grid grid,
                   NodeId entry)
      : inner_(std::move(inner)), cluster_(cluster), grid_(grid), entry_(entry) {}

  void set_endpoint(NodeId node, const Peer& peer) override {
    const Identity wanted = peer.identity(cluster_, node);
    inner_->aim(direct_link(node), peer.endpoint, wanted);
    if (node == entry_) inner_->aim(kParcelLink, peer.endpoint, wanted);
    Way& way = way_to(node);
    const uint64_t before = std::exchange(way.fingerprint, wanted.fingerprint());
    if (before == 0 || before == way.fingerprint) return;
    const bool held_any = !std::exchange(way.held, {}).empty();  // For the earlier process.
    if (go_direct(node) || held_any) lost_.push_back(node);
  }

  void send(NodeId node, std::span<const std::byte> message) override {
    Way& way = way_to(node);
    if (way.state == Way::kRelayed) return send_relayed(node, message);
    if (way.state == Way::kReturning) {
      if (way.held.bytes().size() < kMaxBacklogBytes) way.held.push(message);
      return;
    }
    inner_->send(direct_link(node), message);
    if (now() >= way.next_probe) probe(node);
  }

  void flush() override { inner_->flush(); }

  void poll(Receiver& receiver) override {
    receiver_ = &receiver;
    inner_->poll(*this);
    for (const NodeId node : std::exchange(lost_, {})) receiver.on_lost(node);
    std::erase_if(returning_, [&](NodeId node) { return try_return(node); });
    inner_->flush();
  }

  void wait(Nanos limit) override {
    if (lost_.empty()) inner_->wait(limit);
  }

  bool try_another_way(NodeId node) override {
    if (way_to(node).state != Way::kRelayed) return false;
    go_direct(node);
    return true;
  }

  Nanos shook_hands_at(NodeId node) const override {
    const bool relayed = node < ways_.size() && ways_[node].state == Way::kRelayed;
    return inner_->shook_hands_at(relayed ? kParcelLink : direct_link(node));
  }

  std::optional<Refusal> refusal(NodeId node) const override {
    return inner_->refusal(direct_link(node));  // Z1
  }

 private:
  struct Way {
    enum State : uint8_t {
      kRelayed,
      kDirect,
      kReturning,  // Relays work again. New messages are held until the direct ones are answered.
    };

    State state = kRelayed;
    NodeId via = 0;
    uint32_t trip = 0;
    uint32_t unanswered = 0;  // Of this trip.
    uint64_t fingerprint = 0;
    Nanos next_probe = 0;
    FrameQueue held;
  };

  // The usual one first. That goes along the entry's row, unless the row ends too soon.
  std::array<NodeId, 2> vias_to(NodeId node) const {
    if (grid_.linked(entry_, node)) return {node, node};
    const NodeId along_row = grid_.corner(entry_, node);
    const NodeId along_column = grid_.corner(node, entry_);
    if (along_row < ways_.size()) return {along_row, along_column};
    return {along_column, along_row};
  }

  Way& way_to(NodeId node) {
    FARLIST_CHECK(node < kMaxNodes);
    if (node >= ways_.size()) ways_.resize(node + 1);
    return ways_[node];
  }

  void post(const Label& label, std::span<const std::byte> contents) {
    parcel_.resize(sizeof label);
    std::memcpy(parcel_.data(), &label, sizeof label);
    parcel_.insert(parcel_.end(), contents.begin(), contents.end());
    inner_->send(kParcelLink, parcel_);
  }

  void send_relayed(NodeId node, std::span<const std::byte> message) {
    Way& way = ways_[node];
    if (way.trip == 0 && way.unanswered == 0) way.via = vias_to(node)[0];
    ++way.unanswered;
    post({.trip = way.trip,
          .fingerprint = way.fingerprint,
          .origin = entry_,
          .via = way.via,
          .target = node},
         message);
  }

  void probe(NodeId node) {
    Way& way = ways_[node];
    way.next_probe = now() + kProbePeriod;
    Label label{.trip = way.trip,
                .fingerprint = way.fingerprint,
                .origin = entry_,
                .target = node,
                .kind = Label::kProbe};
    for (const NodeId via : vias_to(node)) {
      label.via = via;
      post(label, {});
    }
  }

  // Returns whether anything was written off.
  bool go_direct(NodeId node) {
    Way& way = ways_[node];
    way.state = Way::kDirect;
    ++way.trip;
    return std::exchange(way.unanswered, 0) != 0;
  }

  bool try_return(NodeId node) {
    Way& way = ways_[node];
    if (way.state != Way::kReturning) return true;
    if (inner_->awaits_reply(direct_link(node))) return false;
    way.state = Way::kRelayed;
    for (; !way.held.empty(); way.held.pop()) send_relayed(node, *way.held.front());
    return true;
  }

  void on_reply(NodeId link, std::span<const uint64_t> reply) override {
    if (link != kParcelLink) return receiver_->on_reply(node_of(link), reply);
    const std::optional<Label> label = label_of(std::as_bytes(reply));
    if (!label || label->target >= ways_.size()) return;
    const NodeId node = label->target;
    Way& way = ways_[node];
    if (label->trip != way.trip) return;
    if (label->kind == Label::kEcho && way.state == Way::kDirect) {
      way.state = Way::kReturning;
      way.via = label->via;
      returning_.push_back(node);
    } else if (way.state != Way::kRelayed || label->via != way.via) {
      return;  // Of a probe that no longer matters.
    } else if (label->kind == Label::kReply) {
      --way.unanswered;
      receiver_->on_reply(node, reply.subspan(sizeof(Label) / sizeof(uint64_t)));
    } else if (label->kind == Label::kReturned && go_direct(node)) {
      lost_.push_back(node);
    }
  }

  void on_broken(NodeId link) override {
    if (link != kParcelLink) {
      ways_[node_of(link)].held = {};
      return receiver_->on_broken(node_of(link));
    }
    for (size_t node = 0; node < ways_.size(); ++node) {
      if (ways_[node].state == Way::kRelayed && go_direct(node)) lost_.push_back(node);
    }
  }

  const std::unique_ptr<tcp::DirectTransport> inner_;
  const ClusterId cluster_;
  const Grid grid_;
  const NodeId entry_;
  std::vector<Way> ways_;  // By node.
  std::vector<NodeId> returning_;
  std::vector<NodeId> lost_;
  std::vector<std::byte> parcel_;
  Receiver* receiver_ = nullptr;  // During `poll`.
};

}  // namespace
}  // namespace relay

Answer<std::unique_ptr<Transport>> make_relayed_transport(ClusterId cluster,
                                                          const std::string& secret, NodeId columns,
                                                          NodeId entry) {
  auto inner = tcp::make_direct_transport(cluster, secret);
  FARLIST_TRY(inner);
  return std::make_unique<relay::RelayedTransport>(std::move(*inner), cluster, relay::Grid{columns},
                                                   entry);
}

}  // namespace farlist::fabric
