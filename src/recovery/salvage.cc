#include "recovery/salvage.h"

#include "base/check.h"
#include "mirror/era_word.h"
#include "mirror/transcript.h"

namespace farlist::recovery {
namespace {

constexpr size_t kHomesAtOnce = 8;

// The key that a lone copy has when its plan is done.
FenceKey last_key_of(const HomePlan& plan) {
  const Route& next = plan.next;
  if (plan.outcome == Outcome::kAlone) return next.primary().key;
  return FenceKey::sealed(next.home, next.at.epoch - 1);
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
  for (RegionFinding& region : sight.regions) {
    if (region.copy.key.state() <= FenceKey::kStandby) continue;
    batch.add(region.copy, kTimeless, &region.note).read(header::kStandby).read(header::kEra);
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
  if (plan.next.at.lost()) co_return true;
  if (plan.outcome == Outcome::kFailOver) co_return co_await fail_over(plan);
  if (plan.outcome != Outcome::kPair) co_return co_await move_lone_copy(plan);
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
  bool is_ready = false;
  if (fills) {
    is_ready = co_await filler_.fill(primary, mirror);
  } else {
    is_ready = co_await rekey_pair(primary, mirror, staying);
  }
  if (!is_ready) co_return false;
  ++staying.at.epoch;
  if (const bool stays = co_await rekey_pair(primary, mirror, staying); !stays) co_return false;
  co_return co_await rekey_pair(primary, mirror, next);
}

// Both in one round trip, so that hardly anybody meets the step half done.
Task<bool> Salvage::rekey_pair(Copy& primary, Copy& mirror, Route to) {
  Batch batch(memory_.batcher());
  for (Copy* copy : std::array{&primary, &mirror}) {
    const Copy next = copy == &primary ? to.primary() : to.mirror();
    Chain chain = batch.add(*copy, kTimeless);
    if (to.stage == Stage::kRecorded) chain.write(header::kStandby, StandbyNote(to.at).word());
    chain.cas(header::kFenceKey, copy->key.word(), next.key.word());
    *copy = next;
  }
  const bool served = co_await batch.run();
  co_return served;
}

Task<bool> Salvage::move_lone_copy(const HomePlan& plan) {
  Copy kept = plan.kept;
  if (plan.outcome == Outcome::kEmpty) {
    // Under another nonce, since the home's maker may still be writing blanks.
    const FenceKey own =
        FenceKey::reserved(plan.next.home, 1, memory_.random().below(FenceKey::kNonces));
    if (const bool taken = co_await regions_.rekey(kept, own); !taken) co_return false;
    kept.key = own;
    if (const bool cleared = co_await regions_.clear(kept, 0); !cleared) co_return false;
  }
  if (plan.other) {  // As in Repair::merge.
    Copy older = *plan.other;
    for (Copy* copy : std::array{&kept, &older}) {
      const bool sealed = co_await regions_.rekey(*copy, copy->key.as_sealed());
      if (!sealed) co_return false;
      copy->key = copy->key.as_sealed();
    }
    if (const bool full = co_await filler_.fill(kept, older); !full) co_return false;
  }
  if (plan.next.at.unproven) co_return co_await keep_eras(kept, plan.next);
  co_return co_await give_key(kept, last_key_of(plan));
}

// For a copy that then has no standby.
Task<bool> Salvage::give_key(Copy copy, FenceKey key) {
  Batch batch(memory_.batcher());
  batch.add(copy, kTimeless)
      .write(header::kStandby, StandbyNote(Placement()).word())
      .cas(header::kFenceKey, copy.key.word(), key.word());
  const bool served = co_await batch.run();
  co_return served;
}

// The copy gets the key of B12 at once. If it were only sealed, the next run could take it for
// current. Its era word may be out of date, and so leaps (E7).
Task<bool> Salvage::keep_eras(Copy last, Route unproven) {
  EraWord seen{unproven.home};
  Batch batch(memory_.batcher());
  batch.add(last, kTimeless, &seen.word).read(header::kEra);
  if (const bool served = co_await batch.run(); !served) co_return false;
  batch.clear();
  batch.add(last, kTimeless)
      .cas(header::kEra, seen.word, seen.after_leap().word)
      .cas(header::kFenceKey, last.key.word(), unproven.unproven_copy().key.word());
  const bool served = co_await batch.run();
  co_return served;
}

// R14. A lone copy takes no writes, so its transcript is the one that was lost.
Task<bool> Salvage::transcribe(const HomePlan& plan, Salvaged& home) {
  Fallback& fallback = home.route.at.fallback;
  if (!fallback.exists()) co_return true;
  std::vector<uint64_t> words;
  const Copy kept{plan.kept.site, last_key_of(plan)};
  if (const bool read = co_await regions_.read_all_but_pages(kept, words); !read) co_return false;
  fallback.era_word = words[header::kEra / kWordBytes];
  home.transcript = Transcript::of(regions_.geometry(), words);
  co_return true;
}

}  // namespace farlist::recovery
