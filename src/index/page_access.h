// The verbs that read and change a page.
#pragma once

#include "index/page.h"
#include "mirror/memory.h"

namespace farlist {

// Whether a pointer that may be anything is worth following.
inline bool could_be_page(Memory& memory, Pointer page) {
  return memory.geometry().pages().has(page.index()) && memory.homes().worth_trying(page.home());
}

// Adds the reading of `page.self` to a round. If that points nowhere, the page is left unclaimed.
inline void read_page(Round& round, Page& page) {
  page.claim = Claim();
  if (!could_be_page(round.attempt().memory(), page.self)) return;
  round.read_hints(page.self.home(), static_cast<PageWords*>(&page))
      .read(Page::word(page.self, 0).offset, Page::kWords);
}

inline void change_cell(Chain& chain, const CellRef& at, const Cell& next) {
  const Address first =
      Page::word(at.page, Page::kFirstCellWord + at.index * Page::width(at.level));
  for (uint32_t i = 0; i < Page::width(at.level); ++i) {
    chain.cas(first.word(i).offset, at.cell.words[i], next.words[i]);
  }
}

// The same without results. A vacant cell takes a single verb.
[[gnu::always_inline]] inline void change_cell_blindly(Chain& chain, const CellRef& at,
                                                       const Cell& next) {
  const uint32_t width = Page::width(at.level);
  const Address first = Page::word(at.page, Page::kFirstCellWord + at.index * width);
  if (at.cell == Cell()) {
    chain.cas_each(first.offset, 0, std::span(next.words).first(width));
    return;
  }
  for (uint32_t i = 0; i < width; ++i) {
    chain.cas_blindly(first.word(i).offset, at.cell.words[i], next.words[i]);
  }
}

// Changes the cells in which the two copies of a page differ.
inline void change_cells(Round& round, const Page& before, const Page& after) {
  round.change_hints(before.self.home(), {}, [&](Chain&& chain) {
    for (uint32_t i = 0; i < before.capacity(); ++i) {
      if (before.cell(i) != after.cell(i))
        change_cell_blindly(chain, before.cell_ref(i), after.cell(i));
    }
  });
}

inline void write_low(Chain& chain, const Page& page) {
  chain.write(Page::word(page.self, Page::kLowCheckWord).offset, page.low_check);
  chain.write(Page::word(page.self, Page::kLowWord).offset, page.low_words());
}

// Changes a cell without waiting, or looking whether that worked.
inline void post_cell(Memory& memory, Era era, const CellRef& at, const Cell& next) {
  memory.post_hints(era, Urgency::kSoon, at.page.home(),
                    [&](Chain&& chain) { change_cell_blindly(chain, at, next); });
}
inline void erase_cell(Attempt attempt, const CellRef& at) {
  post_cell(attempt.memory(), attempt.era(), at, Cell());
}

}  // namespace farlist
