#include "mirror/commit.h"

#include "base/check.h"

namespace farlist {
namespace {

// Nothing but a damaged record in the directory can lead to that.
bool has_copies_on_one_machine(const Homes& homes, const Placement& at) {
  const NodeInfo* primary = homes.node(at.primary.node);
  const NodeInfo* mirror = homes.node(at.mirror.node);
  return primary != nullptr && mirror != nullptr && primary->machine == mirror->machine;
}

Task<> conclude(Regions& regions, const Proposal& proposal, Route held, Commit& outcome) {
  if (held.at.epoch >= proposal.next.epoch) {
    outcome = held.at == proposal.next ? Commit::kAccepted : Commit::kOvertaken;
    co_await regions.open(held);
    co_return;
  }
  outcome = Commit::kDeclined;
  for (const Donor& donor : proposal.donors) {
    if (donor.exists()) co_await regions.homes().reload_node(donor.node);
  }
}

Task<> prepare_region(Regions& regions, Copy spare, Draft& draft) {
  const Route route{draft.proposal.home, draft.proposal.next};
  const Copy reserved{spare.site, FenceKey::reserved(route.home, route.at.epoch, route.at.nonce)};
  bool prepared = false;
  if (spare.site == route.at.standby) {
    prepared = co_await regions.prepare_standby(spare, route);
  } else {
    prepared = co_await regions.rekey(spare, reserved.key);
    if (prepared && spare.key.state() != FenceKey::kPristine) {
      prepared = co_await regions.clear(reserved, 0);
    }
  }
  draft.failed |= !prepared;
}

}  // namespace

Task<Commit> commit_placement(Regions& regions, Route next, Donor donor, Absence absence) {
  std::vector<Proposal> proposals(1, Proposal{next.home, next.at, {donor}, absence});
  const std::vector<Commit> outcomes = co_await commit_placements(regions, std::move(proposals));
  co_return outcomes.front();
}

Task<std::vector<Commit>> commit_placements(Regions& regions, std::vector<Proposal> proposals,
                                            Directory* founder) {
  Homes& homes = regions.homes();
  std::vector<Commit> outcomes(proposals.size(), Commit::kDeclined);
  const auto is_unsound = [&](const Proposal& one) {
    return has_copies_on_one_machine(homes, one.next);
  };
  if (proposals.empty() || std::ranges::any_of(proposals, is_unsound)) co_return outcomes;

  const std::vector<std::optional<Route>> held = co_await homes.propose(proposals, founder);
  Group group(homes.batcher().scheduler());
  for (size_t i = 0; i < proposals.size(); ++i) {
    outcomes[i] = Commit::kUnknown;
    if (held[i]) group.spawn(conclude(regions, proposals[i], *held[i], outcomes[i]));
  }
  co_await group.join();
  co_return outcomes;
}

Draft::Draft(Homes& homes, HomeId home, uint32_t epoch, std::vector<Copy> regions)
    : spares(std::move(regions)) {
  FARLIST_CHECK(!spares.empty() && spares.size() <= 3);
  // A repairer that takes over such a reservation changes its fence key (R15), and so shuts out the
  // zeros of a maker that has paused.
  const uint32_t nonce =
      FenceKey::nonce_for_standby(homes.batcher().scheduler().random().below(FenceKey::kNonces));
  const auto site = [this](size_t i) { return i < spares.size() ? spares[i].site : Site(); };
  proposal = {home, {epoch, site(0), site(1), nonce, site(2)}};
  for (size_t i = 0; i < spares.size(); ++i) proposal.donors.at(i) = homes.donor(spares[i].site);
}

Task<> prepare_drafts(Regions& regions, std::span<Draft> drafts) {
  Group group(regions.homes().batcher().scheduler());
  for (Draft& draft : drafts) {
    for (const Copy& spare : draft.spares) group.spawn(prepare_region(regions, spare, draft));
  }
  co_await group.join();
}

}  // namespace farlist
