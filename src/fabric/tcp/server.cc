// A node's side of TCP. No connection can exhaust it or hold it up:
// T1: Each turn of a connection reads about one message's worth.
// T2: Nothing is read from a connection while its replies are waiting to leave.
// T3: It sees only callers that have proved themselves (acceptor.h). When those are too many, the
//     client that has been silent longest makes way.
#include "fabric/tcp/server.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <chrono>
#include <set>
#include <thread>
#include <unordered_map>
#include <vector>

#include "base/thread.h"
#include "fabric/idle_strategy.h"
#include "fabric/tcp/acceptor.h"
#include "fabric/tcp/session.h"
#include "fabric/tcp/socket.h"

namespace farlist::fabric::tcp {
namespace {

constexpr size_t kMostBytesInATurn =
    kMaxMessageBytes + 256;  // With the frame's and the records' headers.
constexpr size_t kMaxConnections = 8192;
constexpr size_t kSpareDescriptors = 32;  // For handshakes, and for the rest of the process.
constexpr Nanos kLongestSleep = kSecond;
constexpr std::chrono::milliseconds kCutOffNap{1};

constexpr uint64_t kAcceptorTag = 0;
constexpr uint64_t kStopTag = 1;
constexpr uint64_t kGateTag = 2;
constexpr uint64_t kFirstConnectionTag = 3;

class TcpServer final : public Server {
 public:
  TcpServer(std::string endpoint, bool on_loopback, std::unique_ptr<Acceptor> acceptor,
            Poller poller, const TlsContext& context, const TcpServerSettings& settings,
            NodeMemory& memory, ServerCounters& counters, const ExtensionFactory& make_extension)
      : endpoint_(std::move(endpoint)),
        on_loopback_(on_loopback),
        acceptor_(std::move(acceptor)),
        poller_(std::move(poller)),
        cut_off_(settings.cut_off),
        gate_(settings.gate),
        memory_(memory),
        counters_(counters),
        extension_(make_extension ? make_extension(context, poller_) : nullptr) {}

  ~TcpServer() override {
    stopping_ = true;
    eventfd_write(stop_.get(), 1);
    if (thread_.joinable()) thread_.join();
  }

  std::string endpoint() const override { return endpoint_; }

  Answer<void> start() {
    if (gate_ != nullptr)
      FARLIST_TRY(poller_.watch(gate_->servers_bell().descriptor(), EPOLLIN, kGateTag));
    return poller_.watch(acceptor_->doorbell(), EPOLLIN, kAcceptorTag)
        .and_then([&] { return poller_.watch(stop_, EPOLLIN, kStopTag); })
        .and_then([&] { return start_thread([this] { serve(); }); })
        .map([&](std::thread&& thread) { thread_ = std::move(thread); });
  }

 private:
  struct ClientConnection {
    Connection connection;
    Nanos heard_at;
    Pass pass;
    uint32_t watched = EPOLLIN;  // EPOLLRDHUP while it waits at the gate.
  };

  bool is_cut_off() const { return cut_off_ != nullptr && cut_off_->load(); }

  void serve() {
    IdleStrategy idle_strategy;
    while (!stopping_.load(std::memory_order_relaxed)) {
      if (is_cut_off()) {
        std::this_thread::sleep_for(kCutOffNap);
        continue;
      }
      const bool worked = serve_round();
      now_ = monotonic_now();
      const Nanos due = extension_ ? extension_->tick(now_) : now_ + kLongestSleep;
      if (worked) {
        idle_strategy.note_work(now_);
      } else if (!on_loopback_ || idle_strategy.should_sleep(now_)) {
        poller_.sleep(std::max<Nanos>(0, due - monotonic_now()));
      } else {
        idle_strategy.spin_or_yield(now_);
      }
    }
  }

  bool serve_round() {
    const std::span<const epoll_event> events = poller_.ready();
    for (const epoll_event& event : events) {
      if (is_cut_off()) break;
      const uint64_t tag = event.data.u64;
      if (tag == kAcceptorTag) {
        std::vector<Admitted> admitted = acceptor_->take_admitted();
        for (size_t n = acceptor_->take_shortage(); n > 0; --n) close_most_silent();
        for (Admitted& caller : admitted) add_connection(std::move(caller));
      }
      if (tag == kGateTag) let_through();
      if (tag >= Extension::kLeastTag) extension_->handle_event(tag);
      const auto found = connections_.find(tag);
      if (found != connections_.end() && !take_turn(tag, found->second)) connections_.erase(found);
    }
    return !events.empty();
  }

  void let_through() {
    gate_->servers_bell().silence();
    for (const uint64_t tag : std::exchange(at_the_gate_, {})) {
      const auto found = connections_.find(tag);
      if (found != connections_.end() && !answer(tag, found->second)) connections_.erase(found);
    }
  }

  // This and `answer` return false if the server is done with the connection.
  bool take_turn(uint64_t tag, ClientConnection& client) {
    if (client.watched == EPOLLRDHUP) {  // It has hung up.
      at_the_gate_.erase(tag);
      return false;
    }
    if (client.connection.all_sent()) {  // T2.
      if (!client.connection.receive(scratch_)) return false;
      client.heard_at = now_;
    }
    return answer(tag, client);
  }

  bool answer(uint64_t tag, ClientConnection& client) {
    Connection& connection = client.connection;
    const Served served = serve_frames(connection.buffers, memory_, counters_, client.pass);
    if (served == Served::kUpToExtensionFrame) {
      poller_.forget(connection.channel.socket());
      if (extension_) extension_->adopt(std::move(connection), std::nullopt);
      return false;
    }
    // The messages before a malformed one have run, and get their replies.
    if (!connection.transmit() || served == Served::kUpToMalformed) return false;
    const bool waits = served == Served::kUpToTheGate;
    if (waits || client.pass.held_bytes() != 0) at_the_gate_.insert(tag);
    const uint32_t wanted = !connection.all_sent() ? EPOLLOUT : waits ? EPOLLRDHUP : EPOLLIN;
    return std::exchange(client.watched, wanted) == wanted ||
           poller_.rewatch(connection.channel.socket(), wanted, tag);
  }

  void add_connection(Admitted caller) {
    make_room();
    if (caller.neighbour) {
      if (extension_) extension_->adopt(std::move(caller.connection), caller.neighbour);
      return;
    }
    const uint64_t tag = next_tag_++;
    ClientConnection client{std::move(caller.connection), monotonic_now(),
                            Pass(gate_, caller.reach)};
    if (poller_.watch(client.connection.channel.socket(), EPOLLIN, tag) && answer(tag, client)) {
      connections_.emplace(tag, std::move(client));
    }
  }

  // T3: closes the most silent connection if there is no room for another.
  void make_room() {
    const size_t held = connections_.size() + (extension_ ? extension_->connections() : 0);
    if (held < kMaxConnections && held + kSpareDescriptors < descriptor_limit()) return;
    close_most_silent();
  }

  void close_most_silent() {
    const auto victim = std::ranges::min_element(
        connections_, {}, [](const auto& entry) { return entry.second.heard_at; });
    const bool has_victim = victim != connections_.end();
    const Nanos heard_at = has_victim ? victim->second.heard_at : INT64_MAX;
    if (extension_ && extension_->close_client_silent_since(heard_at)) return;
    if (has_victim) connections_.erase(victim);
  }

  const std::string endpoint_;
  const bool on_loopback_;  // Otherwise it never spins: the network stack needs the cores.
  const std::unique_ptr<Acceptor> acceptor_;
  const Descriptor stop_{eventfd(0, EFD_CLOEXEC)};
  Poller poller_;
  const std::atomic<bool>* const cut_off_;
  HostGate* const gate_;  // May be null.
  NodeMemory& memory_;
  ServerCounters& counters_;
  const std::unique_ptr<Extension> extension_;  // May be null.

  // By tags that never repeat, so that a late event cannot be taken for a newer connection's.
  std::unordered_map<uint64_t, ClientConnection> connections_;
  std::set<uint64_t> at_the_gate_;
  uint64_t next_tag_ = kFirstConnectionTag;
  Nanos now_ = 0;
  std::vector<std::byte> scratch_ = std::vector<std::byte>(kMostBytesInATurn);

  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

Answer<Descriptor> listen_as_told(const TcpServerSettings& settings) {
  const Answer<SocketAddress> address =
      SocketAddress::resolve(make_endpoint(settings.host, settings.port));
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

Answer<std::unique_ptr<Server>> start_server(const TcpServerSettings& settings, NodeMemory& memory,
                                             ServerCounters& counters,
                                             const ExtensionFactory& make_extension) {
  const Answer<TlsContext> context = TlsContext::create(settings.secret);
  FARLIST_TRY(context);
  Answer<Descriptor> listener = listen_as_told(settings);
  FARLIST_TRY(listener);
  const Answer<SocketAddress> bound = SocketAddress::of_socket(listener->get());
  FARLIST_TRY(bound);
  Answer<Poller> poller = Poller::create();
  FARLIST_TRY(poller);
  auto acceptor = Acceptor::start(std::move(*listener), *context, settings);
  FARLIST_TRY(acceptor);

  const std::string& host =
      settings.advertised_host.empty() ? settings.host : settings.advertised_host;
  auto server = std::make_unique<TcpServer>(
      make_endpoint(host, bound->port()), bound->is_loopback(), std::move(*acceptor),
      std::move(*poller), *context, settings, memory, counters, make_extension);
  FARLIST_TRY(server->start());
  return server;
}

}  // namespace farlist::fabric::tcp
