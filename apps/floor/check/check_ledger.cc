#include <algorithm>
#include <array>

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include "floor/check/check.h"

namespace farlist::floor {
namespace {

using Kind = LedgerLine::Kind;

// All the ledger's lines about one order.
class OrderLines {
 public:
  void add(const LedgerLine& line) {
    ++lines_.at(static_cast<size_t>(line.kind));
    if (line.kind == Kind::kKept || line.kind == Kind::kInDoubt)
      acknowledged_revision_ = line.revision;
    if (line.kind == Kind::kPresent) present_revision_ = line.revision;
  }

  void check(const LedgerLine& about, bool list_was_read, CheckResult& result) const {
    const auto report = [&](Violation violation, std::string_view why) {
      result.report(violation, fmt::format("order {} of book {} {}", about.order, about.book, why));
    };
    const int acknowledged = std::min(of(Kind::kKept) + of(Kind::kMissed), 1);
    const int doubted = std::min(of(Kind::kInDoubt) + of(Kind::kGoneInDoubt), 1);
    const int least_entered = doubted > 0 ? 0 : acknowledged;
    const int most_entered = std::max(acknowledged, doubted) + of(Kind::kRepeated);
    const int accounted_for = of(Kind::kFilled) + of(Kind::kPresent);

    if (of(Kind::kUnseen) > 0 && of(Kind::kFilled) + of(Kind::kFillInDoubt) == 0) {
      return report(Violation::kLost, "was acknowledged, but a walk did not reach it");
    }
    // A repeated insert may have taken effect twice. That allows a second fill, but the order must
    // still be gone once its gateway has cancelled it.
    if (accounted_for > most_entered || of(Kind::kPresent) > std::max(acknowledged, doubted)) {
      report(Violation::kGhost, of(Kind::kPresent) > 0
                                    ? "was cancelled or never inserted, but is there"
                                    : "was cancelled more often than inserted");
    } else if (of(Kind::kMissed) + of(Kind::kGoneInDoubt) > 0 && of(Kind::kPresent) > 0) {
      report(Violation::kGhost, "is there, although an update said `absent`");
    } else if (accounted_for + of(Kind::kFillInDoubt) < least_entered &&
               (list_was_read || of(Kind::kMissed) > 0)) {
      report(Violation::kLost, "was acknowledged and never cancelled, but is gone");
    } else if (of(Kind::kPresent) > 0 && present_revision_ < acknowledged_revision_) {
      report(Violation::kLost, "was replaced, but has an earlier value");
    } else if (present_revision_ > acknowledged_revision_ + of(Kind::kReplaceInDoubt)) {
      report(Violation::kGarbage, "has a value that its gateway did not write");
    }
  }

 private:
  int of(Kind kind) const { return lines_.at(static_cast<size_t>(kind)); }

  std::array<int, static_cast<size_t>(Kind::kUnread)> lines_{};
  Revision acknowledged_revision_ = 0;
  Revision present_revision_ = 0;
};

}  // namespace

CheckResult check_ledger(std::vector<LedgerLine> ledger) {
  absl::flat_hash_set<BookId> unread;
  std::erase_if(ledger, [&](const LedgerLine& line) {
    if (line.kind == Kind::kUnread) unread.insert(line.book);
    return line.kind == Kind::kUnread;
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
    lines.check(first, !unread.contains(first.book), result);
  }
  return result;
}

}  // namespace farlist::floor
