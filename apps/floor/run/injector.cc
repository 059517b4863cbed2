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

Injector::Injector(const Stage& stage, Venue& venue, std::vector<Worker>& gateways,
                   std::vector<Worker>& checkers)
    : workload_(stage.workload()), venue_(venue), random_(mix(workload_.seed) + 1) {
  const auto enrol = [&](Target target, std::vector<Worker>& workers, uint32_t count) {
    std::vector<Candidate>& pool = pools_[index_of(target)];
    pool.resize(count);
    for (Worker& worker : workers) {
      if (worker.seat().number < count) pool[worker.seat().number].target = worker_target(worker);
    }
  };
  enrol(Target::kGateway, gateways, workload_.gateways.count);
  enrol(Target::kChecker, checkers, workload_.checkers.count);
  if (venue.local() == nullptr) return;

  const bool ours = stage.part().index == 0;
  const size_t janitors = venue.local()->janitors().value_or(std::vector<Member>()).size();
  for (size_t i = 0; i < janitors; ++i) {
    pools_[index_of(Target::kJanitor)].push_back(
        {ours ? janitor_target(*venue.local(), i) : nullptr});
  }
  std::set<std::string> machines;
  for (const NodeLoad& node : venue.load()) machines.insert(node.machine);
  for (const std::string& machine : machines) {
    pools_[index_of(Target::kMachine)].push_back(
        {ours ? machine_target(*venue.local(), machine) : nullptr, machine});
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
  return check_transport(workload_, venue_.transport());
}

void Injector::plan(const Schedule& schedule) {
  schedule_ = schedule;
  for (const Fault& fault : workload_.faults) {
    steps_.emplace(schedule.from + from_seconds(fault.at_s), Step{&fault});
  }
}

Answer<void> Injector::take_steps(Nanos now) {
  while (next_step() <= now && next_step() < schedule_.until) {
    const auto [planned, step] = *steps_.begin();
    steps_.erase(steps_.begin());
    FARLIST_TRY(step.candidate != nullptr ? relieve(*step.candidate)
                                          : strike(*step.fault, planned));
  }
  return {};
}

// Among those that no other fault holds just now.
std::vector<Injector::Candidate*> Injector::draw(const Fault& fault) {
  std::vector<Candidate*> drawn;
  for (Candidate& candidate : pools_.at(pool_of(fault))) {
    if (candidate.held_by == nullptr) drawn.push_back(&candidate);
  }
  shuffle(drawn, random_);
  if (fault.target == Target::kBusiestMachine) {
    std::map<std::string, uint64_t> served;
    for (const NodeLoad& node : venue_.load()) served[node.machine] += node.messages;
    std::ranges::stable_sort(drawn, std::greater(),
                             [&](const Candidate* one) { return served[one->machine]; });
  }
  drawn.resize(std::min<size_t>(drawn.size(), fault.count));
  return drawn;
}

Answer<void> Injector::strike(const Fault& fault, Nanos planned) {
  for (Candidate* const candidate : draw(fault)) {
    candidate->held_by = &fault;
    if (fault.for_ms > 0) {
      steps_.emplace(planned + from_millis(fault.for_ms), Step{&fault, candidate});
    }
    if (!candidate->target) continue;
    FARLIST_TRY(candidate->target->strike(fault.kind));
    candidate->incident = incidents_.size();
    incidents_.push_back({.kind = std::string(name_of(fault.kind)),
                          .target = candidate->target->name(),
                          .of_machine = fault.hits_machines(),
                          .from = monotonic_now() - schedule_.from});
  }
  if (fault.every_s > 0) steps_.emplace(planned + from_seconds(fault.every_s), Step{&fault});
  return {};
}

Answer<void> Injector::relieve(Candidate& candidate) {
  const Fault& fault = *std::exchange(candidate.held_by, nullptr);
  if (!candidate.target) return {};
  // A fault that began late still lasts as long as it should.
  Incident& incident = incidents_[candidate.incident];
  const Nanos end = schedule_.from + incident.from + from_millis(fault.for_ms);
  std::ignore = nap_until(std::min(end, schedule_.until));  // If interrupted, all the more reason.
  incident.until = monotonic_now() - schedule_.from;
  return candidate.target->relieve(fault.kind);
}

Answer<void> Injector::conclude() {
  for (Candidate* const candidate : still_held()) {
    if (candidate->held_by->for_ms > 0) {
      FARLIST_TRY(relieve(*candidate));
    } else if (!candidate->target->outlasts_trading()) {
      FARLIST_TRY(candidate->target->relieve(std::exchange(candidate->held_by, nullptr)->kind));
    }
  }
  return {};
}

// However the run ends, a cluster that was lent to it is not left frozen or cut off.
Injector::~Injector() {
  for (Candidate* const candidate : still_held()) {
    const Fault::Kind kind = candidate->held_by->kind;
    if (kind != Fault::Kind::kKill) std::ignore = candidate->target->relieve(kind);
  }
}

std::vector<Injector::Candidate*> Injector::still_held() {
  std::vector<Candidate*> held;
  for (std::vector<Candidate>& pool : pools_) {
    for (Candidate& candidate : pool) {
      if (candidate.held_by != nullptr && candidate.target) held.push_back(&candidate);
    }
  }
  return held;
}

}  // namespace farlist::floor
