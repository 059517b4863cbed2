#include <gtest/gtest.h>

#include "slots/slot.h"

namespace farlist {
namespace {

constexpr Pointer kLargest(kMaxHomes - 1, 0xffff, 0x3ff);

TEST(Pointer, KeepsItsFieldsApart) {
  EXPECT_EQ(kLargest.bits(), (uint64_t{1} << Pointer::kBits) - 1);
  const Pointer pointer(5, 9, 3);
  EXPECT_EQ(pointer.home(), 5);
  EXPECT_EQ(pointer.index(), 9U);
  EXPECT_EQ(Pointer::to_block(pointer.block(), 3), pointer);
  EXPECT_NE(Pointer(5, 9, 4), pointer);
  EXPECT_EQ(Pointer(5, 9, 3 + (1 << FARLIST_GENERATION_BITS)), pointer);
  EXPECT_FALSE(Pointer());
}

TEST(Link, DiffersFromItsOldSelfEvenWithTheSameTarget) {
  const Link first(kLargest);
  const Link again = first.pointing_to(Pointer()).pointing_to(kLargest);
  EXPECT_EQ(again.target(), kLargest);
  EXPECT_NE(again, first);
}

TEST(Link, VersionWrapsWithoutTouchingTheMarkOrTheTarget) {
  const Link first(kLargest);
  const Link last(first.word() | ((1 << FARLIST_VERSION_BITS) - 1));
  EXPECT_FALSE(last.marked());
  EXPECT_EQ(last.pointing_to(kLargest), first);
}

TEST(Link, MarkKeepsCountingVersions) {
  const Link link = Link(kLargest).pointing_to(kLargest);
  const Link mark = link.pointing_to(Pointer(1, 2, 3), Link::kAnonymous);
  EXPECT_TRUE(mark.marked());
  EXPECT_EQ(mark.target(), Pointer(1, 2, 3));
  EXPECT_TRUE(is_later(mark.word(), link.word()));
  EXPECT_NE(mark, link.pointing_to(Pointer(1, 2, 3), Link::kSigned));
  EXPECT_EQ(fmt::format("{}", mark), "1:2.3 v2 marked");
}

TEST(Version, LaterHoldsAcrossTheWrapAndForLessThanHalfOfAll) {
  EXPECT_TRUE(is_later(0, Version::kMax));
  EXPECT_FALSE(is_later(Version::kMax, 0));
  EXPECT_FALSE(is_later(5, 5));
  EXPECT_TRUE(is_later(Version::kMax / 2, 0));
  EXPECT_FALSE(is_later(Version::kMax / 2 + 1, 0));
}

TEST(Claim, IsParkedBeforeItsGenerationWraps) {
  Claim claim;
  for (uint64_t use = 1; use < Pointer::kGenerations / 2; ++use) {
    ASSERT_TRUE(claim.free(2));
    claim = claim.taken_in(1).retired_in(1);
  }
  EXPECT_FALSE(claim.free(kTimeless));
  EXPECT_TRUE(claim.unparked().free(2));
}

TEST(Claim, IsFreeOnlyOnceTheMinimumEraHasPassedItsRetirement) {
  EXPECT_FALSE(Claim().free(0));  // In a home that the era word does not count yet.
  EXPECT_TRUE(Claim().free(1));
  const Claim held = Claim().taken_in(10);
  EXPECT_FALSE(held.free(kTimeless));
  EXPECT_FALSE(held.retired_in(12).free(12));
  EXPECT_TRUE(held.retired_in(12).free(13));
}

TEST(Claim, OnlyABriefUseShowsWhenItWasClaimed) {
  const Claim held = Claim().taken_in(10);
  const Claim brief = held.retired_in(11, /*keep=*/false);
  EXPECT_EQ(brief.least_era_of_claim(), 10U);
  EXPECT_FALSE(brief.held() || brief.kept() || brief.free(11));
  EXPECT_TRUE(brief.free(12));
  EXPECT_TRUE(Claim(kBlank).held());
  EXPECT_EQ(held.retired_in(12, /*keep=*/false).least_era_of_claim(), 0U);
  EXPECT_TRUE(held.retired_in(11, /*keep=*/true).kept());
}

TEST(Claim, EachUseHasANewGeneration) {
  constexpr Era kLatest = (Era{kMaxHomes} << 32) - 1;
  const Claim first = Claim().taken_in(kLatest);
  EXPECT_EQ(first.era(), kLatest);
  EXPECT_EQ(first.retired_in(kLatest).generation(), first.generation());
  EXPECT_EQ(first.retired_in(kLatest).taken_in(kLatest).generation(), first.generation() + 1);
}

TEST(Slot, ValidatesItselfOnlyIfLinkedWholeAndOfTheRightUse) {
  const List list{42};
  const Claim claim = Claim().taken_in(7);
  const Owner owner(list, Owner::kEntry, claim);
  const Slot slot{.owner = owner.as_linked(), .claim = claim, .self = Pointer(1, 2, 1)};
  EXPECT_TRUE(slot.is_linked_in(list));
  EXPECT_FALSE(slot.is_linked_in(List{43}));

  Slot unlinked = slot;
  unlinked.owner = owner;
  EXPECT_FALSE(unlinked.is_linked_in(list));
  Slot torn = slot;
  torn.claim = claim.retired_in(8).taken_in(20);
  EXPECT_FALSE(torn.is_linked_in(list));
  Slot older = slot;
  older.self = Pointer(1, 2, 0);
  EXPECT_FALSE(older.is_linked_in(list));
}

TEST(Slot, KeepsEveryBitOfAnAccountBesideItsLinkedBitAndFirstLink) {
  for (const uint32_t account : {0U, 1U, 0xf'ffffU, 0x10'0000U, 0x8765'4321U, UINT32_MAX}) {
    const Entry entry{{-1, 2, 3}, 4, account};
    Slot slot = Slot::of(List{42}, entry);
    slot.owner = slot.owner.as_linked();
    EXPECT_EQ(slot.entry(), entry);
    EXPECT_EQ(slot.owner.kind(), Owner::kEntry);
    EXPECT_EQ(slot.owner.list(), List{42});
    EXPECT_TRUE(FirstLink(slot.extra).is_one());
    EXPECT_FALSE(FirstLink(slot.extra).target());
    const auto [key, value] = slot.entry();
    EXPECT_EQ((Entry{key, value, account}), entry);
  }
}

}  // namespace
}  // namespace farlist
