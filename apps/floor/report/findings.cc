#include "floor/report/findings.h"

#include <algorithm>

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
bool two_machines_failed_together(const std::vector<Incident>& incidents) {
  constexpr Nanos kTimeToRebuild = kSecond;
  for (auto first = incidents.begin(); first != incidents.end(); ++first) {
    for (auto second = first + 1; first->of_machine && second != incidents.end(); ++second) {
      if (!second->of_machine || second->target == first->target) continue;
      if (second->from - kTimeToRebuild < first->until) return true;
    }
  }
  return false;
}

}  // namespace

void Findings::merge(Findings&& part) {
  append(hosts, part.hosts);
  updates.merge(part.updates);
  append(acked_by_gateway, part.acked_by_gateway);
  walks.merge(part.walks);
  append(incidents, part.incidents);
  append(history.operations, part.history.operations);
  append(history.walks, part.history.walks);
  append(history.changes, part.history.changes);
  history.complete_until = std::min(history.complete_until, part.history.complete_until);
  append(ledger, part.ledger);
  verdict.merge(part.verdict);
}

void Findings::judge(Nanos allowed_clock_error) {
  clock_error = allowed_clock_error;
  std::ranges::stable_sort(incidents, {}, &Incident::from);
  const auto unread = std::ranges::count(ledger, LedgerLine::Kind::kUnread, &LedgerLine::kind);
  verdict.lists = setting.lists - unread;
  if (unread > 0 && !two_machines_failed_together(incidents)) {
    verdict.object(Breach::kLost, fmt::format("{} lists could not be read at the end", unread));
  }
  verdict.merge(check_ledger(std::move(ledger)));
  const Nanos complete_until = history.complete_until;
  verdict.merge(check_history(std::move(history), clock_error));
  history = {.complete_until = complete_until};
}

}  // namespace farlist::floor
