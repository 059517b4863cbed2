// A node: memory, a thread that serves it, and a record in the directory. It knows no lists.
#pragma once

#include <unistd.h>

#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "cluster/cluster_spec.h"
#include "cluster/control_block.h"
#include "cluster/removal.h"
#include "fabric/memory.h"
#include "fabric/server.h"
#include "membership/fate.h"
#include "membership/keeper.h"
#include "membership/plea.h"
#include "node/departure.h"
#include "node/storage.h"
#include "node/vote_folder.h"
#include "recovery/chronicle.h"

namespace farlist {

struct NodeOptions {
  std::string cluster;
  std::string machine;
  // Without one, a node takes the id in its log, that of its machine's node at the same endpoint,
  // or else a new one.
  std::optional<NodeId> id;
  uint32_t memory_mib = kDefaultMemoryMib;
  std::string listen = "127.0.0.1:0";  // HOST:PORT. Port 0 is any that is free.
  std::string advertised_host;         // The host for clients, if it is not that of `listen`.
  std::string secret_file;
  std::string vmclock;  // The device of fabric/vmclock.h. If empty, the usual one or none.
  // It has no regions, and only votes. That lets two machines go on while one of them is silent. It
  // is off because a node with regions votes too (journal/witnesses.md).
  bool is_witness = false;
  std::string data_dir;  // Where it keeps its memory and its ledger too (storage.h), if anywhere.
  // It resumes even if too few witnesses answer. That is off because an old disk could then vote.
  // Give it once, if their disks are gone (journal/bugs/no-witness-left-to-ask.md).
  bool trusts_disk = false;
};

// Those of the cluster that its data folder is of, unless that has been shut down.
std::optional<ClusterSettings> remembered_settings(const NodeOptions& options);

// Serves until it is destroyed. It starts empty. No region then has any home's fence key, so it
// refuses every access to a home until a client has given it a fresh copy. It may only have
// inherited some fallbacks (succession.h). With a data folder it resumes instead, if it can.
class Node {
 public:
  // Requires that the cluster has its settings. It waits for as long as a home needs an earlier
  // process of this node that may live on (succession.h).
  static Answer<std::unique_ptr<Node>> join(const NodeOptions& options);

  Node(fabric::NodeMemory memory, ControlBlock control)
      : memory_(std::move(memory)), control_(std::move(control)) {}

  const NodeInfo& info() const { return info_; }
  fabric::ClusterId cluster_id() const { return settings_.cluster_id; }

  // Answers the roll call (mirror/roll_call.h) until its departure is due, and then stops serving
  // and, unless it is durable, records that. Fails as soon as the directory no longer counts this
  // process as the node. It also ends once it finds the cluster's tombstone.
  Answer<void> run(ClusterDirectory& directory, Departure& departure);

 private:
  struct Errand;

  static Answer<std::unique_ptr<Node>> make(const Errand& errand);
  Answer<void> resume(const Errand& errand);
  Answer<void> start_empty(const Errand& errand);
  Answer<void> equip(const Errand& errand, recovery::Report remembered);
  Answer<void> appoint_coroner(const NodeOptions& options);
  Answer<void> begin_keeping(const Errand& errand);
  Answer<void> make_gate(const Location& location, fabric::Vmclock vmclock);
  Answer<void> serve(const Errand& errand, fabric::TcpServerSettings tcp);
  bool is_due_within(Departure& departure, Nanos span);
  Answer<void> check_still_the_node(const Answer<NodeInfo>& record) const;
  Answer<void> settle_in(ClusterDirectory& directory, const NodeInfo& record);
  Answer<void> tend_storage(const Answer<NodeInfo>& record);
  Answer<void> begin_vigil();
  void note_vouching();
  void tend_plea();
  Beat stop_keeping();
  void record_end();
  void leave_if_unfounded(ClusterDirectory& directory);

  NodeInfo info_;
  ProcessIdentity process_ = ProcessIdentity::of(getpid());
  bool is_busy_ = false;
  bool bequeaths_ = false;
  bool owes_registration_ = false;    // The record still has the last process's pid and address.
  std::shared_ptr<Storage> storage_;  // If it is durable, like `scribe_`.
  std::optional<LifeLock> lock_;      // It outlives the server.
  fabric::NodeMemory memory_;
  ControlBlock control_;
  ClusterSettings settings_;
  std::unique_ptr<Coroner> coroner_;
  std::unique_ptr<Tombstone> tombstone_;
  std::shared_ptr<fabric::HostGate> gate_;  // If the cluster `has_leases`.
  std::unique_ptr<disk::Scribe> scribe_;
  std::unique_ptr<VoteFolder> votes_;  // In its place.
  // These three are there with the gate.
  std::unique_ptr<Keeper> keeper_;
  std::optional<recovery::Chronicle> chronicle_;
  std::optional<Pleader> pleader_;
  std::unique_ptr<fabric::Server> server_;
  bool has_vmclock_ = false;
  std::mutex vouching_mutex_;  // For those words of a ledger without a log.
  std::jthread vigil_;         // It ends before all that it uses.
};

}  // namespace farlist
