#include <gtest/gtest.h>

#include "floor/check/check.h"

namespace farlist::floor {
namespace {

using enum LedgerLine::Kind;

// The violation that these lines about one order amount to, or "" for none.
std::string_view violation_in(std::initializer_list<LedgerLine::Kind> kinds,
                              Revision acknowledged = 0, Revision present = 0) {
  std::vector<LedgerLine> ledger = {{1, 0, kKept}, {1, 0, kPresent}};
  for (const LedgerLine::Kind kind : kinds) {
    ledger.push_back({7, 3, kind, kind == kPresent ? present : acknowledged});
  }
  const CheckResult check_result = check_ledger(ledger);
  for (size_t i = 0; i < kViolationNames.size(); ++i) {
    if (check_result.by_kind.at(i) > 0) return kViolationNames.at(i);
  }
  return "";
}

TEST(Ledger, AKeptOrderIsThereOrWasFilled) {
  EXPECT_EQ(violation_in({kKept, kPresent}), "");
  EXPECT_EQ(violation_in({kKept, kFilled}), "");
  EXPECT_EQ(violation_in({kKept, kFillInDoubt}), "");
  EXPECT_EQ(violation_in({kKept, kFillInDoubt, kPresent}), "");
  EXPECT_EQ(violation_in({kKept}), "lost");
  EXPECT_EQ(violation_in({kKept, kFilled, kPresent}), "ghost");
  EXPECT_EQ(violation_in({kKept, kFilled, kFilled}), "ghost");
}

TEST(Ledger, ATakeInDoubtExcusesOneOrderOfItsBook) {
  const auto losses = [](BookId of_take) {
    return check_ledger({{7, 3, kKept}, {8, 3, kMissed}, {0, of_take, kTakeInDoubt}})
        .by_kind.at(static_cast<size_t>(Violation::kLost));
  };
  EXPECT_EQ(losses(3), 1U);
  EXPECT_EQ(losses(4), 2U);
  EXPECT_EQ(violation_in({kTakeInDoubt, kPresent}), "ghost");
}

TEST(Ledger, AMissedOrderWasFilled) {
  EXPECT_EQ(violation_in({kMissed, kFilled}), "");
  EXPECT_EQ(violation_in({kMissed}), "lost");
  EXPECT_EQ(violation_in({kMissed, kPresent}), "ghost");
}

TEST(Ledger, AnOrderThatItsGatewayCancelledLeavesNoTrace) {
  EXPECT_EQ(violation_in({kFillInDoubt}), "");
  EXPECT_EQ(violation_in({kPresent}), "ghost");
  EXPECT_EQ(violation_in({kFilled}), "ghost");
}

TEST(Ledger, OnlyAFillExcusesAnOrderThatASpotCheckMissed) {
  EXPECT_EQ(violation_in({kUnseen}), "lost");  // Its gateway has since cancelled it with success.
  EXPECT_EQ(violation_in({kUnseen, kKept, kPresent}), "lost");
  EXPECT_EQ(violation_in({kUnseen, kInDoubt, kUnread}), "lost");
  EXPECT_EQ(violation_in({kUnseen, kMissed, kFilled}), "");
  EXPECT_EQ(violation_in({kUnseen, kKept, kFillInDoubt}), "");
}

TEST(Ledger, AnOrderInDoubtIsWhollyThereOrWhollyNot) {
  EXPECT_EQ(violation_in({kInDoubt}), "");
  EXPECT_EQ(violation_in({kInDoubt, kPresent}), "");
  EXPECT_EQ(violation_in({kInDoubt, kFilled}), "");
  EXPECT_EQ(violation_in({kInDoubt, kFilled, kPresent}), "ghost");
}

TEST(Ledger, AnOrderEndsWithTheValueOfItsLastReplace) {
  EXPECT_EQ(violation_in({kKept, kPresent}, 2, 2), "");
  EXPECT_EQ(violation_in({kKept, kFilled}, 2), "");
  EXPECT_EQ(violation_in({kKept, kPresent}, 2, 1), "lost");
  EXPECT_EQ(violation_in({kInDoubt, kPresent}, 2, 1), "lost");
  EXPECT_EQ(violation_in({kKept, kPresent}, 2, 3), "garbage");
}

TEST(Ledger, AReplaceInDoubtLeavesTheOrderWithEitherValue) {
  EXPECT_EQ(violation_in({kKept, kReplaceInDoubt, kPresent}, 2, 2), "");
  EXPECT_EQ(violation_in({kKept, kReplaceInDoubt, kPresent}, 2, 3), "");
  EXPECT_EQ(violation_in({kKept, kReplaceInDoubt, kPresent}, 2, 4), "garbage");
  EXPECT_EQ(violation_in({kKept, kReplaceInDoubt}, 2), "lost");
}

TEST(Ledger, AnUnreadListProvesNoLossButAMissStillDoes) {
  EXPECT_EQ(violation_in({kKept, kUnread}), "");
  EXPECT_EQ(violation_in({kMissed, kUnread}), "lost");
}

}  // namespace
}  // namespace farlist::floor
