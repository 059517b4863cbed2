#include "list/members/stance.h"

#include <gtest/gtest.h>

namespace farlist {
namespace {

constexpr Era kNow = 100;
constexpr Rank kOwner(kNow - 1, 5, false);
constexpr Rank kSenior(kNow - 2, 9, false);
constexpr Rank kJunior(kNow - 1, 6, false);
constexpr Held kBlock{Pointer(1, 2, 1), Claim().taken_in(kNow)};
constexpr Slot kStatus = make_slip(kBlock, {}, {}, {}, kBlock.pointer, kOwner);

// How often the writer finds the batch open before it aborts it.
uint32_t looks_of(const Contender& writer) {
  uint32_t looks = 1;
  while (stance_toward(kStatus, writer, looks, kNow, false) == Stance::kWait) ++looks;
  return looks;
}

TEST(Stance, Z6_PlainCallLooksAFixedNumberOfTimes) { EXPECT_EQ(looks_of({}), kLooksAtAnOpenBatch); }

TEST(Stance, Z7_SeniorThatOthersMayBeWaitingForWaitsForNobody) {
  EXPECT_EQ(looks_of({.rank = kSenior, .holds_keys = true}), 1U);
  EXPECT_EQ(looks_of({.rank = kSenior}), kLooksAtAnOpenBatch);
  EXPECT_EQ(looks_of({.rank = kOwner}), 1U);
}

TEST(Stance, Z7_JuniorWaitsLongerWithEachTry) {
  EXPECT_EQ(looks_of({.rank = kJunior, .holds_keys = true}), 2 * kLooksAtAnOpenBatch);
  EXPECT_EQ(looks_of({.rank = kJunior, .tries = 2}), 8 * kLooksAtAnOpenBatch);
}

TEST(Stance, NobodyWaitsForABatchThatIsTooOldToCommit) {
  EXPECT_EQ(stance_toward(kStatus, {.rank = kJunior}, 1, kNow + kLag, false), Stance::kWait);
  EXPECT_EQ(stance_toward(kStatus, {.rank = kJunior}, 1, kNow + kLag + 1, false),
            Stance::kAbortAsExpired);
}

}  // namespace
}  // namespace farlist
