#pragma once

#include <cstdint>
#include <optional>

#include "base/bits.h"
#include "directory/directory.h"

namespace farlist {

// What has become of a home since the directory recorded its placement. It takes no visit to the
// directory to leave the first stage, and a home enters at most one of the others in an epoch.
enum class Stage : uint8_t {
  kRecorded,
  kStaying,  // The recorded copies serve, and have given up the standby.
  kFilling,  // One recorded copy serves as the mirror, and the standby as the primary.
};

// A region's first word, which every chain must match. It also says what the region is used for. A
// refusal reports the fence key, and that of an open copy names the other copy. So a client with a
// stale placement learns the new one from being refused, and leaves the directory alone.
//
//   High to low: | role 2 | stage or use 2 | home 14 | epoch 22 | other copy's site, or nonce 24 |
//
// A *spare* region is pristine, which is all zeros, or free. In epoch e of its home, a region goes:
//
//   spare --reserve--> reserved(e) --open--> primary(e) or mirror(e)
//                      reserved(e) --blank--> standby(e) --take--> primary(e, filling)
//   primary(e) or mirror(e) --join--> mirror(e, filling)
//   primary(e) or mirror(e) --stay--> the same (e, staying)
//   any of these but reserved --seal--> sealed(e), which remembers whether it was filling
//   a copy, sealed or not --open--> primary(e+1) or mirror(e+1)
//   any that the directory no longer names --collect--> free
class FenceKey {
 public:
  enum State : uint8_t { kPristine, kFree, kReserved, kStandby, kPrimary, kMirror, kSealed };
  static constexpr uint32_t kNonces = 1 << 24;

  constexpr FenceKey() = default;
  explicit constexpr FenceKey(uint64_t word) : word_(word) {}

  static constexpr FenceKey free() { return {kFree, 0, 0, 0}; }
  static constexpr FenceKey reserved(HomeId home, uint32_t epoch, uint32_t nonce) {
    return {kReserved, home, epoch, nonce};
  }
  static constexpr FenceKey standby(HomeId home, uint32_t epoch, uint32_t nonce) {
    return {kStandby, home, epoch, nonce};
  }
  static constexpr FenceKey sealed(HomeId home, uint32_t epoch) {
    return {tag(kSealed, Stage::kRecorded), home, epoch, 0};
  }
  static constexpr FenceKey primary(HomeId home, const Placement& at,
                                    Stage stage = Stage::kRecorded) {
    return {tag(kPrimary, stage), home, at.epoch, pack(at.mirror)};
  }
  static constexpr FenceKey mirror(HomeId home, const Placement& at,
                                   Stage stage = Stage::kRecorded) {
    return {tag(kMirror, stage), home, at.epoch, pack(at.primary)};
  }
  // What sealing turns this into. Those of a filling pair go on naming each other (B7).
  constexpr FenceKey as_sealed() const {
    if (stage() != Stage::kFilling) return sealed(home(), epoch());
    return {tag(kSealed, Stage::kFilling), home(), epoch(), pack(partner())};
  }

  constexpr State state() const {
    return static_cast<State>(Role::of(word_) == 0 ? Tag::of(word_) : kStandby + Role::of(word_));
  }
  constexpr Stage stage() const {
    return Role::of(word_) == 0 ? Stage::kRecorded : static_cast<Stage>(StageBits::of(word_));
  }
  constexpr HomeId home() const { return Home::of(word_); }
  constexpr uint32_t epoch() const { return Epoch::of(word_); }
  constexpr bool spare() const { return Tag::of(word_) <= kFree; }
  // Whether this is the fence key of a copy of that home in that epoch, open or sealed.
  constexpr bool is_copy_of(HomeId home, uint32_t epoch) const {
    return state() >= kPrimary && this->home() == home && this->epoch() == epoch;
  }
  // Of an open copy, or one that was sealed while filling: where the other copy is.
  constexpr Site partner() const {
    return {static_cast<NodeId>(Node::of(word_)), static_cast<RegionId>(Region::of(word_))};
  }
  constexpr uint64_t word() const { return word_; }

  // The two copies, if this is the fence key of an open copy at `site`.
  constexpr std::optional<Placement> placement(Site site) const {
    if (state() == kPrimary) return Placement{epoch(), site, partner()};
    if (state() == kMirror) return Placement{epoch(), partner(), site};
    return std::nullopt;
  }

  constexpr bool operator==(const FenceKey&) const = default;

 private:
  using Role = Field<62, 2>;  // Zero for a region that holds no copy.
  using StageBits = Field<60, 2>;
  using Tag = Field<60, 4>;  // Both together.
  using Home = Field<46, 14>;
  using Epoch = Field<24, 22>;
  using Node = Field<12, 12>;
  using Region = Field<0, 12>;

  constexpr FenceKey(uint64_t tag, HomeId home, uint32_t epoch, uint64_t rest)
      : word_(Tag::put(tag) | Home::put(home) | Epoch::put(epoch) | rest) {}
  static constexpr uint64_t tag(State role, Stage stage) {
    return static_cast<uint64_t>(role - kStandby) << 2 | static_cast<uint64_t>(stage);
  }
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
  // Whether chains must wait until both copies have the words that they touch: see filler.h.
  bool filling = false;

  // For chains that may touch words which the standby still lacks.
  constexpr Copy as_it_is() const { return {site, key}; }
};

// One snapshot of where a home is. Steps that must go to the same two copies share a Route (M2).
// Its placement has a standby and a nonce only if it came from the directory.
struct Route {
  HomeId home = 0;
  Placement at;
  Stage stage = Stage::kRecorded;

  constexpr Copy primary() const {
    return {at.primary, FenceKey::primary(home, at, stage), filling()};
  }
  constexpr Copy mirror() const {
    return {at.mirror, FenceKey::mirror(home, at, stage), filling()};
  }
  constexpr Copy standby() const {
    return {at.standby, FenceKey::standby(home, at.epoch, at.nonce)};
  }
  constexpr bool mirrored() const { return at.mirror.exists(); }
  constexpr bool filling() const { return stage == Stage::kFilling; }
  // Orders a home's routes. Filling comes after staying, since one copy may stay while the other
  // joins the standby.
  constexpr uint32_t serial() const { return at.epoch << 2 | static_cast<uint32_t>(stage); }

  constexpr Route staying() const { return {home, at, Stage::kStaying}; }
  // The route after a failover that keeps the copy at `kept`.
  constexpr Route failed_over(Site kept) const {
    return {home, {at.epoch, at.standby, kept}, Stage::kFilling};
  }
  // The route of an open copy.
  static constexpr std::optional<Route> of(const Copy& copy) {
    const std::optional<Placement> at = copy.key.placement(copy.site);
    if (!at) return std::nullopt;
    return Route{copy.key.home(), *at, copy.key.stage()};
  }
};

}  // namespace farlist
