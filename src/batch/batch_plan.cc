#include "batch/batch_plan.h"

#include <algorithm>
#include <map>

namespace farlist {
namespace {

bool adds_a_key(const BatchStep& step) {
  return step.kind == BatchStep::kInsert || step.kind == BatchStep::kPost;
}

// `target` is `entry` itself, unless the step moves it to another key.
Batched::Verdict take_step(const BatchStep& step, std::optional<Entry>& entry,
                           std::optional<Entry>& target) {
  if (adds_a_key(step)) {
    if (entry) return Batched::kExists;
    entry = Entry{step.key, step.value, step.account};
    return Batched::kDone;
  }
  if (!entry) return Batched::kAbsent;
  if (step.expected && *step.expected != entry->value) return Batched::kDiffers;
  if (step.kind == BatchStep::kMove) {
    if (target) return Batched::kExists;
    target = Entry{step.new_key(), entry->value, entry->account};
  }
  if (step.kind == BatchStep::kReplace) {
    entry->value = step.value;
  } else {
    entry.reset();
  }
  return Batched::kDone;
}

}  // namespace

std::optional<BatchPlan> BatchPlan::of(std::span<const BatchStep> steps) {
  if (steps.size() > kMostBatchSteps) return std::nullopt;
  BatchPlan plan;
  plan.steps_.assign(steps.begin(), steps.end());
  std::map<std::pair<uint64_t, Key>, size_t> known;
  const auto place_of = [&](List list, const Key& key, bool must_exist, bool stays) {
    const auto [found, is_new] = known.try_emplace({list.number(), key}, plan.keys_.size());
    if (is_new) plan.keys_.push_back({list, key, must_exist});
    plan.keys_[found->second].stays = stays;
    return found->second;
  };
  for (const BatchStep& step : steps) {
    if (step.kind > BatchStep::kPost) return std::nullopt;
    if (step.kind == BatchStep::kPost) plan.bans_.push_back({step.other, step.limit_price});
    const bool inserts = adds_a_key(step);
    const size_t place =
        place_of(step.list, step.key, !inserts, inserts || step.kind == BatchStep::kReplace);
    const bool moves = step.kind == BatchStep::kMove;
    plan.places_.push_back(
        {place, moves ? place_of(step.list, step.new_key(), false, true) : place});
  }
  return plan;
}

bool BatchPlan::is_a_move() const {
  const auto goes = [](const BatchKey& key) { return key.must_exist && !key.stays; };
  const auto comes = [](const BatchKey& key) { return !key.must_exist && key.stays; };
  return std::ranges::any_of(keys_, goes) && std::ranges::any_of(keys_, comes);
}

bool BatchPlan::has_any_under(const Ban& ban, std::span<const std::optional<Entry>> entries,
                              size_t except) const {
  for (size_t i = 0; i < keys_.size(); ++i) {
    if (i != except && entries[i] && ban.covers(keys_[i].list, keys_[i].key)) return true;
  }
  return false;
}

Result<Batched> BatchPlan::apply(std::vector<std::optional<Entry>>& entries,
                                 std::optional<size_t> first_crossed) const {
  FARLIST_CHECK(entries.size() == keys_.size());
  const std::vector<std::optional<Entry>> before = entries;
  uint64_t last_found = 0;
  for (uint32_t i = 0, ban = 0; i < steps_.size(); ++i) {
    std::optional<Entry>& entry = entries[places_[i].key];
    if (entry) last_found = entry->value;
    Batched::Verdict verdict = take_step(steps_[i], entry, entries[places_[i].new_key]);
    if (verdict == Batched::kDone && steps_[i].kind == BatchStep::kPost) {
      if (ban == first_crossed || has_any_under(bans_[ban], entries, places_[i].key)) {
        verdict = Batched::kCrosses;
      }
      ++ban;
    }
    if (verdict == Batched::kDone) continue;
    return Batched{verdict, i, verdict == Batched::kDiffers ? last_found : 0};
  }
  for (size_t i = 0; i < entries.size(); ++i) {
    const bool stays = before[i] && entries[i];
    if (stays && before[i]->account != entries[i]->account) return tl::unexpected(Error::kInvalid);
  }
  return Batched{.value = last_found};
}

}  // namespace farlist
