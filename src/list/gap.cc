#include "list/gap.h"

#include <algorithm>

namespace farlist {

std::optional<Contest> Contest::around(const Key& key, const Gap& gap, std::optional<Reach> reach) {
  constexpr Offset kEndOfLevel = ~Offset{0};
  const bool ends_in_level = gap.before && gap.before->price == key.price;
  const Offset end = ends_in_level ? offset_of(*gap.before) : kEndOfLevel;
  Offset low = gap.after.price == key.price ? offset_of(gap.after) : 0;
  Offset high = end;
  const Offset own = offset_of(key);
  if (reach) {
    low = std::max(low, own - std::min(own, reach->back));
    high = std::min(high, own + std::min(kEndOfLevel - own, reach->ahead));
  }
  if (high == kEndOfLevel || end - low < 2 * Slices::kCount) return std::nullopt;
  high = std::max(high, low + Slices::kCount);
  return Contest{key.price, low, own, high, end, high - low < (end - low) / 2};
}

// The last slice ends where the contest does, or the gap if that is not much later. Stones that
// then lie before the gap are not linked. An open fan must reach that far, or the inserts would run
// off it before its paver has laid the next. It need not reach back beyond the insert that carries
// it.
std::optional<Slices> Contest::cut() const {
  const Offset end = open ? high : end_of_gap;
  const Offset span = end - (open ? own : low);
  uint64_t shift = 0;
  while (span >> shift >= Slices::kCount) ++shift;
  if (shift > Slices::kGreatestShift) return std::nullopt;
  Offset base = end - std::min(end, Offset{Slices::kCount} << shift);
  if (open) base = std::max(base, low) >> shift << shift;
  const Slices slices{key_at(price, base), shift};
  return slices.leave_room_for(1) ? std::optional(slices) : std::nullopt;
}

}  // namespace farlist
