// One-word pointers. They name a home, not a machine, so they stay valid when memory moves.
#pragma once

#include <cstdint>

#include <fmt/core.h>

#include "base/bits.h"
#include "mirror/geometry.h"
#include "mirror/version.h"

// The simulator narrows the generation, so that it is always about to wrap.
#ifndef FARLIST_GENERATION_BITS
#define FARLIST_GENERATION_BITS 10
#endif

namespace farlist {

// One use of one *block*, which is a slot or a page. Zero is null, since no block has index 0.
//
//   High to low: | home 14 | index 16 | low bits of the block's generation 10 |
//
// Or else one stone of a fan (fan.h). No slot or page has an index whose two highest bits are set.
//
//   High to low: | home 14 | ones 2 | index of the fan 14 | unused 3 | stone 7 |
class Pointer {
 public:
  static constexpr unsigned kBits = 40;
  static constexpr uint64_t kGenerations = uint64_t{1} << FARLIST_GENERATION_BITS;

  constexpr Pointer() = default;
  explicit constexpr Pointer(uint64_t bits) : bits_(Field<0, kBits>::of(bits)) {}
  constexpr Pointer(HomeId home, uint32_t index, uint64_t generation)
      : bits_(Home::put(home) | Index::put(index) | Generation::put(generation)) {}
  static constexpr Pointer to_block(uint32_t block, uint64_t generation) {
    return Pointer(uint64_t{block} << 10 | Generation::put(generation));
  }

  static constexpr Pointer to_stone(Pointer fan, uint32_t stone) {
    return Pointer(Home::put(fan.home()) | Index::put(kFanIndexes | fan.index()) | stone);
  }

  constexpr bool is_stone() const { return index() >= kFanIndexes; }
  // These two are for a stone. Its fan's generation is not known.
  constexpr Pointer fan() const { return {home(), index() - kFanIndexes, 0}; }
  constexpr uint32_t stone() const { return Stone::of(bits_); }

  constexpr HomeId home() const { return Home::of(bits_); }
  constexpr uint32_t index() const { return Index::of(bits_); }
  constexpr uint32_t generation() const { return Generation::of(bits_); }
  // Whether it names the use of its block that has this generation.
  constexpr bool is_of(uint64_t generation) const {
    return Field<0, 10>::of(bits_) == Generation::put(generation);
  }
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
  using Stone = Field<0, 7>;
  static constexpr uint32_t kFanIndexes = 0xc000;

  uint64_t bits_ = 0;
};

// A versioned word (mirror/version.h).
//
//   High to low: | target 40 | mark 2 | reserved 1 | version 21 |
//
// Every change raises the version, so a late CAS finds another value. A marked link never changes.
class Link {
 public:
  // Who set the mark. Only that tells two cancels' marks apart, as both have the same version.
  enum Mark : uint8_t {
    kUnmarked,
    kAnonymous,
    // No rival writes the same word as either of these (K2). The first leads to a replacement, or
    // else is the first try to remove the entry by the client that wrote it.
    kSigned,
    kReserved,  // Its author had written the value before it (list/core/remover.h).
  };

  constexpr Link() = default;
  explicit constexpr Link(uint64_t word) : word_(word) {}
  // The first value of a new block's link.
  explicit constexpr Link(Pointer target) : word_(Target::put(target.bits())) {}

  constexpr Pointer target() const { return Pointer(Target::of(word_)); }
  constexpr bool marked() const { return MarkBits::of(word_) != kUnmarked; }
  constexpr Mark mark() const { return static_cast<Mark>(MarkBits::of(word_)); }
  // Whether somebody is about to mark it. That is advice to rivals, and bears on speed alone.
  constexpr bool is_reserved() const { return Reserved::of(word_) != 0; }
  constexpr uint64_t version() const { return Version::of(word_); }
  constexpr uint64_t word() const { return word_; }

  // The link's next value.
  constexpr Link pointing_to(Pointer target, Mark mark = kUnmarked) const {
    return Link(Target::put(target.bits()) | MarkBits::put(mark) | Version::put(version() + 1));
  }

  constexpr Link reserved() const { return Link(pointing_to(target()).word_ | Reserved::put(1)); }

  constexpr bool operator==(const Link&) const = default;  // Every bit counts, as in a CAS.

 private:
  using Target = Field<24, Pointer::kBits>;
  using MarkBits = Field<22, 2>;
  using Reserved = Field<21, 1>;
  static_assert(FARLIST_VERSION_BITS <= 21);

  uint64_t word_ = 0;
};
static_assert(sizeof(Link) == 8, "a link changes in one remote CAS");

}  // namespace farlist

template <>
struct fmt::formatter<farlist::Pointer> : fmt::formatter<fmt::string_view> {
  auto format(farlist::Pointer pointer, fmt::format_context& context) const {
    if (pointer.is_stone()) {
      return fmt::format_to(context.out(), "{}:fan {}/{}", pointer.home(), pointer.fan().index(),
                            pointer.stone());
    }
    return fmt::format_to(context.out(), "{}:{}.{}", pointer.home(), pointer.index(),
                          pointer.generation());
  }
};

template <>
struct fmt::formatter<farlist::Link> : fmt::formatter<fmt::string_view> {
  auto format(farlist::Link link, fmt::format_context& context) const {
    return fmt::format_to(context.out(), "{} v{}{}", link.target(), link.version(),
                          link.marked() ? " marked" : "");
  }
};
