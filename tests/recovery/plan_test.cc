#include "recovery/plan.h"

#include <gtest/gtest.h>

#include "mirror/era_word.h"

namespace farlist::recovery {
namespace {

// Each node is a machine. Home 0 has its copies on the first two, and its standby on the third.
constexpr Site kA{0, 1}, kB{1, 2}, kC{2, 3}, kD{3, 4};
constexpr uint32_t kEpoch = 70;
constexpr uint32_t kNonce = 5;
constexpr Route kRoute{0, {kEpoch, kA, kB, kNonce, kC}};
constexpr Route kWithoutStandby{0, {kEpoch, kA, kB}};
constexpr Route kFilling = kRoute.failed_over(kB);

Copy sealed(Copy copy) { return {copy.site, copy.key.as_sealed()}; }

class Plan : public testing::Test {
 protected:
  Plan() {
    for (NodeId id = 0; id < 4; ++id) findings_.nodes[id].machine = std::to_string(id);
    findings_.remembered = {kRoute.at};
  }

  // The notes are those of the placement under which the region was opened.
  void find(std::initializer_list<Copy> copies, const Placement& noted = kRoute.at) {
    for (const Copy& copy : copies) {
      findings_.regions.push_back(
          {.copy = copy.as_it_is(),
           .note = StandbyNote(noted).word(),
           .partner = PartnerNote::of({copy.key.home(), noted}, copy.site).words()});
    }
  }
  void count_homes(size_t homes) {
    findings_.regions[0].era_word = EraWord().next(homes, false).word;
  }
  NodeFinding& node(Site site) { return findings_.nodes[site.node]; }
  HomePlan plan() const { return plan_homes(findings_).at(0); }

  void expect(Outcome outcome, Site primary, Site mirror = {}) const {
    EXPECT_EQ(plan().outcome, outcome);
    EXPECT_EQ(plan().next.at.primary, primary);
    EXPECT_EQ(plan().next.at.mirror, mirror);
    EXPECT_FALSE(plan().next.at.standby.exists());
    EXPECT_GE(plan().next.at.epoch, kEpoch + 2);
  }

  Findings findings_;
};

TEST_F(Plan, APairIsCurrentHoweverManyMachinesAreSilent) {
  find({kRoute.primary(), kRoute.staying().mirror()});
  node(kC).is_silent = node(kD).is_silent = true;
  expect(Outcome::kPair, kA, kB);
}

TEST_F(Plan, AFillingPairGoesBeforeTheCopyThatItDropped) {
  find({kRoute.staying().primary(), kFilling.primary(), kFilling.mirror()});
  expect(Outcome::kPair, kC, kB);
}

TEST_F(Plan, APairGoesBeforeStaleKeysThatLookLaterSinceTheEpochHasWrapped) {
  const Route before{0, {ShortEpoch::kCycle - 1, kC, kD}};
  const Route after{0, {ShortEpoch::kCycle + 3, kA, kB}};
  findings_.remembered = {before.at};
  find({before.primary(), after.primary(), after.mirror()}, after.at);
  expect(Outcome::kPair, kA, kB);
  EXPECT_EQ(plan().next.at.epoch, after.at.epoch + 2);
}

TEST_F(Plan, AHalfOpenedPairIsCompleted) {
  const Route next{0, {kEpoch + 1, kD, kB, 8}};
  find({{kD, FenceKey::reserved(0, kEpoch + 1, 8)}, next.mirror()}, next.at);
  expect(Outcome::kPair, kD, kB);
}

TEST_F(Plan, ARegionThatIsReservedUnderAnotherNonceIsNoPartner) {
  const Route next{0, {kEpoch + 1, kD, kB, 8}};
  find({{kD, FenceKey::reserved(0, kEpoch + 1, 10)}, next.mirror()}, next.at);
  expect(Outcome::kSurvivor, kB);
}

TEST_F(Plan, ACopyBesideABlankStandbyFailsOver) {
  find({kRoute.mirror(), kRoute.standby()});
  node(kA).is_silent = node(kD).has_changed = true;
  expect(Outcome::kFailOver, kC, kB);
}

TEST_F(Plan, AFailoverThatIsHalfDoneIsCompleted) {
  find({kRoute.mirror(), kFilling.primary()});
  node(kA).is_silent = true;
  expect(Outcome::kFailOver, kC, kB);
}

TEST_F(Plan, AStandbyThatWasTakenForTheSilentCopyIsMergedWithTheDroppedOne) {
  find({kRoute.primary(), kFilling.primary()});
  node(kB).is_silent = true;
  expect(Outcome::kSurvivor, kA, kC);
  EXPECT_TRUE(plan().fills);
  EXPECT_EQ(plan().other.value_or(Copy()).site, kA);
  EXPECT_TRUE(plan().rivals.empty());
}

TEST_F(Plan, ASealedStandbyIsNotTakenForAWholeCopy) {
  find({sealed(kFilling.primary())});
  node(kB).is_silent = true;
  EXPECT_EQ(plan().outcome, Outcome::kNeedsSilent);
  findings_.regions[0].note = kBlank;
  EXPECT_EQ(plan().outcome, Outcome::kNeedsSilent);
}

TEST_F(Plan, ACopyThatHasJoinedASilentStandbyTakesBackTheOneThatItReplaced) {
  find({kRoute.primary(), kFilling.mirror()});
  node(kC).is_silent = true;
  expect(Outcome::kSurvivor, kA, kB);
  EXPECT_EQ(plan().kept.site, kB);
  EXPECT_FALSE(plan().next.at.fallback.exists());
  EXPECT_TRUE(plan().rivals.empty());
}

TEST_F(Plan, AStandbyThatWasSealedBlankIsNoCopy) {
  find({sealed(kRoute.standby())});
  findings_.regions[0].note = kBlank;
  EXPECT_EQ(plan().outcome, Outcome::kLeftNoCopy);
  find({sealed(kRoute.mirror())});
  node(kA).is_silent = true;
  expect(Outcome::kSurvivor, kB);
  EXPECT_EQ(plan().next.at.fallback.site, kA);
}

TEST_F(Plan, AFallbackThatAnHeirMayHaveInheritedDoesNotRejoin) {
  find({sealed(kRoute.mirror()), sealed(kRoute.primary())});
  node(kA).has_heir = true;
  expect(Outcome::kSurvivor, kB);
  EXPECT_EQ(plan().next.at.fallback.site, kA);
  EXPECT_TRUE(plan().rivals.empty());
}

TEST_F(Plan, ASilentPartnerBecomesTheFallback) {
  findings_.remembered = {kWithoutStandby.at};
  find({kWithoutStandby.primary()}, kWithoutStandby.at);
  node(kB).is_silent = true;
  expect(Outcome::kSurvivor, kA);
  EXPECT_TRUE(kWithoutStandby.mirror().key.is_fallback_of(0, plan().next.at));
  EXPECT_EQ(plan().next.at.fallback.site, kB);
}

TEST_F(Plan, ACopyWaitsIfItsSilentPartnerMayHaveGoneOnWithAProcessThatHasEnded) {
  findings_.remembered = {kWithoutStandby.at};
  find({kWithoutStandby.primary()}, kWithoutStandby.at);
  node(kB).is_silent = node(kD).has_changed = true;
  EXPECT_EQ(plan().outcome, Outcome::kNeedsSilent);
}

TEST_F(Plan, ACopyWaitsIfItsSilentPartnerMayHaveGoneOnAlone) {
  findings_.remembered = {kWithoutStandby.at};
  find({kWithoutStandby.primary()}, kWithoutStandby.at);
  node(kB).is_silent = node(kA).was_called = true;
  EXPECT_EQ(plan().outcome, Outcome::kNeedsSilent);
}

TEST_F(Plan, AFallbackIsNeverCurrentWithoutItsTranscript) {
  findings_.remembered = {{.epoch = kEpoch + 1, .primary = kB, .fallback = {kA, kEpoch}}};
  find({kWithoutStandby.primary()}, kWithoutStandby.at);
  node(kB).is_silent = true;
  EXPECT_EQ(plan().outcome, Outcome::kNeedsSilent);
  node(kB).is_silent = false;
  expect(Outcome::kUnproven, kA);
}

TEST_F(Plan, ALoneCopyKeepsItsFallback) {
  const Route alone{0, {.epoch = kEpoch + 1, .primary = kB, .fallback = {kA, kEpoch}}};
  findings_.remembered = {alone.at};
  find({alone.primary()}, alone.at);
  node(kA).is_silent = node(kD).is_silent = true;
  expect(Outcome::kAlone, kB);
  EXPECT_EQ(plan().next.at.fallback, alone.at.fallback);
}

TEST_F(Plan, AFallbackThatRejoinsIsNotTakenForTheSurvivor) {
  findings_.remembered = {{.epoch = kEpoch + 1, .primary = kB, .fallback = {kA, kEpoch}}};
  find({{kA, FenceKey::sealed(0, kEpoch + 1)}});
  find({{kB, FenceKey::sealed(0, kEpoch + 1)}}, findings_.remembered[0]);
  expect(Outcome::kSurvivor, kA, kB);
  EXPECT_EQ(plan().kept.site, kB);
  findings_.remembered = {};
  EXPECT_EQ(plan().kept.site, kB);
}

TEST_F(Plan, WhatAPausedOpenerCouldPairWithASilentCopyIsFreed) {
  findings_.remembered = {kWithoutStandby.at};
  find({kWithoutStandby.primary(), {kD, FenceKey::reserved(0, kEpoch + 1, 8)}}, kWithoutStandby.at);
  node(kB).is_silent = true;
  expect(Outcome::kSurvivor, kA);
  ASSERT_EQ(plan().rivals.size(), 1U);
  EXPECT_EQ(plan().rivals[0].site, kD);
  EXPECT_EQ(plan().next.at.epoch, kEpoch + 3);
}

TEST_F(Plan, ACopyWhosePartnerAndStandbyAreGoneIsUnproven) {
  find({kRoute.primary()});
  expect(Outcome::kUnproven, kA);
  EXPECT_TRUE(plan().next.at.unproven);
  node(kB).is_silent = true;
  EXPECT_EQ(plan().outcome, Outcome::kNeedsSilent);
}

TEST_F(Plan, AnUnprovenHomeStaysSo) {
  findings_.remembered = {};
  find({kRoute.unproven_copy()});
  node(kD).is_silent = true;
  expect(Outcome::kUnproven, kA);
}

TEST_F(Plan, ALostHomeStaysLostBesideAStaleCopy) {
  findings_.remembered = {{kEpoch + 3}};
  find({kRoute.primary()});
  node(kD).is_silent = true;
  expect(Outcome::kLost, {});
}

TEST_F(Plan, TheEraWordTellsOfHomesThatAreOutOfSight) {
  find({kRoute.primary(), kRoute.mirror()});
  count_homes(3);
  EXPECT_EQ(plan_homes(findings_).size(), 3U);
  EXPECT_EQ(plan_homes(findings_).back().outcome, Outcome::kLeftNoCopy);
  node(kD).is_silent = true;
  EXPECT_EQ(plan_homes(findings_).back().outcome, Outcome::kNeedsSilent);
}

TEST_F(Plan, AHomeThatWasOnlyReservedIsMadeEmptyUnlessItWasCounted) {
  find({kRoute.primary(), kRoute.mirror(), {kD, FenceKey::reserved(1, 1, 8)}});
  node(kC).is_silent = true;
  count_homes(1);
  EXPECT_EQ(plan_homes(findings_).at(1).outcome, Outcome::kEmpty);
  count_homes(2);
  EXPECT_EQ(plan_homes(findings_).at(1).outcome, Outcome::kNeedsSilent);
}

}  // namespace
}  // namespace farlist::recovery
