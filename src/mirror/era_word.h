// The word that holds the current era. slots/eras.h says what eras are for. The layout is here
// because a repair that brings back an old copy of the word has to move it on.
#pragma once

#include <algorithm>

#include "base/bits.h"
#include "base/check.h"
#include "base/time.h"
#include "mirror/geometry.h"

namespace farlist {

// High to low: | ticks 40 | period 8 | homes that are counted 15 | advanced by a stand-in 1 |
//
// Each home has such a word, and its own range of eras, above that of the home before
// it. The word in force is the first that is neither lost nor used up. So the next one always takes
// over ahead of every era that was ever handed out.
//
// The rest bears on time alone (upkeep/janitor.h). A *stand-in* is any client but a janitor that
// can do the whole upkeep. The period is how long a janitor means the era to
// last, and tells others how long to wait before they take over. A stand-in has none, and that
// field says instead whether it asks for relief.
struct EraWord {
  using Ticks = Field<24, 40>;
  using Period = Field<16, 8>;
  using HomeCount = Field<1, 15>;
  using StandIn = Field<0, 1>;

  // An era has 46 bits, which other words have room for. So only the first homes use all their
  // ticks, and the others share the rest. A short range lasts for 38 days at 50 ms, or one leap.
  static constexpr HomeId kLongRanges = 63;
  static constexpr Era kLongRange = Ticks::kMax + 1;
  static constexpr Era kShortRange = kLongRange / kMaxHomes;
  // More eras than a copy can have missed: at 50 ms each, those of 155 days.
  static constexpr uint64_t kLeap = uint64_t{1} << 28;
  // So a period is announced as about a second at most.
  static constexpr Nanos kPeriodUnit = 4 * kMillisecond;

  HomeId home = 0;
  uint64_t word = 0;

  static constexpr Era start_of_range(size_t home) {
    const size_t long_ones = std::min<size_t>(home, kLongRanges);
    return long_ones * kLongRange + (home - long_ones) * kShortRange;
  }
  static constexpr HomeId home_of(Era era) {
    const Era in_long_ones = std::min(era, start_of_range(kLongRanges));
    return static_cast<HomeId>(in_long_ones / kLongRange + (era - in_long_ones) / kShortRange);
  }
  constexpr Era era() const { return start_of_range(home) + Ticks::of(word) + kLag; }
  constexpr uint64_t last_tick() const {
    return (home < kLongRanges ? kLongRange : kShortRange) - 1;
  }
  constexpr bool used_up() const { return Ticks::of(word) >= last_tick(); }
  // Zero if nobody has advanced this word yet, or since it leapt.
  constexpr size_t homes() const { return HomeCount::of(word); }
  constexpr Nanos period() const {
    return by_stand_in() ? 0 : static_cast<Nanos>(Period::of(word)) * kPeriodUnit;
  }
  constexpr bool by_stand_in() const { return StandIn::of(word) != 0; }
  constexpr bool asks_for_relief() const { return by_stand_in() && Period::of(word) != 0; }

  // Requires that it is not used up.
  constexpr EraWord next(size_t homes, bool stand_in, Nanos period = 0) const {
    FARLIST_CHECK(!used_up());
    const uint64_t units = std::min(Period::kMax, static_cast<uint64_t>(period / kPeriodUnit));
    return {home, Ticks::put(Ticks::of(word) + 1) | HomeCount::put(homes) |
                      (stand_in ? StandIn::put(1) : Period::put(units))};
  }
  // Requires that it is a stand-in's.
  constexpr EraWord asking_for_relief() const {
    FARLIST_CHECK(by_stand_in());
    return {home, word | Period::put(1)};
  }
  // What becomes of a word that may be out of date, and that lies `behind` some era that was seen.
  // Its count of homes may be out of date too, and is dropped (E7).
  constexpr EraWord after_leap(Era behind = 0) const {
    return {home, Ticks::put(std::min(last_tick(), Ticks::of(word) + behind + kLeap))};
  }
};

}  // namespace farlist
