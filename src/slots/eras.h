// Eras are keys that expire. An operation sends the era in which it began with every chain, and
// each home's floor follows the era at a distance. So a reader that pauses loses its access instead
// of holding up reuse: nobody announces anything, and nobody is waited for.
//
// I1: No client's era is newer than the era word. Floors are raised only from a value read there.
// I2: So an era read after an unlink is at least that of any operation that could reach the block.
// I3: Until the era word counts a home, its floor stays zero and nothing in it can be claimed.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "mirror/memory.h"

namespace farlist {

// High to low: | ticks 32 | unused 16 | homes that have floors 15 | advanced by a stand-in 1 |
//
// The word lives in the first home that is not lost. Eras start at that home's number times 2^32,
// so if the word is lost, the next one takes over ahead of every era that was ever handed out. At
// 50 ms the ticks last for 6.8 years of unbroken work.
struct EraWord {
  using Ticks = Field<32, 32>;
  using HomeCount = Field<1, 15>;
  using StandIn = Field<0, 1>;

  HomeId home = 0;
  uint64_t word = 0;

  Era era() const { return (Era{home} << 32) + Ticks::of(word) + kLag; }
  size_t homes() const { return HomeCount::of(word); }
  bool by_stand_in() const { return StandIn::of(word) != 0; }
  EraWord next(size_t homes, bool stand_in) const {
    return {home, Ticks::put(Ticks::of(word) + 1) | HomeCount::put(homes) |
                      StandIn::put(static_cast<uint64_t>(stand_in))};
  }
};

class Eras {
 public:
  explicit Eras(Memory& memory) : memory_(memory), homes_(memory.homes()) {}

  // A probed read, exempt from the floor. One round trip.
  Task<std::optional<EraWord>> read(Op& op);
  // Moves the era on from `seen` and raises every floor. False if another client was first.
  Task<bool> advance(EraWord seen, bool stand_in);

  // Every home's floor is known to have reached this: no chain of an older era can land anywhere.
  Era horizon() const { return horizon_; }
  // About when anything in `home` last changed, as of this client's last `advance`.
  Era touched(HomeId home) const { return home < floors_.size() ? floors_[home].touched : 0; }
  Era last_touched() const { return last_touched_; }

 private:
  struct Floors {
    uint32_t epoch = 0;
    std::array<Era, 2> known{};  // Of the primary and the mirror.
    Era touched = 0;
  };

  Task<Era> raise_floors(size_t homes, Era floor);

  Memory& memory_;
  Homes& homes_;
  std::vector<Floors> floors_;
  Era horizon_ = 0;
  Era last_touched_ = 0;
};

}  // namespace farlist
