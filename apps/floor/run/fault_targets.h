// The targets of faults (workers, janitors and machines), and how each kind of fault is injected
// into them and healed.
#pragma once

#include <memory>
#include <string>

#include "floor/run/worker.h"
#include "local/local_cluster.h"

namespace farlist::floor {

class FaultTarget {
 public:
  virtual ~FaultTarget() = default;

  virtual std::string name() const = 0;
  virtual Answer<void> inject(Fault::Kind kind) = 0;
  virtual Answer<void> heal(Fault::Kind kind) = 0;
  // Whether a fault with `for_ms = 0` stays on during the final read of the lists.
  virtual bool outlasts_trading() const = 0;
};

std::unique_ptr<FaultTarget> worker_target(Worker& worker);
std::unique_ptr<FaultTarget> janitor_target(const LocalCluster& cluster, size_t index);
std::unique_ptr<FaultTarget> machine_target(const LocalCluster& cluster, std::string machine);

}  // namespace farlist::floor
