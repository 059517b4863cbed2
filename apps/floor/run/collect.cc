#include "floor/run/collect.h"

#include <algorithm>
#include <set>

#include "slots/link.h"

namespace farlist::floor {
namespace {

void collect_ledger(const GatewaySeat& gateway, std::vector<LedgerLine>& ledger) {
  using Kind = LedgerLine::Kind;
  std::ranges::copy_if(gateway.ledger.items(), std::back_inserter(ledger),
                       [](const LedgerLine& line) { return line.kind != Kind::kVoid; });
  for (const Ticket& ticket : gateway.tickets.items()) {
    if (ticket.state == Ticket::State::kFree) continue;
    const Kind kind = ticket.state == Ticket::State::kResting ? Kind::kKept : Kind::kInDoubt;
    ledger.push_back({ticket.handle.key.id, ticket.book, kind});
  }
}

void collect_operations(const GatewaySeat& gateway, Nanos start, History& history) {
  for (Operation operation : gateway.operations.items()) {
    operation.began -= start;
    // A gateway may have been killed between noting an answer's time and its outcome.
    operation.ended =
        operation.outcome == Operation::Outcome::kInDoubt ? kNever : operation.ended - start;
    history.operations.push_back(operation);
  }
  if (gateway.operations_full_at != kNever) {
    history.complete_until = std::min(history.complete_until, gateway.operations_full_at - start);
  }
}

void collect_walks(const CheckerSeat& checker, Nanos start, History& history) {
  size_t changes = 0;
  for (Walk walk : checker.walks.items()) {
    walk.began -= start;
    walk.ended -= start;
    changes += walk.added + walk.removed;
    history.walks.push_back(walk);
  }
  const std::span<const OrderId> orders = checker.changes.items().first(changes);
  history.changes.insert(history.changes.end(), orders.begin(), orders.end());
}

}  // namespace

void collect(const Stage& stage, Nanos start, Findings& findings) {
  size_t operations = 0;
  size_t changes = 0;
  for (const GatewaySeat* gateway : stage.gateways()) operations += gateway->operations.size();
  for (const CheckerSeat* checker : stage.checkers()) changes += checker->changes.size();
  findings.history.operations.reserve(operations);
  findings.history.changes.reserve(changes);

  for (const GatewaySeat* gateway : stage.gateways()) {
    findings.updates.merge(gateway->tally);
    findings.acked_by_gateway.push_back(gateway->tally.acked + gateway->tally.acked_while_held);
    collect_ledger(*gateway, findings.ledger);
    collect_operations(*gateway, start, findings.history);
  }
  for (const CheckerSeat* checker : stage.checkers()) {
    findings.walks.merge(checker->tally);
    collect_walks(*checker, start, findings.history);
  }
}

uint32_t nodes_of_deepest_list(const Stage& stage, const std::vector<Placement>& placements) {
  std::set<NodeId> nodes;
  for (const GatewaySeat* gateway : stage.gateways()) {
    for (const Ticket& ticket : gateway->tickets.items()) {
      if (ticket.book != 0 || ticket.state != Ticket::State::kResting) continue;
      const Pointer slot = Pointer::to_block(ticket.handle.slot, 0);
      if (slot && slot.home() < placements.size()) {
        nodes.insert(placements[slot.home()].primary.node);
      }
    }
  }
  return nodes.size();
}

}  // namespace farlist::floor
