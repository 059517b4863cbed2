// Decides when each fault is injected and into which targets, and records the faults as they
// happened.
#pragma once

#include <map>
#include <vector>

#include "floor/report/results.h"
#include "floor/run/fault_targets.h"
#include "floor/run/test_cluster.h"

namespace farlist::floor {

// Refuses faults that cannot be injected into a cluster with this transport.
Answer<void> check_transport(const Workload& workload, TransportKind transport);

class Injector {
 public:
  // All parts of a floor draw the same targets, and each injects faults only into its own.
  Injector(const SharedState& shared, TestCluster& cluster, std::vector<Worker>& gateways,
           std::vector<Worker>& checkers);
  ~Injector();

  // Refuses faults that this cluster has no targets for.
  Answer<void> check() const;

  void plan(const Schedule& schedule);
  Nanos next_event() const { return events_.empty() ? kNever : events_.begin()->first; }
  Answer<void> run_events(Nanos now);
  // Heals the faults that are still on, except a machine's with `for_ms = 0`.
  Answer<void> heal_remaining();

  const std::vector<FaultRecord>& fault_records() const { return fault_records_; }

 private:
  struct TargetState {
    std::unique_ptr<FaultTarget> target;  // Null if it is another part's.
    std::string machine;
    const Fault* held_by = nullptr;
    size_t fault_record = 0;
  };
  // Injects `fault`, or heals it if `entry` is set.
  struct FaultEvent {
    const Fault* fault;
    TargetState* entry = nullptr;
  };

  size_t pool_of(const Fault& fault) const;
  std::vector<TargetState*> draw(const Fault& fault);
  std::vector<TargetState*> still_held();
  Answer<void> inject(const Fault& fault, Nanos planned);
  Answer<void> heal(TargetState& entry);

  const Workload& workload_;
  TestCluster& cluster_;
  Random random_;
  Schedule schedule_;
  std::array<std::vector<TargetState>, 4> pools_;  // Gateways, checkers, janitors, machines.
  std::multimap<Nanos, FaultEvent> events_;
  std::vector<FaultRecord> fault_records_;
};

}  // namespace farlist::floor
