#include "recovery/salvage.h"

#include "base/check.h"

namespace farlist::recovery {
namespace {

constexpr size_t kHomesAtOnce = 8;

// The key that a copy which does not serve in a pair has when its plan is done.
FenceKey last_key_of(const HomePlan& plan) {
  const Route& next = plan.next;
  if (plan.outcome == Outcome::kAlone) return next.primary().key;
  return FenceKey::sealed(next.home, next.at.epoch - 1);
}

// The key under which a region is overwritten. It shuts out those who have paused in a merge, and
// does not let a standby or a reservation pass for a whole copy.
FenceKey key_to_overwrite(FenceKey key) {
  if (key.state() == FenceKey::kReserved) return key;
  if (key.stage() == Stage::kFilling) return key.as_sealed();
  return FenceKey::taken_back(key.home(), key.epoch());
}

Fallback as_fallback(const Copy& copy, const Route& next) {
  const bool is_reserved = copy.key.state() == FenceKey::kReserved;
  return {copy.site, copy.key.epoch().near(next.at.epoch), is_reserved ? copy.key.nonce() : 0};
}

}  // namespace

Task<Salvage::Sight> Salvage::look(std::vector<NodeInfo> nodes) {
  const std::vector<Inventory> inventories = co_await regions_.inventory(std::move(nodes));
  Sight sight;
  for (const auto& [node, keys] : inventories) {
    sight.answered.insert(node.id);
    for (size_t region = 0; region < keys.size(); ++region) {
      const Copy copy{{node.id, static_cast<RegionId>(region)}, keys[region]};
      if (!copy.key.spare()) sight.regions.push_back({copy});
    }
  }
  Batch batch(memory_.batcher());
  static_assert(offsetof(RegionFinding, era_word) == offsetof(RegionFinding, note) + kWordBytes);
  static_assert(offsetof(RegionFinding, partner) == offsetof(RegionFinding, era_word) + kWordBytes);
  static_assert(offsetof(RegionFinding, min_era) ==
                offsetof(RegionFinding, partner) + Geometry::kPartnerNoteWords * kWordBytes);
  for (RegionFinding& region : sight.regions) {
    if (region.copy.key.state() <= FenceKey::kStandby) continue;
    batch.add(region.copy, kTimeless, &region.note)
        .read(header::kStandby)
        .read(header::kEra)
        .read(regions_.geometry().partner_note(), Geometry::kPartnerNoteWords)
        .read(header::kMinEra);
  }
  if (batch.size() == 0) co_return sight;
  const bool served = co_await batch.run();
  sight.is_torn = !served;
  co_return sight;
}

Task<std::vector<Salvaged>> Salvage::carry_out(std::vector<HomePlan> plans) {
  std::vector<Salvaged> done;
  Group group(memory_.scheduler());
  for (size_t i = 0; i < kHomesAtOnce; ++i) group.spawn(work_off(plans, done));
  co_await group.join();
  co_return done;
}

Task<> Salvage::work_off(std::vector<HomePlan>& plans, std::vector<Salvaged>& done) {
  while (!plans.empty()) {
    const HomePlan plan = std::move(plans.back());
    plans.pop_back();
    Salvaged home{plan.next};
    if (const bool moved = co_await move_on(plan); !moved) continue;
    if (const bool transcribed = co_await transcribe(plan, home); !transcribed) continue;
    done.push_back(std::move(home));
  }
}

Task<bool> Salvage::move_on(const HomePlan& plan) {
  FARLIST_CHECK(plan.outcome != Outcome::kNeedsSilent);
  for (const Copy& rival : plan.rivals) {
    if (const bool freed = co_await regions_.rekey(rival, FenceKey::free()); !freed)
      co_return false;
  }
  if (plan.ruled_out) {
    const Copy standby = *plan.ruled_out;
    const bool sealed = co_await regions_.rekey(standby, standby.key.as_sealed());
    if (!sealed) co_return false;
  }
  if (plan.next.at.lost()) co_return true;
  if (plan.outcome == Outcome::kFailOver) co_return co_await fail_over(plan);
  if (plan.outcome != Outcome::kPair) co_return co_await move_survivor(plan);
  FARLIST_CHECK(plan.other.has_value());
  co_return co_await move_pair(plan.next, plan.kept, *plan.other);
}

Task<bool> Salvage::fail_over(const HomePlan& plan) {
  FARLIST_CHECK(plan.other.has_value());
  Route filling = plan.next;
  filling.at.epoch -= kLead;
  filling.stage = Stage::kFilling;
  const Copy primary = filling.primary();
  const Copy mirror = filling.mirror();
  const bool taken = co_await regions_.rekey(*plan.other, primary.key);  // B1
  if (!taken) co_return false;
  if (const bool joined = co_await regions_.rekey(plan.kept, mirror.key); !joined) co_return false;
  co_return co_await move_pair(plan.next, primary.as_it_is(), mirror.as_it_is());
}

Task<bool> Salvage::move_pair(Route next, Copy primary, Copy mirror) {
  Route staying = next.staying();
  staying.at.epoch -= kLead;
  // A copy that awaits its opening may still have the key of a filling pair, which is full.
  const bool fills =
      primary.key.stage() == Stage::kFilling && primary.key.epoch() == mirror.key.epoch();
  if (fills) {
    if (const bool full = co_await filler_.fill(primary, mirror); !full) co_return false;
  } else {
    if (primary.key.epoch() != mirror.key.epoch()) {
      const Route opened{staying.home, staying.at};
      const bool is_mirror = primary.key.epoch() == opened.at.epoch;
      co_await regions_.open(opened);
      (is_mirror ? mirror : primary) = is_mirror ? opened.mirror() : opened.primary();
    }
    if (const bool stays = co_await rekey_pair(primary, mirror, staying); !stays) co_return false;
  }
  ++staying.at.epoch;
  const Route between{staying.home, staying.at};
  if (const bool opened = co_await rekey_pair(primary, mirror, between); !opened) co_return false;
  if (const bool stays = co_await rekey_pair(primary, mirror, staying); !stays) co_return false;
  co_return co_await rekey_pair(primary, mirror, next);
}

// Both in one round trip, so that hardly anybody meets the step half done.
Task<bool> Salvage::rekey_pair(Copy& primary, Copy& mirror, Route to) {
  Batch batch(memory_.batcher());
  for (Copy* copy : std::array{&primary, &mirror}) {
    const Copy next = copy == &primary ? to.primary() : to.mirror();
    if (copy->key.is_copy_of(to.home, to.at.epoch)) {  // Its notes hold for the whole epoch.
      batch.add(*copy, kTimeless).cas(header::kFenceKey, copy->key.word(), next.key.word());
    } else {
      regions_.add_rekeying(batch, *copy, next.key, to.at, PartnerNote::of(to, copy->site));
    }
    *copy = next;
  }
  const bool served = co_await batch.run();
  co_return served;
}

Task<bool> Salvage::move_survivor(const HomePlan& plan) {
  Copy kept = plan.kept;
  if (plan.outcome == Outcome::kEmpty) {
    // Under another nonce, since the home's maker may still be writing blanks.
    const FenceKey own =
        FenceKey::reserved(plan.next.home, 1, memory_.random().below(FenceKey::kNonces));
    if (const bool taken = co_await regions_.rekey(kept, own); !taken) co_return false;
    kept.key = own;
    if (const bool cleared = co_await regions_.clear(kept, 0); !cleared) co_return false;
  }
  Copy other = plan.other.value_or(Copy());
  if (plan.other) {
    if (const bool sealed = co_await rekey(kept, kept.key.as_sealed()); !sealed) co_return false;
    const bool taken = co_await rekey(other, key_to_overwrite(other.key));
    if (!taken) co_return false;
  }
  if (plan.fills) {
    if (const bool full = co_await filler_.fill(kept, other); !full) co_return false;
  }
  if (plan.next.at.unproven) co_return co_await regions_.keep_eras(kept, plan.next);
  if (!plan.next.mirrored()) co_return co_await give_last_key(plan, kept, plan.next.at.fallback);

  if (const bool copied = co_await regions_.copy(other, kept); !copied) co_return false;
  const bool given = co_await give_last_key(plan, kept, as_fallback(other, plan.next));
  if (!given) co_return false;
  co_return co_await give_last_key(plan, other, as_fallback(kept, plan.next));
}

Task<bool> Salvage::rekey(Copy& copy, FenceKey next) {
  return regions_.rekey({copy.site, std::exchange(copy.key, next)}, next);
}

// The copy is told of its `partner`, in case this run ends before the home is recorded.
Task<bool> Salvage::give_last_key(const HomePlan& plan, Copy copy, Fallback partner) {
  const auto& [home, at, stage] = plan.next;
  Batch batch(memory_.batcher());
  regions_.add_rekeying(batch, copy, last_key_of(plan), at, {home, at.epoch, partner});
  const bool served = co_await batch.run();
  co_return served;
}

// R14. A lone copy takes no writes, so its transcript is the one that was lost.
Task<bool> Salvage::transcribe(const HomePlan& plan, Salvaged& home) {
  Fallback& fallback = home.route.at.fallback;
  if (!fallback.exists()) co_return true;
  const Copy kept{plan.kept.site, last_key_of(plan)};
  std::optional<std::string> transcript = co_await regions_.transcribe(kept, fallback);
  if (transcript) home.transcript = std::move(*transcript);
  co_return transcript.has_value();
}

}  // namespace farlist::recovery
