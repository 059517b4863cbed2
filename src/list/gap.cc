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
  if (high == kEndOfLevel || end - low <= Slices::kCount) return std::nullopt;
  high = std::max(high, low + Slices::kCount);
  return Contest{key.price, low, own, high, end, high - low < (end - low) / 2};
}

std::optional<Slices> Contest::cut(Grain grain) const {
  return Slices::between(key_at(price, low), end_of_gap, grain);
}

// It must reach to the contest's end, or the inserts would run off it before its paver has laid the
// next. It need not reach back beyond the insert that carries it. A spine with more stones than the
// contest needs has the others before it, where they are seldom linked.
std::optional<Slices> Contest::cut_open(Offset rib_width) const {
  const Offset least_width = std::max(rib_width, (high - own) / Slices::kCount + 1);
  uint64_t shift = 0;
  while (shift <= Slices::kGreatestShift && Offset{1} << shift < least_width) ++shift;
  if (shift > Slices::kGreatestShift) return std::nullopt;
  const Offset span = Offset{Slices::kCount} << shift;
  const Offset to_reach_the_end = high - std::min(high, span);
  const Offset base = rib_width != 0 ? to_reach_the_end : std::max(to_reach_the_end, low);
  const Slices slices{.base = key_at(price, base >> shift << shift),
                      .shift = static_cast<uint8_t>(shift),
                      .grain = rib_width != 0 ? Grain::kSpine : Grain::kUntried};
  return slices.leave_room() ? std::optional(slices) : std::nullopt;
}

}  // namespace farlist
