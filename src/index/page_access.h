// The verbs that change a page's cells, and how full a page should be.
#pragma once

#include "index/page.h"
#include "mirror/batcher.h"

namespace farlist {

// A page splits before it is full, so that it has room for what arrives meanwhile.
constexpr uint32_t crowded(uint8_t level) { return Page::capacity(level) * 4 / 5; }
constexpr uint32_t sparse(uint8_t level) { return Page::capacity(level) / 5; }
constexpr uint32_t mergeable(uint8_t level) { return Page::capacity(level) * 3 / 5; }

inline Address address_of(const Spot& spot) {
  return Page::word(spot.page, Page::kFirstCellWord + spot.index * Page::width(spot.level));
}

inline void change_cell(Chain& chain, const Spot& spot, const Cell& next) {
  for (uint32_t i = 0; i < Page::width(spot.level); ++i) {
    chain.cas(address_of(spot).word(i).offset, spot.cell.words[i], next.words[i]);
  }
}

inline void change_cells(Chain& chain, const Page& before, const Page& after) {
  for (uint32_t i = 0; i < before.capacity(); ++i) {
    if (before.cell(i) != after.cell(i)) change_cell(chain, before.spot(i), after.cell(i));
  }
}

}  // namespace farlist
