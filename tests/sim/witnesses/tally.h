// Things that a campaign must reach now and then, or it would prove little.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace farlist::witnesses {

enum class Rare : uint8_t {
  kOutrun,
  kStaleCopyAsked,
  kCopyWentOn,
  kCopyHadOpenBatches,
  kFenced,
  kFencedNodeAsked,
  kFenceRefused,
  kTakeOver,
  kTwinsEndRefused,
  kWitnessesChanged,
  kCouncilChanged,
  kOldDirectoryRefused,
  kAnswerAfterPutBack,
  kCarriedByThoseLeft,
  kFailureSurvived,
  kCameToRest,
  kResumed,
  kTornTail,
  kOldDiskRefused,
  kUnheardLoss,
  kLateAnswerOfATwin,
  kWitnessesForgot,
  kVoteFromTheDead,
  kCouncilForgot,
  kUnheardRecord,
};

constexpr auto kRareTexts = std::to_array<std::string_view>({
    "a process found itself outrun",
    "a stale copy of a node was asked",
    "a restored or cloned node had a quorum for a beat of its own",
    "a restored or cloned node had several batches open",
    "a fence was completed",
    "a fenced node was asked",
    "a fence was refused",
    "a ledger was taken over",
    "the end of a twin did not count",
    "a node changed its witnesses",
    "the council changed",
    "an old directory was refused",
    "the directory answered after it had been put back",
    "the seats that were left carried the council",
    "a machine failed while the others were watched",
    "a cluster came to rest after its troubles",
    "a node resumed from its disk",
    "a log had a torn tail",
    "an old or damaged log was refused",
    "limit: a restore lost what no witness had heard of",
    "limit: an outrun twin answered a client that had never been idle",
    "limit: a stale or fenced node answered, since its witnesses had forgotten",
    "limit: a fenced node answered, since a witness lived on whose twin had crashed",
    "limit: an old directory was believed, since the council had forgotten",
    "limit: an end or a disk was judged by an old directory, without the council",
});
static_assert(kRareTexts.size() == static_cast<size_t>(Rare::kUnheardRecord) + 1);
// A campaign need not reach these, which are where the rules promise nothing (judge.h).
constexpr Rare kFirstLimit = Rare::kUnheardLoss;

struct Tally {
  std::array<uint64_t, kRareTexts.size()> counts{};

  uint64_t& operator[](Rare rare) { return counts[static_cast<size_t>(rare)]; }
  bool operator==(const Tally&) const = default;
};

}  // namespace farlist::witnesses
