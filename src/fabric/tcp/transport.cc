// A client's side of TCP: a connection to each node that it has something for.
#include "fabric/tcp/transport.h"

#include <algorithm>
#include <chrono>
#include <vector>

#include "base/check.h"
#include "fabric/connect.h"
#include "fabric/pacer.h"
#include "fabric/relay/parcel.h"
#include "fabric/tcp/handshake.h"
#include "fabric/tcp/session.h"
#include "fabric/tcp/socket.h"

namespace farlist::fabric {
namespace tcp {
namespace {

// TCP retransmits ever more rarely during a partition, so a fresh connection recovers far sooner.
// Silence is counted in checks, so that a client does not take its own pause for the node's.
constexpr uint32_t kSilentChecksAllowed = 10;
// A handshake may be queued behind those of many other clients, and to begin again would only lose
// its place.
constexpr uint32_t kSilentChecksInHandshake = 30;
constexpr Nanos kSilenceCheckPeriod = 100 * kMillisecond;
// After a failed attempt, so that clients do not hammer a dead node's machine.
constexpr Nanos kRedialDelay = 5 * kMillisecond;
// A refusal costs both ends far more than a closed port, and is as lasting. So for this long after
// one, messages fail at once without another attempt.
constexpr Nanos kRefusalStands = 100 * kMillisecond;
constexpr Nanos kStalledCheckPeriod = kMillisecond;
constexpr size_t kReadBytes = 2 * kMaxReplyBytes;
constexpr uint32_t kEvents = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET;

struct Link {
  std::string endpoint;
  Identity wanted;
  std::future<Answer<Address>> address;  // Being looked up, for the next attempt.
  Channel channel;
  ClientSession session;
  uint32_t silent_checks = 0;  // While it was owed a reply.
  Nanos redial_at = 0;
  Nanos shook_hands_at = 0;
  std::optional<Refusal> refusal;  // Of the latest attempt that has ended.
  bool connected = false;          // The channel's socket has had an event.
  bool unflushed = false;
};

class TcpTransport final : public DirectTransport {
 public:
  TcpTransport(ClusterId cluster, TlsContext context, Poller poller)
      : cluster_(cluster), context_(std::move(context)), poller_(std::move(poller)) {}

  void set_endpoint(NodeId node, const Peer& peer) override {
    aim(node, peer.endpoint, peer.identity(cluster_, node));
  }

  void aim(NodeId node, const std::string& endpoint, const Identity& wanted) override {
    Link& link = link_to(node);
    if (link.endpoint == endpoint && link.wanted == wanted) return;
    hang_up(node);
    link.endpoint = endpoint;
    link.wanted = wanted;
    link.address = {};
    link.redial_at = 0;
    link.refusal.reset();
  }

  void send(NodeId node, std::span<const std::byte> message) override {
    FARLIST_CHECK(message.size() <= relay::kMaxRequestBytes);
    Link& link = link_to(node);
    if (!link.session.awaits_reply()) {
      link.silent_checks = 0;
      ++links_owed_;
    }
    link.session.send(message);
    worked_ = true;
    if (!std::exchange(link.unflushed, true)) unflushed_.push_back(node);
  }

  void flush() override {
    std::erase_if(unflushed_, [&](NodeId node) {
      links_[node].unflushed = !try_flush(node);
      return !links_[node].unflushed;
    });
  }

  void poll(Receiver& receiver) override {
    for (const epoll_event& event : poller_.ready()) {
      attend(static_cast<NodeId>(event.data.u64), event.events, receiver);
    }
    if (now() >= next_silence_check_) hang_up_silent();
    flush();
    for (const NodeId node : std::exchange(broken_, {})) {
      forget_messages(links_[node]);
      receiver.on_broken(node);
    }
  }

  void wait(Nanos limit) override {
    if (limit <= 0 || !broken_.empty()) return;
    const Nanos began = now();
    if (std::exchange(worked_, false)) pacer_.note_work(began);
    if (links_owed_ > 0) {
      limit = std::min(limit, unflushed_.empty() ? kSilenceCheckPeriod : kStalledCheckPeriod);
    }
    const bool expects_reply = links_owed_ > 0 && !pacer_.tired(began);
    const Nanos safe = expects_reply ? 0 : pacer_.safe_sleep(began, limit);
    const Nanos nap = beyond_loopback_ ? limit : safe;
    if (nap > 0) {
      poller_.sleep(nap);
    } else {
      pacer_.relax(began);
    }
  }

  bool awaits_reply(NodeId node) const override {
    return node < links_.size() && links_[node].session.awaits_reply();
  }

  Nanos shook_hands_at(NodeId node) const override {
    return node < links_.size() ? links_[node].shook_hands_at : 0;
  }

  std::optional<Refusal> refusal(NodeId node) const override {
    return node < links_.size() ? links_[node].refusal : std::nullopt;
  }

 private:
  Link& link_to(NodeId node) {
    FARLIST_CHECK(node <= kMaxNodes);
    if (links_.size() <= node) links_.resize(node + 1);
    return links_[node];
  }

  // False if the link has to wait before it can connect.
  bool try_flush(NodeId node) {
    Link& link = links_[node];
    if (!link.session.awaits_reply() || std::ranges::count(broken_, node) > 0) return true;
    if (link.channel) {
      if (link.connected && !link.channel.transmit(link.session.pipes().out)) hang_up(node);
      return true;
    }
    if (now() < link.redial_at) {
      if (link.refusal) broken_.push_back(node);
      return link.refusal.has_value();
    }
    if (!link.address.valid()) link.address = Address::resolve_soon(link.endpoint);
    if (link.address.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return false;
    const Answer<Address> address = link.address.get();
    beyond_loopback_ |= address && !address->is_loopback();
    Answer<Descriptor> socket = address.and_then(connect_to);
    if (socket && poller_.watch(*socket, kEvents, node)) {
      link.channel = {std::move(*socket),
                      std::make_unique<CallerCipher>(context_, Claim::on(link.wanted, context_))};
    } else {
      hang_up(node);
    }
    return true;
  }

  void attend(NodeId node, uint32_t events, Receiver& receiver) {
    Link& link = links_[node];
    if (!link.channel) return;
    const bool was_owed = link.session.awaits_reply();
    const bool was_connected = std::exchange(link.connected, true);
    const bool was_established = link.channel.established();
    const bool sound = exchange(node, events, receiver);
    if (was_owed && !link.session.awaits_reply()) --links_owed_;
    if ((events & EPOLLIN) != 0 && link.channel.established()) link.silent_checks = 0;
    worked_ = true;
    if (!sound) return hang_up(node);
    if (link.channel.established() != was_established) link.refusal.reset();
    if (link.channel.established() != was_established || !was_connected)
      link.shook_hands_at = now();
  }

  // Reads and writes all that the socket allows, as an edge-triggered watch requires.
  bool exchange(NodeId node, uint32_t events, Receiver& receiver) {
    Link& link = links_[node];
    const bool closing = (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
    for (bool more = closing || (events & EPOLLIN) != 0; more;) {
      const Answer<size_t> count =
          link.channel.receive(link.session.pipes().in, {scratch_.get(), kReadBytes});
      if (!count || !link.session.deliver(node, receiver)) return false;
      more = closing ? *count > 0 : *count == kReadBytes;
    }
    return link.channel.transmit(link.session.pipes().out).has_value();
  }

  void hang_up_silent() {
    next_silence_check_ = now() + kSilenceCheckPeriod;
    for (size_t node = 0; node < links_.size(); ++node) {
      Link& link = links_[node];
      if (!link.session.awaits_reply()) continue;
      const bool in_handshake = link.connected && !link.channel.established();
      if (++link.silent_checks > (in_handshake ? kSilentChecksInHandshake : kSilentChecksAllowed))
        hang_up(node);
    }
  }

  // What is sent from now until the receiver has been told is lost too, as `on_broken` promises.
  void hang_up(NodeId node) {
    Link& link = links_[node];
    link.refusal = link.channel.refusal();
    if (!link.channel.established()) {
      link.redial_at = now() + (link.refusal ? kRefusalStands : kRedialDelay);
    }
    link.channel = {};
    link.connected = false;
    if (!link.session.awaits_reply()) {
      forget_messages(link);
    } else if (std::ranges::count(broken_, node) == 0) {
      broken_.push_back(node);
    }
  }

  void forget_messages(Link& link) {
    if (link.session.awaits_reply()) --links_owed_;
    link.session = {};
  }

  const ClusterId cluster_;
  const TlsContext context_;
  Poller poller_;
  const std::unique_ptr<std::byte[]> scratch_ =
      std::make_unique_for_overwrite<std::byte[]>(kReadBytes);
  std::vector<Link> links_;  // By node.
  std::vector<NodeId> unflushed_;
  std::vector<NodeId> broken_;  // Hung up with messages unanswered, and not reported yet.
  size_t links_owed_ = 0;
  Nanos next_silence_check_ = 0;
  Pacer pacer_;
  bool worked_ = false;  // Since the last `wait`.
  // Polling would then gain little of a round trip, and take cores from the network's own work.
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
  return tcp::Address::resolve(endpoint).map(&tcp::Address::is_local) == true;
}

}  // namespace farlist::fabric
