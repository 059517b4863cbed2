// A node's side of TCP. No connection can exhaust it or hold it up:
// T1: Each turn of a connection reads about one message's worth.
// T2: Nothing is read from a connection while its replies are waiting to leave.
// T3: Strangers have a few seconds to prove themselves. When connections or descriptors run out,
//     the oldest stranger makes way, or failing that the client that has been silent longest.
#include "fabric/server.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <chrono>
#include <thread>
#include <tuple>
#include <unordered_map>

#include "fabric/pacer.h"
#include "fabric/relay/relay.h"
#include "fabric/tcp/session.h"
#include "fabric/tcp/socket.h"

namespace farlist::fabric {
namespace tcp {
namespace {

constexpr size_t kTurnBytes = FrameQueue::kHeaderBytes + kMaxMessageBytes;
constexpr size_t kMaxConnections = 8192;
constexpr size_t kAcceptsPerTurn = 16;
constexpr Nanos kHandshakeLimit = 3 * kSecond;
constexpr Nanos kSweepPeriod = kSecond;
constexpr std::chrono::milliseconds kCutOffNap{1};

constexpr uint64_t kListenerTag = 0;
constexpr uint64_t kStopTag = 1;
constexpr uint64_t kFirstConnectionTag = 2;

class TcpServer final : public Server {
 public:
  TcpServer(std::string endpoint, Descriptor listener, Poller poller, Secret secret,
            const TcpServerSettings& settings, Memory& memory, ServerCounters& counters)
      : endpoint_(std::move(endpoint)),
        listener_(std::move(listener)),
        poller_(std::move(poller)),
        secret_(secret),
        cut_off_(settings.cut_off),
        memory_(memory),
        counters_(counters) {
    if (settings.relay.columns != 0) {
      relay_.emplace(settings.relay, secret_, poller_, memory, counters);
    }
  }

  ~TcpServer() override {
    stopping_ = true;
    eventfd_write(stop_.get(), 1);
    if (thread_.joinable()) thread_.join();
  }

  std::string endpoint() const override { return endpoint_; }

  Answer<void> start() {
    return poller_.watch(listener_, EPOLLIN, kListenerTag)
        .and_then([&] { return poller_.watch(stop_, EPOLLIN, kStopTag); })
        .map([&] { thread_ = std::thread([this] { serve(); }); });
  }

 private:
  struct Connection {
    Descriptor socket;
    NodeSession session;
    Nanos heard;  // For a stranger, when it came.
    uint32_t watched = EPOLLIN;
  };

  bool is_cut_off() const { return cut_off_ != nullptr && cut_off_->load(); }

  void serve() {
    // Beyond loopback, polling would take cores from the network's own work.
    const bool on_loopback = Address::of_socket(listener_.get()).map(&Address::is_loopback) == true;
    Pacer pacer;
    while (!stopping_.load(std::memory_order_relaxed)) {
      if (is_cut_off()) {
        std::this_thread::sleep_for(kCutOffNap);
        continue;
      }
      const bool worked = serve_round();
      now_ = monotonic_now();
      if (now_ >= next_sweep_) sweep_strangers();
      const Nanos due = relay_ ? relay_->tick(now_) : next_sweep_;
      if (worked) {
        pacer.note_work(now_);
      } else if (!on_loopback || pacer.tired(now_)) {
        poller_.sleep(std::max<Nanos>(0, due - monotonic_now()));
      } else {
        pacer.relax(now_);
      }
    }
  }

  bool serve_round() {
    const std::span<const epoll_event> events = poller_.ready();
    for (const epoll_event& event : events) {
      if (is_cut_off()) break;
      const uint64_t tag = event.data.u64;
      if (tag == kListenerTag) accept_some();
      if (relay::Relay::owns(tag)) relay_->attend(tag);
      const auto found = connections_.find(tag);
      if (found != connections_.end() && !take_turn(tag, found->second)) connections_.erase(found);
    }
    return !events.empty();
  }

  // False means that the server is done with it.
  bool take_turn(uint64_t tag, Connection& connection) {
    auto& [in, out] = connection.session.pipes();
    bool sound = true;
    if (out.empty()) {  // T2.
      sound = receive(connection.socket, in, kTurnBytes) &&
              connection.session.advance(memory_, counters_);
      if (connection.session.admitted()) connection.heard = now_;
    }
    if (connection.session.met_parcel()) {
      if (relay_) {
        relay_->adopt({std::move(connection.socket), std::move(connection.session.pipes())});
      }
      return false;
    }
    // Even an unsound connection gets what it is owed, such as the refusal of its secret.
    if (!transmit(connection.socket, out) || !sound) return false;
    const uint32_t wanted = out.empty() ? EPOLLIN : EPOLLOUT;
    return std::exchange(connection.watched, wanted) == wanted ||
           poller_.rewatch(connection.socket, wanted, tag);
  }

  void accept_some() {
    now_ = monotonic_now();
    for (size_t i = 0; i < kAcceptsPerTurn; ++i) {
      Descriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!socket) {
        // Only the first try is known to have had a caller: the kernel looks for a descriptor
        // first.
        if (i == 0 && (errno == EMFILE || errno == ENFILE)) evict_one();
        return;
      }
      if (connections_.size() == kMaxConnections) evict_one();
      const uint64_t tag = next_tag_++;
      Connection connection{std::move(socket), NodeSession(secret_), now_};
      if (poller_.watch(connection.socket, EPOLLIN, tag) && take_turn(tag, connection)) {
        connections_.emplace(tag, std::move(connection));
      }
    }
  }

  void evict_one() {
    const auto victim = std::ranges::min_element(connections_, {}, [](const auto& entry) {
      return std::tuple(entry.second.session.admitted(), entry.second.heard);
    });
    if (victim != connections_.end()) connections_.erase(victim);
  }

  void sweep_strangers() {
    next_sweep_ = now_ + kSweepPeriod;
    std::erase_if(connections_, [&](const auto& entry) {
      return !entry.second.session.admitted() && now_ - entry.second.heard > kHandshakeLimit;
    });
  }

  const std::string endpoint_;
  const Descriptor listener_;
  const Descriptor stop_{eventfd(0, EFD_CLOEXEC)};
  Poller poller_;
  const Secret secret_;
  const std::atomic<bool>* const cut_off_;
  Memory& memory_;
  ServerCounters& counters_;
  std::optional<relay::Relay> relay_;

  // By tags that never repeat, so that a late event cannot be taken for a newer connection's.
  std::unordered_map<uint64_t, Connection> connections_;
  uint64_t next_tag_ = kFirstConnectionTag;
  Nanos now_ = 0;
  Nanos next_sweep_ = 0;

  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

Answer<Descriptor> listen_as_told(const TcpServerSettings& settings) {
  const Answer<Address> address = Address::resolve(make_endpoint(settings.host, settings.port));
  FARLIST_TRY(address);
  if (!address->is_loopback() && settings.secret.empty()) {
    return failure("a node that listens beyond loopback, on {}, needs the cluster's secret",
                   settings.host);
  }
  if (address->is_wildcard() && settings.advertised_host.empty()) {
    return failure("a node that listens on {} needs an address to advertise", settings.host);
  }
  return listen_at(*address);
}

}  // namespace
}  // namespace tcp

Answer<std::unique_ptr<Server>> start_tcp_server(const TcpServerSettings& settings, Memory& memory,
                                                 ServerCounters& counters) {
  const Answer<tcp::Secret> secret = tcp::Secret::from(settings.secret);
  FARLIST_TRY(secret);
  Answer<Descriptor> listener = tcp::listen_as_told(settings);
  FARLIST_TRY(listener);
  const Answer<tcp::Address> bound = tcp::Address::of_socket(listener->get());
  FARLIST_TRY(bound);
  Answer<tcp::Poller> poller = tcp::Poller::create();
  FARLIST_TRY(poller);

  const std::string& host =
      settings.advertised_host.empty() ? settings.host : settings.advertised_host;
  auto server = std::make_unique<tcp::TcpServer>(tcp::make_endpoint(host, bound->port()),
                                                 std::move(*listener), std::move(*poller), *secret,
                                                 settings, memory, counters);
  FARLIST_TRY(server->start());
  return server;
}

}  // namespace farlist::fabric
