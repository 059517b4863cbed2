#include "local/local_cluster.h"

#include <algorithm>
#include <random>

#include "base/files.h"
#include "base/log.h"
#include "client/connect.h"
#include "cluster/bootstrap.h"
#include "cluster/stop_signals.h"
#include "directory/embedded_store.h"
#include "directory/location.h"
#include "fabric/segment.h"
#include "local/host_limits.h"
#include "local/revival.h"
#include "local/shared_files.h"
#include "membership/fate.h"

namespace farlist {
namespace {

constexpr size_t kSecretDigits = 64;
// How long `restart` waits for the old process, which was often killed only a moment before.
constexpr Nanos kExitGrace = 2 * kSecond;

std::string random_digits(size_t count) {
  std::random_device entropy("/dev/urandom");
  std::string digits;
  while (digits.size() < count) digits += fmt::format("{:x}", entropy() % 16);
  return digits;
}

// Fails unless this process can end them all. Otherwise some would run on, and with their files
// gone nobody could find them.
Answer<std::vector<Process>> processes_of(const Folder& folder) {
  FARLIST_TRY(folder.shm_name());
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
  return processes;
}

Answer<void> end_processes(const Folder& folder) {
  FARLIST_TRY(processes_of(folder).and_then(kill_all));
  tidy_up_after_etcd(folder.etcd_data());
  const Answer<bool> were_its_own = remove_shared_files(folder);
  FARLIST_TRY(were_its_own);
  if (!*were_its_own) {
    log::caution(
        fmt::format("/dev/shm/{}* is left alone, since {} did not make it. Is that a copy?",
                    folder.shared_name().value_or(""), folder.path().string()));
  }
  return {};
}

// A cluster that takes updates must not pass for dispensable, so its processes end first. A saved
// one takes none, and could not be saved again once some had ended.
Answer<void> tear_down(const Folder& folder, const std::filesystem::path& saved_to = {}) {
  const Answer<Pending> pending = folder.pending();
  FARLIST_TRY(pending);
  if (!folder.holds_cluster()) return pending->is_dispensable() ? folder.clear() : Answer<void>();
  const Pending removal{Pending::Step::kRemoval, saved_to};
  if (!saved_to.empty()) {
    FARLIST_TRY(processes_of(folder));
    std::ignore = folder.set_pending(removal);
  }
  FARLIST_TRY(end_processes(folder));
  // A full disk has no room for the note, and gets some only by the removal.
  if (saved_to.empty() && !pending->is_dispensable()) std::ignore = folder.set_pending(removal);
  return folder.clear();
}

bool has_lists_on_disk(const Folder& folder) {
  return folder.is_durable() && !folder.pending().value_or(Pending()).is_dispensable();
}

// Asks under the lock, since a command that holds it may be founding or removing the cluster.
Answer<bool> if_it_has_lists_on_disk(const Folder& folder,
                                     const std::function<Answer<void>()>& work) {
  bool has_lists = false;
  FARLIST_TRY(folder.exclusively([&] {
    has_lists = has_lists_on_disk(folder);
    return has_lists ? work() : Answer<void>();
  }));
  return has_lists;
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

// Lets clients in, if the folder says that the cluster has all its first lists.
Answer<void> finish_opening(const Folder& folder) {
  const Answer<Pending> pending = folder.pending();
  FARLIST_TRY(pending);
  if (pending->is_dispensable()) return {};
  const auto directory = open_directory(folder.path());
  FARLIST_TRY(directory);
  const Answer<ClusterSettings> settings = (*directory)->required_settings();
  FARLIST_TRY(settings);
  const bool is_due = pending->step == Pending::Step::kOpening;
  const Phase::Kind kind = settings->phase.kind;
  if (kind == Phase::kMaybeRestored || (is_due && kind == Phase::kRestoring)) {
    FARLIST_TRY((*directory)->end_phase(settings->phase));
  }
  return is_due ? folder.set_pending({}) : Answer<void>();
}

// etcd and the nodes sync their own files, but not all the names on the way to them.
Answer<void> let_clients_in(const Folder& folder) {
  FARLIST_TRY(folder.shm_name());
  if (folder.is_durable()) {
    for (const auto& inner : {folder.etcd_data(), folder.processes()})
      FARLIST_TRY(sync_names_in(inner));
    for (size_t i = 0; i < kEtcdMembers; ++i)
      FARLIST_TRY(sync_names_in(data_of_member(folder.etcd_data(), i)));
  }
  FARLIST_TRY(folder.set_pending({Pending::Step::kOpening}));
  return finish_opening(folder);
}

// After a failed start. If clients may have been let in, lists on disk stay.
Answer<void> abandon(const Folder& folder) {
  return has_lists_on_disk(folder) ? Answer<void>() : tear_down(folder);
}

// Clears away what is dispensable, and a cluster that has died with its lists, as in a reboot.
Answer<void> make_room(const Folder& folder) {
  const Answer<Pending> pending = folder.pending();
  FARLIST_TRY(pending);
  if (folder.has_founder()) {
    return failure("another command is starting a cluster in {}", folder.path().string());
  }
  if (pending->is_dispensable()) return tear_down(folder);
  if (Answer<void> dead = check_dead(folder); !dead) {
    std::ignore = finish_opening(folder);
    return dead;
  }
  if (!folder.is_durable()) return tear_down(folder);
  return failure(
      "{0} has the lists of a durable cluster. `farlist up --durable` without --restore starts it "
      "again, and `farlist down --cluster {0} --give-up-data` discards them",
      folder.path().string());
}

Answer<void> set_up_directory(const Folder& folder, const ClusterSpec& spec,
                              const std::string& shm_name) {
  const std::string file = embedded_store_path(shm_name);
  const bool on_shm = spec.transport == TransportKind::kShm;  // See directory/host_copy.h.
  if (on_shm || spec.directory == DirectoryKind::kEmbedded) FARLIST_TRY(create_marked_store(file));
  if (spec.directory == DirectoryKind::kEtcd) {
    FARLIST_TRY(Launcher(folder, spec.lifetime).start_etcd());
  } else {
    FARLIST_TRY(write_private_file(folder.path() / Location::kStoreAddressFile, file));
  }
  const auto directory = open_directory(folder.path());
  FARLIST_TRY(directory);
  FARLIST_TRY(propose_settings(**directory, settings_for(spec, shm_name)));
  return {};
}

// Founds the cluster in the spec's phase.
Answer<void> bring_up(const Folder& folder, const ClusterSpec& spec) {
  const Answer<std::string> shm_name = folder.shm_name();
  FARLIST_TRY(shm_name);
  FARLIST_TRY(make_shared_files(folder));
  FARLIST_TRY(write_synced_file(folder.secret_file(), random_digits(kSecretDigits) + '\n'));
  if (spec.transport == TransportKind::kShm) FARLIST_TRY(fabric::create_shm_segment(*shm_name));
  FARLIST_TRY(set_up_directory(folder, spec, *shm_name));

  // A durable node must find its port free whenever it comes back.
  const auto addresses = Ports::at_an_own_host().draw(spec.is_durable ? spec.nodes : 0);
  FARLIST_TRY(addresses);
  std::vector<NodeOptions> nodes;
  for (NodeId id = 0; id < spec.nodes; ++id) {
    nodes.push_back({.machine = fmt::format("m{}", id % spec.machine_count()),
                     .id = id,
                     .memory_mib = spec.node_memory_mib()});
    if (!spec.is_durable) continue;
    nodes.back().listen = (*addresses)[id];
    const Answer<std::filesystem::path> data = folder.data_of_node(id);
    FARLIST_TRY(data);
    nodes.back().data_dir = *data;
  }
  const Launcher launcher(folder, spec.lifetime);
  FARLIST_TRY(launcher.start_nodes(nodes));
  FARLIST_TRY(bootstrap_cluster(folder.path(), folder.secret_file()));
  for (size_t index = 0; index < spec.janitors; ++index) FARLIST_TRY(launcher.start_janitor(index));
  if (StopSignals::pending()) return failure("interrupted");
  return {};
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
  if (!node.data_dir.empty() && std::ranges::any_of(*nodes, is_down))
    patience = Launcher::kTimeToResume;
  // Its old port is best, as firewalls and people may know it. But the port may be taken.
  const Launcher launcher(folder, lifetime);
  if (!node.data_dir.empty()) {
    FARLIST_TRY(leave_taken_ports({&node, 1}));
    return launcher.start_nodes({&node, 1}, patience);
  }
  Answer<void> started = launcher.start_nodes({&node, 1});
  if (started || node.listen == NodeOptions().listen) return started;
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

Answer<LocalCluster> LocalCluster::start(const std::filesystem::path& path, ClusterSpec spec,
                                         const Filler& fill) {
  FARLIST_TRY(validate(spec));
  FARLIST_TRY(check_host(spec));
  if (spec.phase == Phase()) spec.phase = {Phase::kRestoring, fabric::draw_id()};
  const Answer<Folder> opened = Folder::open(path, IfMissing::kCreate);
  FARLIST_TRY(opened);
  Answer<Folder> folder = opened;
  Answer<Descriptor> founder;
  FARLIST_TRY(opened->exclusively([&]() -> Answer<void> {
    folder = Folder::open(opened->path());  // With whatever the lock's last holder has left in it.
    FARLIST_TRY(folder.and_then(make_room));
    const StopSignals deferred_until_cleaned_up;
    founder = folder->initialize(spec.is_durable);
    return founder.and_then([&](const Descriptor&) { return bring_up(*folder, spec); })
        .and_then([&] { return fill ? Answer<void>() : let_clients_in(*folder); })
        .or_else([&](const std::string&) { std::ignore = abandon(*folder); });
  }));
  if (!fill) return in_folder(*folder, spec.lifetime);

  // That may take long, so `down` is not kept waiting for it.
  if (const Answer<void> filled = fill(folder->path()); !filled) {
    FARLIST_TRY(stop(*folder));
    return failure("the cluster is stopped again, since it did not take the lists: {}",
                   filled.error());
  }
  FARLIST_TRY(folder->exclusively([&] { return let_clients_in(*folder); }));
  return in_folder(*folder, spec.lifetime);
}

Answer<bool> LocalCluster::revive(const std::filesystem::path& path, Revival what) {
  const Answer<Folder> folder = Folder::open(path);
  if (!folder || !folder->is_durable()) return false;
  return if_it_has_lists_on_disk(*folder, [&] {
    if (what == Revival::kDirectory) return revive_directory(*folder);
    return revive_cluster(*folder).and_then([&] { return finish_opening(*folder); });
  });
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
  Answer<ControlBlock> control = folder.control_block();
  FARLIST_TRY(control);
  return LocalCluster(folder, std::make_shared<ControlBlock>(std::move(*control)), lifetime);
}

Answer<bool> LocalCluster::stop_if_durable(const Folder& folder) {
  if (!folder.is_durable()) return false;
  return if_it_has_lists_on_disk(folder, [&] { return end_processes(folder); });
}

Answer<void> LocalCluster::open_after_recovery(const std::filesystem::path& path) {
  const Answer<Folder> folder = Folder::open(path);
  if (!folder) return {};
  return folder->exclusively([&] { return finish_opening(*folder); });
}

Answer<void> LocalCluster::check_not_stopped(const std::filesystem::path& path) {
  const Answer<Folder> folder = Folder::open(path);
  if (!folder || !has_lists_on_disk(*folder) || !check_dead(*folder)) return {};
  return failure("the durable cluster in {} is stopped; `farlist up --durable` starts it again",
                 path.string());
}

Answer<void> LocalCluster::stop(const Folder& folder, const std::filesystem::path& saved_to) {
  return folder.exclusively([&] { return tear_down(folder, saved_to); });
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
    return options_of(folder_, (*last)->node, *settings).and_then([&](NodeOptions&& options) {
      return start_successor(folder_, lifetime_, std::move(options));
    });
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
