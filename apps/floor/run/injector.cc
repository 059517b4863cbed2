#include "floor/run/injector.h"

#include <algorithm>
#include <set>

namespace farlist::floor {
namespace {

using Target = Fault::Target;

constexpr size_t index_of(Target target) { return static_cast<size_t>(target); }

}  // namespace

Answer<void> check_transport(const Workload& workload, TransportKind transport) {
  for (const Fault& fault : workload.faults) {
    if (fault.kind == Fault::Kind::kPartition && transport != TransportKind::kTcp) {
      return failure("{}: `fault.kind` is partition, which needs --transport tcp", fault.origin);
    }
  }
  return {};
}

Injector::Injector(const SharedState& shared, TestCluster& cluster, std::vector<Worker>& gateways,
                   std::vector<Worker>& checkers)
    : workload_(shared.workload()), cluster_(cluster), random_(mix(workload_.seed) + 1) {
  const auto add_workers = [&](Target target, std::vector<Worker>& workers, uint32_t count) {
    std::vector<TargetState>& pool = pools_[index_of(target)];
    pool.resize(count);
    for (Worker& worker : workers) {
      if (worker.state().number < count) pool[worker.state().number].target = worker_target(worker);
    }
  };
  add_workers(Target::kGateway, gateways, workload_.gateways.count);
  add_workers(Target::kChecker, checkers, workload_.checkers.count);
  if (cluster.local() == nullptr) return;

  const bool ours = shared.part().index == 0;
  const size_t janitors = cluster.local()->janitors().value_or(std::vector<Member>()).size();
  for (size_t i = 0; i < janitors; ++i) {
    pools_[index_of(Target::kJanitor)].push_back(
        {ours ? janitor_target(*cluster.local(), i) : nullptr});
  }
  std::set<std::string> machines;
  for (const NodeLoad& node : cluster.load()) machines.insert(node.machine);
  for (const std::string& machine : machines) {
    pools_[index_of(Target::kMachine)].push_back(
        {ours ? machine_target(*cluster.local(), machine) : nullptr, machine});
  }
}

size_t Injector::pool_of(const Fault& fault) const {
  return index_of(fault.hits_machines() ? Target::kMachine : fault.target);
}

Answer<void> Injector::check() const {
  for (const Fault& fault : workload_.faults) {
    const size_t available = pools_.at(pool_of(fault)).size();
    if (fault.count > available) {
      return failure("{}: `fault.count` is {}, but the target `{}` has only {} within reach",
                     fault.origin, fault.count, name_of(fault.target), available);
    }
  }
  return check_transport(workload_, cluster_.transport());
}

void Injector::plan(const Schedule& schedule) {
  schedule_ = schedule;
  for (const Fault& fault : workload_.faults) {
    events_.emplace(schedule.from + from_seconds(fault.at_s), FaultEvent{&fault});
  }
}

Answer<void> Injector::run_events(Nanos now) {
  while (next_event() <= now && next_event() < schedule_.until) {
    const auto [planned, event] = *events_.begin();
    events_.erase(events_.begin());
    FARLIST_TRY(event.entry != nullptr ? heal(*event.entry) : inject(*event.fault, planned));
  }
  return {};
}

// Draws the fault's targets from those that have no fault just now.
std::vector<Injector::TargetState*> Injector::draw(const Fault& fault) {
  std::vector<TargetState*> drawn;
  for (TargetState& entry : pools_.at(pool_of(fault))) {
    if (entry.held_by == nullptr) drawn.push_back(&entry);
  }
  shuffle(drawn, random_);
  if (fault.target == Target::kBusiestMachine) {
    std::map<std::string, uint64_t> served;
    for (const NodeLoad& node : cluster_.load()) served[node.machine] += node.messages;
    std::ranges::stable_sort(drawn, std::greater(),
                             [&](const TargetState* one) { return served[one->machine]; });
  }
  drawn.resize(std::min<size_t>(drawn.size(), fault.count));
  return drawn;
}

Answer<void> Injector::inject(const Fault& fault, Nanos planned) {
  for (TargetState* const entry : draw(fault)) {
    entry->held_by = &fault;
    if (fault.for_ms > 0) {
      events_.emplace(planned + from_millis(fault.for_ms), FaultEvent{&fault, entry});
    }
    if (!entry->target) continue;
    FARLIST_TRY(entry->target->inject(fault.kind));
    entry->fault_record = fault_records_.size();
    fault_records_.push_back({.kind = std::string(name_of(fault.kind)),
                              .target = entry->target->name(),
                              .of_machine = fault.hits_machines(),
                              .from = monotonic_now() - schedule_.from});
  }
  if (fault.every_s > 0) events_.emplace(planned + from_seconds(fault.every_s), FaultEvent{&fault});
  return {};
}

Answer<void> Injector::heal(TargetState& entry) {
  const Fault& fault = *std::exchange(entry.held_by, nullptr);
  if (!entry.target) return {};
  // A fault that began late still lasts as long as it should.
  FaultRecord& fault_record = fault_records_[entry.fault_record];
  const Nanos end = schedule_.from + fault_record.from + from_millis(fault.for_ms);
  std::ignore =
      sleep_until(std::min(end, schedule_.until));  // If the run is interrupted, heal at once.
  fault_record.until = monotonic_now() - schedule_.from;
  return entry.target->heal(fault.kind);
}

Answer<void> Injector::heal_remaining() {
  for (TargetState* const entry : still_held()) {
    if (entry->held_by->for_ms > 0) {
      FARLIST_TRY(heal(*entry));
    } else if (!entry->target->outlasts_trading()) {
      FARLIST_TRY(entry->target->heal(std::exchange(entry->held_by, nullptr)->kind));
    }
  }
  return {};
}

// However the run ends, a cluster given with --cluster is not left paused or partitioned.
Injector::~Injector() {
  for (TargetState* const entry : still_held()) {
    const Fault::Kind kind = entry->held_by->kind;
    if (kind != Fault::Kind::kKill) std::ignore = entry->target->heal(kind);
  }
}

std::vector<Injector::TargetState*> Injector::still_held() {
  std::vector<TargetState*> held;
  for (std::vector<TargetState>& pool : pools_) {
    for (TargetState& entry : pool) {
      if (entry.held_by != nullptr && entry.target) held.push_back(&entry);
    }
  }
  return held;
}

}  // namespace farlist::floor
