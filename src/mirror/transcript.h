// A *transcript* has every link of one copy that anybody could reach. With it, the other copy can
// be made to answer exactly as the first one did, however many changes were half done.
//
// Links are nearly enough. A block is written on both copies before any link leads to it. Until it
// is retired, only its links and some hints change, and a head may be doomed (X3). So a block that
// the two copies do not both have in the same *use*, which is one generation of it, is in no list
// on either. Such a block is left alone: one use's link under another use's owner could pass for an
// entry. Claims are left alone too, since either copy's are good for going on with, as after any
// failover.
//
//   | the wrap guard 8 B | for each block in use: | place 2 B | use 1 B | its links, 8 B each |
//
// A doomed head is preceded by the place of the header, which is no block. A doom that only the
// other copy has is left there, since its drop is still in doubt.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "base/bits.h"
#include "mirror/geometry.h"

namespace farlist {

struct Transcript {
  // For all homes together, in equal shares. That is about 24 million entries, and an eighth of
  // what etcd holds by default. A directory that is full would stop every repair.
  static constexpr size_t kMostBytes = size_t{256} << 20;

  // `words` are those of a region, up to its first page.
  static std::string of(const Geometry& geometry, std::span<const uint64_t> words);
  // Puts the links into the words of the other copy. False if the transcript is damaged.
  static bool apply(const Geometry& geometry, std::string_view bytes, std::span<uint64_t> words);

  // What it needs to know of a block's first word and its eighth. slots/slot.h has their layouts.
  static constexpr uint64_t use_of(uint64_t owner) { return Field<1, 16>::of(owner); }
  static constexpr bool is_doomed(uint64_t owner) {
    return Field<17, 5>::of(owner) == 0x11 && Field<33, 1>::of(owner) != 0;
  }
  static constexpr uint64_t as_doomed(uint64_t owner) {
    return (owner & ~uint64_t{1}) | Field<33, 1>::put(1);
  }
  static constexpr bool is_held_for(uint64_t claim, uint64_t use) {
    const bool is_held = Field<0, 1>::of(claim) != 0 && Field<47, 1>::of(claim) == 0;
    return is_held && Field<48, 16>::of(claim) == use;
  }
};

}  // namespace farlist
