#include "sim/witnesses/schedule.h"

#include <algorithm>

#include "sim/witnesses/demands.h"
#include "sim/witnesses/saboteur.h"

namespace farlist::witnesses {
namespace {

using Cut = Network::Cut;

enum class Kind : uint8_t { kInTurn, kRelay, kWeather, kLopsided, kHavoc, kOutage, kRot };
constexpr std::array kKindNames{"in turn", "relay",  "weather", "lopsided",
                                "havoc",   "outage", "rot"};

// A node may come back with a change of its witnesses under way, which `Quorums` cannot see.
constexpr Nanos kTimeToFinishAChange = 300 * kMillisecond;

// Gives what brings the machine back.
std::function<void()> fail_machine(Cluster& cluster, Host machine) {
  sim::Dice& dice = cluster.timeline.dice();
  const std::vector<NodeId> ids = cluster.nodes_of(machine);
  const uint64_t way = dice.below(6);
  if (way == 0) {
    const Cut cut{only(machine), ~only(machine)};
    cluster.timeline.trace("machine {} is cut off", machine);
    cluster.network.cut(cut);
    return [&cluster, cut, ids] {
      cluster.network.mend(cut);
      // `Quorums` cannot see the calls that were lost meanwhile. Those to a ledger take a second to
      // be given up, and those to etcd up to 8 s.
      cluster.timeline.run_for(1200 * kMillisecond);
      const auto is_back = [&](NodeId id) { return !cluster.node(id).is_visiting(); };
      cluster.timeline.run_until([&] { return std::ranges::all_of(ids, is_back); }, 9 * kSecond);
      cluster.timeline.run_for(kTimeToFinishAChange);
    };
  }
  for (const NodeId id : ids) {
    way == 5 ? cluster.node(id).stop() : cluster.set_state(id, static_cast<Process::State>(way));
  }
  return [&cluster, ids, way] {
    for (const NodeId id : ids) {
      Node& node = cluster.node(id);
      if (node.is_stopping())
        cluster.timeline.run_until([&] { return node.is_dead(); }, 9 * kSecond);
      cluster.set_state(id, Process::State::kRunning);
      cluster.start(id);
    }
    if (way <= 2) cluster.timeline.run_for(kTimeToFinishAChange);
  };
}

// While there are more than three machines, a failed one may stay away.
void fail_in_turn(Cluster& cluster) {
  Timeline& timeline = cluster.timeline;
  sim::Dice& dice = timeline.dice();
  std::map<Host, std::function<void()>> away;
  Hosts have_been_away = 0;
  const auto bring_one_back = [&] {
    const auto back = std::next(away.begin(), dice.below(away.size()));
    timeline.trace("machine {} comes back", back->first);
    have_been_away |= only(back->first);
    away.extract(back).mapped()();
  };
  for (int turn = 0; turn < 4 && !timeline.stopped(); ++turn) {
    const auto are_safe = [&](const Quorums& quorums) {
      // Most of a node's witnesses may have failed while it was away itself. It needs them back.
      const auto was_away = [&](NodeId id) {
        return (have_been_away & only(cluster.machine_of(id))) != 0;
      };
      if (!away.empty() && std::ranges::any_of(quorums.nodes_without_quorum, was_away)) {
        bring_one_back();
        return false;
      }
      return quorums.survive_a_failure && quorums.machines + away.size() == cluster.machines();
    };
    if (!cluster.await_quorums(are_safe, 20 * kSecond)) {
      return timeline.fail("the next failure would still not be survived");
    }
    have_been_away = 0;
    Hosts failed = 0;
    for (NodeId id = 0; id < cluster.nodes(); ++id) {
      if (!cluster.node(id).has_joined()) failed |= only(cluster.machine_of(id));
    }
    Host machine = 0;
    do machine = dice.below(cluster.machines());
    while (away.contains(machine));
    away[machine] = fail_machine(cluster, machine);
    for (const auto& [host, revive] : away) failed |= only(host);
    demand_service(cluster, failed, dice.spread(100 * kMillisecond, 4 * kSecond));
    ++cluster.tally[Rare::kFailureSurvived];
    while (!away.empty() && (cluster.machines() - away.size() < kLeastMachines || dice.one_in(3))) {
      bring_one_back();
    }
  }
}

void make_trouble(Cluster& cluster, Saboteur& saboteur, Kind kind) {
  Timeline& timeline = cluster.timeline;
  sim::Dice& dice = timeline.dice();
  Process& visitor = cluster.visit(Cluster::kClientHost + dice.below(4),
                                   [&dice] { return dice.spread(20 * kMillisecond, 3 * kSecond); });
  // A schedule with all kinds of faults would mostly be beyond what the rules promise.
  std::vector faults{&Saboteur::make_weather};
  while (kind == Kind::kHavoc && faults.size() == 1) {
    if (dice.one_in(2)) faults.push_back(&Saboteur::copy_a_node);
    if (dice.one_in(3)) faults.push_back(&Saboteur::retire_a_node);
    if (dice.one_in(2)) faults.push_back(&Saboteur::put_etcd_back);
    if (dice.one_in(5)) faults.push_back(&Saboteur::forget_a_write);
  }
  if (kind == Kind::kHavoc && dice.one_in(4)) faults.push_back(&Saboteur::reboot_a_machine);
  const bool ends_on_an_island = kind == Kind::kHavoc && dice.one_in(16);
  for (int64_t left = dice.between(2, 10); left > 0; --left) {
    timeline.run_for(dice.spread(10 * kMillisecond, 3 * kSecond));
    (saboteur.*dice.among(faults))();
  }
  if (ends_on_an_island) saboteur.retire_an_island();
  timeline.run_for(kind == Kind::kHavoc ? 8 * kSecond : dice.between(0, 6 * kSecond));
  visitor.become(Process::State::kEnded);
  saboteur.relent();
}

// With one bad disk at most, a cluster of three machines or more must come back by itself.
void trouble_disks(Cluster& cluster, Saboteur& saboteur, Kind kind) {
  Timeline& timeline = cluster.timeline;
  sim::Dice& dice = timeline.dice();
  Process& visitor = cluster.visit(Cluster::kClientHost + dice.below(4),
                                   [&dice] { return dice.spread(20 * kMillisecond, 3 * kSecond); });
  for (int i = 0; i < 2; ++i) saboteur.watch(cluster.node(dice.below(cluster.nodes())));
  std::vector faults{&Saboteur::make_weather, &Saboteur::cut_the_power, &Saboteur::trouble_a_disk};
  if (kind == Kind::kRot) {
    faults.push_back(dice.one_in(3) ? &Saboteur::start_a_twin : &Saboteur::spoil_a_disk);
    faults.push_back(faults.back());
    if (dice.one_in(3)) faults.push_back(&Saboteur::retire_a_node);
    if (dice.one_in(3)) faults.push_back(&Saboteur::put_etcd_back);
  } else if (cluster.machines() >= kLeastMachines && dice.one_in(2)) {
    saboteur.spoil_a_disk();
  }
  for (int64_t left = dice.between(2, 8); left > 0; --left) {
    timeline.run_for(dice.spread(10 * kMillisecond, 3 * kSecond));
    (saboteur.*dice.among(faults))();
  }
  timeline.run_for(dice.between(0, 6 * kSecond));
  visitor.become(Process::State::kEnded);
  saboteur.relent();
  if (kind == Kind::kRot) timeline.run_for(5 * kSecond);
}

void cut_on_one_side(Cluster& cluster) {
  sim::Dice& dice = cluster.timeline.dice();
  const Hosts one = only(dice.below(cluster.machines()));
  const Hosts others = (dice.one_in(2) ? kAllHosts : dice.next()) & 0xFF & ~one;
  const Cut::Kind kind = dice.one_in(3) ? Cut::kPackets : Cut::kCalls;
  const Cut cut = dice.one_in(2) ? Cut{one, others, kind} : Cut{others, one, kind};
  cluster.timeline.trace("cut of kind {}: {:x} from {:x}", +kind, cut.some, cut.others);
  cluster.network.cut(cut);
  demand_steady_seats(cluster, 20 * kSecond);
}

}  // namespace

Verdict run_schedule(uint64_t seed, bool traced) {
  sim::Dice dice(mix(seed + 1));
  constexpr std::array kKinds{Kind::kInTurn,  Kind::kInTurn,   Kind::kRelay, Kind::kWeather,
                              Kind::kWeather, Kind::kLopsided, Kind::kHavoc, Kind::kHavoc,
                              Kind::kHavoc,   Kind::kHavoc,    Kind::kHavoc, Kind::kOutage,
                              Kind::kRot};
  constexpr std::array<size_t, 10> kMachines{2, 3, 3, 3, 3, 4, 4, 5, 6, 7};
  const Kind kind = dice.among(kKinds);
  size_t machines = dice.among(kMachines);
  if (kind == Kind::kRelay || (kind == Kind::kInTurn && machines == 2)) machines = kLeastMachines;
  const Shape shape{.machines = machines,
                    .extra_nodes = dice.one_in(3) ? dice.below(4) : 0,
                    .has_witness = machines > 2 && dice.one_in(4),
                    .etcd_members = dice.one_in(3) ? 3U : 1U,
                    .is_durable = kind >= Kind::kOutage,
                    .keeps_votes = !dice.one_in(3),
                    .moves = kind >= Kind::kOutage && seed % 2 == 1};
  Cluster cluster(seed, shape, traced);
  cluster.has_vmclocks = dice.one_in(3) && !shape.is_durable;
  Saboteur saboteur(cluster);
  const char* const name = kKindNames.at(static_cast<size_t>(kind));
  cluster.timeline.trace("{}: {} nodes on {} machines", name, cluster.nodes(), machines);
  if (!cluster.found()) {
    cluster.timeline.fail("the cluster is not founded");
  } else if (kind == Kind::kInTurn) {
    fail_in_turn(cluster);
  } else if (kind == Kind::kRelay) {
    demand_relay(cluster, 6);
  } else if (kind == Kind::kLopsided) {
    cut_on_one_side(cluster);
  } else if (shape.is_durable) {
    trouble_disks(cluster, saboteur, kind);
  } else {
    make_trouble(cluster, saboteur, kind);
  }
  if (kind == Kind::kWeather || kind == Kind::kOutage) {
    // A call to a silent etcd takes 15 s to fail.
    demand_recovery(cluster, 30 * kSecond);
    demand_rest(cluster, 20 * kSecond);
    demand_service(cluster, 0, kMillisecond);
    ++cluster.tally[Rare::kCameToRest];
  }
  Verdict verdict{cluster.timeline.failure(), cluster.tally, cluster.timeline.moment()};
  if (verdict.failure) {
    verdict.failure = fmt::format("{}, {} machines: {}", name, machines, *verdict.failure);
  }
  return verdict;
}

}  // namespace farlist::witnesses
