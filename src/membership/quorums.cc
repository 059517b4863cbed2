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

// What the directory says of the seats.
struct Records {
  Council council;
  std::vector<NodeInfo> nodes;
  std::map<NodeId, LeaseRecord> leases;

  static Answer<Records> read(ClusterDirectory& directory, std::optional<NodeId> as_if_ended);
};

// The nodes come last, so that their records are no older than the seats.
Answer<Records> Records::read(ClusterDirectory& directory, std::optional<NodeId> as_if_ended) {
  const Answer<Council> council = directory.store().get(kCouncilKey).and_then(Council::decode);
  FARLIST_TRY(council);
  const Answer<std::vector<Record>> listed = directory.store().list(records::kLeasePrefix);
  FARLIST_TRY(listed);
  const Answer<std::vector<Registration>> registered = directory.registrations();
  FARLIST_TRY(registered);

  Records held{*council};
  for (const auto& [node, process, installation] : *registered) {
    held.nodes.push_back(node);
    held.nodes.back().ended |= node.id == as_if_ended;
    if (held.nodes.back().ended || node.ledger == 0) continue;
    const auto record = std::ranges::find(*listed, LeaseRecord::key(node.id), &Record::key);
    if (record == listed->end()) continue;
    const Answer<LeaseRecord> lease = LeaseRecord::decode(*record);
    FARLIST_TRY(lease);
    held.leases[node.id] = *lease;
  }
  return held;
}

}  // namespace

bool Quorums::are_being_seated() const {
  return are_whole() && !survive_a_failure && machines >= kLeastMachines;
}

Quorums Quorums::of(const Council& council, std::span<const NodeInfo> nodes,
                    const std::map<NodeId, LeaseRecord>& leases, Seats answering) {
  const Seats members = council.members();
  const Seats ended_members = SeatNews::of(members, nodes).ended;
  Quorums quorums{.council = without(council.seats, ended_members),
                  .answering = std::move(answering)};
  std::set<std::string> machines;
  for (const Seat& seat : quorums.answering) machines.insert(seat.peer.machine);
  quorums.machines = machines.size();

  const auto carry = [&](const Seats& voters) {
    return council.is_carried_by(voters, ended_members);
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

Answer<Quorums> Quorums::survey(ClusterDirectory& directory, Ledgers& ledgers,
                                std::span<const fabric::Incarnation> heard_from,
                                std::optional<NodeId> as_if_ended) {
  Answer<Records> held = Records::read(directory, as_if_ended);
  FARLIST_TRY(held);
  Seats answering;
  Seats doubtful;
  Seats to_confirm;
  const Seats members = held->council.members();
  for (const NodeInfo& node : held->nodes) {
    if (node.ended || node.ledger == 0) continue;
    const bool is_heard = std::ranges::count(heard_from, node.incarnation) != 0;
    Seats& heard = includes(members, node.ledger) ? to_confirm : answering;
    (is_heard ? heard : doubtful).push_back(Seat::of(node));
  }
  const Nanos began = ledgers.now();
  answering = either_of(std::move(answering), ledgers.answering(to_confirm, kTimeToConfirm));
  answering = either_of(std::move(answering), ledgers.answering(doubtful, kTimeToAnswer));
  const auto count = [&] {
    for (NodeInfo& node : held->nodes) {
      node.ended |= as_if_ended && node.leaving != 0 && includes(answering, node.ledger);
    }
    const Seats ended = SeatNews::of(answering, held->nodes).ended;
    return of(held->council, held->nodes, held->leases, without(answering, ended));
  };
  Quorums quorums = count();
  if (!quorums.survive_a_failure || ledgers.now() - began < kTimeToAnswer) return quorums;

  // It has waited for a silent node, which is just when seats change.
  held = Records::read(directory, as_if_ended);
  FARLIST_TRY(held);
  return count();
}

}  // namespace farlist
