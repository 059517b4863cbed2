#include "floor/report/results.h"

#include <algorithm>
#include <span>

#include <fmt/format.h>

#include "floor/check/check.h"

namespace farlist::floor {
namespace {

template <typename T>
void append(std::vector<T>& all, const std::vector<T>& more) {
  all.insert(all.end(), more.begin(), more.end());
}

// Only one machine's failure at a time is survivable. A second that comes before the mirrors are
// rebuilt may take both copies of something, and then an explicit error is the right answer.
bool two_machines_failed_together(const std::vector<FaultRecord>& fault_records) {
  constexpr Nanos kTimeToRebuild = kSecond;
  for (auto first = fault_records.begin(); first != fault_records.end(); ++first) {
    for (auto second = first + 1; first->of_machine && second != fault_records.end(); ++second) {
      if (!second->of_machine || second->target == first->target) continue;
      if (second->from - kTimeToRebuild < first->until) return true;
    }
  }
  return false;
}

}  // namespace

RunInfo RunInfo::of(const Workload& workload) {
  return {.workload = workload.name,
          .seed = workload.seed,
          .gateways = workload.gateways.count,
          .checkers = workload.checkers.count,
          .walks_in_flight = workload.checkers.in_flight,
          .lists = workload.books.instruments * workload.books.sides,
          .warmup = from_seconds(workload.warmup_seconds),
          .measured = from_seconds(workload.seconds)};
}

void Results::merge(Results&& part) {
  append(hosts, part.hosts);
  updates.merge(part.updates);
  append(acked_by_gateway, part.acked_by_gateway);
  walks.merge(part.walks);
  for (size_t side = 0; side < book.size(); ++side) {
    if (part.book[side].levels.front().orders != 0) book[side] = part.book[side];
  }
  append(fault_records, part.fault_records);
  append(history.operations, part.history.operations);
  append(history.walks, part.history.walks);
  append(history.changes, part.history.changes);
  history.complete_until = std::min(history.complete_until, part.history.complete_until);
  append(ledger, part.ledger);
  check_result.merge(part.check_result);
}

void Results::check(Nanos allowed_clock_error) {
  clock_error = allowed_clock_error;
  std::ranges::stable_sort(fault_records, {}, &FaultRecord::from);
  check_result.lists = info.lists;
  const auto report_unread = [&](LedgerLine::Kind kind, Violation violation, std::string_view how) {
    std::vector<BookId> unread;
    for (const LedgerLine& line : ledger) {
      if (line.kind == kind) unread.push_back(line.book);
    }
    check_result.lists -= unread.size();
    if (unread.empty() || two_machines_failed_together(fault_records)) return;
    const std::span named(unread.data(), std::min(unread.size(), CheckResult::kMaxExamples));
    check_result.report(violation, fmt::format("{} lists {} at the end, among them books {}",
                                               unread.size(), how, fmt::join(named, ", ")));
  };
  report_unread(LedgerLine::Kind::kUnread, Violation::kLost, "could not be read");
  report_unread(LedgerLine::Kind::kUnavailable, Violation::kUnavailable, "were out of reach");
  check_result.merge(check_ledger(std::move(ledger)));
  const Nanos complete_until = history.complete_until;
  check_result.merge(check_history(std::move(history), clock_error));
  history = {.complete_until = complete_until};
}

}  // namespace farlist::floor
