// The things that a fault can befall, and what each kind of fault does to them.
#pragma once

#include <memory>
#include <string>

#include "cluster/local_cluster.h"
#include "floor/run/crew.h"

namespace farlist::floor {

class FaultTarget {
 public:
  virtual ~FaultTarget() = default;

  virtual std::string name() const = 0;
  virtual Answer<void> strike(Fault::Kind kind) = 0;
  virtual Answer<void> relieve(Fault::Kind kind) = 0;
  // Whether a fault that is never to end goes on while the lists are read for the last time.
  virtual bool outlasts_trading() const = 0;
};

std::unique_ptr<FaultTarget> worker_target(Worker& worker);
std::unique_ptr<FaultTarget> janitor_target(const LocalCluster& cluster, size_t index);
std::unique_ptr<FaultTarget> machine_target(const LocalCluster& cluster, std::string machine);

}  // namespace farlist::floor
