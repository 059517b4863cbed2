#include "upkeep/growth.h"

#include <algorithm>
#include <array>

#include "base/log.h"
#include "placement/capacity.h"
#include "placement/planner.h"
#include "slots/block_scan.h"

namespace farlist {
namespace {

constexpr size_t kSlotsInSample = 4096;
constexpr size_t kLeastSampledInAHome = 4;
constexpr size_t kMostHomesInARun = 1024;

struct Usage {
  size_t seen = 0;
  size_t held = 0;
};

Task<> sample_claims(Memory& memory, HomeId home, BlockRange slots, Usage& usage) {
  const auto scan = [=](Attempt attempt) {
    return BlockScan::take(attempt, home, slots, BlockScan::kClaims);
  };
  const Step<BlockScan> found = co_await memory.try_once(Urgency::kNow, kTimeless, scan);
  usage.seen += slots.size();  // What could not be read counts as free.
  if (found) usage.held += found->count(BlockScan::kUnaccounted);
}

}  // namespace

std::string_view describe(Grown grown) {
  constexpr std::array kTexts{"the nodes that answer have no room for more",
                              "the directory does not answer",
                              "a home is lost",
                              "a node does not answer",
                              "a home has yet to be repaired",
                              "a new home could not be prepared or recorded"};
  return kTexts.at(static_cast<size_t>(grown));
}

Task<Grown> Growth::grow(bool needs_every_node, bool with_standbys) {
  const bool loaded = co_await homes_.reload();
  if (!loaded) co_return Grown::kNoDirectory;
  // A first home that is lost will be remade (R19), so no other may take its room.
  if (homes_.count_lost() != 0) co_return Grown::kHomeIsLost;
  std::vector<Inventory> answered = co_await memory_.regions().inventory(homes_.nodes());
  if (needs_every_node && answered.size() < homes_.nodes().size()) co_return Grown::kNodeIsSilent;
  Survey survey(homes_, std::move(answered));
  co_return co_await make_homes(survey, survey.room_for_homes(), with_standbys);
}

Task<Grown> Growth::fill_the_room() {
  if (const bool loaded = co_await homes_.reload(); !loaded) co_return Grown::kNoDirectory;
  std::vector<Inventory> answered = co_await memory_.regions().inventory(homes_.nodes());
  Survey survey(homes_, std::move(answered));
  co_return co_await make_homes(survey, survey.room_for_homes(), /*with_standbys=*/false);
}

Task<> Growth::grow_if_needed(Survey& survey) {
  // The first homes are left to the bootstrap, which waits until all the first nodes are there.
  const size_t homes = homes_.count();
  const size_t room = survey.room_for_homes();
  if (homes == 0 || room == 0) co_return;
  const double used = co_await share_of_slots_in_use();
  if (homes_.count() != homes) co_return;
  const size_t living = homes - homes_.count_lost();
  size_t wanted = placement::homes_needed(living, used) - living;
  // What a maker has reserved comes free only once a home of that number is made (R3).
  for (const Inventory& node : survey.nodes()) {
    for (const FenceKey key : node.keys) {
      if (is_for_a_new_home(key)) wanted = std::max(wanted, key.home() + 1 - homes);
    }
  }
  if (wanted == 0) co_return;
  wanted = std::min(wanted, std::min(room, kMostHomesInARun));
  co_await make_homes(survey, wanted, /*with_standbys=*/false);
  if (homes_.count() == homes) co_return;
  log::info("With {:.0f}% of the slots in use, the cluster has grown from {} to {} homes.",
            100 * used, homes, homes_.count());
}

// Every home is sampled, and all along its length, since entries crowd together.
Task<double> Growth::share_of_slots_in_use() {
  const BlockRange all = memory_.geometry().open_slots();
  const size_t each = std::max(kLeastSampledInAHome, kSlotsInSample / homes_.count());
  const auto step = static_cast<uint32_t>(std::max<size_t>(1, all.size() / each));
  const BlockRange some{all.stride * step, (all.first + step - 1) / step,
                        (all.end + step - 1) / step};
  Usage usage;
  Group group(memory_.scheduler());
  for (size_t home = 0; home < homes_.count(); ++home) {
    if (homes_.writable(home)) group.spawn(sample_claims(memory_, home, some, usage));
  }
  co_await group.join();
  co_return static_cast<double>(usage.held) / static_cast<double>(std::max<size_t>(usage.seen, 1));
}

// It takes only what the last look saw too. The home's maker may be only slow, so the directory is
// asked first, and declines that maker's proposal from then on (R3).
Task<> Growth::free_uncommitted(Survey& survey) {
  const std::vector<FenceKey> before = std::exchange(uncommitted_, {});
  std::erase_if(kept_, [&](const Copy& copy) { return copy.key.home() < homes_.count(); });
  for (Inventory& node : survey.nodes()) {
    for (size_t region = 0; region < node.keys.size() && node.spare() == 0; ++region) {
      const Copy copy{{node.node.id, static_cast<RegionId>(region)}, node.keys[region]};
      if (copy.key.state() != FenceKey::kReserved || !is_for_a_new_home(copy.key)) continue;
      const auto same = [&](const Copy& one) {
        return one.site == copy.site && one.key == copy.key;
      };
      if (std::ranges::any_of(kept_, same)) continue;
      uncommitted_.push_back(copy.key);
      if (std::ranges::count(before, copy.key) == 0) continue;
      const std::optional<bool> may = co_await homes_.may_revoke(copy);
      if (!may) co_return;
      if (!*may) {
        kept_.push_back(copy);
        continue;
      }
      const bool freed = co_await memory_.regions().rekey(copy, FenceKey::free());
      if (freed) node.keys[region] = FenceKey::free();
    }
  }
}

// A bundle that fails leaves its regions reserved until homes with those numbers have been made.
// However often that happens, bundles may take only a part of the room that homes leave over.
size_t Growth::homes_in_a_bundle(Survey& survey, size_t wanted) const {
  size_t reserved = 0;
  for (const Inventory& node : survey.nodes()) {
    reserved +=
        std::ranges::count_if(node.keys, [this](FenceKey key) { return is_for_a_new_home(key); });
  }
  const size_t allowed = wanted / 16 - std::min(wanted / 16, reserved / 2);
  return std::clamp<size_t>(allowed, 1, Directory::kLargestBundle);
}

Task<Grown> Growth::make_homes(Survey& survey, size_t count, bool with_standbys) {
  const size_t first = homes_.count();
  for (size_t home = 0; home < first; ++home) {
    // No home is made while another needs repair.
    if (!homes_.lost(home) && !homes_.writable(home)) co_return Grown::kHomeNeedsRepair;
  }
  std::vector<placement::Home> planned =
      placement::plan_new_homes(survey.layout(), count, memory_.random());
  const size_t at_once = homes_in_a_bundle(survey, first + count);
  for (size_t done = 0; done < planned.size();) {
    std::vector<Draft> drafts;
    for (; done < planned.size() && drafts.size() < at_once; ++done) {
      if (!with_standbys) planned[done].standby = placement::kNone;
      drafts.push_back(survey.draft(first + done, Placement(), planned[done]).value());
    }
    co_await prepare_drafts(memory_.regions(), drafts);
    std::vector<Proposal> proposals;
    for (const Draft& draft : drafts) {
      if (draft.failed) break;  // Homes are numbered without gaps (R10).
      proposals.push_back(draft.proposal);
    }
    const std::vector<Commit> outcomes =
        co_await commit_placements(memory_.regions(), std::move(proposals));
    if (std::ranges::count(outcomes, Commit::kOvertaken) != 0) co_await homes_.reload();
    // There may be room for more, which only a new survey can tell.
    if (std::ranges::count(outcomes, Commit::kAccepted) != std::ssize(drafts)) {
      co_return Grown::kHomeWasNotMade;
    }
  }
  co_return Grown::kFully;
}

}  // namespace farlist
