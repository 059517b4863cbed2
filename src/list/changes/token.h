// All that one call of `changed` hands on to the next, which may be another client's.
#pragma once

#include <optional>

#include "base/bits.h"
#include "mirror/geometry.h"

namespace farlist {

// How the cluster stood when its footprints were read.
struct Vantage {
  Era era = 0;  // No CAS that lands later is older (CH2).
  // The sum of the serials of the homes' routes, and of a number that stands for the cluster.
  // Serials only rise, so the sum is the same only while each home has the same mirror (CH3).
  uint64_t routes = 0;
  uint64_t history = 0;  // The sum of the homes' words for that (CH6).
};

// The sum has all of the vantage, and `lists`, a digest of the lists that the token's holder has
// been told of (CH5). So it is the check of the whole word too (CH7). The high bits of the era are
// taken to be the present ones. So once in 2^24 eras, which are ten days, all is named.
//
//   High to low: | zero 1 | one 1 | the sum 38 | low bits of the era 24 |
class ChangeToken {
 public:
  explicit constexpr ChangeToken(uint64_t word) : word_(word) {}
  explicit constexpr ChangeToken(const Vantage& vantage, uint64_t lists = 0)
      : word_(One::put(1) | LowEra::put(LowEra::of(vantage.era)) |
              Sum::put((vantage.routes + vantage.history + lists + mix(vantage.era)) * kScatter &
                       Sum::kMax)) {}

  // Each update since the token was given has left a footprint of this era or a later one. Nothing
  // if one may have left none.
  constexpr std::optional<Era> era_beside(const Vantage& now, uint64_t lists = 0) const {
    const Vantage then = in_own_era(now);
    if (ChangeToken(then, lists).word_ != word_) return std::nullopt;
    return then.era;
  }
  // Whether it has that digest, even if some routes have changed since it was given.
  constexpr bool is_for(uint64_t lists, const Vantage& now) const {
    const uint64_t rise =
        (Sum::of(ChangeToken(in_own_era(now), lists).word_) - Sum::of(word_)) * kGather;
    return One::of(word_) == 1 && (rise & Sum::kMax) < kMostRise;
  }
  constexpr uint64_t word() const { return word_; }

 private:
  using One = Field<62, 1>;
  using Sum = Field<24, 38>;
  using LowEra = Field<0, 24>;

  // Of the routes' sum. Another digest comes that close once in 2^28 times.
  static constexpr uint64_t kMostRise = 1 << 10;
  // Without this factor a token that is a little too high would pass for one of later routes.
  static constexpr uint64_t kScatter = 0x9e3779b97f4a7c15;
  static constexpr uint64_t kGather = 0xf1de83e19937733d;
  static_assert(kScatter * kGather == 1);

  constexpr Vantage in_own_era(Vantage now) const {
    now.era = (now.era & ~LowEra::kMax) | LowEra::of(word_);
    return now;
  }

  uint64_t word_;
};

}  // namespace farlist
