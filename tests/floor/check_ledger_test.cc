#include <gtest/gtest.h>

#include "floor/check/check.h"

namespace farlist::floor {
namespace {

using enum LedgerLine::Kind;

// The breach that these lines about one order amount to, or "" for none.
std::string_view verdict_on(std::initializer_list<LedgerLine::Kind> kinds) {
  std::vector<LedgerLine> ledger = {{1, 0, kKept}, {1, 0, kPresent}};
  for (const LedgerLine::Kind kind : kinds) ledger.push_back({7, 3, kind});
  const Verdict verdict = check_ledger(ledger);
  for (size_t i = 0; i < kBreachNames.size(); ++i) {
    if (verdict.breaches.at(i) > 0) return kBreachNames.at(i);
  }
  return "";
}

TEST(Ledger, AKeptOrderIsThereOrWasFilled) {
  EXPECT_EQ(verdict_on({kKept, kPresent}), "");
  EXPECT_EQ(verdict_on({kKept, kFilled}), "");
  EXPECT_EQ(verdict_on({kKept, kFillInDoubt}), "");
  EXPECT_EQ(verdict_on({kKept, kFillInDoubt, kPresent}), "");
  EXPECT_EQ(verdict_on({kKept}), "lost");
  EXPECT_EQ(verdict_on({kKept, kFilled, kPresent}), "ghost");
  EXPECT_EQ(verdict_on({kKept, kFilled, kFilled}), "ghost");
}

TEST(Ledger, AMissedOrderWasFilled) {
  EXPECT_EQ(verdict_on({kMissed, kFilled}), "");
  EXPECT_EQ(verdict_on({kMissed}), "lost");
  EXPECT_EQ(verdict_on({kMissed, kPresent}), "ghost");
}

TEST(Ledger, AnOrderThatItsGatewayCancelledLeavesNoTrace) {
  EXPECT_EQ(verdict_on({kFillInDoubt}), "");
  EXPECT_EQ(verdict_on({kPresent}), "ghost");
  EXPECT_EQ(verdict_on({kFilled}), "ghost");
}

TEST(Ledger, AnOrderInDoubtIsWhollyThereOrWhollyNot) {
  EXPECT_EQ(verdict_on({kInDoubt}), "");
  EXPECT_EQ(verdict_on({kInDoubt, kPresent}), "");
  EXPECT_EQ(verdict_on({kInDoubt, kFilled}), "");
  EXPECT_EQ(verdict_on({kInDoubt, kFilled, kPresent}), "ghost");
  EXPECT_EQ(verdict_on({kGoneInDoubt}), "");
  EXPECT_EQ(verdict_on({kGoneInDoubt, kPresent}), "ghost");
}

TEST(Ledger, ARepeatedInsertMayBeFilledOnceMoreButNotOutliveItsCancel) {
  EXPECT_EQ(verdict_on({kRepeated, kKept, kFilled, kPresent}), "");
  EXPECT_EQ(verdict_on({kRepeated, kPresent}), "ghost");
}

TEST(Ledger, AnUnreadListProvesNoLossButAMissStillDoes) {
  EXPECT_EQ(verdict_on({kKept, kUnread}), "");
  EXPECT_EQ(verdict_on({kMissed, kUnread}), "lost");
}

}  // namespace
}  // namespace farlist::floor
