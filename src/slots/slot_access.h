// The verbs that read a slot, and that set its linked bit.
#pragma once

#include "mirror/memory.h"
#include "slots/slot.h"

namespace farlist {

constexpr Pointer head_of(List list) { return Pointer::to_block(list.id, 0); }
constexpr bool is_catalogue(List list) { return head_of(list).index() == Geometry::kCatalogueSlot; }

// A plain word of each home: the latest era of retirement among its slots that were released (K5).
// It lies where a head of the catalogue has no use for a key.
constexpr Address released_era_of(HomeId home) {
  return slot_word(Pointer(home, Geometry::kCatalogueSlot, 0), Slot::kLinkWord + 1);
}

// Whether a pointer that may be anything is worth following.
inline bool could_be_slot(Memory& memory, Pointer slot) {
  return memory.geometry().slots().has(slot.index()) && memory.homes().worth_trying(slot.home());
}
inline bool could_be_list(Memory& memory, List list) {
  return is_catalogue(list) ? memory.homes().worth_trying(head_of(list).home())
                            : could_be_slot(memory, head_of(list));
}

// Adds the reading of `slot.self` to a round. Its link may come back undecided.
inline void read_slot(Round& round, Slot& slot) { round.read_blocks(std::span(&slot, 1)); }

// The same for slots that hints name. A blank one stays blank if it points nowhere. Adjacent ones
// of one home share a chain.
inline void read_hinted(Round& round, std::span<Slot> slots) {
  constexpr size_t kMostInChain = 32;
  Memory& memory = round.attempt().memory();
  for (size_t count = 0; !slots.empty(); slots = slots.subspan(std::max<size_t>(count, 1))) {
    for (count = 0; count < std::min(slots.size(), kMostInChain); ++count) {
      const Pointer slot = slots[count].self;
      if (slot.home() != slots[0].self.home() || !could_be_slot(memory, slot)) break;
    }
    if (count != 0) round.read_blocks(slots.first(count));
  }
}

// Decides the link of a slot that the last run of `read` fetched. Requires that the slot cannot
// have been reused: a link led to it in this attempt, or it is witnessed, linked and unmarked.
inline Task<> finish_link(const Round& read, Slot& slot) {
  return read.attempt().memory().finish(read, link_of(slot.self), slot.link.word(), slot.witness);
}

// The words that a block's user writes: all but the claim.
inline std::span<const uint64_t> user_words(const Slot& slot) {
  return {reinterpret_cast<const uint64_t*>(&slot), Slot::kClaimWord};
}

// Does not wait. Requires that the block was seen to be linked in `era`.
inline void set_linked_bit(Memory& memory, Era era, Urgency urgency, Address block, Owner owner,
                           uint32_t first_stone = 0) {
  const uint64_t word = owner.as_linked(first_stone).word();
  memory.post_hints(era, urgency, block.home,
                    [&](Chain&& chain) { chain.write(block.offset, word); });
}

// The same for a head, by a CAS, since a write that came late would undo its doom.
inline void set_linked_bit_of_head(Memory& memory, Era era, const Slot& head) {
  const Owner written = head.owner.as_created();
  memory.post_hints(era, Urgency::kNow, head.self.home(), [&](Chain&& chain) {
    chain.cas(head.address().offset, written.word(), written.as_linked().word());
  });
}

}  // namespace farlist
