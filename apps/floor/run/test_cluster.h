// The cluster that a run uses: either one that it starts, and that the destructor removes, or an
// existing one that it attaches to.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "floor/report/results.h"
#include "floor/run/evidence.h"
#include "floor/run/worker.h"
#include "local/local_cluster.h"

namespace farlist::floor {

class TestCluster {
 public:
  // Its logs go to `evidence` before it is removed, even if it does not start.
  static Answer<std::unique_ptr<TestCluster>> start(const ClusterSpec& spec, Evidence& evidence);
  static Answer<std::unique_ptr<TestCluster>> attach(const ClusterAddress& address,
                                                     uint32_t clients);
  ~TestCluster();

  const ClusterAddress& address() const { return address_; }
  TransportKind transport() const { return transport_; }
  size_t nodes() const { return load_.size(); }
  bool is_own() const { return !own_folder_.empty(); }
  ClusterDirectory& directory() { return *directory_; }
  // Null for a cluster on other machines, whose processes are out of reach.
  const LocalCluster* local() const { return local_ ? &*local_ : nullptr; }

  // Adds a violation for each process of the run's own cluster whose log shows a failed check, and
  // puts that place of the log into the report.
  void testify(CheckResult& result) const;

  // Each node's work since `start` or `attach`, across its restarts. Zero unless the cluster is
  // local.
  const std::vector<NodeLoad>& load();

 private:
  TestCluster() = default;
  Answer<void> load_directory();

  ClusterAddress address_;
  std::filesystem::path own_folder_;
  Evidence* evidence_ = nullptr;
  Process reaper_;
  std::optional<LocalCluster> local_;
  std::unique_ptr<ClusterDirectory> directory_;
  TransportKind transport_ = TransportKind::kShm;
  std::vector<NodeLoad> load_;
  std::vector<NodeCounters> at_start_;
};

}  // namespace farlist::floor
