#include "local/launcher.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>

#include "base/files.h"
#include "base/remark.h"
#include "base/wait_until.h"
#include "cluster/stop_signals.h"
#include "directory/etcd_store.h"
#include "directory/location.h"
#include "local/etcd_tls.h"
#include "local/private_network.h"
#include "membership/waiting.h"

namespace farlist {
namespace {

constexpr Nanos kStartTimeout = 120 * kSecond;
constexpr Nanos kTimeBetweenReports = 15 * kSecond;

std::string last_line_of(const std::filesystem::path& log) {
  std::string text = read_file(log).value_or("");
  absl::StripTrailingAsciiWhitespace(&text);
  return text.substr(text.rfind('\n') + 1);
}

// They may wait for an operator, as they do if etcd's data is older than their logs.
void report_waiting_nodes(const Folder& folder) {
  const auto directory = open_directory(folder.path(), "", Heed::kNothing);
  const Answer<Waiters> waiters = directory.and_then([](const auto& opened) {
    return Waiters::survey(opened->store(), [](NodeId, const Wait&) { return true; });
  });
  if (waiters && !waiters->empty()) remark("{}.\n", waiters->describe());
}

}  // namespace

// A durable cluster may come back where no namespaces are allowed, so it must not count on one.
Answer<EtcdPeers> Launcher::choose_peers(bool has_private_network, Ports& ports) const {
  if (const std::optional<EtcdPeers> peers = EtcdPeers::remembered_in(folder_.etcd_data())) {
    if (has_private_network || !peers->are_in_the_clear()) return *peers;
    return failure(
        "the members of this etcd talk without TLS, and no network namespace is allowed here to "
        "keep other users from them. Start the cluster where one is. Or move {} away, run this "
        "again, and then `farlist recover`",
        folder_.etcd_data().string());
  }
  if (!has_private_network || folder_.is_durable()) return EtcdPeers::in_the_folder();
  return ports.draw(kEtcdMembers).map(EtcdPeers::at);
}

Answer<void> Launcher::start_etcd(std::vector<std::string> former) const {
  const Process resident = make_private_network().value_or(Process());
  const absl::Cleanup dismiss = [&] { std::ignore = kill_all({resident}); };
  Ports ports;
  std::vector<std::string> clients = std::move(former);
  clients.resize(kEtcdMembers);
  for (std::string& address : clients) {
    FARLIST_TRY(
        ports.keep_or_draw(address).map([&](std::string free) { address = std::move(free); }));
  }
  const Answer<EtcdPeers> peers = choose_peers(resident.pid() != 0, ports);
  FARLIST_TRY(peers);
  FARLIST_TRY(trusted_folder(folder_.etcd_data(), IfMissing::kCreate));
  tidy_up_after_etcd(folder_.etcd_data());
  if (resident.pid() == 0) FARLIST_TRY(make_etcd_certificate(folder_.etcd_data()));
  const std::string url = local_etcd_url(clients);
  const auto commands = etcd_commands(folder_.etcd_data(), clients, *peers, resident.pid());
  // A later revival must find the members, even if this process does not live to see them serve.
  FARLIST_TRY(write_synced_file(folder_.path() / Location::kStoreAddressFile, url));
  Starting members;
  for (size_t index = 0; index < kEtcdMembers; ++index) {
    const Answer<Process> member = folder_.launch(Role::kEtcd, index, commands[index], lifetime_);
    FARLIST_TRY(member);
    members.emplace(index, *member);
  }
  // Two would serve, but the third needs the resident too, until it has become etcd.
  FARLIST_TRY(await(Role::kEtcd, members, [](Starting& starting) {
    std::erase_if(starting, [](const auto& one) {
      std::error_code error;
      const std::string program = fmt::format("/proc/{}/exe", one.second.pid());
      return !std::filesystem::equivalent(program, "/proc/self/exe", error) && !error;
    });
  }));
  const Answer<std::unique_ptr<Store>> store = open_etcd_store(url, {.is_local = true});
  FARLIST_TRY(store);
  return await(Role::kEtcd, members, [&](Starting& starting) {
    if ((*store)->get("any key")) starting.clear();
  });
}

Answer<void> Launcher::start_nodes(std::span<const NodeOptions> nodes,
                                   std::optional<Nanos> patience) const {
  const auto directory = open_directory(folder_.path());
  FARLIST_TRY(directory);
  Starting processes;
  for (const NodeOptions& node : nodes) {
    std::vector<std::string> command = own_command("node");
    command.insert(command.end(),
                   {"--id", std::to_string(*node.id), "--machine", node.machine, "--memory-mib",
                    std::to_string(node.memory_mib), "--listen", node.listen});
    if (node.is_witness) command.emplace_back("--witness");
    if (!node.data_dir.empty()) command.insert(command.end(), {"--data-dir", node.data_dir});
    const Answer<Process> process = folder_.launch(Role::kNode, *node.id, command, lifetime_);
    FARLIST_TRY(process);
    processes.emplace(*node.id, *process);
  }
  const Nanos began = monotonic_now();
  Nanos next_report = began + kTimeBetweenReports;
  return await(Role::kNode, processes, [&](Starting& starting) {
    if (monotonic_now() > next_report) {
      report_waiting_nodes(folder_);
      next_report = monotonic_now() + kTimeBetweenReports;
    }
    if (patience && monotonic_now() > began + *patience) {
      std::erase_if(starting, [](const auto& one) { return one.second.alive(); });
    }
    const Answer<std::vector<Registration>> registered = (*directory)->registrations();
    if (!registered) return;
    for (const auto& [node, process, installation] : *registered) {
      const auto ours = starting.find(node.id);
      if (!node.is_reservation() && ours != starting.end() && ours->second.identity() == process) {
        starting.erase(ours);
      }
    }
  });
}

Answer<void> Launcher::start_janitor(size_t index) const {
  std::vector<std::string> command = own_command("janitor");
  command.push_back(fmt::format("--index={}", index));
  FARLIST_TRY(folder_.launch(Role::kJanitor, index, command, lifetime_));
  return {};
}

std::vector<std::string> Launcher::own_command(const char* name) const {
  return {this_program(),       name, "--cluster", folder_.path(), "--secret-file",
          folder_.secret_file()};
}

Answer<void> Launcher::await(Role role, Starting starting,
                             const std::function<void(Starting&)>& remove_ready) const {
  const auto first_ended = [&] {
    return std::ranges::find_if(starting, [](const auto& one) { return !one.second.alive(); });
  };
  const bool in_time = wait_until(kStartTimeout, [&] {
    remove_ready(starting);
    return starting.empty() || StopSignals::pending() || first_ended() != starting.end();
  });
  if (starting.empty()) return {};
  if (StopSignals::pending()) return failure("interrupted");
  const std::string log = folder_.log(role, (in_time ? first_ended() : starting.begin())->first);
  if (!in_time) return failure("a process took too long to start; see {}", log);
  return failure("a process ended as it started, and {} says: {}", log, last_line_of(log));
}

}  // namespace farlist
