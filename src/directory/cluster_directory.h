// The directory, and all else that a cluster's processes must agree on, as records in a store.
// Values are text, so that an operator can read them with etcdctl.
//
//   settings   six fields that turn away programs from before versions; layout version,
//              wire version, cluster id, transport, region bytes, latency, shared memory, founded,
//              relay columns
//   node/ID    machine, endpoint, incarnation, regions, draining, process, missed calls, ended
//   home/ID    primary node and region, mirror node and region, nonce; the version is the epoch
#pragma once

#include <memory>
#include <optional>

#include "base/time.h"
#include "directory/directory.h"
#include "directory/process_identity.h"
#include "directory/store.h"

namespace farlist {

enum class TransportKind : uint8_t { kShm, kTcp };

constexpr std::string_view name_of(TransportKind transport) {
  return transport == TransportKind::kShm ? "shm" : "tcp";
}

struct ClusterSettings {
  TransportKind transport = TransportKind::kTcp;
  uint32_t region_bytes = 0;
  Nanos latency = 0;         // Injected into each reply on shm.
  std::string shm_name;      // With which the names of a local cluster's shared memory begin.
  bool founded = false;      // The first homes exist, so clients may connect.
  NodeId relay_columns = 0;  // Of the grid in which nodes relay, on tcp. Zero: they do not.
  fabric::ClusterId cluster_id = 0;
  // Of the program that proposed the settings. Zero: it was from before there were versions.
  uint32_t layout_version = 0;
  uint32_t wire_version = 0;

  bool operator==(const ClusterSettings&) const = default;
};

struct Registration {
  NodeInfo node;
  ProcessIdentity process;
};

class ClusterDirectory final : public Directory {
 public:
  explicit ClusterDirectory(std::unique_ptr<Store> store) : store_(std::move(store)) {}

  Answer<std::vector<NodeInfo>> nodes() override;
  Answer<NodeInfo> node(NodeId id) override;
  Answer<NodeInfo> call(const NodeInfo& seen) override;
  Answer<std::vector<Placement>> placements() override;
  Answer<Placement> placement(HomeId home) override;
  Answer<Placement> advance(HomeId home, const Placement& next) override;

  // Nothing, until somebody has proposed some.
  Answer<std::optional<ClusterSettings>> settings();
  // Fails instead.
  Answer<ClusterSettings> required_settings();
  // The first proposal stands for ever. Returns it.
  Answer<ClusterSettings> propose(const ClusterSettings& settings);
  Answer<void> declare_founded();

  // Ascending by id, like `nodes`. There may be gaps. One without regions only reserves its id for
  // a node that is starting, and `nodes` leaves it out.
  Answer<std::vector<Registration>> registrations();
  Answer<std::optional<Registration>> registration(NodeId node);
  // Registers a node under the least id that nobody has had, and returns that id.
  Answer<NodeId> add_node(const Registration& newcomer);
  // Registers a node under its own id. If it has been here before, it keeps its draining flag, and
  // must keep its machine and its regions, on which the placements rely.
  Answer<void> put_node(Registration successor);
  Answer<void> set_draining(NodeId node, bool draining);
  // These two do nothing if another process has registered as the node since `seen` was read.
  Answer<void> answer_roll_call(const NodeInfo& seen);
  Answer<void> declare_ended(const NodeInfo& seen);

  Store& store() { return *store_; }

 private:
  std::unique_ptr<Store> store_;
};

}  // namespace farlist
