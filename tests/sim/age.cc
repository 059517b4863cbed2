#include "sim/age.h"

namespace farlist::sim {

void age_eras_and_generations(World& world) {
  static constexpr std::array<uint64_t, 2> kTicks{uint64_t{1} << 32, EraWord::Ticks::kMax};
  static constexpr std::array<uint64_t, 3> kGenerations{Pointer::kGenerations / 2,
                                                        Pointer::kGenerations, uint64_t{1} << 16};
  Dice& dice = world.timeline().dice();
  const uint64_t ticks = dice.among(kTicks) - dice.spread(1, 8 * kLag);
  world.forge({0, header::kEra},
              EraWord::Ticks::put(ticks) | EraWord::HomeCount::put(world.homes()));

  const Geometry& geometry = world.geometry();
  for (HomeId home = 0; home < world.homes(); ++home) {
    for (const BlockRange& range : {geometry.slots(), geometry.fans(), geometry.pages()}) {
      for (uint32_t index = range.first; index < range.end; ++index) {
        const uint64_t generation = dice.among(kGenerations) - dice.between(2, 3);
        world.forge(Pointer(home, index, 0).address(range).word(Slot::kClaimWord),
                    Claim::Generation::put(generation));
      }
    }
  }
}

void age_links(World& world) {
  for (HomeId home = 0; home < world.homes(); ++home) {
    const Placement at = world.route(home).at;
    for (uint32_t index = Geometry::kCatalogueSlot; index < world.geometry().slots().end; ++index) {
      const Slot slot = world.slot(at.mirror, Pointer(home, index, 0));
      if (slot.link.marked() || slot.link != world.slot(at.primary, slot.self).link) continue;
      const uint64_t version = Version::kMax - world.timeline().dice().below(4);
      world.forge(link_of(slot.self), (slot.link.word() & ~Version::kMax) | version);
    }
  }
}

}  // namespace farlist::sim
