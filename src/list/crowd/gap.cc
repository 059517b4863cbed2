#include "list/crowd/gap.h"

#include <algorithm>
#include <cmath>

#include "list/tuning.h"

namespace farlist {
namespace {

constexpr Offset kEndOfLevel = ~Offset{0};
constexpr double kOneTick = 0x1p64;
constexpr double kStones = Slices::kCount;

// In beats, from an insert's key.
constexpr double kRivalsBehind = 3;
constexpr double kShortestFan = 10;
constexpr double kLongestSpine = 32;
// Times the inserts that a fine fan is made for. With more it is a spine, which costs each of them
// a round trip.
constexpr double kMostLoad = 2;
// With more it is a spine again, which costs each of them two round trips.
constexpr double kMostInsertsOfARib = 1.5 * kStones;

Offset offset_from(double length) { return static_cast<Offset>(std::clamp(length, 0.0, 0x1p127)); }
Offset before(Offset offset, double length) {
  return offset - std::min(offset, offset_from(length));
}

// The finest aligned slices that reach from `low` to `end`. The last begins before `end`.
std::optional<Slices> aligned(const Key& low, Offset end) {
  const auto shift = static_cast<uint8_t>(bit_width((end - offset_of(low) - 1) / Slices::kCount));
  const Offset beyond = ((end - 1) >> shift) + 1;
  if (shift > Slices::kGreatestShift || beyond < Slices::kCount) return std::nullopt;
  const Slices slices{.base = key_at(low.price, (beyond - Slices::kCount) << shift),
                      .shift = shift,
                      .has_hint = true};
  return slices.leave_room() ? std::optional(slices) : std::nullopt;
}

std::optional<Cut> fill(const Key& low, Offset end, bool is_in_a_fan, const Crowd& crowd,
                        const Thrift& thrift) {
  const auto width = static_cast<double>(end - offset_of(low));
  const double inserts = crowd.inserts_in(width);
  // Within one tick of a fine clock, nothing is known of the ids.
  const bool is_one_tick = crowd.stride >= kOneTick && width < 2 * kOneTick;
  if (inserts < thrift.least_inserts_in_a_gap || is_one_tick) return std::nullopt;
  const bool is_spine = inserts > kMostInsertsOfARib;
  // Searches would pass fans without hints one by one, since their entries have none either.
  if (!is_spine && !is_in_a_fan) {
    if (const std::optional<Slices> slices = aligned(low, end)) return Cut{*slices, Cut::kClosed};
  }
  const double ribs = std::clamp(inserts / thrift.inserts_in_a_fan(), 4.0, kStones);
  const uint32_t count =
      is_spine ? std::min(std::bit_floor(static_cast<uint32_t>(ribs * 1.5)), Slices::kCount)
               : Slices::kCount;
  std::optional<Slices> slices = Slices::between(low, end, count);
  if (!slices) return std::nullopt;
  // Near the least keys it may have got more slices than it asked for.
  const double of_a_slice = crowd.inserts_in(static_cast<double>(slices->width()));
  slices->is_spine = is_spine && of_a_slice >= thrift.least_inserts_in_a_gap;
  return Cut{*slices, Cut::kClosed};
}

}  // namespace

Thrift Thrift::of(bool is_slow, bool blocks_are_scarce) {
  if (!is_slow) return {blocks_are_scarce ? 0.7 : 0.33, 2.5, 8};
  return blocks_are_scarce ? Thrift{0.5, 0.5, 8} : Thrift{0.25, 0.12, 5};
}

// A fan is fine if one that is would last long enough, and otherwise a spine. Its slices are
// aligned, as its hint needs them (index/fan_hint.h).
std::optional<Cut> Cut::plan(const Key& key, const Gap& gap, const Crowd& crowd,
                             const Thrift& thrift) {
  const Offset own = offset_of(key);
  const Offset low = gap.after.price == key.price ? offset_of(gap.after) : 0;
  const bool ends_in_level = gap.before && gap.before->price == key.price;
  const Offset end = ends_in_level ? offset_of(*gap.before) : kEndOfLevel;
  const Offset from = std::max(low, before(own, crowd.behind + kRivalsBehind * crowd.stride));
  const double ahead = crowd.ahead + kShortestFan * crowd.stride;
  const double span = static_cast<double>(own - from) + ahead;
  const Key start = key_at(key.price, static_cast<double>(from - low) <= span ? low : from);
  if (ends_in_level && static_cast<double>(end - own) <= ahead)
    return fill(start, end, gap.is_in_a_fan, crowd, thrift);

  const double unit = crowd.stride >= kOneTick ? kOneTick : 1;
  const double fine =
      std::max(unit, thrift.inserts_in_a_slice / std::max(crowd.density, crowd.density_ahead));
  const bool is_spine = kMostLoad * fine * kStones < span;
  const double longest =
      span + (is_spine ? kLongestSpine : tuning::kBeatsOfTheLongestFan) * crowd.stride;
  // Ids that a counter gives leave no key unused, so a rib must have a stone for each.
  const double of_a_rib = fine == 1 ? std::bit_floor(Slices::kCount) : fine * kStones;
  // Keys that have just begun from zero leave no room for the stones that a spine does not need. It
  // must not get far longer for that, or it would still stand when the list's front gets there.
  const double stretched =
      thrift.beats_are_short ? span + tuning::kBeatsOfTheLongestFan * crowd.stride : longest;
  const double widest =
      std::exp2(std::floor(std::log2((static_cast<double>(from) + stretched) / kStones)));
  const double width =
      is_spine ? std::min({of_a_rib, longest / 4, widest}) : std::min(fine, longest / kStones);
  const double shift = std::max(
      {std::round(std::log2(width)), std::ceil(std::log2(span / kStones)), std::log2(unit)});
  if (shift > Slices::kGreatestShift) return std::nullopt;
  Slices slices{.shift = static_cast<uint8_t>(shift), .is_spine = is_spine, .has_hint = true};

  // The stones that it does not need lie before the gap, where they are not linked.
  const auto needed = static_cast<Offset>(
      std::min(std::ceil(longest / static_cast<double>(slices.width())), kStones));
  const Offset beyond = std::min((from >> slices.shift) + needed, end >> slices.shift);
  const Offset base = beyond - std::min<Offset>(beyond, Slices::kCount);
  slices.base = key_at(key.price, base << slices.shift);
  if (slices.leave_room() && slices.covers(key) && gap.admits(slices)) {
    return Cut{slices, kOpen};
  }
  return ends_in_level ? fill(start, end, gap.is_in_a_fan, crowd, thrift) : std::nullopt;
}

// It ends with the gap if that is near, and otherwise has the key in its middle. As in any fan, the
// stones that it does not need lie before the gap.
std::optional<Cut> Cut::plan_ladder(const Key& key, const Gap& gap, uint64_t tick, uint32_t rungs) {
  FARLIST_CHECK(tick != 0 && rungs != 0);
  Slices slices{.is_ladder = true};
  slices.shift = std::max<int>(std::bit_width(tick), 8) - 8;
  slices.scale = tick >> slices.shift;
  const auto step = static_cast<uint64_t>(slices.width());
  uint64_t behind = Slices::kCount / 2;
  if (gap.before) {
    const uint64_t room = price_distance(key, *gap.before);
    const bool is_on_a_stone = offset_of(*gap.before) == 0;
    if (is_on_a_stone && room == 0) return std::nullopt;
    behind = std::min(behind, (room - (is_on_a_stone ? 1 : 0)) / step);
  }
  const __int128_t base = key.price - __int128_t{step} * (Slices::kLast - behind);
  if (base < INT64_MIN || base + __int128_t{step} * Slices::kCount > INT64_MAX) return std::nullopt;
  slices.base = key_at(static_cast<int64_t>(base), 0);
  if (Slices::kCount - gap.first_stone(slices) < rungs) return std::nullopt;
  FARLIST_CHECK(gap.admits(slices) && slices.covers(key));  // S1
  return Cut{slices, kLadder};
}

}  // namespace farlist
