#include "index/ladders.h"

#include <algorithm>

#include "index/tuning.h"

namespace farlist {

Ladders::Known& Ladders::make_room_for(List list) {
  if (lists_.size() >= tuning::kMostListsWithLadders && !lists_.contains(list.id)) lists_.clear();
  return lists_[list.id];
}

// Forgets what is out of date first.
Ladders::Known* Ladders::find(List list, Nanos now) {
  const auto found = lists_.find(list.id);
  if (found == lists_.end()) return nullptr;
  auto& [ladders, tick, contested_until] = found->second;
  const auto is_recent = [now](const Placed& one) { return now < one.until; };
  ladders.erase(ladders.begin(), std::ranges::find_if(ladders, is_recent));
  if (!ladders.empty() || now < contested_until) return &found->second;
  lists_.erase(found);
  return nullptr;
}

Ladders::Neighbours Ladders::around(List list, const Key& key, Nanos now) {
  Neighbours near;
  const Known* const known = find(list, now);
  if (known == nullptr) return near;
  const Placed* lower = nullptr;
  const Placed* upper = nullptr;
  // A ladder may lie within a slice of a coarser one.
  const auto nearness = [&](const Placed& one) {
    return std::pair(std::min(one.highest, key.price), one.lowest);
  };
  for (const Placed& one : known->ladders) {
    if (one.lowest > key.price) {
      if (upper == nullptr || one.lowest <= upper->lowest) upper = &one;
    } else if (lower == nullptr || nearness(one) >= nearness(*lower)) {
      lower = &one;
    }
  }
  if (upper != nullptr) near.above = {upper->first, key_at(upper->lowest, 0)};
  if (lower == nullptr) return near;
  const auto stone = [&](uint32_t index) {
    return Stone{Pointer::to_stone(lower->first, index), lower->slices.key_of(index)};
  };
  const uint32_t next = lower->slices.count_up_to(key);
  if (next <= lower->first.stone()) return near;  // Its header was garbage (H5).
  near.below = stone(next - 1);
  if (next != Slices::kCount && (upper == nullptr || stone(next).key <= near.above.key)) {
    near.above = stone(next);
  }
  return near;
}

void Ladders::note(List list, const Ladder& ladder, Nanos now) {
  std::vector<Placed>& all = make_room_for(list).ladders;
  std::erase_if(all, [&](const Ladder& old) { return old.first.block() == ladder.first.block(); });
  if (all.size() == tuning::kMostLaddersOfAList) all.erase(all.begin());
  const Slices& slices = ladder.slices;
  all.push_back({ladder, slices.key_of(ladder.first.stone()).price,
                 slices.key_of(Slices::kLast).price, now + tuning::kLadderIsRemembered});
}

void Ladders::forget(List list, Pointer stone) {
  const auto found = lists_.find(list.id);
  if (found == lists_.end()) return;
  std::erase_if(found->second.ladders,
                [&](const Ladder& old) { return old.first.block() == stone.block(); });
}

// The least distance is the tick. Where prices have none, that would shrink without end.
void Ladders::note_contest(List list, uint64_t distance, Nanos until) {
  FARLIST_CHECK(distance != 0);
  Known& known = make_room_for(list);
  const uint64_t least = known.tick == 0 ? distance : std::min(known.tick, distance);
  known.tick = std::max(least, distance / tuning::kMostTicksBetweenRivals);
  known.contested_until = contested_until_ = until;
}

uint64_t Ladders::contested_tick(List list, Nanos now) {
  const Known* const known = find(list, now);
  return known != nullptr && now < known->contested_until ? known->tick : 0;
}

}  // namespace farlist
