// Decides which faults fall when and on whom, and keeps a record of them as they happened.
#pragma once

#include <map>
#include <vector>

#include "floor/report/findings.h"
#include "floor/run/fault_targets.h"
#include "floor/run/venue.h"

namespace farlist::floor {

// Refuses faults that cannot be injected into a cluster with this transport.
Answer<void> check_transport(const Workload& workload, TransportKind transport);

class Injector {
 public:
  // In a floor of several parts all draw alike, and each strikes those that are its own.
  Injector(const Stage& stage, Venue& venue, std::vector<Worker>& gateways,
           std::vector<Worker>& checkers);
  ~Injector();

  // Refuses faults that this cluster has no targets for.
  Answer<void> check() const;

  void plan(const Schedule& schedule);
  Nanos next_step() const { return steps_.empty() ? kNever : steps_.begin()->first; }
  Answer<void> take_steps(Nanos now);
  // Ends the faults that are still on, but for machines that were never to come back.
  Answer<void> conclude();

  const std::vector<Incident>& incidents() const { return incidents_; }

 private:
  struct Candidate {
    std::unique_ptr<FaultTarget> target;  // Null if it is another part's.
    std::string machine;
    const Fault* held_by = nullptr;
    size_t incident = 0;
  };
  // Strikes, or, if it names a candidate, relieves.
  struct Step {
    const Fault* fault;
    Candidate* candidate = nullptr;
  };

  size_t pool_of(const Fault& fault) const;
  std::vector<Candidate*> draw(const Fault& fault);
  std::vector<Candidate*> still_held();
  Answer<void> strike(const Fault& fault, Nanos planned);
  Answer<void> relieve(Candidate& candidate);

  const Workload& workload_;
  Venue& venue_;
  Random random_;
  Schedule schedule_;
  std::array<std::vector<Candidate>, 4> pools_;  // Gateways, checkers, janitors, machines.
  std::multimap<Nanos, Step> steps_;
  std::vector<Incident> incidents_;
};

}  // namespace farlist::floor
