#include "list/walk/walk_trails.h"

#include <algorithm>

namespace farlist {

std::optional<Trail> WalkTrails::take(List list, const Key& key, Nanos not_before) {
  std::erase_if(trails_, [&](const Trail& trail) { return trail.left_at < not_before; });
  const auto found = std::ranges::find_if(
      trails_, [&](const Trail& trail) { return trail.list == list && trail.next == key; });
  if (found == trails_.end()) return std::nullopt;
  const Trail trail = *found;
  trails_.erase(found);
  return trail;
}

void WalkTrails::leave(const Trail& trail) {
  if (trails_.size() == kMost) trails_.erase(trails_.begin());
  trails_.push_back(trail);
}

}  // namespace farlist
