// Dummy nodes that keep rivals apart, as in the split-ordered lists of Shalev and Shavit (2006).
//
// A *stone* is a node of the list that holds no entry: just a link, and a key that follows from its
// place. A *fan* is a block of stones whose keys are evenly spaced, each of which at first leads to
// the next. They cut one gap of the list into *slices*, so that inserts which would all have raced
// for one link each get their own. list/crowd/paver.h lays fans, and list/crowd/lifter.h takes them
// away.
//
// Most fans lie within one price. A *ladder* has a stone for each price, and parts those who outbid
// each other.
//
//   word: | 0 owner | 1 zero | 2-4 key of stone 0 | 5 shape | 6 signature | 7 claim | 8...: stones
//
// I1: A fan is linked by one CAS, from some stone on to its last. So if one stone was linked, every
//     later one is in the list for as long as it is unmarked.
// I2: A fan that was linked is retired only after all its stones have been marked, and is reused
//     only once every home refuses the attempts that had begun by then. So an attempt that has seen
//     one of them unmarked never meets the block's next use, and a pointer to a stone needs no
//     generation.
#pragma once

#include <algorithm>
#include <bit>
#include <optional>

#include "mirror/memory.h"
#include "slots/slot.h"

// The simulator narrows fans, so that a few inserts use one up.
#ifndef FARLIST_STONES
#define FARLIST_STONES 120
#endif

namespace farlist {

// A key's time and id as one number: its place in its price level.
using Offset = __uint128_t;
constexpr Offset offset_of(const Key& key) { return Offset{key.time} << 64 | key.id; }
constexpr Key key_at(int64_t price, Offset offset) {
  return {price, static_cast<uint64_t>(offset >> 64), static_cast<uint64_t>(offset)};
}
constexpr uint64_t price_distance(const Key& a, const Key& b) {
  return static_cast<uint64_t>(std::max(a.price, b.price)) -
         static_cast<uint64_t>(std::min(a.price, b.price));
}
constexpr int bit_width(Offset offset) {
  const auto high = static_cast<uint64_t>(offset >> 64);
  return high != 0 ? 64 + std::bit_width(high) : std::bit_width(static_cast<uint64_t>(offset));
}

// The keys of a fan's stones. Each slice is `scale` times 2^shift offsets wide, or in a ladder so
// many prices.
struct Slices {
  static constexpr uint32_t kCount = FARLIST_STONES;
  static constexpr uint32_t kLast = kCount - 1;
  static constexpr uint64_t kGreatestShift = 112;
  static constexpr uint32_t kGreatestScale = 256;
  static_assert(kCount <= WordArray::kMostWords);

  // Its *shape* is the word that tells the rest.
  // High to low: | ladder 1 | has a hint 1 | spine 1 | scale - 1, 8 | shift 8 |
  static constexpr Slices of(const Key& base, uint64_t shape) {
    return {base,
            static_cast<uint8_t>(shape),
            static_cast<uint16_t>((shape >> 8 & 0xff) + 1),
            (shape >> 16 & 1) != 0,
            (shape >> 17 & 1) != 0,
            (shape >> 18 & 1) != 0};
  }
  constexpr uint64_t shape() const {
    return (is_ladder ? 1U << 18 : 0) | (has_hint ? 1U << 17 : 0) | (is_spine ? 1U << 16 : 0) |
           (scale - 1U) << 8 | shift;
  }
  // Those that end at `end`, and whose last `count` begin as soon beyond `low` as they can. Nothing
  // if that is too near or too far.
  static std::optional<Slices> between(const Key& low, Offset end, uint32_t count = kCount);
  // Those of a fan that fills the slice which has `key`, and is linked from its stone `first` on.
  // Requires that a slice has the key, and that the fan's count is kCount or a power of two.
  std::optional<Slices> filling(const Key& key, uint32_t first) const;

  Key base;
  uint8_t shift = 0;
  uint16_t scale = 1;  // A hint tells a key's stone only if this is one.
  // Each slice is meant for dozens of inserts, and is to get a fan of its own, a *rib*. It is
  // advice.
  bool is_spine = false;
  // It stands by itself, and is lifted by itself. Any other is found through the fan around it, and
  // goes with that. This is advice too.
  bool has_hint = false;
  bool is_ladder = false;  // Then its stones have neither time nor id.

  constexpr Offset width() const { return Offset{scale} << shift; }
  constexpr Key key_of(uint32_t stone) const {
    const Offset distance = Offset{stone * scale} << shift;
    if (is_ladder) return key_at(static_cast<int64_t>(base.price + distance), 0);
    return key_at(base.price, offset_of(base) + distance);
  }
  // The least key beyond the last slice.
  constexpr Key end() const { return key_of(kCount); }
  // Whether its offsets can be counted without overflow.
  constexpr bool leave_room() const { return ~offset_of(base) >> shift > kCount * scale; }
  constexpr bool covers(const Key& key) const { return base <= key && key < end(); }
  // How many stones have a key of at most `key`.
  constexpr uint32_t count_up_to(const Key& key) const {
    if (!covers(key)) return key < base ? 0 : kCount;
    const Offset distance =
        is_ladder ? price_distance(base, key) : offset_of(key) - offset_of(base);
    return 1 + static_cast<uint32_t>(distance >> shift) / scale;
  }

  constexpr bool operator==(const Slices&) const = default;
};

// A copy of a fan, or of some adjacent stones of it.
class Fan : public WordArray {
 public:
  static constexpr uint32_t kSignatureWord = Slot::kExtraWord;

  // Of the fan that `stone` is in.
  explicit Fan(Pointer stone, uint32_t first = 0, uint32_t end = Slices::kCount) : self_(stone) {
    block = {stone.home(), stone.fan().index() * Geometry::kPageBytes};
    this->first = first;
    this->end = end;
  }

  // What is to be written: kEnds is the header and the last stone, for a block that has the others.
  enum class Part : uint8_t { kAll, kEnds };
  // Adds the writing of a new fan to a round. Its last stone leads to `next`.
  static void write(Round& round, const Held& block, List list, const Slices& slices, Pointer next,
                    Part part = Part::kAll);
  // One stone of such a fan, without reading it.
  static Slot stone_as_written(const Held& block, List list, const Slices& slices, Pointer next,
                               uint32_t index);

  Owner owner() const { return Owner(header[Slot::kOwnerWord]); }
  Claim claim() const { return Claim(header[Slot::kClaimWord]); }
  // A hint: the last era in which some client meant to lift it, or zero (list/crowd/warden.h).
  Era signature() const { return header[kSignatureWord]; }
  Slices slices() const {
    return Slices::of({static_cast<int64_t>(header[2]), header[3], header[4]}, header[5]);
  }
  Held held() const {
    return {Pointer::to_block(self_.fan().block(), claim().generation()), claim()};
  }
  Pointer pointer(uint32_t stone) const { return Pointer::to_stone(self_, stone); }
  bool has(Pointer stone) const {
    return stone.block() == self_.block() && stone.stone() < Slices::kCount;
  }
  Link link(uint32_t stone) const { return Link(words[stone]); }
  // Requires that its link is decided.
  Slot stone(uint32_t index) const;

  // Whether all that was read belongs to one use of the block, as a fan.
  bool intact() const;
  // Whether, moreover, it can be one to which a link of `list` has led (H5).
  bool is_fan_of(List list) const {
    return intact() && owner().list() == list && slices().shift <= Slices::kGreatestShift;
  }
  // Whether a fan to which only a hint led is in `list`, and safe from reuse (I2). Its stones from
  // `owner().first_stone()` on can then be used as if a link had led to them.
  bool is_linked_in(List list) const;
  // The stones from this one on have been in the list, and the others may never have (I1). Requires
  // that the fan has its linked bit, or that a link led to the stone for which this copy was made.
  uint32_t first_known_linked() const {
    return owner().linked() ? owner().first_stone() : self_.stone();
  }

 private:
  Pointer self_;
};

// Whether a pointer that may be anything is worth following.
inline bool could_be_stone(Memory& memory, Pointer stone) {
  return stone.is_stone() && memory.geometry().fans().has(stone.fan().index()) &&
         memory.homes().worth_trying(stone.home());
}

// Whether a link's target is a place that a slot or a stone can have (H5).
inline bool is_place_of_a_node(const Geometry& geometry, Pointer node) {
  if (!node.is_stone()) return geometry.slots().has(node.index());
  return geometry.fans().has(node.fan().index()) && node.stone() < Slices::kCount;
}

// Decides the links of a fan that the last run of `read` fetched. Requires that it was linked.
Task<> finish_links(const Round& read, Fan& fan);

}  // namespace farlist
