#include "membership/quorums.h"

#include <algorithm>
#include <set>

#include "directory/records.h"
#include "membership/seating.h"

namespace farlist {
namespace {

constexpr Nanos kTimeToAnswer = 300 * kMillisecond;
// For a node that has just been heard from, and so is probably only slow.
constexpr Nanos kTimeToConfirm = 1500 * kMillisecond;

Seats only(Seats seats, const Seats& wanted) {
  std::erase_if(seats, [&](const Seat& seat) { return !includes(wanted, seat.ledger); });
  return seats;
}

// Whether `suffice` holds without any one of the voters. No machine has two seats in one body,
// except in the midst of a change.
bool can_spare_a_machine(const Seats& voters, const auto& suffice) {
  const auto can_do_without = [&](const Seat& one) {
    Seats left = voters;
    std::erase_if(left, [&](const Seat& seat) { return seat.peer.machine == one.peer.machine; });
    return suffice(left);
  };
  return suffice(voters) && std::ranges::all_of(voters, can_do_without);
}

}  // namespace

bool Quorums::are_being_seated() const {
  return are_whole() && !survive_a_failure && machines >= kLeastMachines;
}

Quorums Quorums::of(const Council& council, std::span<const NodeInfo> nodes,
                    const std::map<NodeId, LeaseRecord>& leases, Seats answering) {
  Quorums quorums{.council = council.seats, .answering = std::move(answering)};
  std::set<std::string> machines;
  for (const Seat& seat : quorums.answering) machines.insert(seat.peer.machine);
  quorums.machines = machines.size();

  const Seats members = council.members();
  const auto carry = [&, ended = SeatNews::of(members, nodes).ended](const Seats& voters) {
    return council.is_carried_by(voters, ended);
  };
  const Seats present = only(members, quorums.answering);
  quorums.has_council = carry(present);
  quorums.survive_a_failure = !members.empty() && can_spare_a_machine(present, carry);

  for (const NodeInfo& node : nodes) {
    if (node.is_witness() || !includes(quorums.answering, node.ledger)) continue;
    const auto lease = leases.find(node.id);
    if (lease == leases.end() || lease->second.incarnation != node.incarnation) {
      quorums.survive_a_failure = false;
      if (!quorums.has_council) quorums.nodes_without_quorum.push_back(node.id);
      continue;
    }
    const Seats& witnesses = lease->second.witnesses;
    // The record votes only with the council's leave.
    const auto suffice = [&, ended = SeatNews::of(witnesses, nodes).ended](const Seats& voters) {
      return is_quorum(witnesses, voters, quorums.has_council, ended);
    };
    const Seats voters = only(witnesses, quorums.answering);
    if (!suffice(voters)) quorums.nodes_without_quorum.push_back(node.id);
    quorums.survive_a_failure &= can_spare_a_machine(voters, suffice);
  }
  return quorums;
}

// The nodes come last, so that their records are no older than the seats.
Answer<Quorums> Quorums::survey(ClusterDirectory& directory, Ledgers& ledgers,
                                std::span<const fabric::Incarnation> heard_from,
                                std::optional<NodeId> as_if_ended) {
  const Answer<Council> council = directory.store().get(kCouncilKey).and_then(Council::decode);
  FARLIST_TRY(council);
  const Answer<std::vector<Record>> listed = directory.store().list(records::kLeasePrefix);
  FARLIST_TRY(listed);
  const Answer<std::vector<Registration>> registered = directory.registrations();
  FARLIST_TRY(registered);

  std::vector<NodeInfo> nodes;
  std::map<NodeId, LeaseRecord> leases;
  Seats answering;
  Seats doubtful;
  Seats to_confirm;
  const Seats members = council->members();
  for (const auto& [node, process] : *registered) {
    nodes.push_back(node);
    nodes.back().ended |= node.id == as_if_ended;
    if (nodes.back().ended || node.ledger == 0) continue;
    const bool is_heard = std::ranges::count(heard_from, node.incarnation) != 0;
    Seats& heard = includes(members, node.ledger) ? to_confirm : answering;
    (is_heard ? heard : doubtful).push_back(Seat::of(node));
    const auto record = std::ranges::find(*listed, LeaseRecord::key(node.id), &Record::key);
    if (record == listed->end()) continue;
    const Answer<LeaseRecord> lease = LeaseRecord::decode(*record);
    FARLIST_TRY(lease);
    leases[node.id] = *lease;
  }
  answering = either_of(std::move(answering), ledgers.answering(to_confirm, kTimeToConfirm));
  return of(*council, nodes, leases,
            either_of(std::move(answering), ledgers.answering(doubtful, kTimeToAnswer)));
}

}  // namespace farlist
