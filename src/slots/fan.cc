#include "slots/fan.h"

namespace farlist {
namespace {

Link first_link(const Held& block, Pointer next, uint32_t stone) {
  return Link(stone == Slices::kLast ? next : Pointer::to_stone(block.pointer, stone + 1));
}

}  // namespace

void Fan::write(Round& round, const Held& block, List list, const Slices& slices, Pointer next) {
  FARLIST_CHECK(round.era() <= block.claim.era());  // E3
  std::array<uint64_t, Slices::kCount> links;
  for (uint32_t i = 0; i < Slices::kCount; ++i) links[i] = first_link(block, next, i).word();
  const Slot header{
      .owner = Owner(list, Owner::kFan, block.claim), .key = slices.base, .value = slices.shift};
  const Address address{block.pointer.home(), block.pointer.index() * Geometry::kPageBytes};
  round.write(address.word(kHeaderWords), links);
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
