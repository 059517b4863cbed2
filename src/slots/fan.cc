#include "slots/fan.h"

namespace farlist {
namespace {

Link first_link(const Held& block, Pointer next, uint32_t stone) {
  return Link(stone == Slices::kLast ? next : Pointer::to_stone(block.pointer, stone + 1));
}

}  // namespace

std::optional<Slices> Slices::between(const Key& low, Offset end, uint32_t count) {
  const Offset length = end - offset_of(low) - 1;
  Offset width = length / count;
  // All who come to the gap pass what lies before the first stone. With so few keys the remainder
  // would be much, so the last slice is cut short instead.
  if (count == kCount && width < kCount / 4 && length != 0 && width < offset_of(low) / kCount &&
      width < ~end) {
    const Offset used = (length + width) / (width + 1);
    return Slices{key_at(low.price, offset_of(low) + 1 - (kCount - used) * (width + 1)), 0,
                  static_cast<uint16_t>(width + 1)};
  }
  if (width == 0 || width >> kGreatestShift > kGreatestScale) return std::nullopt;
  if (width > end / kCount) return between(low, end);  // No keys are left for the unused stones.
  Slices slices;
  slices.shift = std::clamp<int>(bit_width(width) - 8, 0, kGreatestShift);
  slices.scale = static_cast<uint16_t>(width >> slices.shift);
  slices.base = key_at(low.price, end - kCount * slices.width());
  return slices;
}

std::optional<Slices> Slices::filling(const Key& key, uint32_t first) const {
  const uint32_t next = count_up_to(key);
  const Key low = key_of(next - 1);
  const std::optional<Slices> rib = between(low, offset_of(key_of(next)));
  if (!rib || rib->count_up_to(low) == first) return rib;
  return between(low, offset_of(key_of(next)), std::min(std::bit_ceil(kCount - first), kCount));
}

void Fan::write(Round& round, const Held& block, List list, const Slices& slices, Pointer next,
                Part part) {
  FARLIST_CHECK(round.era() <= block.claim.era());  // E3
  std::array<uint64_t, Slices::kCount> links;
  const uint32_t from = part == Part::kAll ? 0 : Slices::kLast;
  for (uint32_t i = from; i < Slices::kCount; ++i) links[i] = first_link(block, next, i).word();
  const Slot header{
      .owner = Owner(list, Owner::kFan, block.claim), .key = slices.base, .value = slices.shape()};
  const Address address{block.pointer.home(), block.pointer.index() * Geometry::kPageBytes};
  round.write(address.word(kHeaderWords + from), std::span(links).subspan(from));
  round.write_block(address, {reinterpret_cast<const uint64_t*>(&header), Slot::kClaimWord});
}

Slot Fan::stone_as_written(const Held& block, List list, const Slices& slices, Pointer next,
                           uint32_t index) {
  Slot stone{.owner = Owner(list, Owner::kFan, block.claim),
             .key = slices.key_of(index),
             .claim = block.claim,
             .self = Pointer::to_stone(block.pointer, index)};
  stone.witness.identity = stone.owner.word();
  stone.set_link(first_link(block, next, index));
  return stone;
}

Slot Fan::stone(uint32_t index) const {
  FARLIST_DEBUG_CHECK(index >= first && index < end && decided(index));
  return {.owner = owner(),
          .link = link(index),
          .key = slices().key_of(index),
          .claim = claim(),
          .self = pointer(index),
          .witness = witness(index)};
}

bool Fan::intact() const {
  return owner().kind() == Owner::kFan && owner().written_under(claim()) &&
         Owner(witnessed_ends[0]).as_linked() == owner().as_linked() &&
         owner().written_under(Claim(witnessed_ends[1]));
}

bool Fan::is_linked_in(List list) const {
  if (!intact() || !owner().linked() || owner().list() != list) return false;
  for (uint32_t i = std::max(first, owner().first_stone()); i < end; ++i) {
    if (!link(i).marked()) return true;
  }
  return false;
}

Task<> finish_links(const Round& read, Fan& fan) {
  const std::array<WordArray*, 1> arrays{&fan};
  co_await read.attempt().memory().finish(read, arrays);
}

}  // namespace farlist
