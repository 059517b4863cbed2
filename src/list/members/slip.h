// The slots that a batch has besides its entries. docs/rules/batches.md has the protocol.
//
// A batch has one *slip* for each of its keys. They form a chain, by which anybody can find all
// that a dead owner has left. The first is the batch's *status*, whose link is unmarked while the
// batch is *open*. The owner signs it to *commit*, and anybody may mark it to *abort*.
//
//   word: | 0 owner | 1 the next slip | 2 to 4 the key | 5 its old value | 6 extra | 7 claim |
//
// The owner word names the key's list. `extra` has the Rank in a status, and else the status.
#pragma once

#include "slots/slot_access.h"

namespace farlist {

constexpr Link::Mark kCommitMark = Link::kSigned;
constexpr Link::Mark kAbortMark = Link::kAnonymous;

// Puts rival batches in an order (Z7). A call keeps its rank through all its tries, so it comes to
// be the oldest. The tag keeps the word from passing for the root of an index.
//
//   High to low: | era in which the call began 40 | ones 4 | drawn at random 19 | a move 1 |
class Rank {
 public:
  explicit constexpr Rank(uint64_t word) : word_(word) {}
  constexpr Rank(Era era, uint32_t lot, bool is_of_a_move)
      : word_(FirstLink(Pointer(era), lot << 1 | (is_of_a_move ? 1 : 0)).word()) {}

  constexpr bool is_junior_to(Rank other) const { return word_ > other.word_; }
  constexpr bool is_of_a_move() const { return (word_ & 1) != 0; }  // See stamps.h.
  constexpr uint64_t word() const { return word_; }

 private:
  uint64_t word_;
};

constexpr bool is_status(const Slot& slot) { return slot.owner.kind() == Owner::kStatus; }
constexpr bool is_slip(const Slot& slot) {
  return is_status(slot) || slot.owner.kind() == Owner::kSlip;
}
// Whether a slot that has been read is that very use of a slip, and is written on both copies.
constexpr bool is_whole_slip(const Slot& slot) {
  return is_slip(slot) && slot.intact() && slot.witnessed();
}

// These two are for a slip.
constexpr Pointer status_of(const Slot& slip) {
  return is_status(slip) ? slip.self : FirstLink(slip.extra).target();
}
constexpr Pointer next_of(const Slot& slip) { return slip.link.target(); }
// These two are for a status.
constexpr Rank rank_of(const Slot& status) { return Rank(status.extra); }
constexpr bool is_committed(const Slot& status) { return status.link.mark() == kCommitMark; }

// As it is to be written to `block`. It is the status itself if `status` is that block.
constexpr Slot make_slip(const Held& block, List list, const Entry& old, Pointer next,
                         Pointer status, Rank rank) {
  const bool is_first = status == block.pointer;
  Slot slot{.owner = Owner(list, is_first ? Owner::kStatus : Owner::kSlip, block.claim),
            .key = old.key,
            .value = old.value,
            .extra = is_first ? rank.word() : FirstLink(status).word(),
            .claim = block.claim,
            .self = block.pointer};
  slot.set_link(Link(next));
  return slot;
}

}  // namespace farlist
