#include <algorithm>
#include <array>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include "floor/check/check.h"

namespace farlist::floor {
namespace {

using LineKind = LedgerLine::Kind;

// All the ledger's lines about one order.
class OrderLines {
 public:
  void add(const LedgerLine& line) {
    ++lines_.at(static_cast<size_t>(line.kind));
    if (line.kind == LineKind::kKept || line.kind == LineKind::kInDoubt)
      acknowledged_revision_ = line.revision;
    if (line.kind == LineKind::kPresent) present_revision_ = line.revision;
  }

  // Whether the order is gone, or was missed, though no fill may have cancelled it.
  bool needs_a_fill(bool list_was_read) const {
    if (of(LineKind::kFilled) + of(LineKind::kFillInDoubt) + of(LineKind::kPresent) > 0)
      return false;
    const bool is_gone = of(LineKind::kMissed) > 0 || (list_was_read && of(LineKind::kKept) > 0);
    return of(LineKind::kUnseen) > 0 || (is_gone && of(LineKind::kInDoubt) == 0);
  }

  void check(const LedgerLine& about, bool list_was_read, CheckResult& result) const {
    const auto report = [&](Violation violation, std::string_view why) {
      result.report(violation, fmt::format("order {} of book {} {}", about.order, about.book, why));
    };
    const int acknowledged = std::min(of(LineKind::kKept) + of(LineKind::kMissed), 1);
    const int doubted = std::min(of(LineKind::kInDoubt), 1);
    const int least_entered = doubted > 0 ? 0 : acknowledged;
    const int most_entered = std::max(acknowledged, doubted);
    const int accounted_for = of(LineKind::kFilled) + of(LineKind::kPresent);

    if (of(LineKind::kUnseen) > 0 && of(LineKind::kFilled) + of(LineKind::kFillInDoubt) == 0) {
      return report(Violation::kLost, "was acknowledged, but a walk did not reach it");
    }
    if (accounted_for > most_entered) {
      report(Violation::kGhost, of(LineKind::kPresent) > 0
                                    ? "was cancelled or never inserted, but is there"
                                    : "was cancelled more often than inserted");
    } else if (of(LineKind::kMissed) > 0 && of(LineKind::kPresent) > 0) {
      report(Violation::kGhost, "is there, although an update said `absent`");
    } else if (accounted_for + of(LineKind::kFillInDoubt) < least_entered &&
               (list_was_read || of(LineKind::kMissed) > 0)) {
      report(Violation::kLost, "was acknowledged and never cancelled, but is gone");
    } else if (of(LineKind::kPresent) > 0 && present_revision_ < acknowledged_revision_) {
      report(Violation::kLost, "was replaced, but has an earlier value");
    } else if (present_revision_ > acknowledged_revision_ + of(LineKind::kReplaceInDoubt)) {
      report(Violation::kGarbage, "has a value that its gateway did not write");
    }
  }

 private:
  int of(LineKind kind) const { return lines_.at(static_cast<size_t>(kind)); }

  std::array<int, static_cast<size_t>(LineKind::kTakeInDoubt)> lines_{};
  Revision acknowledged_revision_ = 0;
  Revision present_revision_ = 0;
};

}  // namespace

CheckResult check_ledger(std::vector<LedgerLine> ledger) {
  absl::flat_hash_set<BookId> unread;
  absl::flat_hash_map<BookId, int> takes_in_doubt;
  std::erase_if(ledger, [&](const LedgerLine& line) {
    const bool is_unread = line.kind == LineKind::kUnread || line.kind == LineKind::kUnavailable;
    if (is_unread) unread.insert(line.book);
    if (line.kind == LineKind::kTakeInDoubt) ++takes_in_doubt[line.book];
    return is_unread || line.kind == LineKind::kTakeInDoubt;
  });
  const auto subject = [](const LedgerLine& line) { return std::pair(line.order, line.book); };
  std::ranges::sort(ledger, {}, subject);

  CheckResult result;
  for (auto line = ledger.begin(); line != ledger.end();) {
    const LedgerLine& first = *line;
    OrderLines lines;
    for (; line != ledger.end() && subject(*line) == subject(first); ++line) {
      lines.add(*line);
    }
    const bool was_read = !unread.contains(first.book);
    if (lines.needs_a_fill(was_read) && takes_in_doubt[first.book]-- > 0) {
      lines.add({.kind = LineKind::kFillInDoubt});
    }
    lines.check(first, was_read, result);
  }
  return result;
}

}  // namespace farlist::floor
