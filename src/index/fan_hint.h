// The hint of a fan (slots/fan.h). One stands for all the entries among its stones, and tells a
// search which stone to read without a look at the fan.
//
//   High to low: | coarse prefix of its first linked stone 68 | that stone 7 | phase, high bits 13
//   |
//                | fan 30 | phase, low bits 3 | shift 7 |
//
// A prefix has a key's high bits, and with a long price and a long time those are the same for many
// slices, or many fans. So the prefix only places the hint in the index. The stone follows from the
// low bits: a key's *phase* is the number of its slice, if its whole price level were cut into
// slices of that width, modulo 65,536. The hint has the phase of the fan's stone 0.
#pragma once

#include <optional>

#include "index/page.h"
#include "slots/fan.h"

namespace farlist {

class FanHint {
 public:
  explicit FanHint(Hint hint) : hint_(hint) {}
  FanHint(Pointer fan, const Slices& slices, uint32_t first) {
    const uint64_t phase = phase_of(slices.base, slices.shift);
    hint_.bits = coarse(prefix_of(slices.key_of(first))) | First::put(first) |
                 HighPhase::put(phase >> 3) | Pointer::to_stone(fan, 0).bits() |
                 LowPhase::put(phase) | Shift::put(slices.shift);
  }

  static bool is_one(Hint hint) { return hint.slot().is_stone(); }
  Hint hint() const { return hint_; }
  Pointer first() const { return stone(First::of(low_word())); }
  Pointer stone(uint32_t index) const { return Pointer::to_stone(hint_.slot(), index); }
  uint64_t shift() const { return std::min(Shift::of(low_word()), Slices::kGreatestShift); }

  // The stone in whose slice `key` seems to lie, if any. `prefix` is the key's.
  std::optional<uint32_t> stone_for(const Key& key, KeyPrefix prefix) const {
    const uint64_t phase = HighPhase::of(low_word()) << 3 | LowPhase::of(low_word());
    const uint64_t index = (phase_of(key, shift()) - phase) % kPhases;
    if (index >= Slices::kCount || index < First::of(low_word())) return std::nullopt;
    // Phases repeat, at other prices too. So the first stone must be about where this says it is.
    const Offset back = Offset{index - First::of(low_word()) + 1} << shift();
    const Key earliest = key_at(key.price, offset_of(key) - std::min(back, offset_of(key)));
    const KeyPrefix own = coarse(hint_.bits);
    if (own > prefix || own < coarse(prefix_of(earliest))) return std::nullopt;
    return index;
  }
  // Whether `fan`, to which this hint led, is still the fan that it was made for.
  bool stands_for(const Fan& fan, List list) const {
    return fan.intact() && fan.claim().held() && fan.owner().list() == list &&
           FanHint(hint_.slot(), fan.slices(), first().stone()).hint_.bits == hint_.bits;
  }

 private:
  using First = Field<53, 7>;
  using HighPhase = Field<40, 13>;
  using LowPhase = Field<7, 3>;
  using Shift = Field<0, 7>;
  // The fans of one leaf must not span so many of the finest one's slices.
  static constexpr uint64_t kPhases = 1 << 16;
  static_assert(kCoarseStep == KeyPrefix{1} << 60);

  static uint64_t phase_of(const Key& key, uint64_t shift) {
    return static_cast<uint64_t>(offset_of(key) >> shift) % kPhases;
  }
  uint64_t low_word() const { return static_cast<uint64_t>(hint_.bits); }

  Hint hint_;
};

}  // namespace farlist
