#pragma once

#include <cstdint>
#include <optional>

#include "base/bits.h"
#include "directory/directory.h"

namespace farlist {

// A region's first word, which every chain must match. It also says what the region is used for. A
// refusal reports the fence key, and that of an open copy names the other copy. So a client with a
// stale placement learns the new one from being refused, and only the repairer visits the
// directory.
//
//   High to low: | state 3 | home 14 | epoch 23 | the other copy's site, or a nonce 24 |
//
// A *spare* region is pristine, which is all zeros, or free. In epoch e of its home, a region goes:
//
//   spare --reserve--> reserved(e) --open--> primary(e) or mirror(e) --seal--> sealed(e)
//   sealed(e) --open--> primary(e+1) or mirror(e+1)
//   any that the directory no longer names --collect--> free
class FenceKey {
 public:
  enum State : uint8_t { kPristine, kFree, kReserved, kPrimary, kMirror, kSealed };
  static constexpr uint32_t kNonces = 1 << 24;

  constexpr FenceKey() = default;
  explicit constexpr FenceKey(uint64_t word) : word_(word) {}

  static constexpr FenceKey free() { return {kFree, 0, 0, 0}; }
  static constexpr FenceKey reserved(HomeId home, uint32_t epoch, uint32_t nonce) {
    return {kReserved, home, epoch, nonce};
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

  // The placement, without its nonce, if this is the fence key of an open copy at `site`.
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
static_assert(sizeof(FenceKey) == 8, "a fence key changes in one remote CAS");

// One copy of a home, and the fence key that admits chains to it.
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
