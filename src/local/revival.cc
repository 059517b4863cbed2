#include "local/revival.h"

#include <unistd.h>

#include <algorithm>

#include "base/socket_owner.h"
#include "base/wait_until.h"
#include "client/connect.h"
#include "directory/location.h"
#include "disk/data_folder.h"
#include "disk/reader.h"
#include "inspect/observer.h"
#include "local/ports.h"
#include "local/shared_files.h"

namespace farlist {
namespace {

constexpr uint64_t kMib = 1 << 20;
// A gate ends just after its member, and a killed process closes its sockets last.
constexpr Nanos kTimeToLetGo = 5 * kSecond;

uint32_t mib_of(uint64_t regions, uint64_t region_bytes) {
  return std::max<uint32_t>((regions * region_bytes + kMib - 1) / kMib, kMinMemoryMib);
}

// What the nodes' logs say of them, for which it takes no etcd.
Answer<std::vector<NodeOptions>> nodes_on_disk(const Folder& folder) {
  const Answer<std::map<size_t, Member>> members = folder.members(Role::kNode);
  FARLIST_TRY(members);
  std::vector<NodeOptions> nodes;
  for (const auto& [id, member] : *members) {
    const Answer<std::filesystem::path> data = folder.data_of_node(id);
    FARLIST_TRY(data);
    const auto anchor = disk::open_to_read(*data / disk::kLogName)
                            .and_then([](const auto& log) { return disk::read_anchor(*log); })
                            .value_or(std::nullopt);
    if (!anchor) continue;
    nodes.push_back(
        {.machine = anchor->label.machine.string(),
         .id = id,
         .memory_mib = mib_of(anchor->shape.regions, anchor->shape.region_bytes),
         .listen = anchor->label.endpoint.string(),
         .is_witness = anchor->shape.regions * anchor->shape.region_bytes == kMinRegionBytes,
         .data_dir = *data});
  }
  return nodes;
}

Answer<std::vector<NodeOptions>> those_that_have_ended(const Folder& folder,
                                                       const std::vector<NodeOptions>& nodes) {
  std::vector<NodeOptions> ended;
  for (const NodeOptions& node : nodes) {
    const Answer<Member> member = folder.member(Role::kNode, *node.id);
    FARLIST_TRY(member);
    if (member->ended()) ended.push_back(node);
  }
  return ended;
}

bool is_ours(const std::string& address) { return listener_at(address) == geteuid(); }

Answer<std::optional<ClusterSettings>> settings_in_etcd(const Folder& folder) {
  return open_directory(folder.path()).and_then([](const auto& directory) {
    return directory->settings();
  });
}

// A copy has the original's secret, so its processes would be let in there.
Answer<void> check_no_original_runs(const Folder& folder, const std::vector<std::string>& etcd) {
  const auto nodes = nodes_on_disk(folder).and_then(
      [&](const auto& all) { return those_that_have_ended(folder, all); });
  FARLIST_TRY(nodes);
  const auto a_node_runs = [&] {
    return std::ranges::any_of(*nodes, is_ours, &NodeOptions::listen);
  };
  const auto an_etcd_runs = [&] { return std::ranges::any_of(etcd, is_ours); };
  if (wait_until(kTimeToLetGo, [&] { return !a_node_runs() && !an_etcd_runs(); })) return {};
  if (!a_node_runs()) {  // Another cluster may have drawn the same port for its etcd.
    const auto theirs = settings_in_etcd(folder).value_or(std::nullopt);
    if (!theirs || theirs->shm_name != folder.shm_name()) return {};
  }
  return failure(
      "other processes answer at the ports of {}. Is that a copy of a running cluster's folder?",
      folder.path().string());
}

// The members share a network, which goes with the last of them. So they start only together.
Answer<void> restart_etcd(const Folder& folder) {
  FARLIST_TRY(folder.members(Role::kEtcd).and_then([](const auto& members) {
    std::vector<Process> processes;
    processes.reserve(members.size());
    for (const auto& [index, member] : members) processes.push_back(member.process);
    return kill_all(processes);
  }));
  const Answer<Location> location = Location::resolve(folder.path());
  FARLIST_TRY(location);
  const std::vector<std::string> addresses = location->etcd_members();
  FARLIST_TRY(check_no_original_runs(folder, addresses));
  const Answer<std::vector<Member>> members = folder.all_members();
  FARLIST_TRY(members);
  if (std::ranges::all_of(*members, &Member::ended)) FARLIST_TRY(renew_shared_files(folder));
  return Launcher(folder, ChildLifetime::kDetached).start_etcd(addresses);
}

// One that this process cannot see, it cannot restart either. So then all count as running.
Answer<size_t> count_etcd_members(const Folder& folder) {
  return folder.members(Role::kEtcd).map([](const std::map<size_t, Member>& members) {
    size_t running = 0;
    for (const auto& [index, member] : members) {
      if (member.state == Member::State::kHidden) return kEtcdMembers;
      running += static_cast<size_t>(!member.ended());
    }
    return running;
  });
}

Answer<void> revive_janitors(const Folder& folder) {
  const Answer<std::map<size_t, Member>> janitors = folder.members(Role::kJanitor);
  FARLIST_TRY(janitors);
  const Launcher launcher(folder, ChildLifetime::kDetached);
  for (const auto& [index, janitor] : *janitors) {
    if (janitor.ended()) FARLIST_TRY(launcher.start_janitor(index));
  }
  return {};
}

// Those that are not retired.
Answer<std::vector<NodeOptions>> nodes_in_etcd(const Folder& folder) {
  const auto directory = open_directory(folder.path());
  FARLIST_TRY(directory);
  const Answer<ClusterSettings> settings = compatible_settings(**directory);
  FARLIST_TRY(settings);
  const Answer<std::vector<Registration>> known = (*directory)->registrations();
  FARLIST_TRY(known);
  std::vector<NodeOptions> nodes;
  for (const auto& [node, process, installation] : *known) {
    if (node.ended || node.is_reservation()) continue;
    const Answer<NodeOptions> options = options_of(folder, node, *settings);
    FARLIST_TRY(options);
    nodes.push_back(*options);
  }
  return nodes;
}

// A node that has been paused is not waited for.
Answer<void> await_service(const Folder& folder, std::span<const NodeOptions> nodes) {
  Answer<Observer> observer = failure("nobody has looked");
  const auto is_settled = [&](const NodeOptions& node) {
    const Answer<Member> member = folder.member(Role::kNode, *node.id);
    if (node.is_witness) return true;  // The others serve only if enough witnesses do.
    return observer->answers(*node.id) || (member && !member->ended() && !member->is_up());
  };
  const auto all_serve = [&] {
    if (!observer) observer = Observer::connect(folder.path(), folder.secret_file());
    return observer && observer->refresh() && std::ranges::all_of(nodes, is_settled);
  };
  if (wait_until(60 * kSecond, all_serve, 100 * kMillisecond)) return {};
  return failure("the nodes have started, but do not all serve; see `farlist status`");
}

}  // namespace

Answer<NodeOptions> options_of(const Folder& folder, const NodeInfo& node,
                               const ClusterSettings& settings) {
  NodeOptions options{.machine = node.machine,
                      .id = node.id,
                      .memory_mib = mib_of(node.regions, settings.region_bytes),
                      .is_witness = node.is_witness()};
  if (settings.transport == TransportKind::kTcp) options.listen = node.endpoint;
  if (!node.is_durable) return options;
  return folder.data_of_node(node.id).map([&](const std::filesystem::path& data) {
    options.data_dir = data;
    return options;
  });
}

// A process of the same user may be that very node, or its original.
Answer<void> leave_taken_ports(std::span<NodeOptions> nodes) {
  Ports ports = Ports::at_an_own_host();
  for (NodeOptions& node : nodes) {
    if (!node.listen.starts_with("127.") || is_ours(node.listen)) continue;
    const Answer<std::string> free = ports.keep_or_draw(node.listen);
    FARLIST_TRY(free);
    node.listen = *free;
  }
  return {};
}

Answer<void> revive_directory(const Folder& folder) {
  const Answer<size_t> running = count_etcd_members(folder);
  FARLIST_TRY(running);
  if (*running > kEtcdMembers / 2) return {};
  FARLIST_TRY(restart_etcd(folder));
  return revive_janitors(folder);
}

Answer<void> revive_cluster(const Folder& folder) {
  const Answer<size_t> running = count_etcd_members(folder);
  FARLIST_TRY(running);
  if (*running < kEtcdMembers || !settings_in_etcd(folder)) FARLIST_TRY(restart_etcd(folder));
  FARLIST_TRY(revive_janitors(folder));

  const auto settings = settings_in_etcd(folder);
  FARLIST_TRY(settings);
  const auto nodes = *settings ? nodes_in_etcd(folder) : nodes_on_disk(folder);
  FARLIST_TRY(nodes);
  auto ended = those_that_have_ended(folder, *nodes);
  FARLIST_TRY(ended);
  FARLIST_TRY(leave_taken_ports(*ended));
  const Launcher launcher(folder, ChildLifetime::kDetached);
  if (*settings) {
    FARLIST_TRY(launcher.start_nodes(*ended));
    return await_service(folder, *nodes);
  }
  FARLIST_TRY(launcher.start_nodes(*ended, Launcher::kTimeToResume));
  return failure(
      "etcd has lost the cluster's records. {} nodes have their logs and are running, so `farlist "
      "recover --cluster {}` brings the lists back",
      nodes->size(), folder.path().string());
}

}  // namespace farlist
