#pragma once

#include <cstdint>
#include <optional>

#include "base/bits.h"
#include "directory/directory.h"

namespace farlist {

// A region's key says what the region is. Since a refusal reports the key, and an open key names
// the other copy, a client with a stale placement learns the new one from being refused, and only
// the repairer visits the directory.
//
//   High to low: | state 3 | home 14 | epoch 23 | the other copy's site, or the claim's nonce 24 |
//
//   pristine, free --claim--> claimed(e) --open--> primary(e) or mirror(e) --seal--> sealed(e)
//   sealed(e) --open--> primary(e+1) or mirror(e+1)              anything deposed --collect--> free
class FenceKey {
 public:
  enum State : uint8_t { kPristine, kFree, kClaimed, kPrimary, kMirror, kSealed };
  static constexpr uint32_t kNonces = 1 << 24;

  constexpr FenceKey() = default;
  explicit constexpr FenceKey(uint64_t word) : word_(word) {}

  static constexpr FenceKey free() { return {kFree, 0, 0, 0}; }
  static constexpr FenceKey claimed(HomeId home, uint32_t epoch, uint32_t nonce) {
    return {kClaimed, home, epoch, nonce};
  }
  static constexpr FenceKey sealed(HomeId home, uint32_t epoch) {
    return {kSealed, home, epoch, 0};
  }
  static constexpr FenceKey primary(HomeId home, const Placement& at) {
    return {kPrimary, home, at.epoch, pack(at.mirror)};
  }
  static constexpr FenceKey mirror(HomeId home, const Placement& at) {
    return {kMirror, home, at.epoch, pack(at.primary)};
  }

  constexpr State state() const { return static_cast<State>(StateBits::of(word_)); }
  constexpr HomeId home() const { return Home::of(word_); }
  constexpr uint32_t epoch() const { return Epoch::of(word_); }
  constexpr bool spare() const { return state() == kPristine || state() == kFree; }
  constexpr uint64_t word() const { return word_; }

  // What an open key, found at `site`, tells of its home. All but the nonce.
  constexpr std::optional<Placement> placement(Site site) const {
    const Site other{static_cast<NodeId>(Node::of(word_)),
                     static_cast<RegionId>(Region::of(word_))};
    if (state() == kPrimary) return Placement{epoch(), site, other};
    if (state() == kMirror) return Placement{epoch(), other, site};
    return std::nullopt;
  }

  constexpr bool operator==(const FenceKey&) const = default;

 private:
  using StateBits = Field<61, 3>;
  using Home = Field<47, 14>;
  using Epoch = Field<24, 23>;
  using Node = Field<12, 12>;
  using Region = Field<0, 12>;

  constexpr FenceKey(State state, HomeId home, uint32_t epoch, uint64_t rest)
      : word_(StateBits::put(state) | Home::put(home) | Epoch::put(epoch) | rest) {}
  static constexpr uint64_t pack(Site site) {
    return Node::put(site.node) | Region::put(site.region);
  }

  uint64_t word_ = 0;
};
static_assert(sizeof(FenceKey) == 8, "a key changes in one remote CAS");

// One copy of a home, and the key that opens it.
struct Copy {
  Site site;
  FenceKey key;
};

// One snapshot of where a home is. Steps that must agree on the epoch share a Route (M2).
struct Route {
  HomeId home = 0;
  Placement at;

  constexpr Copy primary() const { return {at.primary, FenceKey::primary(home, at)}; }
  constexpr Copy mirror() const { return {at.mirror, FenceKey::mirror(home, at)}; }
  constexpr bool mirrored() const { return at.mirror.exists(); }
};

}  // namespace farlist
