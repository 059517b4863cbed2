// Giving pages back when they run short.
//
// Memory has one page for about 32 slots, so the pages run out before the slots unless the average
// page holds that many hints. Small lists and sparse leaves hold far fewer. Hints are only a help,
// so the sweep takes such pages away, and a search that misses the hints stores them again.
#include "index/tree.h"
#include "index/tuning.h"
#include "slots/slot_access.h"

namespace farlist {

// `page` is reachable from `root`. Gives true if it no longer is, and the caller is to retire it.
// A page that is merged away is retired by the merge.
Task<bool> Tree::give_back(Attempt attempt, Root root, const Page& page, Reclaim reclaim) {
  // Only hints lead to a name behind a lost one, and no search could store them again.
  if (is_catalogue(page.list()) && memory_.homes().count_lost() != 0) co_return false;

  const uint8_t level = page.level();
  const bool alone_in_level = page.leftmost() && page.high == Key::max();
  if (alone_in_level && level != 0) co_return co_await lower_root(attempt, root, page);

  // A lost hint costs a search one hop, but a lost child would hide a whole page.
  const bool may_lose_hints = reclaim == Reclaim::kEvenIfUseful && level == 0;
  if (!may_lose_hints && page.count() > tuning::underused_at(level)) co_return false;
  if (!alone_in_level) {
    const uint32_t most_cells = may_lose_hints ? UINT32_MAX : tuning::most_after_merge(level);
    co_await merge_with_neighbour(attempt, page, most_cells);
    co_return false;
  }
  if (page.count() >= tuning::kEntriesThatEarnAPage) co_return false;
  // The list does without an index. If there are branches above this leaf, the sweep frees them.
  co_return co_await replace_root(attempt, page.list(), root, root.changed_to(Pointer(), 0));
}

// If `top` is the root and has only one page below it, makes that page the root.
Task<bool> Tree::lower_root(Attempt attempt, Root root, const Page& top) {
  if (root.page() != top.self || top.count() != 1) co_return false;
  const uint8_t level = top.level() - 1;
  Page child;
  child.self = top.child(top.sorted().front())->page;
  co_await read(attempt, child);
  if (!child.serves(top.list(), level) || !child.leftmost() || child.high != Key::max()) {
    co_return false;
  }
  co_return co_await replace_root(attempt, top.list(), root, root.changed_to(child.self, level));
}

// Lets the right neighbour absorb `page`, which frees a page in the home that the sweep is
// visiting. The last page of a level has no such neighbour, and absorbs its left one.
Task<> Tree::merge_with_neighbour(Attempt attempt, const Page& page, uint32_t most_cells) {
  Page right = page;
  if (const std::optional<Key> beyond = page.high.successor()) {
    const bool found = co_await fetch(attempt, page.list(), page.level(), *beyond, right);
    if (!found) co_return;
  }
  co_await absorb_left(attempt, page.list(), page.level(), right.self, most_cells);
}

}  // namespace farlist
