// A client's side of TCP: a connection to each node that it has something for.
#include "fabric/tcp/transport.h"

#include <algorithm>
#include <chrono>
#include <vector>

#include "base/check.h"
#include "fabric/connect.h"
#include "fabric/pacer.h"
#include "fabric/relay/parcel.h"
#include "fabric/tcp/session.h"
#include "fabric/tcp/socket.h"

namespace farlist::fabric {
namespace tcp {
namespace {

// TCP retransmits ever more rarely during a partition, so a fresh connection recovers far sooner.
// Silence is counted in checks, so that a client does not take its own pause for the node's.
constexpr uint32_t kSilentChecksAllowed = 10;
constexpr Nanos kSilenceCheckPeriod = 100 * kMillisecond;
// After a failed attempt, so that clients do not hammer a dead node's machine.
constexpr Nanos kRedialDelay = 5 * kMillisecond;
constexpr Nanos kStalledCheckPeriod = kMillisecond;
constexpr size_t kReadBytes = 2 * kMaxReplyBytes;
constexpr uint32_t kEvents = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET;

// Reads and writes all that the socket allows, as an edge-triggered watch requires.
Answer<void> exchange(const Descriptor& socket, uint32_t events, ClientSession& session,
                      NodeId node, Receiver& receiver) {
  const bool closing = (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
  for (bool more = closing || (events & EPOLLIN) != 0; more;) {
    const Answer<size_t> count = receive(socket, session.pipes().in, kReadBytes);
    FARLIST_TRY(count);
    FARLIST_TRY(session.advance(node, receiver));
    more = closing ? *count > 0 : *count == kReadBytes;
  }
  return transmit(socket, session.pipes().out);
}

struct Link {
  explicit Link(const Secret& secret) : session(secret) {}

  Peer peer;
  std::future<Answer<Address>> address;  // Being looked up, for the next attempt.
  Descriptor socket;
  ClientSession session;
  uint32_t silent_checks = 0;  // While it was owed a reply.
  Nanos redial_at = 0;
  bool unflushed = false;
};

class TcpTransport final : public DirectTransport {
 public:
  TcpTransport(Secret secret, Poller poller) : secret_(secret), poller_(std::move(poller)) {}

  void set_endpoint(NodeId node, const Peer& peer) override {
    Link& link = link_to(node);
    if (link.peer == peer) return;
    if (link.socket) hang_up(node);
    link.peer = peer;
    link.address = {};
    link.redial_at = 0;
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

 private:
  Link& link_to(NodeId node) {
    FARLIST_CHECK(node <= kMaxNodes);
    while (links_.size() <= node) links_.emplace_back(secret_);
    return links_[node];
  }

  // False if the link has to wait before it can connect.
  bool try_flush(NodeId node) {
    Link& link = links_[node];
    if (!link.session.awaits_reply() || std::ranges::count(broken_, node) > 0) return true;
    if (link.socket) {
      if (!transmit(link.socket, link.session.pipes().out)) hang_up(node);
      return true;
    }
    if (now() < link.redial_at) return false;
    if (!link.address.valid()) link.address = Address::resolve_soon(link.peer.endpoint);
    if (link.address.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return false;
    const Answer<Address> address = link.address.get();
    beyond_loopback_ |= address && !address->is_loopback();
    Answer<Descriptor> socket = address.and_then(connect_to);
    if (socket && poller_.watch(*socket, kEvents, node)) {
      link.socket = std::move(*socket);
    } else {
      hang_up(node);
    }
    return true;
  }

  void attend(NodeId node, uint32_t events, Receiver& receiver) {
    Link& link = links_[node];
    if (!link.socket) return;
    const bool was_owed = link.session.awaits_reply();
    const Answer<void> exchanged = exchange(link.socket, events, link.session, node, receiver);
    if (was_owed && !link.session.awaits_reply()) --links_owed_;
    if ((events & EPOLLIN) != 0) link.silent_checks = 0;
    worked_ = true;
    if (!exchanged) hang_up(node);
  }

  void hang_up_silent() {
    next_silence_check_ = now() + kSilenceCheckPeriod;
    for (size_t node = 0; node < links_.size(); ++node) {
      Link& link = links_[node];
      if (link.session.awaits_reply() && ++link.silent_checks > kSilentChecksAllowed) hang_up(node);
    }
  }

  // What is sent from now until the receiver has been told is lost too, as `on_broken` promises.
  void hang_up(NodeId node) {
    Link& link = links_[node];
    if (!link.session.admitted()) link.redial_at = now() + kRedialDelay;
    link.socket = Descriptor();
    if (!link.session.awaits_reply()) {
      forget_messages(link);
    } else if (std::ranges::count(broken_, node) == 0) {
      broken_.push_back(node);
    }
  }

  void forget_messages(Link& link) {
    if (link.session.awaits_reply()) --links_owed_;
    link.session = ClientSession(secret_);
  }

  const Secret secret_;
  Poller poller_;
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

Answer<void> shake_hands(const Descriptor& socket, const Secret& secret, Nanos limit) {
  Answer<Poller> poller = Poller::create();
  FARLIST_TRY(poller);
  ClientSession session(secret);
  NoReceiver nobody;
  const Nanos deadline = monotonic_now() + limit;
  Answer<void> outcome = poller->watch(socket, EPOLLIN, 0);
  while (outcome && !session.admitted()) {
    const Nanos left = deadline - monotonic_now();
    if (left <= 0) return failure("it does not answer");
    poller->sleep(left);
    outcome = exchange(socket, EPOLLIN, session, 0, nobody);
  }
  return outcome;
}

}  // namespace

Answer<std::unique_ptr<DirectTransport>> make_direct_transport(const std::string& secret) {
  const Answer<Secret> key = Secret::from(secret);
  FARLIST_TRY(key);
  Answer<Poller> poller = Poller::create();
  FARLIST_TRY(poller);
  return std::make_unique<TcpTransport>(*key, std::move(*poller));
}

}  // namespace tcp

Answer<std::unique_ptr<Transport>> make_tcp_transport(const std::string& secret) {
  return tcp::make_direct_transport(secret);
}

bool is_on_this_machine(const std::string& endpoint) {
  return tcp::Address::resolve(endpoint).map(&tcp::Address::is_local) == true;
}

Answer<void> check_tcp_endpoint(const std::string& endpoint, const std::string& secret,
                                Nanos limit) {
  const Answer<tcp::Secret> key = tcp::Secret::from(secret);
  FARLIST_TRY(key);
  return tcp::Address::resolve(endpoint)
      .and_then(tcp::connect_to)
      .and_then([&](const Descriptor& socket) { return tcp::shake_hands(socket, *key, limit); })
      .map_error([&](const std::string& why) { return "the node at " + endpoint + ": " + why; });
}

}  // namespace farlist::fabric
