// The copies of entries and fans that one attempt of a walk has read, and how it gets them.
//
// Most come by hints, all in one round trip. A *hole* is a link that leads to a node of which there
// is no usable copy. The walk has to wait at each, so all the holes that are known ahead of it are
// read together with the one at which it stands.
//
// I1: A copy of an entry either validated itself (H1), or was read after a link had led to it. The
//     same goes for a fan (S2, S3). It is found only under the generation that a link names (H2).
// I2: Only decided links are given out or followed (M1). A copy of an entry whose link is not
//     decided is dropped, and such a stone counts as missing. Both are read again as holes, by when
//     their writers have usually finished. Only the node at which the walk stands is finished here.
// I3: A hole is noted only at the link of a node that was unmarked and in the list when it was
//     read, and moves on only through the marked nodes that this link leads to. So what is read
//     ahead was reachable during this attempt, and cannot have been reused. Any other marked node
//     may have left the list long ago, and its link may lead anywhere.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "base/prefetch.h"
#include "list/pointer_table.h"
#include "list/position.h"
#include "list/walk_hints.h"

namespace farlist {

class WalkCopies {
 public:
  WalkCopies(Memory& memory, Index& index) : memory_(memory), index_(index) {}

  void clear(List list, const Key& from);

  // An entry that is read along with the hinted ones, since it probably has no hint.
  struct Extra {
    Pointer slot;
    bool is_first = false;  // The head's link has led to it. Otherwise it is just one more hint.
  };
  // Reads what the hints lead to and is not here yet, in one round trip. Erases the stale hints.
  Task<> read_hinted(Attempt attempt, const WalkHints& hints, Extra extra);
  // Reads `needed`, the hole at which the walk stands, and with it about `most` of the nearest
  // other holes before `horizon`. Afterwards the walk can pass `needed`, unless this has found
  // damage. One round trip, or two.
  Task<> read_holes(Attempt attempt, Pointer needed, size_t most, Key horizon);

  // Gives a search the copies on both sides of its key.
  void offer_neighbours(Position& at) const;
  // Takes a copy from a search's read set.
  void add(const Slot& entry);

  // Moves `at` past stones, and gives the copy of the entry there. Null at a hole or the list's
  // end.
  const Slot* entry_at(Pointer& at);
  // The same where `at` is the target of `slot`, which is one of these copies.
  const Slot* after(const Slot& slot, Pointer& at) {
    constexpr size_t kSlotsAhead = 64;  // A leaf's entries are together, in no order.
    const size_t place = &slot - slots_.data();
    if (place + kSlotsAhead < slots_.size()) prefetch_line(&slots_[place + kSlotsAhead]);
    return next_[place] != kUnknown ? &slots_[next_[place]] : entry_at(at);
  }

  // No entry that is still to be delivered has a lesser key. It is that of the last node passed.
  const Key& reached() const { return reached_; }
  void reach(const Key& key) { reached_ = std::max(reached_, key); }
  // A node that cannot be where a link has led to it (H5), or null.
  Pointer damage() const { return damage_; }
  void note_damage(Pointer node) { damage_ = node; }
  // The memory that the copies take, as a number of entries.
  size_t size() const { return slots_.size() + fans_.size() * (sizeof(Fan) / sizeof(Slot)); }
  // Entries that only links led to, and that should have had hints.
  std::vector<Slot>& unhinted() { return unhinted_; }

 private:
  static constexpr uint32_t kUnknown = ~uint32_t{0};

  struct Hole {
    Key behind;  // The key of the unmarked node at whose link it was noted.
    Pointer node;
  };

  bool validates_itself(const Slot& slot) const {
    return slot.is_linked_in(list_) && slot.claim.held();
  }
  // No path through the copies is longer, unless it goes in a circle.
  size_t nodes() const { return slots_.size() + fans_.size() * Slices::kCount; }
  bool keep(const Slot& entry);
  void connect();
  void keep(std::unique_ptr<Fan> fan);
  void note_hole_at(const Fan& fan, uint32_t stone);
  std::span<const Hole> nearest_holes(size_t most, const Key& horizon);
  Pointer first_missing(Pointer node) const;
  std::optional<Link> decided_link(Pointer node) const;
  const Fan* fan_of(Pointer stone) const;
  bool in_fan(const Key& key) const;

  Memory& memory_;
  Index& index_;
  List list_;
  Key reached_;
  Pointer damage_;
  // The first `kept_` are copies. Any behind them are being read.
  std::vector<Slot> slots_;
  size_t kept_ = 0;
  PointerTable places_;
  // For each copy, the place of its link's target if that was here first. Looking them all up in
  // one pass is quicker than one by one along the links, and finds the holes too.
  std::vector<uint32_t> next_;
  std::vector<std::unique_ptr<Fan>> fans_;
  absl::flat_hash_map<uint32_t, size_t> fan_places_;  // By their blocks.
  std::vector<Hole> holes_;
  std::vector<WalkHints::Source> sources_;  // Of the hinted slots that are being read.
  std::vector<Slot> unhinted_;
};

}  // namespace farlist
