// Reclamation by eras that expire.
//
// The *era* is a counter that janitors advance. An attempt sends the era in which it began with
// every chain, and a node refuses a chain that is older than its region's *minimum era*, which
// follows the era at a distance. A retired block is reused once the minimum era has passed its
// retirement. So a reader that pauses loses its access, where in epoch-based reclamation (Fraser,
// 2004) it would hold up reuse. It is close to version-based reclamation (Sheffi, Herlihy and
// Petrank, 2021), with the check made by the memory and not by the reader.
//
// I1: No client's era is newer than the era word. Minimum eras are raised only from a value read
//     there.
// I2: So an era that is read after an unlink is at least that of any attempt that could reach the
//     block.
// I3: Until the era word counts a home, its minimum era stays zero and nothing in it can be
//     claimed.
#pragma once

#include <vector>

#include "mirror/memory.h"
#include "slots/link.h"

namespace farlist {

// High to low: | ticks 32 | unused 16 | homes that are counted 15 | advanced by a stand-in 1 |
//
// The word lives in the first home that is not lost. Eras start at that home's number times 2^32,
// so if the word is lost, the next one takes over ahead of every era that was ever handed out. At
// 50 ms the ticks last for 6.8 years of unbroken work. A *stand-in* is a client that is no janitor.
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
  // A link's versions are cut into eight *segments*.
  static constexpr uint64_t kSegmentVersions = (Version::kMax + 1) / 8;
  static constexpr bool begins_segment(Link link) { return link.version() % kSegmentVersions == 0; }

  explicit Eras(Memory& memory) : memory_(memory), homes_(memory.homes()) {}

  // One round trip, which is never refused for its age.
  Task<EraWord> read(Attempt attempt);
  // Moves the era on from `seen` and raises every minimum era. False if another client was first.
  Task<bool> advance(EraWord seen, bool stand_in);
  // Must come before any CAS that would make `next` the link of `slot`, if `next` begins a segment.
  // It sees to it that no admitted attempt remembers a value of that link from more than three
  // segments ago, so that a version cannot wrap under anybody, however long they pause (E5).
  Task<> guard_against_wrap(Attempt attempt, Pointer slot, Link next);

  // Every home's minimum era is known to have reached this: no older chain can land anywhere.
  Era safe_era() const { return safe_era_; }
  // About when anything in `home` last changed, as of this client's last `advance`.
  Era last_change(HomeId home) const {
    return home < min_eras_.size() ? min_eras_[home].last_change : 0;
  }
  Era last_change() const { return last_change_; }

 private:
  Memory& memory_;
  Homes& homes_;
  std::vector<MinEras> min_eras_;  // By home.
  Era safe_era_ = 0;
  Era last_change_ = 0;
};

}  // namespace farlist
