#include "list/spines.h"

#include <algorithm>

namespace farlist {

Spines::Advice Spines::look_up(List list, const Key& key, Nanos now) const {
  const auto of_list = known_.find(list.id);
  if (of_list == known_.end()) return {};
  Offset own = 0;
  for (const Known& spine : of_list->second) {
    if (spine.until < now || spine.slices.base.price != key.price) continue;
    own = spine.slices.width();
    if (spine.slices.covers(key)) return {&spine, own};
  }
  const Known* const hottest = own == 0 ? find_hottest(list, now) : nullptr;
  const bool is_better = hottest != nullptr && key.price < hottest->slices.base.price;
  return {nullptr, is_better ? hottest->slices.width() : own};
}

const Spines::Known* Spines::find_hottest(List list, Nanos now) const {
  const auto of_list = known_.find(list.id);
  if (of_list == known_.end()) return nullptr;
  const Known* hottest = nullptr;
  for (const Known& spine : of_list->second) {
    const bool is_hotter = hottest == nullptr || spine.slices.width() <= hottest->slices.width();
    if (spine.until >= now && is_hotter) hottest = &spine;
  }
  return hottest;
}

void Spines::remember(List list, const Known& spine, Nanos now) {
  if (now >= next_purge_) {
    next_purge_ = spine.until;
    absl::erase_if(known_, [&](const auto& of_list) {
      return of_list.second.empty() || of_list.second.back().until < now;
    });
  }
  std::vector<Known>& spines = known_[list.id];
  std::erase_if(spines, [&](const Known& known) {
    return known.until < now || known.fan.block() == spine.fan.block();
  });
  spines.push_back(spine);
}

void Spines::forget(List list, Pointer fan) {
  std::erase_if(known_[list.id],
                [&](const Known& known) { return known.fan.block() == fan.block(); });
}

}  // namespace farlist
