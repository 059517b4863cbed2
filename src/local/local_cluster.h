// A whole cluster on this machine, run from a folder.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "cluster/cluster_spec.h"
#include "cluster/control_block.h"
#include "cluster/folder.h"
#include "cluster/process.h"

namespace farlist {

struct LocalNode {
  NodeId id = 0;
  std::string machine;
  Member member;
};

// What a node has served since the cluster started, its earlier processes included.
struct NodeCounters {
  uint64_t messages = 0;
  uint64_t verbs = 0;
};

// All state is in the folder, so any process may open the cluster and act on it. Destroying this
// object stops nothing.
class LocalCluster {
 public:
  // Puts the first lists into the cluster at that address, before any other client is let in.
  using Filler = std::function<Answer<void>(const std::string&)>;
  // Returns once the cluster serves. Checks the spec and the host's limits first, and leaves no
  // process or shared memory behind if it fails. It clears away what a command that was cut short
  // has left (Q10). This process must be the farlist program.
  static Answer<LocalCluster> start(const std::filesystem::path& path, ClusterSpec spec,
                                    const Filler& fill = {});
  static Answer<LocalCluster> open(const std::filesystem::path& path,
                                   ChildLifetime lifetime = ChildLifetime::kDetached);

  // Starts again what has ended of a durable cluster (revival.h). False if the folder has none.
  enum class Revival : uint8_t { kDirectory, kAll };
  static Answer<bool> revive(const std::filesystem::path& path, Revival what);

  // Unlike the nodes, a folder knows whether its cluster's first lists were all put in. Does
  // nothing for a URL.
  static Answer<void> open_after_recovery(const std::filesystem::path& path);

  // Fails, and says what to do, if the folder has one of which no process is left.
  static Answer<void> check_not_stopped(const std::filesystem::path& path);

  // Ends every process and frees the shared memory. Only the logs stay. Works whatever state the
  // cluster is in, unless some of its processes are hidden from this one.
  // Fails, and changes nothing, if a later cluster has the folder.
  // `saved_to` is the final dump, which the folder names until it is empty.
  static Answer<void> stop(const Folder& folder, const std::filesystem::path& saved_to = {});
  Answer<void> stop() const { return stop(folder_); }
  // The same, but all that `revive` needs stays. Gives false, and does nothing, for any other.
  static Answer<bool> stop_if_durable(const Folder& folder);

  // For AsyncClient::connect, StatusReader and --cluster.
  std::string address() const { return folder_.path(); }

  // Ascending by id. In a cluster that nobody has added to, the id is the index.
  Answer<std::vector<LocalNode>> nodes() const;
  Answer<std::vector<Member>> janitors() const;
  Answer<std::vector<Member>> etcd_members() const;
  Answer<Member> node(NodeId id) const { return folder_.member(Role::kNode, id); }
  Answer<Member> janitor(size_t index) const { return folder_.member(Role::kJanitor, index); }

  // Starts a node that has ended again, and returns once it listens. It is empty unless durable.
  Answer<void> restart_node(NodeId node) const;
  Answer<void> restart_janitor(size_t index) const;

  // Works on a stopped or dead node too.
  NodeCounters counters(NodeId node) const;

  // TCP only: while it is cut off, the node hears and answers nobody, and closes nothing.
  void set_node_cut_off(NodeId node, bool cut_off) const;
  // Likewise for a janitor, which still reaches the directory.
  void set_janitor_cut_off(size_t index, bool cut_off) const;

 private:
  static Answer<LocalCluster> in_folder(const Folder& folder, ChildLifetime lifetime);
  LocalCluster(Folder folder, std::shared_ptr<ControlBlock> control, ChildLifetime lifetime)
      : folder_(std::move(folder)), control_(std::move(control)), lifetime_(lifetime) {}

  Folder folder_;
  std::shared_ptr<ControlBlock> control_;
  ChildLifetime lifetime_;  // Of the processes that this object starts.
};

}  // namespace farlist
