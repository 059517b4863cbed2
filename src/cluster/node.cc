#include "cluster/node.h"

#include <unistd.h>

#include <algorithm>

#include <absl/strings/ascii.h>

#include "base/host_port.h"
#include "cluster/folder.h"
#include "directory/location.h"
#include "fabric/tcp/address.h"
#include "mirror/roll_call.h"

namespace farlist {
namespace {

Answer<fabric::TcpServerSettings> tcp_settings(const NodeOptions& options,
                                               const Location& location) {
  const std::optional<HostPort> listen = HostPort::parse(options.listen);
  if (!listen) return failure("the address to listen on, {}, is not HOST:PORT", options.listen);
  const std::string& host = listen->host;
  if ((host == "0.0.0.0" || host == "::") && options.advertised_host.empty()) {
    return failure("nobody can connect to {}; say with --advertise how this machine is reached",
                   host);
  }
  return location.read_secret(options.secret_file).map([&](std::string secret) {
    return fabric::TcpServerSettings{host, listen->port, options.advertised_host,
                                     std::move(secret)};
  });
}

// Empty unless it is known before listening.
std::string fixed_endpoint(const fabric::TcpServerSettings& tcp) {
  if (tcp.port == 0) return "";
  const std::string& host = tcp.advertised_host.empty() ? tcp.host : tcp.advertised_host;
  return fabric::tcp::make_endpoint(host, tcp.port);
}

// A server needs its id before it starts, so a new one is reserved by a record without regions.
Answer<NodeId> choose_id(ClusterDirectory& directory, const Registration& reservation) {
  const Answer<std::vector<Registration>> known = directory.registrations();
  FARLIST_TRY(known);
  const NodeInfo& self = reservation.node;
  for (const auto& [node, process, listening] : *known) {
    if (!self.endpoint.empty() && node.endpoint == self.endpoint && node.machine == self.machine) {
      return node.id;
    }
  }
  return directory.add_node(reservation);
}

// Comes before serving. Else a client could give this process a copy while the directory still says
// that the node has ended, and another take that copy for gone.
Answer<void> take_over(ClusterDirectory& directory, const NodeInfo& node,
                       const ProcessIdentity& self) {
  const Answer<std::optional<Registration>> last = directory.registration(node.id);
  FARLIST_TRY(last);
  if (!*last || (*last)->process == self) return {};
  if (Process((*last)->process).alive()) {
    return failure("node {} is still running, as process {}", node.id, (*last)->process.pid);
  }
  NodeInfo unchanged = (*last)->node;
  unchanged.machine = node.machine;  // Which is refused if it differs.
  return directory.put_node({unchanged, self});
}

// Several threads may ask at once, so each call has a connection of its own.
fabric::RelaySettings::Locator make_locator(const Location& location) {
  return [location](NodeId id) -> Answer<std::string> {
    const auto directory = location.open_directory();
    FARLIST_TRY(directory);
    const Answer<std::optional<Registration>> found = (*directory)->registration(id);
    FARLIST_TRY(found);
    if (!*found) return failure("there is no node {}", id);
    return (*found)->node.endpoint;
  };
}

Answer<fabric::Memory> make_memory(uint32_t mib, size_t region_bytes) {
  const size_t regions = (size_t{mib} << 20) / region_bytes;
  if (regions == 0 || regions > fabric::kMaxRegions) {
    return failure(
        "a node of this cluster has from 1 to {} regions of {} KiB, which {} MiB are not",
        fabric::kMaxRegions, region_bytes >> 10, mib);
  }
  return fabric::Memory::create(regions, region_bytes);
}

}  // namespace

Answer<std::unique_ptr<Node>> Node::join(const NodeOptions& options) {
  if (options.machine.empty() || !std::ranges::all_of(options.machine, absl::ascii_isgraph)) {
    return failure("a machine's name is printable ASCII without spaces");
  }
  const Answer<Location> location = Location::resolve(options.cluster);
  FARLIST_TRY(location);
  Answer<fabric::TcpServerSettings> tcp = tcp_settings(options, *location);
  FARLIST_TRY(tcp);
  const auto directory = location->open_directory();
  FARLIST_TRY(directory);
  const Answer<ClusterSettings> settings = (*directory)->required_settings();
  FARLIST_TRY(settings);

  const bool in_folder = !location->folder().empty();
  Answer<fabric::Memory> memory = make_memory(options.memory_mib, settings->region_bytes);
  Answer<Panel> panel = in_folder ? Panel::open(settings->shm_name) : Panel::unshared();
  FARLIST_TRY(memory);
  FARLIST_TRY(panel);
  auto node = std::make_unique<Node>(std::move(*memory), std::move(*panel));

  const ProcessIdentity self = ProcessIdentity::of(getpid());
  NodeInfo& info = node->info_;
  info = {.machine = options.machine,
          .endpoint = fixed_endpoint(*tcp),
          .incarnation = fabric::draw_id()};
  const Answer<NodeId> id = options.id ? *options.id : choose_id(**directory, {info, self});
  FARLIST_TRY(id);
  info.id = *id;
  FARLIST_TRY(take_over(**directory, info, self));
  tcp->relay = {settings->relay_columns, *id, make_locator(*location)};

  FARLIST_TRY(node->serve(*settings, *tcp));
  FARLIST_TRY((*directory)->put_node({info, self, /*listening=*/true}));
  if (in_folder) {
    FARLIST_TRY(Folder::open(location->folder()).and_then([&](const Folder& folder) {
      return folder.enlist(Role::kNode, *id);
    }));
  }
  return node;
}

// An error of the directory is no reason to stop: clients go on without it too.
Answer<void> Node::run(ClusterDirectory& directory, const StopSignals& stop) {
  while (!stop.take_within(RollCall::kAnswerPeriod)) {
    if (panel_.of(info_.id).cut_off) continue;
    const Answer<NodeInfo> record = directory.node(info_.id);
    if (!record) continue;
    if (record->incarnation != info_.incarnation) {
      return failure("another process, at {}, has taken over as node {}", record->endpoint,
                     info_.id);
    }
    if (record->ended) return failure("node {} has been retired", info_.id);
    if (record->missed_calls != 0) std::ignore = directory.answer_roll_call(info_);
  }
  server_.reset();
  std::ignore = directory.declare_ended(info_);
  return {};
}

Answer<void> Node::serve(const ClusterSettings& settings, fabric::TcpServerSettings tcp) {
  Instruments& instruments = panel_.of(info_.id);
  tcp.cut_off = &instruments.cut_off;
  auto server = settings.transport == TransportKind::kTcp
                    ? fabric::start_tcp_server(tcp, memory_, instruments.counters)
                    : fabric::start_shm_server({settings.shm_name, info_.id, settings.latency},
                                               memory_, instruments.counters);
  FARLIST_TRY(server);
  server_ = std::move(*server);
  info_.endpoint = server_->endpoint();
  info_.regions = memory_.regions();
  return {};
}

}  // namespace farlist
