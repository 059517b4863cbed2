// A client's side of TCP: a connection to each node that it has something for.
#include "fabric/tcp/transport.h"

#include <algorithm>
#include <chrono>
#include <vector>

#include "base/check.h"
#include "fabric/connect.h"
#include "fabric/idle_strategy.h"
#include "fabric/tcp/handshake.h"
#include "fabric/tcp/session.h"
#include "fabric/tcp/socket.h"
#include "fabric/tcp/wave.h"

namespace farlist::fabric {
namespace tcp {
namespace {

// TCP retransmits ever more rarely during a partition, so a fresh connection recovers far sooner.
// Silence is counted in checks, so that a client does not take its own pause for the node's.
constexpr uint32_t kSilentChecksAllowed = 10;
// A handshake may be queued behind those of many other clients, and to begin again would only lose
// its place.
constexpr uint32_t kSilentChecksInHandshake = 30;
// While bytes arrive, but no record that could be decrypted.
constexpr uint32_t kFruitlessChecksAllowed = 30;
constexpr Nanos kSilenceCheckPeriod = 100 * kMillisecond;
// After a failed attempt, so that clients do not hammer a dead node's machine.
constexpr Nanos kReconnectDelay = 5 * kMillisecond;
// After a refusal, messages fail at once for this long, without another attempt. A refused
// handshake costs both ends far more than a closed port, and is as likely to happen again.
constexpr Nanos kRefusalBackoff = 100 * kMillisecond;
constexpr Nanos kStalledCheckPeriod = kMillisecond;
constexpr size_t kReadBytes = 2 * kMaxReplyBytes;
constexpr uint32_t kEvents = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET;
constexpr uint64_t kWakeTag = UINT64_MAX;  // Every other tag is a connection's number.

struct NodeConnection {
  // Whether the node has answered all that has been flushed.
  bool caught_up() const { return session.unanswered() <= unflushed; }

  std::string endpoint;
  Identity wanted;
  std::future<Answer<SocketAddress>> address;  // Being looked up, for the next attempt.
  Channel channel;
  ClientSession session;
  uint32_t silent_checks = 0;     // In a row, while a reply was awaited.
  uint32_t fruitless_checks = 0;  // Likewise, once established.
  Nanos reconnect_at = 0;
  Nanos held_back_until = 0;
  std::optional<Refusal> refusal;  // Of the latest attempt that has ended.
  bool connected = false;          // The channel's socket has had an event.
  bool has_been_reached = false;   // The process that is wanted, by any connection.
  size_t unflushed = 0;  // Messages since the last flush. If any, the node is in `unflushed_`.
};

class TcpTransport final : public DirectTransport {
 public:
  TcpTransport(ClusterId cluster, TlsContext context, Poller poller)
      : cluster_(cluster), context_(std::move(context)), poller_(std::move(poller)) {}

  void set_endpoint(NodeId node, const Peer& peer) override {
    set_target(node, peer.endpoint, peer.identity(cluster_, node));
  }

  void set_target(NodeId node, const std::string& endpoint, const Identity& wanted) override {
    NodeConnection& connection = connection_to(node);
    if (connection.endpoint == endpoint && connection.wanted == wanted) return;
    disconnect(node);
    connection.endpoint = endpoint;
    connection.wanted = wanted;
    connection.address = {};
    connection.reconnect_at = 0;
    connection.has_been_reached = false;
    connection.refusal.reset();
  }

  void keep_to_ledgers() override { caller_ = PskIdentity::kClientOfLedger; }
  void allow_silence(Nanos extra) override { extra_checks_ = extra / kSilenceCheckPeriod; }
  Answer<void> serve_keeper(const Descriptor& bell) override {
    caller_ = PskIdentity::kKeeper;
    return poller_.watch(bell, EPOLLIN, kWakeTag);
  }
  void doubt() override {
    for (NodeConnection& connection : connections_) connection.session.count_as_idle();
  }

  void send(NodeId node, std::span<const std::byte> message) override {
    FARLIST_CHECK(message.size() <= kMaxRequestFrameBytes);
    NodeConnection& connection = connection_to(node);
    if (!connection.session.awaits_reply()) {
      connection.silent_checks = connection.fruitless_checks = 0;
      ++awaiting_reply_;
    }
    if (!keeps_to_ledgers()) connection.session.challenge_if_idle(now());
    connection.session.send(message);
    worked_ = true;
    if (connection.unflushed++ == 0) unflushed_.push_back(node);
  }

  void flush() override {
    if (unflushed_.empty()) return;
    const Nanos began = now();
    if (!keeps_to_ledgers() && wave_.holds_back(began)) {
      held_back_ = true;
      return;
    }
    wave_.begin(began);
    std::erase_if(unflushed_, [&](NodeId node) {
      NodeConnection& connection = connections_[node];
      const bool was_established = connection.channel.established();
      const bool had_caught_up = connection.caught_up();
      const size_t bytes = connection.session.buffers().out.bytes().size();
      if (!try_flush(node)) return false;
      connection.unflushed = 0;
      if (!was_established || !connection.channel) return true;
      if (had_caught_up || Wave::awaits_debtor(began - connection.session.answered_at())) {
        wave_.add(node, bytes);
      }
      if (had_caught_up && held_back_) connection.held_back_until = now();
      return true;
    });
    held_back_ = false;
  }

  void poll(Receiver& receiver) override {
    // If these replies end the wave, the messages that they lead to should join the next one.
    const bool in_wave = held_back_ && wave_.holds_back(now());
    for (const epoll_event& event : poller_.ready()) {
      // That is kWakeTag, or a later connection's if the memory was put back but not the kernel.
      if (event.data.u64 >= connections_.size()) continue;
      handle_event(static_cast<NodeId>(event.data.u64), event.events, receiver);
    }
    if (now() >= next_silence_check_) disconnect_silent();
    if (!in_wave) flush();
    for (const NodeId node : std::exchange(broken_, {})) {
      forget_messages(connections_[node]);
      receiver.on_broken(node);
    }
  }

  void wait(Nanos limit) override {
    if (held_back_) flush();
    if (limit <= 0 || !broken_.empty()) return;
    const Nanos began = now();
    if (held_back_) limit = std::clamp<Nanos>(wave_.deadline() - began, 0, limit);
    if (std::exchange(worked_, false)) idle_strategy_.note_work(began);
    if (awaiting_reply_ > 0) {
      limit = std::min(limit, unflushed_.empty() ? kSilenceCheckPeriod : kStalledCheckPeriod);
    }
    const bool expects_reply = awaiting_reply_ > 0 && !idle_strategy_.should_sleep(began);
    const Nanos safe = expects_reply ? 0 : idle_strategy_.safe_sleep(began, limit);
    const Nanos nap = beyond_loopback_ || keeps_to_ledgers() ? limit : safe;
    if (nap > 0) {
      poller_.sleep(nap);
    } else {
      idle_strategy_.spin_or_yield(began);
    }
    cold_ = idle_strategy_.crowded();
  }
  bool take_cold() override { return std::exchange(cold_, false); }

  int descriptor() const override { return poller_.descriptor(); }
  Nanos idle_for() override {
    if (!broken_.empty()) return 0;
    if (held_back_) return wave_.holds_back(now()) ? wave_.deadline() - now() : 0;
    if (awaiting_reply_ == 0) return INT64_MAX;
    return unflushed_.empty() ? kSilenceCheckPeriod : kStalledCheckPeriod;
  }

  bool awaits_reply(NodeId node) const override {
    return node < connections_.size() && connections_[node].session.awaits_reply();
  }

  bool has_shut_down() const override { return !openssl_is_running(); }

  Nanos held_back_until(NodeId node) const override {
    return node < connections_.size() ? connections_[node].held_back_until : 0;
  }

  // A node that has just shaken hands is alive, and may be vetting the connection (G8).
  Sighting look_at(NodeId node) override {
    const NodeConnection& connection = connection_to(node);
    const bool is_new = connection.channel.established() && !connection.session.has_had_a_reply();
    return is_new ? Sighting::kAtWork : Sighting::kNone;
  }

  std::optional<Refusal> refusal(NodeId node) const override {
    return node < connections_.size() ? connections_[node].refusal : std::nullopt;
  }

 private:
  bool keeps_to_ledgers() const { return caller_ != PskIdentity::kClient; }

  NodeConnection& connection_to(NodeId node) {
    FARLIST_CHECK(node <= kMaxNodes);
    if (connections_.size() <= node) connections_.resize(node + 1);
    return connections_[node];
  }

  // False if the connection has to wait before it can connect.
  bool try_flush(NodeId node) {
    NodeConnection& connection = connections_[node];
    if (!connection.session.awaits_reply() || std::ranges::count(broken_, node) > 0) return true;
    if (connection.channel) {
      if (connection.connected && !connection.channel.transmit(connection.session.buffers().out))
        disconnect(node);
      return true;
    }
    if (now() < connection.reconnect_at) {
      if (connection.refusal) broken_.push_back(node);
      return connection.refusal.has_value();
    }
    if (!connection.address.valid())
      connection.address = SocketAddress::resolve_soon(connection.endpoint);
    if (connection.address.wait_for(std::chrono::seconds(0)) != std::future_status::ready)
      return false;
    const Answer<SocketAddress> address = connection.address.get();
    beyond_loopback_ |= address && !address->is_loopback();
    Answer<Descriptor> socket = address.and_then(connect_to);
    if (socket && poller_.watch(*socket, kEvents, node)) {
      PskIdentity identity = PskIdentity::of_client(connection.wanted, context_);
      identity.caller = caller_;
      identity.packs = address->is_loopback() || address->is_local() || keeps_to_ledgers() ? 0 : 1;
      connection.channel = {std::move(*socket), std::make_unique<CallerCipher>(context_, identity)};
    } else {
      disconnect(node);
    }
    return true;
  }

  void handle_event(NodeId node, uint32_t events, Receiver& receiver) {
    NodeConnection& connection = connections_[node];
    if (!connection.channel) return;
    const bool was_owed = connection.session.awaits_reply();
    const bool was_connected = std::exchange(connection.connected, true);
    const bool was_established = connection.channel.established();
    const bool sound = exchange(node, events, receiver);
    if (was_owed && !connection.session.awaits_reply()) --awaiting_reply_;
    if ((events & EPOLLIN) != 0 && connection.channel.established()) connection.silent_checks = 0;
    worked_ = true;
    if (!sound) return disconnect(node);
    if (connection.caught_up()) wave_.finish(node);
    if (connection.channel.established() != was_established) {
      connection.refusal.reset();
      // The last connection to this very process broke. It may be this end that was put back.
      if (std::exchange(connection.has_been_reached, true)) doubt();
    }
    if (connection.channel.established() != was_established || !was_connected)
      connection.held_back_until = now();
  }

  // Reads and writes all that the socket allows, as an edge-triggered watch requires.
  bool exchange(NodeId node, uint32_t events, Receiver& receiver) {
    NodeConnection& connection = connections_[node];
    const bool closing = (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
    for (bool more = closing || (events & EPOLLIN) != 0; more;) {
      const Answer<size_t> count =
          connection.channel.receive(connection.session.buffers().in, {scratch_.get(), kReadBytes});
      if (!count || !connection.session.deliver(node, receiver, now())) return false;
      more = closing ? *count > 0 : *count == kReadBytes;
    }
    if (held_back_ && connection.unflushed != 0 && connection.channel.established()) {
      return true;  // The next wave sends it all.
    }
    return connection.channel.transmit(connection.session.buffers().out).has_value();
  }

  void disconnect_silent() {
    next_silence_check_ = now() + kSilenceCheckPeriod;
    for (size_t node = 0; node < connections_.size(); ++node) {
      NodeConnection& connection = connections_[node];
      if (!connection.session.awaits_reply()) continue;
      const bool in_handshake = connection.connected && !connection.channel.established();
      if (in_handshake || connection.channel.take_progress()) connection.fruitless_checks = 0;
      if (++connection.silent_checks >
              (in_handshake ? kSilentChecksInHandshake : kSilentChecksAllowed) + extra_checks_ ||
          ++connection.fruitless_checks > kFruitlessChecksAllowed + extra_checks_) {
        disconnect(node);
      }
    }
  }

  // What is sent from now until the receiver has been told is lost too, as `on_broken` promises.
  void disconnect(NodeId node) {
    NodeConnection& connection = connections_[node];
    connection.refusal = connection.channel.refusal();
    if (!connection.channel.established()) {
      connection.reconnect_at = now() + (connection.refusal ? kRefusalBackoff : kReconnectDelay);
    }
    connection.channel = {};
    connection.connected = false;
    wave_.finish(node);
    if (!connection.session.awaits_reply()) {
      forget_messages(connection);
    } else if (std::ranges::count(broken_, node) == 0) {
      broken_.push_back(node);
    }
  }

  void forget_messages(NodeConnection& connection) {
    if (connection.session.awaits_reply()) --awaiting_reply_;
    connection.session = {};
  }

  const ClusterId cluster_;
  const TlsContext context_;
  Poller poller_;
  const std::unique_ptr<std::byte[]> scratch_ =
      std::make_unique_for_overwrite<std::byte[]>(kReadBytes);
  std::vector<NodeConnection> connections_;  // By node.
  std::vector<NodeId> unflushed_;
  std::vector<NodeId> broken_;  // Disconnected with messages unanswered, and not reported yet.
  size_t awaiting_reply_ = 0;   // How many connections await a reply.
  Wave wave_;
  bool held_back_ = false;  // A flush has been put off until the wave ends.
  Nanos next_silence_check_ = 0;
  int64_t extra_checks_ = 0;
  IdleStrategy idle_strategy_;
  NodeId caller_ = PskIdentity::kClient;
  bool cold_ = false;
  bool worked_ = false;  // Since the last `wait`.
  // Whether any node is on another machine. The client then sleeps instead of spinning, which would
  // save little of a round trip and take cores from the network stack.
  bool beyond_loopback_ = false;
};

}  // namespace

Answer<std::unique_ptr<DirectTransport>> make_direct_transport(ClusterId cluster,
                                                               const std::string& secret) {
  Answer<TlsContext> context = TlsContext::create(secret);
  FARLIST_TRY(context);
  Answer<Poller> poller = Poller::create();
  FARLIST_TRY(poller);
  return std::make_unique<TcpTransport>(cluster, std::move(*context), std::move(*poller));
}

}  // namespace tcp

Answer<std::unique_ptr<Transport>> make_tcp_transport(ClusterId cluster,
                                                      const std::string& secret) {
  return tcp::make_direct_transport(cluster, secret);
}

bool is_on_this_machine(const std::string& endpoint) {
  return tcp::SocketAddress::resolve(endpoint).map(&tcp::SocketAddress::is_local) == true;
}

}  // namespace farlist::fabric
