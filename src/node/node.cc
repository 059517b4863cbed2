#include "node/node.h"

#include <linux/magic.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <mutex>

#include <openssl/sha.h>

#include "base/check.h"
#include "base/files.h"
#include "base/host_port.h"
#include "base/log.h"
#include "base/thread.h"
#include "client/connect.h"
#include "cluster/etcd_view.h"
#include "cluster/folder.h"
#include "cluster/retirement.h"
#include "directory/etcd_history.h"
#include "directory/location.h"
#include "directory/records.h"
#include "fabric/connect.h"
#include "fabric/idle_strategy.h"
#include "fabric/tcp/address.h"
#include "list/changes/history.h"
#include "membership/vouchers.h"
#include "mirror/roll_call.h"
#include "node/succession.h"

namespace farlist {
namespace {

Answer<fabric::TcpServerSettings> tcp_settings(const NodeOptions& options,
                                               const Location& location) {
  const std::optional<HostPort> listen = HostPort::parse(options.listen);
  if (!listen) return failure("the address to listen on, {}, is not HOST:PORT", options.listen);
  return location.read_secret(options.secret_file).map([&](std::string secret) {
    return fabric::TcpServerSettings{listen->host, listen->port, options.advertised_host,
                                     std::move(secret)};
  });
}

// The node's endpoint, or an empty string if the kernel is yet to choose the port.
std::string fixed_endpoint(const fabric::TcpServerSettings& tcp) {
  if (tcp.port == 0) return "";
  const std::string& host = tcp.advertised_host.empty() ? tcp.host : tcp.advertised_host;
  return fabric::tcp::make_endpoint(host, tcp.port);
}

// A server needs its id before it starts, so a new one is reserved by a record without regions.
Answer<NodeId> choose_id(ClusterDirectory& directory, const Registration& reservation,
                         Storage* storage) {
  const Answer<std::vector<Registration>> known = directory.registrations();
  FARLIST_TRY(known);
  const NodeInfo& self = reservation.node;
  for (const auto& [node, process, installation] : *known) {
    if (!self.endpoint.empty() && node.endpoint == self.endpoint && node.machine == self.machine) {
      return node.id;
    }
  }
  if (storage != nullptr) FARLIST_TRY(storage->await_council());
  return add_node_as_before(directory, reservation);
}

// A missing neighbour is looked up every second, for as long as it may come back. So the threads
// that ask share one connection, since a new one costs etcd a handshake and a login.
fabric::RelaySettings::Locator make_locator(std::unique_ptr<ClusterDirectory> directory) {
  struct Shared {
    std::mutex mutex;
    std::unique_ptr<ClusterDirectory> directory;
  };
  const auto shared = std::make_shared<Shared>();
  shared->directory = std::move(directory);
  return [shared](NodeId id) -> Answer<fabric::Peer> {
    const std::scoped_lock lock(shared->mutex);
    const Answer<NodeInfo> node = shared->directory->node(id);
    FARLIST_TRY(node);
    if (node->ended) return failure("node {} is retired", id);
    return node->peer();
  };
}

// A server needs some memory, so a witness has one region. Its record tells nobody of that.
Answer<fabric::NodeMemory> make_memory(const NodeOptions& options, size_t region_bytes) {
  if (options.is_witness) return fabric::NodeMemory::create(1, kMinRegionBytes);
  const uint32_t mib = options.memory_mib;
  const size_t regions = (size_t{mib} << 20) / region_bytes;
  if (regions == 0 || regions > fabric::kMaxRegions) {
    return failure(
        "a node of this cluster has from 1 to {} regions of {} KiB, which {} MiB are not",
        fabric::kMaxRegions, region_bytes >> 10, mib);
  }
  return fabric::NodeMemory::create(regions, region_bytes);
}

// machine-id(5) asks that the id itself stay off the network. A host whose root is read-only or in
// memory may draw a new one at each boot.
uint32_t installation_of_host() {
  constexpr const char* kPath = "/etc/machine-id";
  const std::string id = read_file(kPath).value_or("");
  struct statfs place {};
  if (id.empty() || id.starts_with("uninitialized") || statfs(kPath, &place) != 0) return 0;
  const auto type = static_cast<uint32_t>(place.f_type);
  if (type == TMPFS_MAGIC || type == RAMFS_MAGIC || type == OVERLAYFS_SUPER_MAGIC) return 0;
  const std::string text = "farlist " + id;
  std::array<uint32_t, SHA256_DIGEST_LENGTH / sizeof(uint32_t)> digest{};
  SHA256(reinterpret_cast<const uint8_t*>(text.data()), text.size(),
         reinterpret_cast<uint8_t*>(digest.data()));
  return digest.front();
}

Answer<fabric::Vmclock> open_vmclock(const NodeOptions& options) {
  if (!options.vmclock.empty()) return fabric::Vmclock::open(options.vmclock);
  if (access(fabric::Vmclock::kDevice, F_OK) != 0) return {};
  const Answer<fabric::Vmclock> usual = fabric::Vmclock::open(fabric::Vmclock::kDevice);
  if (!usual) log::warn("Only witnesses can tell this node of a restore: {}.", usual.error());
  return usual.value_or(fabric::Vmclock());
}

// As it is stored. To clients a node that has an heir, or is leaving, would show as drained.
Answer<NodeInfo> record_of(ClusterDirectory& directory, NodeId id) {
  const Answer<std::optional<Registration>> held = directory.registration(id);
  FARLIST_TRY(held);
  if (!*held) return failure("there is no node {}", id);
  return (*held)->node;
}

// A port that is left to the kernel is the one that the log's owner had.
fabric::TcpServerSettings tcp_to_resume(fabric::TcpServerSettings tcp, const Storage& storage) {
  const std::string endpoint = storage.owner().value_or(NodeInfo()).endpoint;
  if (tcp.port == 0) tcp.port = HostPort::parse(endpoint).value_or(HostPort()).port;
  return tcp;
}

// Until the founding the nodes may differ, and the founder then refuses them (bootstrap.cc).
Answer<void> check_durability(const ClusterSettings& settings, bool is_durable) {
  if (!settings.bootstrapped || settings.is_durable == is_durable) return {};
  return failure(
      "this cluster keeps its lists {}. To change that, dump them, and found a new cluster",
      is_durable ? "in memory alone, so no node may have --data-dir"
                 : "on disk, so each node needs --data-dir");
}

}  // namespace

std::optional<ClusterSettings> remembered_settings(const NodeOptions& options) {
  if (options.data_dir.empty()) return std::nullopt;
  const std::optional<Archive::Found> found = Archive::read(options.data_dir);
  if (!found || Tombstone(options.cluster, found->settings.cluster_id).is_there())
    return std::nullopt;
  return found->settings;
}

// What a process goes by while it joins.
struct Node::Errand {
  const NodeOptions& options;
  const Location& location;
  const fabric::TcpServerSettings& tcp;
  ClusterDirectory& directory;
  const ClusterSettings& settings;
  std::shared_ptr<Storage> storage;
};

Answer<std::unique_ptr<Node>> Node::join(const NodeOptions& options) {
  const Answer<Location> location = Location::resolve(options.cluster);
  FARLIST_TRY(location);
  const Answer<fabric::TcpServerSettings> tcp = tcp_settings(options, *location);
  FARLIST_TRY(tcp);
  const auto directory = location->open_directory(options.secret_file);
  FARLIST_TRY(directory);
  const Answer<ClusterSettings> settings =
      (*directory)->required_settings(remembered_settings(options));
  FARLIST_TRY(settings.and_then(check_versions));
  const bool is_durable = !options.data_dir.empty();
  if ((options.is_witness || is_durable) && !has_leases(*location, *settings)) {
    return failure("only a cluster on TCP and etcd has use for {}",
                   is_durable ? "--data-dir" : "a witness");
  }
  FARLIST_TRY(check_durability(*settings, is_durable));

  Errand errand{options, *location, *tcp, **directory, *settings};
  if (is_durable) {
    auto storage = Storage::open(options.data_dir, {options.cluster, *location, options.secret_file,
                                                    *settings, options.trusts_disk});
    FARLIST_TRY(storage);
    errand.storage = std::move(*storage);
  }
  Answer<std::unique_ptr<Node>> node = make(errand);
  FARLIST_TRY(node);
  if (is_durable && errand.storage->may_resume()) {
    FARLIST_TRY((*node)->resume(errand));
    if (errand.storage->may_resume()) return node;
    node->reset();  // It has the log's words, and its address.
    node = make(errand);
    FARLIST_TRY(node);
  }
  if (is_durable) FARLIST_TRY(errand.storage->await_settings());
  FARLIST_TRY((*node)->start_empty(errand));
  return node;
}

Answer<std::unique_ptr<Node>> Node::make(const Errand& errand) {
  const auto& [options, location, tcp, directory, settings, storage] = errand;
  Answer<fabric::NodeMemory> memory = make_memory(options, settings.region_bytes);
  Answer<ControlBlock> control =
      location.folder().empty() ? ControlBlock::unshared()
                                : Folder::open(location.folder()).and_then(&Folder::control_block);
  FARLIST_TRY(memory);
  FARLIST_TRY(control);
  if (storage) {
    const disk::Shape shape{memory->regions(), memory->region_bytes(), Storage::kLedgerBytes};
    FARLIST_TRY(storage->apply_as({settings.cluster_id, options.id, options.machine, shape}));
  }
  auto node = std::make_unique<Node>(std::move(*memory), std::move(*control));
  node->settings_ = settings;
  node->storage_ = storage;
  return node;
}

// Afterwards it either serves, or the storage no longer `may_resume`.
Answer<void> Node::resume(const Errand& errand) {
  info_ = storage_->owner().value_or(NodeInfo());
  lock_.emplace(errand.location.place_of_locks(), info_.incarnation);
  FARLIST_TRY(equip(errand, storage_->remembered()));
  FARLIST_CHECK(chronicle_.has_value());
  auto scribe = storage_->read_log(*gate_, memory_, *chronicle_);
  FARLIST_TRY(scribe);
  scribe_ = std::move(*scribe);
  if (!scribe_) return {};
  begin_history(memory_, fabric::draw_id());
  gate_->ledger().region(0)[EtcdView::kOffset / sizeof(uint64_t)] = EtcdView::kInUse;
  gate_->use(scribe_->log(), /*is_in_doubt=*/true);
  FARLIST_TRY(begin_vigil());
  FARLIST_TRY(
      serve(errand, tcp_to_resume(errand.tcp, *storage_)).or_else([this](const std::string& why) {
        storage_->tell_wait(why);
      }));
  FARLIST_TRY(
      storage_->await_standing({info_, *gate_, *scribe_, *chronicle_}, [this] { tend_plea(); }));
  if (!storage_->may_resume()) return {};
  FARLIST_TRY(appoint_coroner(errand.options));
  log::info("Node {} resumes from {}.", info_.id, errand.options.data_dir);
  owes_registration_ = true;
  etcd::Sightings::of_this_process().allow_turns();
  return begin_keeping(errand);
}

Answer<void> Node::start_empty(const Errand& errand) {
  const auto& [options, location, tcp, directory, settings, storage] = errand;
  info_ = {.machine = options.machine,
           .endpoint = fixed_endpoint(tcp),
           .incarnation = fabric::draw_id(),
           .is_durable = storage != nullptr};
  LifeLock& lock = lock_.emplace(location.place_of_locks(), info_.incarnation);
  if (const Answer<void> taken = storage ? Answer<void>() : lock.take(); !taken) {
    log::warn("The next process of this node will not know that this one has ended: {}.",
              taken.error());
  }
  std::optional<NodeId> known = options.id;
  if (!known && storage) known = storage->id_to_keep(info_.endpoint);
  const Answer<NodeId> id = known ? *known : choose_id(directory, {info_, process_}, storage.get());
  FARLIST_TRY(id);
  info_.id = *id;
  FARLIST_TRY(appoint_coroner(options));
  FARLIST_TRY(equip(errand, {}));
  Succession succession({options, directory, settings, tcp.secret, lock, *coroner_, *tombstone_,
                         memory_, gate_.get(), storage.get()});
  FARLIST_TRY(succession.check_may_follow(info_));
  if (storage) {
    auto scribe = storage->draft_log(*id, *gate_, memory_);
    FARLIST_TRY(scribe);
    scribe_ = std::move(*scribe);
    gate_->use(scribe_->log(), /*is_in_doubt=*/false);
  } else if (gate_ && location.folder().empty()) {
    const std::string& host = tcp.advertised_host.empty() ? tcp.host : tcp.advertised_host;
    votes_ = VoteFolder::open(settings.cluster_id, info_, host, *coroner_, *gate_, memory_);
  } else if (gate_) {
    votes_ = VoteFolder::open_beside(lock, settings.cluster_id, *id, *gate_, memory_);
  }

  // Serving comes first, so that a start that fails supersedes nobody. No client can reach this
  // process before the record tells it the incarnation.
  FARLIST_TRY(serve(errand, tcp));
  const Answer<LedgerId> ledger = succession.take_id({info_, process_, installation_of_host()});
  FARLIST_TRY(ledger);
  info_.ledger = *ledger;
  if (storage) FARLIST_TRY(storage->install_log(info_, scribe_->log()));
  if (votes_) votes_->begin_log(info_);
  return begin_keeping(errand).or_else([&](const std::string&) { lock.leave(); });
}

// Requires that etcd has the settings.
Answer<void> Node::appoint_coroner(const NodeOptions& options) {
  return open_coroner(options.cluster, options.secret_file).map([this](Coroner&& coroner) {
    coroner_ = std::make_unique<Coroner>(std::move(coroner));
  });
}

// Requires the id.
Answer<void> Node::equip(const Errand& errand, recovery::Report remembered) {
  const auto& [options, location, tcp, directory, settings, storage] = errand;
  info_.regions = options.is_witness ? 0 : memory_.regions();
  tombstone_ = std::make_unique<Tombstone>(options.cluster, settings.cluster_id);
  if (!has_leases(location, settings)) return {};
  const Answer<fabric::Vmclock> vmclock = open_vmclock(options);
  FARLIST_TRY(vmclock);
  FARLIST_TRY(make_gate(location, *vmclock));
  has_vmclock_ = !vmclock->device().empty();
  if (lock_) lock_->name_vmclock(vmclock->device());
  auto unheeding = location.open_store(options.secret_file, Heed::kNothing);
  FARLIST_TRY(unheeding);
  chronicle_.emplace(info_.id, std::move(*unheeding), std::move(remembered));
  pleader_.emplace(settings.cluster_id, info_,
                   [location = errand.location, secret_file = errand.options.secret_file] {
                     return location.open_store(secret_file, Heed::kNothing);
                   });
  return {};
}

// Requires that the directory names this incarnation.
Answer<void> Node::begin_keeping(const Errand& errand) {
  const auto& [options, location, tcp, directory, settings, storage] = errand;
  if (scribe_) FARLIST_TRY(storage_->end_doubt(info_, *gate_, *scribe_));
  FARLIST_TRY(begin_vigil());
  if (gate_ && lock_) {
    const Beat resumed = storage ? storage->resumed_beat() : Beat();
    const auto save = [this](const Electorate& electorate) {
      if (scribe_) storage_->save_electorate(electorate, scribe_->log());
    };
    auto keeper =
        Keeper::start({info_, gate_, *lock_, control_.of_node(info_.id).cut_off, resumed, save},
                      location, options.secret_file, settings);
    FARLIST_TRY(keeper);
    keeper_ = std::move(*keeper);
  }
  if (!location.folder().empty()) {
    FARLIST_TRY(Folder::open(location.folder()).and_then([&](const Folder& folder) -> Answer<void> {
      if (scribe_) FARLIST_TRY(folder.note_data_of_node(info_.id, errand.options.data_dir));
      return folder.register_self(Role::kNode, info_.id);
    }));
  }
  log::info("Node {} of machine {} serves {} regions at {}, as incarnation {:016x}.", info_.id,
            info_.machine, info_.regions, info_.endpoint, info_.incarnation);
  return {};
}

// An error of the directory is no reason to stop: clients go on without it too.
Answer<void> Node::run(ClusterDirectory& directory, Departure& departure) {
  log::RateLimit roll_call_lines;
  bool is_first_look = true;
  EtcdView view;
  departure.note_founding(settings_.bootstrapped);
  while (!is_due_within(departure, chronicle_ ? chronicle_->pause() : RollCall::kAnswerPeriod)) {
    if (chronicle_) chronicle_->note_mark(gate_->ledger().region(0));
    note_vouching();
    const Answer<bool> can_answer = scribe_ ? storage_->watch(*scribe_) : true;
    FARLIST_TRY(can_answer);
    if (control_.of_node(info_.id).cut_off) continue;
    tend_plea();
    const Answer<NodeInfo> record = record_of(directory, info_.id);
    if (gate_)
      view.note(record.has_value(), directory.store().condition(), gate_->ledger().region(0));
    if (tombstone_->explains(directory.store())) {
      if (votes_) votes_->remove();
      if (storage_) storage_->discard_log();
      return {};
    }
    FARLIST_TRY(
        check_still_the_node(record).or_else([this](const std::string&) { stop_keeping(); }));
    if (chronicle_) chronicle_->keep(directory, record, keeper_->record());
    FARLIST_TRY(tend_storage(record));
    if (!record || !*can_answer) continue;
    FARLIST_TRY(settle_in(directory, *record));
    departure.note_founding(settings_.bootstrapped);
    // Where the machines share a kernel, the last one then need not wait for `retire`.
    for (const Seat& witness : keeper_ ? keeper_->record().witnesses : Seats()) {
      coroner_->record_end_if_seen(witness.node, witness.peer.incarnation);
    }
    if (record->leaving != 0) departure.disown_stray_notice(directory);
    if (std::exchange(is_first_look, false) && record->draining) {
      log::warn("Node {0} is drained, and gets no homes until `farlist drain --node {0} --undo`.",
                info_.id);
    }
    if ((record->missed_calls != 0 || record->heir_since != 0) &&
        directory.answer_roll_call(info_)) {
      log::warn(roll_call_lines, "Node {} has answered a roll call: {} cannot reach it.", info_.id,
                record->heir_since != 0 ? "a process that wants its id" : "a client");
    }
  }
  log::info("Node {} stops on a signal.", info_.id);
  note_vouching();
  if (!storage_) record_end();
  if (storage_) leave_if_unfounded(directory);
  if (storage_ && tombstone_->is_there()) storage_->discard_log();
  return {};
}

Answer<void> Node::tend_storage(const Answer<NodeInfo>& record) {
  if (!storage_ || !chronicle_) return {};
  if (keeper_->record().beat == Beat()) {
    return storage_->tend_enrolment({info_, *gate_, *scribe_, *chronicle_});
  }
  if (record) storage_->tend_records(*record, *chronicle_, scribe_->log());
  return {};
}

// What is left over from joining, and must not hold that up. The founder may have missed this node.
Answer<void> Node::settle_in(ClusterDirectory& directory, const NodeInfo& record) {
  owes_registration_ |=
      storage_ && record.endpoint != info_.endpoint;  // A twin has moved it (W18).
  if (owes_registration_ && directory.check_not_gone_back()) {
    const Registration own{info_, process_, installation_of_host()};
    owes_registration_ = !directory.put_node(own, &record);
  }
  if (settings_.bootstrapped || !gate_) return {};
  settings_ = directory.required_settings().value_or(settings_);
  return check_durability(settings_, info_.is_durable);
}

// A CPU quota may be set at any time, and a node that polls uses half a core's up in 50 ms. So a
// busy node looks for one more often than that. An idle one is not woken for it.
bool Node::is_due_within(Departure& departure, Nanos span) {
  constexpr Nanos kTimeBetweenLooks = 25 * kMillisecond;
  const std::clock_t before = std::clock();
  const Nanos nap = is_busy_ ? kTimeBetweenLooks : span;
  const Nanos until = monotonic_now() + span;
  for (Nanos left = span; left > 0; left = until - monotonic_now()) {
    if (departure.is_due_within(std::min(left, nap))) return true;
    fabric::heed_cpu_quota();
  }
  const Nanos used = (std::clock() - before) * (kSecond / CLOCKS_PER_SEC);
  is_busy_ = 4 * used > span;
  return false;
}

Answer<void> Node::check_still_the_node(const Answer<NodeInfo>& record) const {
  if (record && record->incarnation != info_.incarnation) {
    log::error("Node {} stops: incarnation {:016x} has superseded it.", info_.id,
               record->incarnation);
    return failure("another process, at {}, has taken over as node {}", record->endpoint, info_.id);
  }
  if (record && record->ended) {
    log::error("Node {} stops: the directory says that it is retired.", info_.id);
    return failure("node {} has been retired", info_.id);
  }
  if (keeper_ && keeper_->is_outrun()) {
    log::error("Node {} stops: its witnesses have a later beat than its own, or etcd has.",
               info_.id);
    return failure("node {} is being retired, or this machine is a clone or was restored",
                   info_.id);
  }
  return {};
}

// A reload must be on the disk before a reboot hides it. That takes a thread of its own, since the
// node's may be waiting for an etcd that is loaded later. It may be repeated.
Answer<void> Node::begin_vigil() {
  constexpr Nanos kTimeBetweenLooks = 50 * kMillisecond;
  note_vouching();
  if (!has_vmclock_ || vigil_.joinable()) return {};
  auto thread = start_thread<std::jthread>([this](const std::stop_token& stop) {
    while (sleep_unless_stopped(kTimeBetweenLooks, stop)) note_vouching();
  });
  FARLIST_TRY(thread);
  vigil_ = std::move(*thread);
  return {};
}

// W14
void Node::note_vouching() {
  if (!gate_) return;
  if (scribe_) return storage_->note_vouching(*gate_);
  const std::scoped_lock lock(vouching_mutex_);
  const std::span<uint64_t> ledger = gate_->ledger().region(0);
  const Vouching now = Vouching::of(*gate_, process_);
  const bool is_new = Vouching::in(ledger).boot != now.boot;
  now.put_in(ledger);
  if (votes_ && is_new) votes_->save_soon();  // A reloaded node has no beat that would.
}

void Node::tend_plea() {
  if (!pleader_ || !chronicle_) return;
  const recovery::Records& known = chronicle_->memory().latest;
  const auto own = known.find(records::node_key(info_.id));
  pleader_->tend(*gate_, own == known.end() ? 0 : own->second.version);
}

// Gives the last beat. The log of votes then has that, and whether an heir may take them over.
Beat Node::stop_keeping() {
  const Beat last = keeper_ ? keeper_->stop() : Beat();
  note_vouching();
  if (votes_) votes_->note_last_beat(last);
  return last;
}

void Node::record_end() {
  const Beat last = stop_keeping();
  const Answer<void> recorded =
      coroner_->record_own_end(info_, last, bequeaths_, [this] { server_.reset(); });
  if (!recorded) log::warn("Node {} could not record its end: {}.", info_.id, recorded.error());
  if (recorded && bequeaths_) {
    const Answer<void> marked = catch_up_with_own_end(coroner_->directory().store(), *gate_);
    if (!marked) log::warn("Node {} could not note its end here: {}.", info_.id, marked.error());
    if (votes_) votes_->note_last_beat(last);  // That saves the mark too.
  }
  if (lock_ && (bequeaths_ || !recorded)) lock_->leave();
}

// Its seat would otherwise wait for this very log, while the operator may be about to mend a failed
// `init` by other options. The gate is shut before the look, so no client has been answered (R19).
void Node::leave_if_unfounded(ClusterDirectory& directory) {
  if (settings_.bootstrapped) return;
  stop_keeping();
  const Answer<ClusterSettings> now = directory.required_settings();
  if (!now || now->bootstrapped || !directory.check_not_gone_back()) return;
  server_.reset();
  const Answer<void> recorded = directory.declare_exited(info_, /*for_good=*/false, /*bequest=*/0);
  if (!recorded) log::warn("Node {} could not record its end: {}.", info_.id, recorded.error());
}

// The ledger lies in the lock's file, so that the next process can take it over. In a cluster's
// folder the neighbours record ends instead.
Answer<void> Node::make_gate(const Location& location, fabric::Vmclock vmclock) {
  Answer<fabric::NodeMemory> ledger = failure("there is no file for it");
  if (lock_ && !storage_ && location.folder().empty()) ledger = lock_->make_ledger();
  bequeaths_ = ledger.has_value();
  if (!ledger)
    ledger = fabric::NodeMemory::create(1, storage_ ? Storage::kLedgerBytes : fabric::kLedgerBytes);
  FARLIST_TRY(ledger);
  gate_ = std::make_shared<fabric::HostGate>(std::move(*ledger), std::move(vmclock));
  return {};
}

Answer<void> Node::serve(const Errand& errand, fabric::TcpServerSettings tcp) {
  const ClusterSettings& settings = errand.settings;
  auto for_relay = errand.location.open_directory();
  FARLIST_TRY(for_relay);
  tcp.gate = gate_.get();
  tcp.identity = info_.peer().identity(settings.cluster_id, info_.id);
  tcp.relay = {settings.relay_columns, make_locator(std::move(*for_relay))};
  ProcessControl& own = control_.of_node(info_.id);
  tcp.cut_off = &own.cut_off;
  auto server = settings.transport == TransportKind::kTcp
                    ? fabric::start_tcp_server(tcp, memory_, own.counters)
                    : fabric::start_shm_server({settings.shm_name, tcp.identity, settings.latency},
                                               memory_, own.counters);
  FARLIST_TRY(server);
  server_ = std::move(*server);
  info_.endpoint = server_->endpoint();
  return {};
}

}  // namespace farlist
