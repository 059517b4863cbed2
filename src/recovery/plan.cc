#include "recovery/plan.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "mirror/era_word.h"

namespace farlist::recovery {
namespace {

bool is_copy(FenceKey key) { return key.state() > FenceKey::kStandby; }

// A pair that is sealed while it fills has keys without roles. But the header tells them apart.
bool is_taken_standby(const RegionFinding& region) {
  const auto& [key, site, filling] = region.copy;
  if (key.stage() != Stage::kFilling) return false;
  if (key.state() != FenceKey::kSealed) return key.state() == FenceKey::kPrimary;
  return region.note == kBlank || StandbyNote::of(region.note).applied_to({}).at.standby == site;
}

// One that a repairer has ruled out (B7). It has the key of a sealed copy, and no word of one.
bool is_sealed_blank(const RegionFinding& region) {
  return region.note == kBlank && region.copy.key.stage() != Stage::kFilling;
}

class HomePlanner {
 public:
  HomePlanner(const Findings& findings, HomeId home, std::vector<RegionFinding> regions)
      : nodes_(findings.nodes),
        home_(home),
        record_(home < findings.remembered.size() ? findings.remembered[home] : Placement()),
        regions_(std::move(regions)) {}

  HomePlan plan(bool may_have_entries) const {
    for (const auto prove : {&HomePlanner::by_pair, &HomePlanner::by_itself}) {
      for (const RegionFinding& region : regions_) {
        const std::optional<Route> route = route_of(region);
        if (!route || route->at.epoch + 1 < record_.epoch) continue;
        if (std::optional<HomePlan> plan = (this->*prove)(region.copy, *route)) return *plan;
      }
    }
    const std::optional<RegionFinding> newest = newest_copy();
    if (record_.lost() && (!newest || epoch_of(newest->copy) < record_.epoch)) {
      return without_copy(Outcome::kLost);
    }
    if (newest) return by_elimination(*newest);
    if (!may_have_entries && !regions_.empty()) return alone(Outcome::kEmpty, regions_[0].copy);
    return without_copy(some_are_silent() ? Outcome::kNeedsSilent : Outcome::kLeftNoCopy);
  }

 private:
  uint32_t epoch_of(const Copy& copy) const { return copy.key.epoch().near(record_.epoch); }

  // With the standby and the nonce, if the region is an open copy.
  std::optional<Route> route_of(const RegionFinding& region) const {
    const std::optional<Route> route = Route::of(region.copy, record_.epoch);
    if (!route || route->filling()) return route;
    return StandbyNote::of(region.note).applied_to(*route);
  }

  std::optional<Copy> copy_at(Site site) const {
    const auto found = std::ranges::find(regions_, site, [](const auto& r) { return r.copy.site; });
    return found == regions_.end() ? std::nullopt : std::optional(found->copy);
  }

  bool some_are_silent() const {
    return std::ranges::any_of(nodes_, [](const auto& node) { return node.second.is_silent; });
  }

  // P1
  std::optional<HomePlan> by_pair(const Copy& copy, const Route& route) const {
    const std::optional<Copy> partner = copy_at(copy.key.partner());
    if (!partner) return std::nullopt;
    const bool is_primary = copy.site == route.at.primary;
    const auto key_in = [&](Stage stage) {
      const Route staged{home_, route.at, stage};
      return is_primary ? staged.mirror().key : staged.primary().key;
    };
    const FenceKey key = partner->key;
    const bool is_beside =
        route.filling() ? key == key_in(Stage::kFilling)
                        : key == key_in(Stage::kRecorded) || key == key_in(Stage::kStaying) ||
                              key.is_copy_of(home_, route.at.epoch - 1) ||
                              key == FenceKey::reserved(home_, route.at.epoch, route.at.nonce);
    if (!is_beside) return std::nullopt;
    return HomePlan{.outcome = Outcome::kPair,
                    .next = {home_, {route.at.epoch + kLead, route.at.primary, route.at.mirror}},
                    .kept = is_primary ? copy : *partner,
                    .other = is_primary ? *partner : copy};
  }

  // P2 and P3
  std::optional<HomePlan> by_itself(const Copy& copy, const Route& route) const {
    if (!route.mirrored()) {
      HomePlan plan = alone(Outcome::kAlone, copy);
      plan.next.at.fallback = fallback_of(copy);
      plan.rivals.clear();
      return plan;
    }
    const std::optional<Copy> standby = copy_at(route.at.standby);
    const Route filling = route.failed_over(copy.site);
    if (route.stage != Stage::kRecorded || !standby || !route.at.may_join_standby(copy.site) ||
        (standby->key != route.standby().key && standby->key != filling.primary().key)) {
      return std::nullopt;
    }
    return HomePlan{.outcome = Outcome::kFailOver,
                    .next = {home_, {route.at.epoch + kLead, standby->site, copy.site}},
                    .kept = copy,
                    .other = standby};
  }

  // Nothing if the copy was given its epoch's key as a fallback, by a rejoining or by an heir.
  std::optional<PartnerNote> note_of(const Copy& copy) const {
    const auto site_of = [](const RegionFinding& region) { return region.copy.site; };
    const auto note = PartnerNote::of(std::ranges::find(regions_, copy.site, site_of)->partner);
    const bool is_own =
        note.home == home_ && note.epoch >= epoch_of(copy) && note.partner.site != copy.site;
    return is_own ? std::optional(note) : std::nullopt;
  }

  // The partner of a current copy, unless that is known to be gone.
  Fallback fallback_of(const Copy& copy) const {
    PartnerNote note;  // Half of a filling pair is no copy by itself (R15).
    if (copy.key.stage() != Stage::kFilling) note = note_of(copy).value_or(note);
    const bool awaits_opening = record_.epoch > std::max(note.epoch, epoch_of(copy));
    if (awaits_opening) note = PartnerNote::of({home_, record_}, copy.site);
    const Placement alone{.epoch = fresh_epoch(), .fallback = note.partner};
    const std::optional<Copy> found = copy_at(note.partner.site);
    const bool may_hold =
        found ? found->key.is_fallback_of(home_, alone) : node_of(note.partner.site).is_silent;
    return note.partner.exists() && may_hold ? note.partner : Fallback();
  }

  // What is in sight of the other two regions of a failover: the standby, or else the replaced
  // copy.
  std::optional<Copy> left_beside(const Copy& joined) const {
    std::optional<Copy> left;
    for (const RegionFinding& region : regions_) {
      const Copy& copy = region.copy;
      if (copy.site == joined.site || !copy.key.is_copy_of(home_, joined.key.epoch())) continue;
      if (!left || copy.site == joined.key.partner()) left = copy;
    }
    return left;
  }

  // Of those that have every word. One that has joined the standby is newer than its epoch's other.
  // So is one that was opened in an epoch for which a run has only sealed another.
  std::optional<RegionFinding> newest_copy() const {
    std::vector<RegionFinding> whole = regions_;
    std::erase_if(whole, [](const RegionFinding& region) {
      return !is_copy(region.copy.key) || is_taken_standby(region) || is_sealed_blank(region);
    });
    if (whole.empty()) return std::nullopt;
    return std::ranges::max(whole, {}, [this](const RegionFinding& region) {
      const Copy& copy = region.copy;
      const bool was_opened = note_of(copy).value_or(PartnerNote()).epoch == epoch_of(copy);
      return std::tuple(epoch_of(copy), copy.key.stage() == Stage::kFilling, !was_dropped(copy),
                        was_opened, SIZE_MAX - count_dark(region));
    });
  }

  HomePlan by_elimination(const RegionFinding& newest) const {
    const uint32_t epoch = epoch_of(newest.copy);
    const bool is_unproven = newest.copy.key == FenceKey::unproven(home_, epoch) ||
                             (record_.unproven && record_.epoch >= epoch);
    const bool is_current = !is_unproven && !was_dropped(newest.copy) && count_dark(newest) <= 1;
    if (!is_current && !is_unproven && some_are_silent()) {
      return without_copy(Outcome::kNeedsSilent);
    }
    const Outcome outcome = is_current ? Outcome::kSurvivor : Outcome::kUnproven;
    if (const std::optional<Copy> standby = standby_ahead_of(newest.copy)) {
      HomePlan plan = beside(outcome, *standby, newest.copy);
      plan.fills = true;
      // Two regions on one machine make no pair (B17).
      if (is_current && node_of(standby->site).machine == node_of(newest.copy.site).machine) {
        plan.next.at = {.epoch = plan.next.at.epoch,
                        .primary = standby->site,
                        .fallback = fallback_of(newest.copy)};
      }
      return plan;
    }
    HomePlan plan = is_current ? with_second_copy(newest.copy) : alone(outcome, newest.copy);
    const std::optional<Route> route = route_of(newest);
    if (route && route->at.standby_is_beside_a_copy()) {
      const Copy blank = route->standby();
      const auto is_it = [&](const Copy& one) {
        return one.site == blank.site && one.key == blank.key;
      };
      if (std::erase_if(plan.rivals, is_it) != 0) plan.ruled_out = blank;
    }
    return plan;
  }

  // P5
  HomePlan with_second_copy(const Copy& survivor) const {
    const Fallback fallback = fallback_of(survivor);
    const bool has_joined = !fallback.exists() && survivor.key.stage() == Stage::kFilling;
    const std::optional<Copy> other = has_joined ? left_beside(survivor) : copy_at(fallback.site);
    if (other && !node_of(fallback.site).has_heir) {
      return beside(Outcome::kSurvivor, survivor, *other);
    }
    HomePlan plan = alone(Outcome::kSurvivor, survivor, fallback.site);
    plan.next.at.fallback = fallback;
    return plan;
  }

  // A standby that was taken for the other copy has every line that those two have changed (B7).
  std::optional<Copy> standby_ahead_of(const Copy& older) const {
    if (older.key.stage() == Stage::kFilling) return std::nullopt;
    for (const RegionFinding& region : regions_) {
      const FenceKey key = region.copy.key;
      if (is_taken_standby(region) && key.epoch() == older.key.epoch() &&
          key.partner() != older.site) {
        return region.copy;
      }
    }
    return std::nullopt;
  }

  bool was_dropped(const Copy& copy) const {
    const uint32_t epoch = epoch_of(copy);
    if (copy.key == FenceKey::recalled(home_, epoch)) return true;  // It may lack the transcript.
    if (copy.key.stage() != Stage::kFilling && !note_of(copy)) return true;
    const bool is_named = copy.site == record_.primary || copy.site == record_.mirror;
    return record_.epoch >= epoch && (!is_named || record_.epoch > epoch + 1);
  }

  // P4
  size_t count_dark(const RegionFinding& newest) const {
    const Copy& copy = newest.copy;
    std::set<std::string> machines;
    for (const auto& [id, node] : nodes_) {
      if (id != copy.site.node && (node.is_silent || node.has_changed))
        machines.insert(node.machine);
    }
    std::vector<Site> named;
    if (record_.epoch >= epoch_of(copy)) named = {record_.primary, record_.mirror, record_.standby};
    if (const std::optional<Route> route = route_of(newest)) {
      named.insert(named.end(), {route->at.primary, route->at.mirror, route->at.standby});
    }
    for (const Site site : named) {
      if (site.exists() && !copy_at(site)) machines.insert(node_of(site).machine);
    }
    return machines.size() + static_cast<size_t>(node_of(copy.site).was_called);
  }

  // A key can name a node that had only just joined, and that nobody remembers.
  NodeFinding node_of(Site site) const {
    const auto found = nodes_.find(site.node);
    if (found != nodes_.end()) return found->second;
    return {.machine = fmt::format("node {}", site.node), .is_silent = true};
  }

  uint32_t fresh_epoch() const {
    uint32_t latest = record_.epoch;
    for (const RegionFinding& region : regions_) latest = std::max(latest, epoch_of(region.copy));
    return latest + kLead;
  }

  HomePlan without_copy(Outcome outcome) const {
    HomePlan plan{.outcome = outcome, .next = {home_, {fresh_epoch()}}};
    for (const RegionFinding& region : regions_) {
      if (!is_sealed_blank(region)) plan.rivals.push_back(region.copy);
    }
    return plan;
  }

  HomePlan alone(Outcome outcome, const Copy& kept, Site spared = {}) const {
    HomePlan plan = without_copy(outcome);
    plan.kept = kept;
    plan.next.at.primary = kept.site;
    plan.next.at.unproven = outcome == Outcome::kUnproven;
    std::erase_if(plan.rivals, [&](const Copy& rival) {
      return rival.site == kept.site || rival.site == spared;
    });
    return plan;
  }

  // The survivor becomes the mirror, as in a failover (V5).
  HomePlan beside(Outcome outcome, const Copy& kept, const Copy& other) const {
    HomePlan plan = alone(outcome, kept, other.site);
    plan.other = other;
    if (!plan.next.at.unproven) plan.next.at = {plan.next.at.epoch, other.site, kept.site};
    return plan;
  }

  const std::map<NodeId, NodeFinding>& nodes_;
  const HomeId home_;
  const Placement record_;
  const std::vector<RegionFinding> regions_;
};

}  // namespace

// A home takes no entry before the era's word counts it (I3 of slots/eras.h). So that word tells of
// the last homes even if all their regions are out of sight.
std::vector<HomePlan> plan_homes(const Findings& findings) {
  std::vector<std::vector<RegionFinding>> by_home(kMaxHomes);
  size_t made = findings.remembered.size();
  size_t counted = 0;
  for (const RegionFinding& region : findings.regions) {
    const FenceKey key = region.copy.key;
    by_home[key.home()].push_back(region);
    if (is_copy(key) || key.epoch() != 1) made = std::max<size_t>(made, key.home() + 1);
    if (is_copy(key) && region.era_word != kBlank) {
      counted = std::max(counted, EraWord{key.home(), region.era_word}.homes());
    }
  }
  const auto is_unborn = [](const RegionFinding& region) { return region.copy.key.epoch() == 1; };
  std::vector<HomePlan> plans;
  for (size_t home = 0; home < kMaxHomes; ++home) {
    if (home >= std::max(made, counted) && by_home[home].empty()) break;
    // A word that counts no homes tells nothing (E7).
    const bool may_have_entries =
        home < (counted != 0 ? counted : made) || !std::ranges::all_of(by_home[home], is_unborn);
    plans.push_back(HomePlanner(findings, home, std::move(by_home[home])).plan(may_have_entries));
  }
  return plans;
}

}  // namespace farlist::recovery
