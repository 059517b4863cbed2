#include "mirror/protection.h"

namespace farlist {
namespace {

// The copy at `site`, if the region's fence key shows that it holds the home. A copy that the
// directory names is complete, even before it is opened to clients. But its node may have restarted
// since, and any other reservation there is one that somebody has yet to fill (R3).
std::optional<Copy> copy_at(const Sighting& seen, Site site) {
  const auto& [home, at, stage] = seen.route;
  const FenceKey key = seen.key_at(site);
  const bool holds = key.is_copy_of(home, at.epoch) || key.is_copy_of(home, at.epoch - 1) ||
                     key == FenceKey::reserved(home, at.epoch, seen.record.at.nonce);
  if (!holds) return std::nullopt;
  return Copy{site, key};
}

bool has_joined(const Route& route, const std::optional<Copy>& copy) {
  return copy && copy->key.stage() == Stage::kFilling && copy->key.epoch() == route.at.epoch;
}

}  // namespace

// A standby that is filling is no copy yet, and the copy that it replaces is none any more. The
// route does not tell of a failover whose pair has been sealed since, so the keys are asked too.
Copies Sighting::copies() const {
  const Copies found{copy_at(*this, route.at.primary), copy_at(*this, route.at.mirror)};
  if (route.filling() || has_joined(route, found.mirror)) return {std::nullopt, found.mirror};
  if (has_joined(route, found.primary)) return {std::nullopt, found.primary};
  return found;
}

bool Sighting::is_filling() const { return route.filling() || has_joined(route, copies().mirror); }

bool Sighting::is_being_renewed() const {
  const FenceKey sealed = FenceKey::sealed(route.home, route.at.epoch);
  return route.stage == Stage::kStaying || route.at.epoch != record.at.epoch ||
         key_at(route.at.primary) == sealed || key_at(route.at.mirror) == sealed;
}

Protection Sighting::protection() const {
  if (route.filling() || route.at.epoch != record.at.epoch) return Protection::kUnmirrored;
  const Copies found = copies();
  if (record.at.unproven && found.primary) return Protection::kUnproven;
  const bool mirrored = found.primary && found.mirror;
  const FenceKey standby = key_at(record.at.standby);
  const bool blank = standby == record.standby().key;
  if (record.at.standby.exists() && !blank && !standby.is_copy_of(record.home, record.at.epoch)) {
    // Until it is renewed without the standby that is gone, the loss of either copy would stop it.
    const bool one_left = !mirrored && (found.primary || found.mirror);
    const Site missing = found.primary ? record.at.mirror : record.at.primary;
    const bool is_unproven = one_left && record.at.may_join_standby(missing);
    return is_unproven ? Protection::kUnproven : Protection::kUnmirrored;
  }
  if (!mirrored || is_being_renewed()) return Protection::kUnmirrored;
  const bool either_can_fail = blank && !record.at.standby_is_beside_a_copy();
  return either_can_fail ? Protection::kWithStandby : Protection::kMirrored;
}

}  // namespace farlist
