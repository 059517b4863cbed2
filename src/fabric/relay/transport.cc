// A client's side of relaying (envelope.h). Messages go through the node on its own machine, the
// *entry*, for as long as that works, and otherwise directly.
//
// Z1: Only a direct connection can show a node to be silent or broken. After any failure on the
//     path through relays the client uses that connection, so a faulty relay can neither block a
//     node nor make it suspected.
// Z2: A node's answered messages ran in the order sent. So the path to it changes only once every
//     message on the old path has been answered or given up. Giving up raises the path's
//     generation, and replies of an earlier generation are ignored.
#include <array>
#include <vector>

#include "base/check.h"
#include "fabric/connect.h"
#include "fabric/frames.h"
#include "fabric/relay/envelope.h"
#include "fabric/tcp/transport.h"

namespace farlist::fabric {
namespace relay {
namespace {

constexpr Nanos kProbePeriod = 100 * kMillisecond;

// The inner transport knows the entry twice: as a node, and under this number for envelopes.
constexpr NodeId kEnvelopeLink = 0;
constexpr NodeId direct_link(NodeId node) { return node + 1; }
constexpr NodeId node_of(NodeId link) { return link - 1; }

class RelayedTransport final : public Transport, private Receiver {
 public:
  RelayedTransport(std::unique_ptr<tcp::DirectTransport> inner, ClusterId cluster, Grid grid,
                   NodeId entry)
      : inner_(std::move(inner)), cluster_(cluster), grid_(grid), entry_(entry) {}

  void set_endpoint(NodeId node, const Peer& peer) override {
    const Identity wanted = peer.identity(cluster_, node);
    inner_->set_target(direct_link(node), peer.endpoint, wanted);
    if (node == entry_) inner_->set_target(kEnvelopeLink, peer.endpoint, wanted);
    Path& path = path_to(node);
    const uint64_t before = std::exchange(path.fingerprint, wanted.fingerprint());
    if (before == 0 || before == path.fingerprint) return;
    const bool held_any = !std::exchange(path.held, {}).empty();  // For the earlier process.
    if (go_direct(node) || held_any) lost_.push_back(node);
  }

  void send(NodeId node, std::span<const std::byte> message) override {
    Path& path = path_to(node);
    if (path.state == Path::kRelayed) return send_relayed(node, message);
    if (path.state == Path::kReturning) {
      if (path.held.bytes().size() < kMaxBacklogBytes) path.held.push(message);
      return;
    }
    inner_->send(direct_link(node), message);
    if (now() >= path.next_probe) probe(node);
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

  bool try_another_path(NodeId node) override {
    if (path_to(node).state != Path::kRelayed) return false;
    go_direct(node);
    return true;
  }

  Nanos held_back_until(NodeId node) const override {
    const bool relayed = node < paths_.size() && paths_[node].state == Path::kRelayed;
    return inner_->held_back_until(relayed ? kEnvelopeLink : direct_link(node));
  }

  std::optional<Refusal> refusal(NodeId node) const override {
    return inner_->refusal(direct_link(node));  // Z1
  }

 private:
  struct Path {
    enum State : uint8_t {
      kRelayed,
      kDirect,
      kReturning,  // Relays work again. New messages are held until the direct ones are answered.
    };

    State state = kRelayed;
    NodeId via = 0;
    uint32_t generation = 0;
    uint32_t unanswered = 0;  // Of this generation.
    uint64_t fingerprint = 0;
    Nanos next_probe = 0;
    FrameQueue held;
  };

  // The two relays that lead to `node`, the usual one first. That one is along the entry's row,
  // unless the row ends too soon.
  std::array<NodeId, 2> vias_to(NodeId node) const {
    if (grid_.linked(entry_, node)) return {node, node};
    const NodeId along_row = grid_.corner(entry_, node);
    const NodeId along_column = grid_.corner(node, entry_);
    if (along_row < paths_.size()) return {along_row, along_column};
    return {along_column, along_row};
  }

  Path& path_to(NodeId node) {
    FARLIST_CHECK(node < kMaxNodes);
    if (node >= paths_.size()) paths_.resize(node + 1);
    return paths_[node];
  }

  void post(const RouteHeader& route, std::span<const std::byte> contents) {
    envelope_.resize(sizeof route);
    std::memcpy(envelope_.data(), &route, sizeof route);
    envelope_.insert(envelope_.end(), contents.begin(), contents.end());
    inner_->send(kEnvelopeLink, envelope_);
  }

  void send_relayed(NodeId node, std::span<const std::byte> message) {
    Path& path = paths_[node];
    if (path.generation == 0 && path.unanswered == 0) path.via = vias_to(node)[0];
    ++path.unanswered;
    post({.generation = path.generation,
          .fingerprint = path.fingerprint,
          .origin = entry_,
          .via = path.via,
          .target = node},
         message);
  }

  void probe(NodeId node) {
    Path& path = paths_[node];
    path.next_probe = now() + kProbePeriod;
    RouteHeader route{.generation = path.generation,
                      .fingerprint = path.fingerprint,
                      .origin = entry_,
                      .target = node,
                      .kind = RouteHeader::kProbe};
    for (const NodeId via : vias_to(node)) {
      route.via = via;
      post(route, {});
    }
  }

  // Returns whether any message was given up.
  bool go_direct(NodeId node) {
    Path& path = paths_[node];
    path.state = Path::kDirect;
    ++path.generation;
    return std::exchange(path.unanswered, 0) != 0;
  }

  bool try_return(NodeId node) {
    Path& path = paths_[node];
    if (path.state != Path::kReturning) return true;
    if (inner_->awaits_reply(direct_link(node))) return false;
    path.state = Path::kRelayed;
    for (; !path.held.empty(); path.held.pop()) send_relayed(node, *path.held.front());
    return true;
  }

  void on_reply(NodeId link, std::span<const uint64_t> reply) override {
    if (link != kEnvelopeLink) return receiver_->on_reply(node_of(link), reply);
    const std::optional<RouteHeader> route = route_header_of(std::as_bytes(reply));
    if (!route || route->target >= paths_.size()) return;
    const NodeId node = route->target;
    Path& path = paths_[node];
    if (route->generation != path.generation) return;
    if (route->kind == RouteHeader::kEcho && path.state == Path::kDirect) {
      path.state = Path::kReturning;
      path.via = route->via;
      returning_.push_back(node);
    } else if (path.state != Path::kRelayed || route->via != path.via) {
      return;  // Of a probe that no longer matters.
    } else if (route->kind == RouteHeader::kReply) {
      --path.unanswered;
      receiver_->on_reply(node, reply.subspan(sizeof(RouteHeader) / sizeof(uint64_t)));
    } else if (route->kind == RouteHeader::kReturned && go_direct(node)) {
      lost_.push_back(node);
    }
  }

  void on_broken(NodeId link) override {
    if (link != kEnvelopeLink) {
      paths_[node_of(link)].held = {};
      return receiver_->on_broken(node_of(link));
    }
    for (size_t node = 0; node < paths_.size(); ++node) {
      if (paths_[node].state == Path::kRelayed && go_direct(node)) lost_.push_back(node);
    }
  }

  const std::unique_ptr<tcp::DirectTransport> inner_;
  const ClusterId cluster_;
  const Grid grid_;
  const NodeId entry_;
  std::vector<Path> paths_;  // By node.
  std::vector<NodeId> returning_;
  std::vector<NodeId> lost_;
  std::vector<std::byte> envelope_;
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
