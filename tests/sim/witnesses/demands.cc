#include "sim/witnesses/demands.h"

#include <algorithm>

namespace farlist::witnesses {
namespace {

constexpr Nanos kLongestWait = kSecond;
constexpr Nanos kTimeOfRest = 4 * kSecond;

bool stops_rising(Cluster& cluster, const std::function<uint64_t()>& count, Nanos limit) {
  Timeline& timeline = cluster.timeline;
  for (const Nanos until = timeline.now() + limit; timeline.now() < until && !timeline.stopped();) {
    const uint64_t before = count();
    if (!timeline.run_until([&] { return count() != before; }, kTimeOfRest)) return true;
  }
  return false;
}

}  // namespace

void demand_service(Cluster& cluster, Hosts failed, Nanos span) {
  Timeline& timeline = cluster.timeline;
  std::vector<Node*> others;
  for (NodeId id = 0; id < cluster.nodes(); ++id) {
    const bool has_failed = (failed & only(cluster.machine_of(id))) != 0;
    if (!has_failed && !cluster.node(id).info().is_witness()) others.push_back(&cluster.node(id));
  }
  for (const Nanos until = timeline.now() + span; timeline.now() < until && !timeline.stopped();) {
    // An answer to a new client takes a quorum, so it shows more than an open gate would.
    std::vector<Cluster::Outcome<bool>> swaps;
    for (const Node* node : others) swaps.push_back(cluster.swap(node->info()));
    const auto epoch = timeline.dice().one_in(2) ? cluster.read_epoch() : cluster.raise_epoch();
    const Nanos due = timeline.now() + kLongestWait;
    for (size_t i = 0; i < others.size(); ++i) {
      if (cluster.await(swaps[i], due - timeline.now()) == true) continue;
      return timeline.fail("{} does not answer", others[i]->name());
    }
    const std::optional<Answer<uint32_t>> answer = cluster.await(epoch, due - timeline.now());
    if (!answer || !*answer) {
      return timeline.fail("the directory does not answer: {}", answer ? answer->error() : "late");
    }
    timeline.run_for(timeline.dice().between(0, std::min(span, 1500 * kMillisecond)));
  }
}

void demand_relay(Cluster& cluster, int crashes) {
  Timeline& timeline = cluster.timeline;
  for (int turn = 0; turn < crashes && !timeline.stopped(); ++turn) {
    const Host machine = turn % cluster.machines();
    for (const NodeId id : cluster.nodes_of(machine)) cluster.set_state(id, Process::State::kEnded);
    const auto are_up = [&] {
      for (NodeId id = 0; id < cluster.nodes(); ++id) {
        if (cluster.machine_of(id) != machine && !cluster.node(id).gate().is_open()) return false;
      }
      return true;
    };
    if (!timeline.run_until(are_up, 2 * kSecond)) timeline.fail("a successor has no lease");
    demand_service(cluster, only(machine), timeline.dice().spread(kMillisecond, 3 * kSecond));
    for (const NodeId id : cluster.nodes_of(machine)) cluster.start(id);
  }
}

void demand_recovery(Cluster& cluster, Nanos limit) {
  const auto has_recovered = [&](const Quorums& quorums) {
    bool are_open = true;
    for (NodeId id = 0; id < cluster.nodes(); ++id) {
      cluster.start(id);
      are_open &= cluster.node(id).gate().is_open();
    }
    return are_open && quorums.are_whole() && !quorums.are_being_seated();
  };
  if (!cluster.await_quorums(has_recovered, limit)) {
    cluster.timeline.fail("the cluster does not recover");
  }
}

void demand_rest(Cluster& cluster, Nanos limit) {
  const auto writes = [&] { return cluster.etcd.states().size(); };
  if (!stops_rising(cluster, writes, limit)) cluster.timeline.fail("etcd is written to at rest");
}

void demand_steady_seats(Cluster& cluster, Nanos limit) {
  const auto changes = [&] {
    return cluster.tally[Rare::kCouncilChanged] + cluster.tally[Rare::kWitnessesChanged];
  };
  if (!stops_rising(cluster, changes, limit)) cluster.timeline.fail("the seats keep changing");
}

}  // namespace farlist::witnesses
