// One-word pointers. They name a home, not a machine, so they stay valid when memory moves.
#pragma once

#include <cstdint>

#include "base/bits.h"
#include "mirror/geometry.h"

// The simulator narrows the tags, so that they are always about to wrap or to collide.
#ifndef FARLIST_GENERATION_BITS
#define FARLIST_GENERATION_BITS 10
#endif
#ifndef FARLIST_SIGNATURE_BITS
#define FARLIST_SIGNATURE_BITS 23
#endif
#ifndef FARLIST_VERSION_BITS
#define FARLIST_VERSION_BITS 23
#endif

namespace farlist {

// One use of one block, a slot or a page. Zero is null, since no block has index 0.
//
//   High to low: | home 14 | index 16 | low bits of the block's generation 10 |
class Pointer {
 public:
  static constexpr unsigned kBits = 40;

  constexpr Pointer() = default;
  explicit constexpr Pointer(uint64_t bits) : bits_(Field<0, kBits>::of(bits)) {}
  constexpr Pointer(HomeId home, uint32_t index, uint64_t generation)
      : bits_(Home::put(home) | Index::put(index) | Generation::put(generation)) {}
  static constexpr Pointer to_block(uint32_t block, uint64_t generation) {
    return Pointer(uint64_t{block} << 10 | Generation::put(generation));
  }

  constexpr HomeId home() const { return Home::of(bits_); }
  constexpr uint32_t index() const { return Index::of(bits_); }
  // Home and index together: the block, whoever uses it.
  constexpr uint32_t block() const { return bits_ >> 10; }
  constexpr Address address(const BlockRange& range) const {
    return {home(), index() * range.stride};
  }
  constexpr uint64_t bits() const { return bits_; }

  explicit constexpr operator bool() const { return bits_ != 0; }
  constexpr bool operator==(const Pointer&) const = default;

 private:
  using Home = Field<26, 14>;
  using Index = Field<10, 16>;
  using Generation = Field<0, FARLIST_GENERATION_BITS>;

  uint64_t bits_ = 0;
};

// High to low: | target 40 | mark 1 | version 23 |
//
// Every change raises the version, so a late CAS or a late helper finds another value. A marked
// link never changes again, so there the version gives way to a random signature. A cancel that was
// left in doubt and finds another signature knows that it lost. Finding its own proves nothing, as
// a rival may have drawn the same (M3).
class Link {
 public:
  constexpr Link() = default;
  explicit constexpr Link(uint64_t word) : word_(word) {}
  // The first value of a new block's link.
  explicit constexpr Link(Pointer target) : word_(Target::put(target.bits())) {}

  constexpr Pointer target() const { return Pointer(Target::of(word_)); }
  constexpr bool marked() const { return Mark::of(word_) != 0; }
  constexpr uint64_t word() const { return word_; }

  constexpr Link pointing_to(Pointer target) const {
    return Link(Target::put(target.bits()) | Version::put(Version::of(word_) + 1));
  }
  static constexpr Link mark(Pointer target, uint64_t signature) {
    return Link(Target::put(target.bits()) | Mark::put(1) | Signature::put(signature));
  }

  constexpr bool operator==(const Link&) const = default;  // Every bit counts, as in a CAS.

 private:
  using Target = Field<24, Pointer::kBits>;
  using Mark = Field<23, 1>;
  using Version = Field<0, FARLIST_VERSION_BITS>;
  using Signature = Field<0, FARLIST_SIGNATURE_BITS>;

  uint64_t word_ = 0;
};
static_assert(sizeof(Link) == 8, "a link changes in one remote CAS");

}  // namespace farlist
