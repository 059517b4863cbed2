// A node's side of TCP: the desks that run its clients' messages (desk.h), and who goes to which.
// T3: It sees only callers that have proved themselves (acceptor.h). When those are too many, the
//     client that has been silent longest makes way.
#include "fabric/tcp/server.h"

#include <algorithm>
#include <vector>

#include "fabric/tcp/acceptor.h"
#include "fabric/tcp/bulk_meter.h"
#include "fabric/tcp/staff.h"

namespace farlist::fabric::tcp {
namespace {

constexpr size_t kMaxConnections = 8192;
constexpr size_t kSpareDescriptors = 32;  // For handshakes, and for the rest of the process.
constexpr Nanos kLongestIdleness = kSecond;

constexpr uint64_t kAcceptorTag = Desk::kLeastTagOfDuties;
static_assert(kAcceptorTag < Extension::kLeastTag);

class TcpServer final : public Server, private Desk::Duties {
 public:
  TcpServer(std::string endpoint, std::unique_ptr<Acceptor> acceptor)
      : endpoint_(std::move(endpoint)), acceptor_(std::move(acceptor)) {}

  ~TcpServer() override {
    if (!front_) return;
    front_->stop();
    run_errands(/*desk_polls=*/false);
  }

  std::string endpoint() const override { return endpoint_; }

  Answer<void> start(const TcpServerSettings& settings, bool on_loopback, NodeMemory& memory,
                     ServerCounters& counters, const TlsContext& context,
                     const ExtensionFactory& make_extension) {
    gate_ = settings.gate;
    counters_ = &counters;
    Desk::Settings desk{.service = Service(memory, counters, gate_, &turn_),
                        .on_loopback = on_loopback,
                        .cut_off = settings.cut_off};
    if (gate_ != nullptr) {
      FARLIST_TRY(open_vote_desk(desk));
      desk.gates_bell = &gate_->servers_bell().of_desk(0);
    }
    Answer<std::unique_ptr<Desk>> front = Desk::create(desk);
    FARLIST_TRY(front);
    front_ = std::move(*front);
    staff_.emplace(*front_, desk, gate_, desks_for_this_host());
    if (make_extension) extension_ = make_extension(context, front_->poller(), desk.service);
    FARLIST_TRY(front_->poller().watch(acceptor_->doorbell(), EPOLLIN, kAcceptorTag));
    return front_->start(this);
  }

 private:
  // Each node has one keeper, so any more connections than that are left over from earlier ones.
  Answer<void> open_vote_desk(Desk::Settings settings) {
    settings.gates_bell = &gate_->servers_bell().of_vote_desk();
    settings.most_callers = kMaxNodes;
    Answer<std::unique_ptr<Desk>> desk = Desk::create(settings);
    FARLIST_TRY(desk);
    vote_desk_ = std::move(*desk);
    return vote_desk_->start();
  }

  void handle_event(uint64_t tag) override {
    if (tag != kAcceptorTag) return extension_->handle_event(tag);
    std::vector<Admitted> admitted = acceptor_->take_admitted();
    for (size_t n = acceptor_->take_shortage(); n > 0; --n) close_most_silent();
    for (Admitted& caller : admitted) add_connection(std::move(caller));
  }

  Nanos tick(Nanos now) override {
    if (gate_ != nullptr) {
      const bool is_in_bulk = bulk_meter_.is_in_bulk(counters_->verbs, now);
      if (is_in_bulk != gate_->is_in_bulk()) gate_->set_in_bulk(is_in_bulk);
    }
    return std::min(staff_->tick(now), extension_ ? extension_->tick(now) : now + kLongestIdleness);
  }

  void run_errands(bool desk_polls) override {
    if (gate_ == nullptr) return;
    for (Errand* const errand : {&vote_desk_->errand(), &gate_->keepers_errand()}) {
      desk_polls && gate_->is_in_bulk() ? errand->help() : errand->stop_helping();
    }
  }

  void hand_on(Connection connection) override {
    if (extension_) extension_->adopt(std::move(connection), std::nullopt);
  }

  void add_connection(Admitted caller) {
    make_room();
    if (caller.neighbour) {
      if (extension_) extension_->adopt(std::move(caller.connection), caller.neighbour);
    } else if (caller.is_keeper && vote_desk_) {
      vote_desk_->adopt({std::move(caller.connection), Pass(gate_, Pass::Reach::kLedger)});  // F5
    } else {
      front_->callers().add({std::move(caller.connection), Pass(gate_, caller.reach)});
    }
  }

  // T3: closes the most silent connection if there is no room for another.
  void make_room() {
    const size_t held = front_->callers().size() + staff_->connections() +
                        (extension_ ? extension_->connections() : 0) +
                        (vote_desk_ ? vote_desk_->connections() : 0);
    if (held < kMaxConnections && held + kSpareDescriptors < descriptor_limit()) return;
    close_most_silent();
  }

  void close_most_silent() {
    const Nanos heard_at = front_->callers().longest_silent_since();
    if (extension_ && extension_->close_client_silent_since(heard_at)) return;
    front_->callers().close_longest_silent();
  }

  const std::string endpoint_;
  const std::unique_ptr<Acceptor> acceptor_;
  HostGate* gate_ = nullptr;  // May be null.
  const ServerCounters* counters_ = nullptr;
  BulkMeter bulk_meter_;
  std::mutex turn_;
  std::unique_ptr<Desk> vote_desk_;  // Null without a gate.
  std::unique_ptr<Desk> front_;
  std::optional<Staff> staff_;
  std::unique_ptr<Extension> extension_;  // May be null.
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
  auto acceptor = Acceptor::start(std::move(*listener), *context, settings);
  FARLIST_TRY(acceptor);

  const std::string& host =
      settings.advertised_host.empty() ? settings.host : settings.advertised_host;
  auto server =
      std::make_unique<TcpServer>(make_endpoint(host, bound->port()), std::move(*acceptor));
  FARLIST_TRY(
      server->start(settings, bound->is_loopback(), memory, counters, *context, make_extension));
  return server;
}

}  // namespace farlist::fabric::tcp
