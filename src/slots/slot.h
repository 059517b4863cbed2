// A slot, and the life of one use of it:
//
//   free --claim--> written --link--> flagged --mark--> marked --unlink, retire--> stamped
//   stamped --its home's floor passes the stamp--> free
//
// A slot that was claimed and never linked is retired straight away.
#pragma once

#include <cstddef>

#include "farlist/types.h"
#include "slots/link.h"

namespace farlist {

// Who may write a block. Changed only by the mirrored CAS, and never to a value it has had.
//
//   High to low: | generation 16 | era of the claim, or the stamp 47 | held 1 |
class Claim {
 public:
  constexpr Claim() = default;
  explicit constexpr Claim(uint64_t word) : word_(word) {}

  constexpr uint64_t generation() const { return Generation::of(word_); }
  constexpr Era era() const { return When::of(word_); }
  constexpr bool held() const { return Held::of(word_) != 0; }
  // Once the floor has passed the stamp, the nodes refuse everyone who could reach the block.
  constexpr bool free(Era floor) const { return !held() && era() < floor; }
  constexpr uint64_t word() const { return word_; }

  constexpr Claim taken_in(Era era) const {
    return Claim(Generation::put(generation() + 1) | When::put(era) | Held::put(1));
  }
  constexpr Claim retired_in(Era stamp) const {
    return Claim(Generation::put(generation()) | When::put(stamp));
  }

  constexpr bool operator==(const Claim&) const = default;

 private:
  using Generation = Field<48, 16>;
  using When = Field<1, 47>;
  using Held = Field<0, 1>;

  uint64_t word_ = 0;
};

// What a block is. The flag is set after the block was linked, which makes a slot vouch for itself:
// whatever a hint says, a flagged slot with an unmarked link is in its list (H1).
//
//   High to low: | list 30 | unused 9 | kind 8 | generation 16 | flag 1 |
class Owner {
 public:
  // The kind of a page is its level in the index.
  enum Kind : uint8_t { kEntry = 0x80, kHead };

  constexpr Owner() = default;
  explicit constexpr Owner(uint64_t word) : word_(word) {}
  constexpr Owner(List list, uint8_t kind, Claim claim)
      : word_(ListId::put(list.id) | KindBits::put(kind) | Generation::put(claim.generation())) {}

  constexpr List list() const { return {static_cast<uint32_t>(ListId::of(word_))}; }
  constexpr uint8_t kind() const { return KindBits::of(word_); }
  constexpr bool linked() const { return Flag::of(word_) != 0; }
  constexpr bool written_under(Claim claim) const {
    return Generation::of(word_) == claim.generation();
  }
  constexpr Owner as_linked() const { return Owner(word_ | Flag::put(1)); }
  constexpr uint64_t word() const { return word_; }

 private:
  using ListId = Field<34, 30>;
  using KindBits = Field<17, 8>;
  using Generation = Field<1, 16>;
  using Flag = Field<0, 1>;

  uint64_t word_ = 0;
};

// A block that this client has claimed, or may retire.
struct Held {
  Pointer pointer;
  Claim claim;
};

// A slot as it was read, and where from. A page begins with the same seven words.
//
//   word: | 0 owner | 1 link | 2 price | 3 time | 4 id | 5 value | 6 claim | 7 a head's index |
//
// The words are read in that order. A new user claims before it writes, so if the owner and the
// claim show one generation, all between them belongs to it.
struct Slot {
  static constexpr uint32_t kOwnerWord = 0;
  static constexpr uint32_t kLinkWord = 1;
  static constexpr uint32_t kClaimWord = 6;
  static constexpr uint32_t kRootWord = 7;
  static constexpr uint32_t kWords = 7;

  Owner owner;
  Link link;
  Key key;
  uint64_t value = 0;
  Claim claim;
  Pointer self;

  // Whether these words belong to the use of the block that `self` names.
  constexpr bool intact() const {
    return owner.written_under(claim) &&
           Pointer::to_block(self.block(), claim.generation()) == self;
  }
  // Whether, moreover, they were read after that use was linked into `list`.
  constexpr bool is_linked_in(List list) const {
    return intact() && owner.linked() && owner.kind() == Owner::kEntry && owner.list() == list;
  }
  constexpr Held held() const { return {self, claim}; }
  constexpr Handle handle() const { return {owner.list(), self.block(), key, claim.word()}; }
};
static_assert(offsetof(Slot, link) == Slot::kLinkWord * kWordBytes);
static_assert(offsetof(Slot, claim) == Slot::kClaimWord * kWordBytes);

// Where one word of a slot is.
constexpr Address slot_word(Pointer slot, uint32_t word) {
  return Address{slot.home(), slot.index() * Geometry::kSlotBytes}.word(word);
}
constexpr Address link_of(Pointer slot) { return slot_word(slot, Slot::kLinkWord); }

}  // namespace farlist
