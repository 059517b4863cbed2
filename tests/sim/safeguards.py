#!/usr/bin/python3
"""Takes out one safeguard at a time, in a scratch copy, and demands that the simulator notices.

A check that cannot fail proves nothing. The seeds are fixed, so a run repeats exactly. What only
one schedule in a million needs is left to the story that was written for it.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parents[2]
MOST_SCHEDULES = 1_000_000
STORY_SEEDS = 16


class Edit(NamedTuple):
    """Replaces the one occurrence of `old` in `path`, however it is spaced or wrapped."""

    path: str
    old: str
    new: str

    def applied_to(self, text):
        tokens = re.findall(r"\w+|\S", self.old)
        edited, count = re.subn(r"\s*".join(map(re.escape, tokens)), lambda _: self.new, text)
        if count != 1:
            sys.exit(f"{self.path} has `{self.old}` {count} times. Bring {__file__} up to date.")
        return edited


FAILOVER = "src/mirror/failover.cc"
FILLER = "src/mirror/filler.cc"
REPAIR = "src/mirror/repair.cc"
VERSIONED = "src/mirror/versioned.cc"
LIFTER = "src/list/lifter.cc"
PAVER = "src/list/paver.cc"

SAFEGUARDS = {
    "generation": [Edit("src/slots/slot.h", "Generation::put(generation() + 1)", "Generation::put(1)")],
    "linked-bit": [Edit("src/slots/slot.h", "intact() && owner.linked()", "intact()")],
    "anonymous-mark": [Edit(VERSIONED, "own ? CasResult::kWon : CasResult::kUnknown", "CasResult::kWon")],
    "finishing": [Edit(VERSIONED, "while (on_primary != on_mirror &&", "while (false &&")],
    "doubt": [Edit(VERSIONED, "repeated && found == request.desired", "false")],
    "doubt-without-an-answer": [Edit(VERSIONED, "|| (unanswered && sending.left)", "")],
    "settling-before-absent": [Edit("src/list/harris.cc", "at.deciding_entry().settled()", "true")],
    "wrap-guard": [Edit("src/list/harris.cc", "Eras::begins_segment(desired)", "false")],
    "minimum-era": [Edit("src/fabric/memory.cc", "chain.era < min_era", "false")],
    "fresh-retire-era": [Edit("src/slots/allocator.cc", "retired_in(now.era())", "retired_in(attempt.era())")],
    "claim": [Edit("src/slots/allocator.cc", "if (!request.won) continue;", "")],
    "staged-claim": [Edit("src/slots/new_entry.cc", "&& claim_.won()", "")],
    "staged-claim-in-one-epoch": [
        Edit("src/mirror/round.h", "write_block(cas.route_, offset", "write_block(route(cas.route_.home), offset")
    ],
    "era-of-the-claim": [
        Edit("src/list/calls.cc", "std::min(latest, block ? block->claim.era() : attempt.era())", "attempt.era()"),
        Edit("src/slots/new_entry.cc", "FARLIST_CHECK(attempt_.era() <= block.claim.era());", ""),
    ],
    "sweep-waits-for-the-safe-era": [Edit("src/upkeep/sweep.cc", "block.claim.era() >= safe_era ||", "")],
    "sweep-settles": [Edit("src/upkeep/sweep.cc", "co_await list_.find_settled(attempt, at);", "")],
    "seal": [
        Edit(REPAIR, "if (const bool sealed = co_await seal(survivor); !sealed) co_return false; survivor.key = survivor.key.as_sealed();", ""),
        Edit(REPAIR, "!copied) break;", "!copied) break; if (const bool sealed = co_await seal(survivor); !sealed) break;"),
    ],
    "probe": [Edit("src/mirror/round.cc", "std::exchange(probed_, home) != home", "false")],
    "nonce": [Edit("src/mirror/fence_key.h", "{kReserved, home, epoch, nonce}", "{kReserved, home, epoch, 0 * nonce}")],
}

# By the story that must fail without them.
STORIES = {
    "Mirror.M1_ValueOnTheMirrorAloneIsCompletedBeforeItIsShown": [
        Edit("src/slots/slot.h", "witness.decides(link.word())", "true")
    ],
    "Mirror.M2_ValueThatWasReadInAnOlderEpochIsNotFinished": [
        Edit(VERSIONED, "homes_.moved_since(address.home, read.news_before_)", "false")
    ],
    "Eras.ReaderDoesNotStarveACancelWhoseWayToTheMirrorIsSlow": [
        Edit(VERSIONED, "found == next_version(expected)", "false")
    ],
    "Mirror.V1_LinkIsDecidedBeforeItIsChangedAgain": [
        Edit("src/list/calls.cc", "if (!victim.decided()) co_await finish_link(round, victim);", "")
    ],
    "Mirror.V2_WinnerReplacesALosersValueOnThePrimaryBeforeItAnswers": [
        Edit(VERSIONED, "served && sending.on_mirror == sending.on_primary", "served")
    ],
    "Mirror.V2_SlowFinisherUndoesNoLaterChange": [Edit(VERSIONED, "&& !is_later(on_primary, on_mirror)", "")],
    "Mirror.V3_LoserWhoseValueOutlivesTheMirrorHasWon": [Edit(VERSIONED, "|| on_primary ||", "||")],
    "Mirror.V4_AbsentMakesAnInsertOnThePrimaryAloneALoser": [Edit(VERSIONED, "if (is_later(on_primary, on_mirror))", "if (false)")],
    "Mirror.V5_InserterInDoubtKnowsItsOwnMarkFromARivals": [
        Edit("src/slots/link.h", "MarkBits::put(mark)", "MarkBits::put(mark != kUnmarked)")
    ],
    "Mirror.V5_CancelLearnsOfItsWinFromAReplyThatComesLate": [Edit(VERSIONED, "if (anonymous)", "if (false)")],
    "Mirror.V5_CancelForgetsAWinThatDiedWithTheMirror": [Edit(VERSIONED, "won_primary || mirror_survived", "true")],
    "Mirror.V6_HintedSlotIsNotDecidedByTheLinkOfAnotherUse": [Edit("src/index/index.cc", "slot.witnessed() &&", "")],
    "Mirror.V7_LastCopyTakesNoCas": [Edit(VERSIONED, "else if (sending.left)", "else")],
    "Eras.E4_SweepFreesNoSlotThatAFailoverCouldStillLink": [
        Edit("src/upkeep/sweep.cc", "co_await list_.find_settled(attempt, at);", ""),
        Edit("src/upkeep/sweep.cc", "&& scan.link_unsettled(i)", "&& false"),
    ],
    "Eras.E5_VersionDoesNotWrapUnderASleeperThoughNoJanitorRuns": [
        Edit("src/slots/eras.cc", "round.min_era() <= WrapGuard::When::of(note)", "false")
    ],
    "Eras.E6_GenerationWrapsOnlyOnceEveryHomeRefusesOldAttempts": [
        Edit("src/upkeep/sweep.cc", "|| claim.era() >= eras_.safe_era()", "")
    ],
    "Repair.R4_RepairerThatSeesNoSpareMakesWayForASlowerOne": [Edit("src/mirror/repair.cc", "+ backoff_", "")],
    "Repair.R4_RepairerWithoutADirectoryMakesWayForASlowerOne": [
        Edit("src/mirror/repair.cc", "directory_failed_ = !route;", "")
    ],
    "Repair.R5_LoneSurvivorThatWasSealedInVainServesReadsAgain": [
        Edit("src/mirror/repair.cc", "survivor.sealed() ||", "")
    ],
    "Repair.R6_ClientCutOffFromOneOfTwoMachinesCostsNoMirror": [
        Edit("src/mirror/repair.cc", "!gone && !RollCall::is_absent(*homes_.node(other))", "gone && !gone")
    ],
    "Repair.R6_LastOfThreeMachinesServesThoughNoDeathIsReported": [
        Edit("src/mirror/repair.cc", "scheduler_.spawn(call_roll(other));", "")
    ],
    "Repair.R6_SilenceOfBothCopiesIsNoLoss": [Edit("src/mirror/repair.cc", "co_return node.ended ||", "co_return true ||")],
    "Repair.R5_WaitingForASilentNodeIsNotTakenForASlowNetwork": [
        Edit("src/mirror/batcher.cc", "timely = false;", "")
    ],
    "Standby.B1_OnlyOneOfTwoRivalSuspicionsIsActedOn": [Edit(FAILOVER, "if (taken)", "if (taken || true)")],
    "Standby.B2_FailoverOfAClientThatPausedIsCompleted": [
        Edit("src/mirror/regions.cc", "co_return done_already;", "co_return done_already && false;")
    ],
    "Standby.B2_HalfDoneStayIsCompleted": [Edit(FAILOVER, "other.copy.key != as_recorded.key", "as_recorded.site.exists()")],
    "Standby.B2_HalfDoneOpeningIsCompleted": [
        Edit(FAILOVER, "other.copy.key.is_copy_of(route.home, route.at.epoch - 1)", "false")
    ],
    "Standby.B3_RestartedStandbyIsNotTaken": [
        Edit(
            FAILOVER,
            "if (taken)",
            "const Copy empty{route.at.standby}; const bool also = co_await regions_.rekey(empty, next.primary().key); if (taken || also)",
        )
    ],
    "Standby.B3_StandbyIsOnAThirdMachine": [
        Edit("src/upkeep/standbys.cc", "machine == primary->machine || machine == mirror->machine", "machine.empty()")
    ],
    "Standby.B4_WhatAReaderSawOutlivesTheCopyThatWasKept": [
        Edit(FILLER, "if (line != lines.back())", "if (verb.operand_bytes() != 0)"),
        Edit("src/mirror/round.h", "add_reads(on_primary(route, {blocks.data(), kWitnesses})", "add_reads(batch_.add(route.filling() ? route.mirror() : route.primary(), era(), {blocks.data(), kWitnesses})"),
    ],
    "Standby.B5_LateCopyByAClientUndoesNothing": [
        Edit(FILLER, "chain.cas(lines[i] * sizeof(Line) + word * kWordBytes, kBlank,", "chain.write(lines[i] * sizeof(Line) + word * kWordBytes,")
    ],
    "Standby.B5_LateCopyByAJanitorUndoesNothing": [Edit(FILLER, ".cas_each(from * kWordBytes, kBlank,", ".write(from * kWordBytes,")],
    "Standby.B5_ValueThatLooksBlankIsNotOverwritten": [Edit(FILLER, "if (touched.stores_blank)", "if (false)")],
    "Standby.B6_FillingHomeKeepsItsMinimumEra": [Edit(FILLER, "kBlank, wanted[i][word]", "kBlank, lines[i] == 0 ? 0 : wanted[i][word]")],
    "Standby.B7_SlowPathShutsOutALateFailover": [Edit(REPAIR, "co_return co_await seal(found.standby.copy);", "co_return true;")],
    "Standby.B7_SealedMoveShutsOutALateFailover": [Edit(REPAIR, "if (route->at.standby.exists())", "if (false)")],
    "Standby.B7_CopyThatJoinedTheStandbyIsTheNewer": [
        Edit("src/mirror/regions.h", "&& (mirror.failed_over() || !primary.failed_over())", "")
    ],
    "Standby.B7_FalseSuspicionAndThenACrashLoseNothing": [
        Edit(REPAIR, "found.standby.failed_over() && found.standby.copy.key.partner() != survivor.copy.site", "false")
    ],
    "Standby.B8_FailoverThatOvertakesARenewalIsNotUndone": [Edit(FAILOVER, "stayed != 2", "false")],
    "Standby.B9_HomeIsNotRenewedBeforeItIsFull": [Edit(FAILOVER, "if (!full)", "if (!full && false)")],
    "Standby.B9_DroppedCopyIsKeptUntilTheStandbyIsFull": [
        Edit("src/mirror/regions.cc", "known = homes_.record(home).at;", "known = homes_.route(home).at;")
    ],
    "Standby.B10_StaleCopyDoesNotServeThoughTheOthersComeBackEmpty": [
        Edit(REPAIR, "|| found.standby.holds()) co_return true;", "|| found.standby.holds() || found.standby.state == Finding::kForeign) co_return true;")
    ],
    "Standby.B10_OperatorCannotAcceptACopyWhileTheOthersMayServe": [
        Edit(REPAIR, "if (const bool unproven = co_await is_unproven(found); !unproven) co_return false;", "")
    ],
    "Standby.B10_StandbyThatIsGoneIsGivenUpPromptly": [
        Edit("src/upkeep/standbys.cc", "memory_.batcher().long_suspected(standby.site.node)", "false")
    ],
    "Standby.HomesAreRepairedWhileTheErasHomeIsUnproven": [Edit("src/upkeep/janitor.cc", "> kLongestStandstill", "> 1000 * kLongestStandstill")],
    "StandbyHints.H4_PageThatADroppedCopyLacksCostsNoIndex": [Edit("src/index/tree.cc", "round.confirm_hints(page.self.home());", "")],
    "Upkeep.HomeThatNeverOpensDoesNotHoldUpTheSweep": [Edit("src/slots/eras.cc", "if (served)", "if (served || true)")],
    "Upkeep.EraWordThatTakesOverCountsEvenHomesThatDoNotAnswer": [
        Edit("src/slots/eras.cc", "seen.word == 0 ? homes_.count() : seen.homes()", "seen.homes()")
    ],
    "Upkeep.MachineThatStaysAwayDoesNotLimitGrowth": [Edit("src/upkeep/balancer.cc", "when != 0 &&", "false &&")],
    "Search.MassCancelRetiresOnlyTheRunsThatItHasUnlinked": [
        Edit("src/list/unlinker.cc", "follows ? runs.back() : runs.emplace_back()", "runs.empty() ? runs.emplace_back() : runs.back()")
    ],
    "SlowLink.BusyListHoldsUpNoOtherAndItsUnlinksKeepPace": [Edit("src/list/harris.cc", "attempt.era() + kLag <= memory_.homes().era()", "false")],
    "SlowMassCancel.KeepsItsPaceAndHoldsUpNoOtherList/Ascending64": [
        Edit("src/list/unlinker.cc", "backlogs_.find(list.id); if (found == backlogs_.end())", "backlogs_.begin(); if (found == backlogs_.end())")
    ],
    "IndexPages.SmallListsLeaveSomeWithoutWaitingForTheSweep": [
        Edit("src/slots/allocator.cc", "4 * found.count(BlockScan::kFree) < width", "false")
    ],
    "Search.IndexThatOutlastsEveryEraIsPassedOver": [Edit("src/list/search.cc", "expiries >= tuning::kExpiriesUntilNoIndex", "false")],
    "Search.LastMachineServesReadsPastAHalfMergedPage": [
        Edit("src/index/tree.cc", "(left.left.marked() && writable)", "left.left.marked()")
    ],
    "Search.LastMachineServesReadsPastAPageOfGarbage": [Edit("src/index/tree.cc", "broken && !writable", "false")],
    "Search.LastMachineServesReadsWithoutARoot": [
        Edit("src/index/tree.cc", "&& memory_.homes().writable(head_of(list).home())", "")
    ],
    "Search.BrokenIndexIsGivenUpEvenByAClientWhoseCacheHoldsNothing": [Edit("src/index/tree.cc", "if (!root.page()) root = co_await read_root(attempt, list);", "")],
    "Shortcut.RememberedLinkIsChangedOnlyInTheEraOfTheInsert": [
        Edit("src/list/calls.cc", "attempt.in_era(recent->claim.era())", "attempt")
    ],
    "Sweep.SetsNoLinkedBitOfAHeadWhoseSlotWasReusedWithinItsEra": [
        Edit("src/upkeep/sweep.cc", "claim != head.claim.word()", "false")
    ],
    "Sweep.LateLinkedBitOfAHeadIsRefused": [
        Edit("src/upkeep/sweep.cc", "set_linked_bit(memory_, attempt.era(),", "set_linked_bit(memory_, kTimeless,")
    ],
    "Sweep.SetsNoLinkedBitOfAPageThatWasReusedWithinItsEra": [
        Edit(
            "src/index/tree.cc",
            "cas(Page::word(page.self, 0).offset, owner.word(),",
            "write(Page::word(page.self, 0).offset,",
        )
    ],
    "Sweep.ChecksASlotThatTakesSeveralErasToReach": [
        Edit("src/upkeep/sweep.cc", "linked.error().home_count != 0", "true")
    ],
    "Sweep.ChecksASlotBesideAHintIntoAHomeThatDoesNotExist": [
        Edit("src/upkeep/sweep.cc", "linked.error().homes[0] < memory_.homes().count()", "true")
    ],
    "Sweep.UnlinksAMarkedEntryJustBeforeALostOne": [Edit("src/upkeep/sweep.cc", "at.victim = entry.held();", "")],
    "Upkeep.KeeperWithoutADirectoryLeavesTheEraToOneWhoCanRepair": [
        Edit("src/upkeep/janitor.cc", "memory_.repair().needs_directory()", "false")
    ],
    "Upkeep.ClientThatRemembersASlowNetworkStillTakesOverTheEra": [
        Edit("src/upkeep/janitor.cc", "std::min(period(), kLongestExpectedPeriod)", "period()")
    ],
    "Upkeep.SweepThatBeganOnASlowNetworkDoesNotLastForMinutes": [
        Edit("src/upkeep/janitor.cc", "kLongestSweep = 4 * kSecond", "kLongestSweep = 4000 * kSecond")
    ],
    "Upkeep.RegionsReservedForHomesThatWereNeverMadeComeBack": [
        Edit("src/upkeep/balancer.cc", "co_await free_uncommitted();", "")
    ],
    "Upkeep.RoomIsMadeEvenIfThatFillsANodeUnevenly": [
        Edit("src/upkeep/balancer.cc", "make_room_beside(*lone)", "even_out(true)")
    ],
    "Upkeep.TwoMachinesAreNotFilledWhileASmallerThirdIsAway": [
        Edit("src/upkeep/balancer.cc", "room_on(expected)", "kMaxHomes")
    ],
    "Upkeep.SlowMakerKeepsBothRegionsWhileNobodyNeedsOne": [
        Edit("src/upkeep/balancer.cc", "!lone_machine() &&", "false &&")
    ],
    "Upkeep.SlowMakersHomeIsNotBornLost": [Edit("src/upkeep/balancer.cc", "revoked_.push_back(copy.key);", "")],
    "Upkeep.HomeThatOnlyTheDirectoryKnowsIsFound": [
        Edit("src/upkeep/balancer.cc", "homes_.count() < kMaxHomes", "false")
    ],
    "Fans.S1_StoneSortsBeforeAnEntryWithItsKeyAndIsNeverFound": [
        Edit("src/slots/slot.h", "|| (self.is_stone() && key == other)", "")
    ],
    "Fans.S2_HintOfAFanThatWasNeverLinkedIsNotUsed": [Edit("src/slots/fan.cc", "!owner().linked() ||", "")],
    "Fans.S2_InsertUsesNoStoneBeforeTheFirstThatWasLinked": [
        Edit("src/index/index.cc", "|| fan.first < fan.owner().first_stone()", "")
    ],
    "Fans.S2_WalkStartsFromNoStoneBeforeTheFirstThatWasLinked": [
        Edit("src/list/walker.cc", "beyond <= fan->owner().first_stone()", "beyond == 0")
    ],
    "Fans.S3_WalkDoesNotTakeALiftedFanForTheNextInItsBlock": [
        Edit("src/slots/fan.cc", "if (!link(i).marked()) return true;", "return true;")
    ],
    "Fans.S3_LateLifterDoesNotUnlinkTheNextFanInTheBlock": [Edit(LIFTER, "runs.back().safe &= fan.safe;", "")],
    "Fans.S3_StonesThatWereNeverLinkedAreMarkedToo": [
        Edit(LIFTER, "if (link.marked()) continue;", "if (link.marked() || i < fan.copy.owner().first_stone()) continue;")
    ],
    "Fans.S3_FanIsNotRetiredWhileARunIsLinked": [Edit(LIFTER, "if (!unlinked) co_return unlinked;", "")],
    "Fans.FanWithoutItsLinkedBitIsLiftedAllTheSame": [Edit(LIFTER, "at.pred().self == last.pointer(Slices::kLast) ||", "")],
    "Fans.FanWithoutItsLinkedBitIsKnownByTheMarkOfItsLastStone": [Edit(LIFTER, "|| last.link(Slices::kLast).marked()", "")],
    "Fans.E4_LifterFreesNoFanThatAFailoverCouldStillLink": [Edit(LIFTER, "list_.find_settled(", "list_.find(")],
    "Fans.E5_MarkOfAStoneIsGuardedAgainstWrapping": [Edit(LIFTER, "Eras::begins_segment(marked)", "false")],
    "Fans.E5_GuardOfOneStoneDoesNotPassForAnothers": [Edit("src/slots/eras.cc", "&& !slot.is_stone()", "")],
    "Fans.M1_StoneThatAHintLedToIsDecidedBeforeItIsFollowed": [
        Edit("src/index/index.cc", "co_await finish_links(read, fan);", "fan.witnesses = fan.words;")
    ],
    "Fans.M1_StoneThatALinkLedToIsDecidedBeforeItIsFollowed": [
        Edit("src/list/search.cc", "co_await finish_links(round, *fan);", "fan->witnesses = fan->words;")
    ],
    "Fans.M1_WalkDecidesTheStonesThatItFollows": [Edit("src/list/walker.cc", "co_await memory_.finish(read, arrays);", "co_await Round(read.attempt()).run();")],
    "Fans.M2_StonesThatWereReadInAnOlderEpochAreNotFinished": [Edit(VERSIONED, "std::ranges::any_of(arrays, has_moved)", "false")],
    "Fans.InterruptedFinishingLeavesNoChainBehind": [
        Edit(VERSIONED, "std::ranges::any_of(arrays, has_moved)", "false"),
        Edit(VERSIONED, "Chain chain = round.on_primary(homes_", "if (has_moved(array)) co_await attempt.interrupt(); Chain chain = round.on_primary(homes_"),
    ],
    "Fans.SweepLiftsAFanThatTakesSeveralErasToReach": [
        Edit(LIFTER, "return try_unlink(attempt, run, nullptr, false);", "attempt.operation().progress = 0;")
    ],
    "Fans.SearchReadsAFanOfMarkedStonesOnce": [
        Edit(
            "src/list/search.cc",
            "for (uint32_t i = fan->first; i < fan->end; ++i) put_in",
            "for (uint32_t i = fan->first; i < fan->end; ++i) if (i < fan->first + 2 || i == beyond) put_in",
        )
    ],
    "Fans.ShortBatchGoesOnFromTheLastThoughHintsAreMissing": [Edit("src/list/walker.cc", "first == 0 ? attempt.operation().progress : 0", "0")],
    "Paver.LaysNoMoreOnceItSettlesThoughTheOthersGoOnRacing": [Edit("src/client/engine.cc", "paver_.resign();", "")],
    "Paver.S1_LinksNoStoneBeforeTheEntryThatItFollows": [Edit(PAVER, "front.first = front.slices.count_up_to(after);", "")],
    "Paver.S1_LinksNoStoneBeyondAnEntryFromTheFuture": [
        Edit(PAVER, "after >= stretch.last_key() || !has_room(at, stretch.last_key())", "!has_room(at, stretch.fans.front().slices.base)"),
        Edit(PAVER, "slices.key_of(fans * Slices::kCount - 1)", "slices.base"),
    ],
    "Paver.S2_LastStoneLeadsToWhatFollowsWhenItIsLinked": [Edit(PAVER, "stretch.written_next != at.next()", "!stretch.written_next")],
    "Paver.M3_FanWhoseLinkingIsInDoubtIsLeftToTheSweep": [Edit(PAVER, "stretch.fans.clear();", "")],
    "Paver.E4_SweepFreesNoFanThatACasCanStillLink": [
        Edit("src/upkeep/sweep.cc", "fan.claim.era() + kErasUntilFanIsLeft >= safe_era", "false")
    ],
}
REMOVALS = SAFEGUARDS | STORIES


def without(safeguard):
    """The files that the safeguard's removal changes, and their new texts."""
    texts = {}
    for edit in REMOVALS[safeguard]:
        texts[edit.path] = edit.applied_to(texts.get(edit.path) or (ROOT / edit.path).read_text())
    return texts


class Scratch:
    def __init__(self, folder, jobs):
        self.source = Path(folder) / "source"
        self.build = Path(folder) / "build"
        self.jobs = str(jobs)
        shutil.copytree(ROOT, self.source, ignore=shutil.ignore_patterns("build", ".git"))
        self.quietly("cmake", "-G", "Ninja", "-S", self.source, "-B", self.build)

    @staticmethod
    def quietly(*command):
        done = subprocess.run(command, capture_output=True, text=True)
        if done.returncode != 0:
            sys.exit(done.stdout + done.stderr)

    def write(self, texts):
        for path, text in texts.items():
            (self.source / path).write_text(text)

    def first_failure(self, schedules):
        """What the simulator says of the first schedule that fails, if one does."""
        self.quietly("ninja", "-C", self.build, "-j", self.jobs, "farlist_sim_narrow")
        program = self.build / "bin/farlist_sim_narrow"
        options = ["--from", "0", "--schedules", str(schedules), "--threads", self.jobs]
        done = subprocess.run([program, *options], capture_output=True, text=True)
        found = re.search(r"^FAILED: (seed \d+: [^\n]*)", done.stdout, re.MULTILINE)
        return found and f"{found[1]} {done.stderr.strip()}"

    def story_failure(self, stories):
        """Says so if one of the stories fails, with any of a few timings."""
        self.quietly("ninja", "-C", self.build, "-j", self.jobs, "story_test")
        for seed in range(STORY_SEEDS):
            command = [self.build / "bin/story_test", f"--gtest_filter={stories}", f"--gtest_random_seed={seed}"]
            if subprocess.run(command, capture_output=True).returncode != 0:
                return f"fails with --gtest_random_seed={seed}"
        return None


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("safeguards", nargs="*", help=f"default: all of {', '.join(REMOVALS)}")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--schedules", type=int, default=MOST_SCHEDULES, help="for each, at most")
    parser.add_argument("--dry-run", action="store_true", help="only see that every edit applies")
    arguments = parser.parse_args()
    if unknown := set(arguments.safeguards) - set(REMOVALS):
        parser.error(f"no such safeguard: {', '.join(unknown)}")
    removals = {name: without(name) for name in arguments.safeguards or REMOVALS}
    if arguments.dry_run:
        return

    missed = []
    with tempfile.TemporaryDirectory() as folder:
        scratch = Scratch(folder, arguments.jobs)
        if failure := scratch.first_failure(3000) or scratch.story_failure("*"):
            sys.exit(f"With every safeguard in place: {failure}")
        for name, texts in removals.items():
            originals = {path: (scratch.source / path).read_text() for path in texts}
            scratch.write(texts)
            failure = scratch.story_failure(name) if name in STORIES else scratch.first_failure(arguments.schedules)
            print(f"{name:>26}  {failure or 'NOT NOTICED'}", flush=True)
            scratch.write(originals)
            if not failure:
                missed.append(name)
    if missed:
        sys.exit(f"The simulator does not notice the loss of: {', '.join(missed)}")


if __name__ == "__main__":
    main()
