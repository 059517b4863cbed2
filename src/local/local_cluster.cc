#include "local/local_cluster.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <random>

#include "base/files.h"
#include "base/log.h"
#include "base/trust.h"
#include "client/connect.h"
#include "cluster/bootstrap.h"
#include "cluster/stop_signals.h"
#include "directory/embedded_store.h"
#include "directory/location.h"
#include "fabric/segment.h"
#include "local/host_limits.h"
#include "local/revival.h"
#include "membership/fate.h"

namespace farlist {
namespace {

constexpr size_t kShmNameDigits = 16;
constexpr size_t kSecretDigits = 64;
// How long `restart` waits for the old process, which was often killed only a moment before.
constexpr Nanos kExitGrace = 2 * kSecond;
constexpr Nanos kTimeToResume = 3 * kSecond;

// Clusters of earlier versions have no record of their owner. One that is refused is another
// user's.
void remove_shared_memory(const Folder& folder, const std::string& shm_name) {
  std::error_code error;
  const std::string record = Folder::owner_path(shm_name);
  // Not `read_own_file`, which refuses it once anybody has given it a second name.
  struct stat file {};
  const bool is_ours = lstat(record.c_str(), &file) == 0 && S_ISREG(file.st_mode) &&
                       is_caller_or_system(file.st_uid);
  const Answer<std::string> owner = is_ours ? read_file(record) : failure("it is refused");
  if (std::filesystem::exists(record, error) && (!owner || owner != folder.identity())) {
    log::caution(
        fmt::format("{} is a copy of a cluster's folder, so /dev/shm/{}* is left to the original.",
                    folder.path().string(), shm_name));
    return;
  }
  fabric::remove_shm_segment(shm_name);
  ControlBlock::remove(shm_name);
  remove_embedded_store(embedded_store_path(shm_name));
  unlink(record.c_str());
}

std::string random_digits(size_t count) {
  std::random_device entropy("/dev/urandom");
  std::string digits;
  while (digits.size() < count) digits += fmt::format("{:x}", entropy() % 16);
  return digits;
}

// Changes nothing unless it can end every process. Otherwise some would run on, and with their
// files gone nobody could find them.
Answer<void> end_processes(const Folder& folder) {
  const Answer<std::string> shm_name = folder.shm_name();
  FARLIST_TRY(shm_name);
  const Answer<std::vector<Member>> members = folder.all_members();
  FARLIST_TRY(members);
  std::vector<Process> processes;
  for (const Member& member : *members) {
    if (member.state == Member::State::kHidden) {
      return failure("the cluster in {} has processes in another pid namespace; stop it from there",
                     folder.path().string());
    }
    processes.push_back(member.process);
  }
  FARLIST_TRY(kill_all(processes));
  remove_shared_memory(folder, *shm_name);
  return {};
}

Answer<void> tear_down(const Folder& folder) {
  if (!folder.holds_cluster()) return {};
  return end_processes(folder).map([&] { folder.clear(); });
}

Answer<void> check_dead(const Folder& folder) {
  const Answer<std::vector<Member>> members = folder.all_members();
  FARLIST_TRY(members);
  if (!std::ranges::all_of(*members, &Member::ended)) {
    return failure(
        "a cluster is running in {0}; `farlist down --cluster {0}` stops it, and discards its "
        "lists unless it is given --save FILE or `farlist dump` has saved them",
        folder.path().string());
  }
  return {};
}

// Clears away a cluster of which no process is left, as after a reboot, unless its lists are.
Answer<void> clear_dead_cluster(const Folder& folder) {
  FARLIST_TRY(check_dead(folder));
  if (!holds_durable_cluster(folder)) return tear_down(folder);
  return failure(
      "{0} has the lists of a durable cluster. `farlist up --durable` without --restore starts it "
      "again, and `farlist down --cluster {0} --give-up-data` discards them",
      folder.path().string());
}

Answer<void> set_up_directory(const Folder& folder, const ClusterSpec& spec,
                              const std::string& shm_name, const EtcdAddresses& etcd) {
  const std::string file = embedded_store_path(shm_name);
  const bool on_shm = spec.transport == TransportKind::kShm;  // See directory/host_copy.h.
  if (on_shm || spec.directory == DirectoryKind::kEmbedded) FARLIST_TRY(create_marked_store(file));
  Answer<std::string> address = file;
  if (spec.directory == DirectoryKind::kEtcd) {
    address = Launcher(folder, spec.lifetime).start_etcd(etcd);
    FARLIST_TRY(address);
  }
  FARLIST_TRY(write_private_file(folder.path() / Location::kStoreAddressFile, *address));
  const auto directory = open_directory(folder.path());
  FARLIST_TRY(directory);
  FARLIST_TRY(propose_settings(**directory, settings_for(spec, shm_name)));
  return {};
}

Answer<void> bring_up(Folder& folder, const ClusterSpec& spec) {
  const std::string shm_name = "farlist-" + random_digits(kShmNameDigits);
  FARLIST_TRY(folder.initialize(shm_name));
  FARLIST_TRY(folder.make_shared_files());
  FARLIST_TRY(write_private_file(folder.secret_file(), random_digits(kSecretDigits) + '\n'));
  if (spec.transport == TransportKind::kShm) FARLIST_TRY(fabric::create_shm_segment(shm_name));
  // A durable node must find its port free whenever it comes back.
  const size_t for_etcd = spec.directory == DirectoryKind::kEtcd ? 2 * Launcher::kEtcdMembers : 0;
  const auto addresses = free_addresses(for_etcd + (spec.is_durable ? spec.nodes : 0));
  FARLIST_TRY(addresses);
  const EtcdAddresses etcd(addresses->data(), addresses->data() + for_etcd);
  FARLIST_TRY(set_up_directory(folder, spec, shm_name, etcd));
  if (spec.is_durable) FARLIST_TRY(trusted_folder(folder.durable_data(), IfMissing::kCreate));

  std::vector<NodeOptions> nodes;
  for (NodeId id = 0; id < spec.nodes; ++id) {
    nodes.push_back({.machine = fmt::format("m{}", id % spec.machine_count()),
                     .id = id,
                     .memory_mib = spec.node_memory_mib()});
    if (!spec.is_durable) continue;
    nodes.back().listen = (*addresses)[for_etcd + id];
    nodes.back().data_dir = folder.data_of_node(id);
  }
  const Launcher launcher(folder, spec.lifetime);
  FARLIST_TRY(launcher.start_nodes(nodes));
  FARLIST_TRY(bootstrap_cluster(folder.path(), folder.secret_file()));
  for (size_t index = 0; index < spec.janitors; ++index) FARLIST_TRY(launcher.start_janitor(index));
  if (StopSignals::pending()) return failure("interrupted");
  return spec.is_durable ? write_revival_plan(folder, spec.janitors, etcd) : Answer<void>();
}

Answer<void> check_ended(const Folder& folder, Role role, size_t index, std::string_view kind) {
  const Answer<Member> member = folder.member(role, index);
  FARLIST_TRY(member);
  if (member->state == Member::State::kHidden) {
    return failure("{} {} is still running, in another pid namespace", kind, index);
  }
  if (member->process.wait(kExitGrace)) return {};
  return failure("{} {} is still running, as process {}", kind, index, member->process.pid());
}

// A durable node waits for its witnesses, which may be the next to be started.
Answer<void> start_successor(const Folder& folder, ChildLifetime lifetime, NodeOptions node) {
  const Answer<std::map<size_t, Member>> nodes = folder.members(Role::kNode);
  FARLIST_TRY(nodes);
  const auto is_down = [&](const auto& one) { return one.first != node.id && !one.second.is_up(); };
  std::optional<Nanos> patience;
  if (!node.data_dir.empty() && std::ranges::any_of(*nodes, is_down)) patience = kTimeToResume;
  // Its old port is best, as firewalls and people may know it. But the port may be taken.
  const Launcher launcher(folder, lifetime);
  Answer<void> started = launcher.start_nodes({&node, 1}, patience);
  if (started || !node.data_dir.empty()) return started;
  if (node.listen == NodeOptions().listen) return started;
  node.listen = NodeOptions().listen;
  return launcher.start_nodes({&node, 1});
}

std::vector<Member> members_of(const std::map<size_t, Member>& by_index) {
  std::vector<Member> members;
  members.reserve(by_index.size());
  for (const auto& [index, member] : by_index) members.push_back(member);
  return members;
}

}  // namespace

Answer<LocalCluster> LocalCluster::start(const std::filesystem::path& path,
                                         const ClusterSpec& spec) {
  FARLIST_TRY(validate(spec));
  FARLIST_TRY(check_host(spec));
  const Answer<Folder> opened = Folder::open(path, IfMissing::kCreate);
  FARLIST_TRY(opened);
  Answer<Folder> folder = opened;
  FARLIST_TRY(opened->exclusively([&]() -> Answer<void> {
    folder = Folder::open(opened->path());  // With whatever the lock's last holder has left in it.
    FARLIST_TRY(folder.and_then(clear_dead_cluster));
    const StopSignals deferred_until_cleaned_up;
    return bring_up(*folder, spec).or_else([&](const std::string&) {
      std::ignore = tear_down(*folder);
    });
  }));
  return in_folder(*folder, spec.lifetime);
}

Answer<bool> LocalCluster::revive(const std::filesystem::path& path, Revival what) {
  const Answer<Folder> folder = Folder::open(path);
  if (!folder || !holds_durable_cluster(*folder)) return false;
  FARLIST_TRY(folder->exclusively([&] {
    if (what == Revival::kDirectory) return revive_directory(*folder, ChildLifetime::kDetached);
    return revive_cluster(*folder, ChildLifetime::kDetached);
  }));
  return true;
}

Answer<LocalCluster> LocalCluster::open(const std::filesystem::path& path, ChildLifetime lifetime) {
  if (std::error_code error; !exists(path, error) && !error) {
    return failure("there is no cluster in {}", path.string());
  }
  const Answer<Folder> folder = Folder::open(path);
  FARLIST_TRY(folder);
  return in_folder(*folder, lifetime);
}

Answer<LocalCluster> LocalCluster::in_folder(const Folder& folder, ChildLifetime lifetime) {
  Answer<ControlBlock> control = folder.shm_name().and_then(ControlBlock::open);
  FARLIST_TRY(control);
  return LocalCluster(folder, std::make_shared<ControlBlock>(std::move(*control)), lifetime);
}

Answer<bool> LocalCluster::stop_if_durable(const Folder& folder) {
  if (!holds_durable_cluster(folder)) return false;
  return folder.exclusively([&] { return end_processes(folder); }).map([] { return true; });
}

Answer<void> LocalCluster::check_not_stopped(const std::filesystem::path& path) {
  const Answer<Folder> folder = Folder::open(path);
  if (!folder || !holds_durable_cluster(*folder) || !check_dead(*folder)) return {};
  return failure("the durable cluster in {} is stopped; `farlist up --durable` starts it again",
                 path.string());
}

Answer<void> LocalCluster::stop(const Folder& folder) {
  return folder.exclusively([&] { return tear_down(folder); });
}

// The pids come from the folder. Those in the directory may belong to another pid namespace.
Answer<std::vector<LocalNode>> LocalCluster::nodes() const {
  const Answer<std::vector<NodeInfo>> known =
      open_directory(address()).and_then([](const auto& directory) { return directory->nodes(); });
  FARLIST_TRY(known);
  std::vector<LocalNode> nodes;
  for (const NodeInfo& info : *known) {
    const Answer<Member> member = node(info.id);
    FARLIST_TRY(member);
    nodes.push_back({info.id, info.machine, *member});
  }
  return nodes;
}

Answer<std::vector<Member>> LocalCluster::janitors() const {
  return folder_.members(Role::kJanitor).map(members_of);
}
Answer<std::vector<Member>> LocalCluster::etcd_members() const {
  return folder_.members(Role::kEtcd).map(members_of);
}

Answer<void> LocalCluster::restart_node(NodeId node) const {
  const auto directory = open_directory(address());
  FARLIST_TRY(directory);
  return folder_.exclusively([&]() -> Answer<void> {
    const Answer<ClusterSettings> settings = compatible_settings(**directory);
    FARLIST_TRY(settings);
    const Answer<std::optional<Registration>> last = (*directory)->registration(node);
    FARLIST_TRY(last);
    if (!*last) return failure("there is no node {}", node);
    FARLIST_TRY(check_ended(folder_, Role::kNode, node, "node"));
    // The new process would only wait.
    FARLIST_TRY((*directory)->check_not_gone_back());
    if (const NodeInfo& ended = (*last)->node; !ended.is_durable) {
      Answer<Coroner> coroner = Coroner::open(address(), "");
      FARLIST_TRY(coroner);
      FARLIST_TRY(coroner->check_may_forget(ended, coroner->fate_of(ended)));
    }
    return start_successor(folder_, lifetime_, options_of(folder_, (*last)->node, *settings));
  });
}

Answer<void> LocalCluster::restart_janitor(size_t index) const {
  return folder_.exclusively([&]() -> Answer<void> {
    const Answer<Member> last = janitor(index);
    FARLIST_TRY(last);
    if (last->ended() && last->process.pid() == 0) return failure("there is no janitor {}", index);
    FARLIST_TRY(check_ended(folder_, Role::kJanitor, index, "janitor"));
    return Launcher(folder_, lifetime_).start_janitor(index);
  });
}

NodeCounters LocalCluster::counters(NodeId node) const {
  const fabric::ServerCounters& served = control_->of_node(node).counters;
  return {served.messages.load(), served.verbs.load()};
}

void LocalCluster::set_node_cut_off(NodeId node, bool cut_off) const {
  control_->of_node(node).cut_off = cut_off;
}

void LocalCluster::set_janitor_cut_off(size_t index, bool cut_off) const {
  control_->of_janitor(index).cut_off = cut_off;
}

}  // namespace farlist
