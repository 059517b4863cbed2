#include "slots/fan.h"

namespace farlist {
namespace {

Link first_link(const Held& block, Pointer next, uint32_t stone) {
  return Link(stone == Slices::kLast ? next : Pointer::to_stone(block.pointer, stone + 1));
}

}  // namespace

std::optional<Slices> Slices::between(const Key& low, Offset end, Grain grain) {
  const Offset width = (end - offset_of(low)) / kCount;
  if (width == 0 || width >> kGreatestShift > kGreatestScale) return std::nullopt;
  Slices slices{.grain = grain};
  slices.shift = std::clamp<int>(bit_width(width) - 8, 0, kGreatestShift);
  slices.scale = static_cast<uint16_t>(width >> slices.shift);
  slices.base = key_at(low.price, end - kCount * slices.width());
  return slices;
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
