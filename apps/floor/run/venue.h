// The cluster that a run uses: one of its own, which goes when this does, or one that it was given.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "cluster/local_cluster.h"
#include "floor/report/findings.h"
#include "floor/run/crew.h"

namespace farlist::floor {

class Venue {
 public:
  static Answer<std::unique_ptr<Venue>> start(const ClusterSpec& spec);
  static Answer<std::unique_ptr<Venue>> visit(const Address& address, uint32_t clients);
  ~Venue();

  const Address& address() const { return address_; }
  TransportKind transport() const { return transport_; }
  size_t nodes() const { return load_.size(); }
  bool is_own() const { return !own_folder_.empty(); }
  ClusterDirectory& directory() { return *directory_; }
  // Null for a cluster on other machines, whose processes are out of reach.
  const LocalCluster* local() const { return local_ ? &*local_ : nullptr; }

  // Each node's work since the venue was opened, over all its lives. Zero unless it is local.
  const std::vector<NodeLoad>& load();

 private:
  Venue() = default;
  Answer<void> look_around();

  Address address_;
  std::filesystem::path own_folder_;
  Process undertaker_;
  std::optional<LocalCluster> local_;
  std::unique_ptr<ClusterDirectory> directory_;
  TransportKind transport_ = TransportKind::kShm;
  std::vector<NodeLoad> load_;
  std::vector<NodeCounters> at_opening_;
};

}  // namespace farlist::floor
