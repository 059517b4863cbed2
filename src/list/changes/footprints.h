// What an update leaves behind, so that `changed` can name its list (docs/rules/changes.md).
//
// Each home has a table of *cells*. The chain that takes a link's CAS to the mirror first writes
// its client's era into one or two of them, which are the list's *footprint* in that home. That
// costs no message and no round trip, nobody can lose a race for it, and nobody can die between the
// two.
//
//   cell: | 0 the catalogue | lists whose heads are in this home | all other lists |
//
// Lists share cells, so a footprint may be mistaken for that of some others. Few heads are in one
// home, and each has one cell. Any other list has two, and is named only if both are recent.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "slots/slot_access.h"

namespace farlist {

struct Footprint {
  static constexpr uint32_t kOfTheCatalogue = 0;

  // In a table of so many cells.
  static constexpr uint32_t cell_at_home(List list, uint32_t cells) {
    return 1 + scale(mix(list.id), cells / 2 - 1);
  }
  static constexpr std::array<uint32_t, 2> cells_abroad(List list, uint32_t cells) {
    const uint64_t hash = mix(list.id);
    const uint32_t half = cells / 2;
    const uint32_t first = scale(hash, half);
    const uint32_t second = first + 1 + scale(hash >> 32, half - 1);  // Never the first again.
    return {half + first, half + (second < half ? second : second - half)};
  }
  // The two are the same if the list has only one.
  static constexpr std::array<uint32_t, 2> cells_of(List list, HomeId home, uint32_t cells) {
    if (is_catalogue(list)) return {kOfTheCatalogue, kOfTheCatalogue};
    if (head_of(list).home() != home) return cells_abroad(list, cells);
    const uint32_t cell = cell_at_home(list, cells);
    return {cell, cell};
  }

  // As a VersionedCas takes them.
  static constexpr std::array<uint32_t, 2> offsets_of(List list, HomeId home,
                                                      const Geometry& geometry) {
    const BlockRange table = geometry.footprints();
    const auto [first, second] = cells_of(list, home, table.size());
    return {(table.first + first) * kWordBytes,
            second != first ? (table.first + second) * kWordBytes : 0};
  }

 private:
  static constexpr uint32_t scale(uint32_t hash, uint32_t size) {
    return static_cast<uint32_t>(uint64_t{hash} * size >> 32);
  }
};

}  // namespace farlist
