// Dummy nodes that keep rivals apart, as in the split-ordered lists of Shalev and Shavit (2006).
//
// A *stone* is a node of the list that holds no entry: just a link, and a key that follows from its
// place. A *fan* is a block of stones whose keys are evenly spaced, each of which at first leads to
// the next. They cut one gap of the list into *slices*, so that inserts which would all have raced
// for one link each get their own. list/paver.h lays fans, and list/lifter.h takes them away.
//
//   word: | 0 owner | 1 zero | 2-4 key of stone 0 | 5 shape | 6 zero | 7 claim | 8 and on: stones |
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
constexpr int bit_width(Offset offset) {
  const auto high = static_cast<uint64_t>(offset >> 64);
  return high != 0 ? 64 + std::bit_width(high) : std::bit_width(static_cast<uint64_t>(offset));
}

// How many inserts the slices of a fan are meant for. It is advice, and bears on speed alone.
enum class Grain : uint8_t {
  kFine,     // Less than one.
  kUntried,  // It is not known.
  kSpine,    // Dozens. Each slice is to get a fine fan of its own, a *rib*, from its first insert.
};

// The keys of a fan's stones. Each slice is `scale` times 2^shift offsets wide.
struct Slices {
  static constexpr uint32_t kCount = FARLIST_STONES;
  static constexpr uint32_t kLast = kCount - 1;
  static constexpr uint64_t kGreatestShift = 112;
  static constexpr uint32_t kGreatestScale = 256;
  static_assert(kCount <= WordArray::kMostWords);

  // Its *shape* is the word that tells the rest.   High to low: | grain 2 | scale - 1, 8 | shift 8
  // |
  // The grain may be changed later, and on one copy alone.
  static constexpr uint64_t kGrainBits = 3 << 16;
  static constexpr Slices of(const Key& base, uint64_t shape) {
    return {base, static_cast<uint8_t>(shape), static_cast<uint16_t>((shape >> 8 & 0xff) + 1),
            static_cast<Grain>((shape & kGrainBits) >> 16)};
  }
  constexpr uint64_t shape() const {
    return uint64_t{static_cast<uint8_t>(grain)} << 16 | (scale - 1U) << 8 | shift;
  }
  // Those that end at `end`, and begin as soon after `low` as they can. Nothing if that is too near
  // or too far.
  static std::optional<Slices> between(const Key& low, Offset end, Grain grain);
  // Those of the rib for the slice that has `key`. Requires that one does.
  std::optional<Slices> rib_for(const Key& key) const {
    const uint32_t next = count_up_to(key);
    return between(key_of(next - 1), offset_of(key_of(next)), Grain::kFine);
  }

  Key base;
  uint8_t shift = 0;
  uint16_t scale = 1;  // A hint tells a key's stone only if this is one.
  Grain grain = Grain::kFine;

  constexpr Offset width() const { return Offset{scale} << shift; }
  constexpr Key key_of(uint32_t stone) const {
    return key_at(base.price, offset_of(base) + (Offset{stone * scale} << shift));
  }
  // The least key beyond the last slice.
  constexpr Key end() const { return key_of(kCount); }
  // Whether its offsets can be counted without overflow.
  constexpr bool leave_room() const { return ~offset_of(base) >> shift > kCount * scale; }
  constexpr bool covers(const Key& key) const { return base <= key && key < end(); }
  // How many stones have a key of at most `key`.
  constexpr uint32_t count_up_to(const Key& key) const {
    if (!covers(key)) return key < base ? 0 : kCount;
    return 1 + static_cast<uint32_t>((offset_of(key) - offset_of(base)) >> shift) / scale;
  }

  constexpr bool operator==(const Slices&) const = default;
};

// A copy of a fan, or of some adjacent stones of it.
class Fan : public WordArray {
 public:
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
