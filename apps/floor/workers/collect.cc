#include "floor/workers/collect.h"

#include <algorithm>
#include <set>

#include <fmt/format.h>

#include "slots/link.h"

namespace farlist::floor {
namespace {

void collect_ledger(const GatewayState& gateway, std::vector<LedgerLine>& ledger) {
  using Kind = LedgerLine::Kind;
  std::ranges::copy_if(gateway.ledger.items(), std::back_inserter(ledger),
                       [](const LedgerLine& line) { return line.kind != Kind::kVoid; });
  for (const OrderRecord& record : gateway.records.items()) {
    if (record.state == OrderRecord::State::kFree) continue;
    const Kind kind = record.state == OrderRecord::State::kInFlight ? Kind::kInDoubt : Kind::kKept;
    ledger.push_back({record.handle.key.id, record.book, kind, record.revision});
    if (record.state == OrderRecord::State::kReplacing) {
      ledger.push_back({record.handle.key.id, record.book, Kind::kReplaceInDoubt});
    }
  }
}

void collect_operations(const GatewayState& gateway, Nanos start, History& history) {
  for (Operation operation : gateway.operations.items()) {
    operation.began -= start;
    // A gateway may have been killed between noting an answer's time and its outcome.
    operation.ended =
        operation.outcome == Operation::Outcome::kInDoubt ? kNever : operation.ended - start;
    if (operation.kind == Operation::Kind::kTake) {
      operation.kind = Operation::Kind::kFirst;
      if (operation.ended == kNever) {
        history.complete_until = std::min(history.complete_until, operation.began);
      }
    }
    history.operations.push_back(operation);
  }
  if (gateway.operations_full_at != kNever) {
    history.complete_until = std::min(history.complete_until, gateway.operations_full_at - start);
  }
}

void collect_walks(const CheckerState& checker, Nanos start, History& history) {
  size_t changes = 0;
  for (WalkRecord walk : checker.walks.items()) {
    walk.began -= start;
    walk.ended -= start;
    changes += walk.added + walk.removed;
    history.walks.push_back(walk);
  }
  const std::span<const ShownOrder> orders = checker.changes.items().first(changes);
  history.changes.insert(history.changes.end(), orders.begin(), orders.end());
}

}  // namespace

void collect(const SharedState& shared, Nanos start, Results& results) {
  size_t operations = 0;
  size_t changes = 0;
  for (const GatewayState* gateway : shared.gateways()) operations += gateway->operations.size();
  for (const CheckerState* checker : shared.checkers()) changes += checker->changes.size();
  results.history.operations.reserve(operations);
  results.history.changes.reserve(changes);

  for (const GatewayState* gateway : shared.gateways()) {
    results.updates.merge(gateway->counters);
    results.acked_by_gateway.push_back(gateway->counters.all_acked());
    collect_ledger(*gateway, results.ledger);
    collect_operations(*gateway, start, results.history);
  }
  for (const CheckerState* checker : shared.checkers()) {
    results.walks.merge(checker->counters);
    collect_walks(*checker, start, results.history);
  }
  const SpotCheckerState& spot_checker = shared.spot_checker();
  std::ranges::copy(spot_checker.ledger.items(), std::back_inserter(results.ledger));
  results.check_result.spot_checks = spot_checker.checks;
}

std::string when(Nanos time, Nanos start) {
  if (time == kNever) return "";
  if (time < start) return " (before trading)";
  return fmt::format(" (at {:.6f} s)", to_seconds(time - start));
}

void take_violations(const std::string& name, WorkerState& state, Nanos start,
                     CheckResult& result) {
  if (state.first_violation.empty()) return;
  result.merge({.by_kind = std::exchange(state.by_kind, {}),
                .examples = {fmt::format("{}: {}{}", name, state.first_violation.get(),
                                         when(state.first_violation_at, start))},
                .last_words = {{name, state.last_words.text()}}});
  state.first_violation.set("");
}

uint32_t nodes_of_deepest_list(const SharedState& shared,
                               const std::vector<Placement>& placements) {
  std::set<NodeId> nodes;
  for (const GatewayState* gateway : shared.gateways()) {
    for (const OrderRecord& record : gateway->records.items()) {
      if (record.book != 0 || record.state != OrderRecord::State::kResting) continue;
      const Pointer slot = Pointer::to_block(record.handle.slot, 0);
      if (slot && slot.home() < placements.size()) {
        nodes.insert(placements[slot.home()].primary.node);
      }
    }
  }
  return nodes.size();
}

}  // namespace farlist::floor
