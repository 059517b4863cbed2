// Merging pages. Like a split, it runs in the background, and may be dropped at any step.
#include "index/page_access.h"
#include "index/tree.h"

namespace farlist {

void Tree::thinned(const Page& page, uint32_t occupied) {
  if (page.leftmost() || occupied > sparse(page.level())) return;
  // The neighbour may be too full, so not every cancel should go and look.
  if (occupied != 0 && !memory_.random().one_in(4)) return;
  if (!reshaping_.insert(page.self.bits()).second) return;
  memory_.scheduler().spawn_background(merge(page.list(), page.level(), page.self));
}

Task<> Tree::merge(List list, uint8_t level, Pointer thin) {
  Op op = memory_.begin(Urgency::kSoon);
  co_await absorb_left(op, list, level, thin);
  reshaping_.erase(thin.bits());
}

// Mark, then unlink, as for an entry.
Task<> Tree::absorb_left(Op& op, List list, uint8_t level, Pointer thin) {
  Page page;
  Page left;
  page.self = thin;
  bool served = co_await read(op, page);
  if (!served || !page.serves(list, level)) co_return;
  left.self = page.left.target();
  served = co_await read(op, left);
  if (!served || !left.is(list, level)) co_return;

  op.urgency = Urgency::kNow;
  if (!left.left.marked()) {
    if (page.count() != 0 && page.count() + left.count() > mergeable(level)) co_return;
    const Link marked = Link::mark(left.left.target(), memory_.random().next());
    const auto read_again = [&](Round* round, uint64_t /*on_mirror*/) { read_page(*round, left); };
    const Swap swap =
        co_await memory_.swap(op, Page::word(left.self, Slot::kLinkWord), left.left.word(),
                              marked.word(), Memory::Rider(read_again));
    if (swap.outcome != Swap::kWon || !left.is(list, level)) co_return;
    left.left = marked;
  }
  co_await bypass(op, page, left);
}

// Gives `page` the range and the cells of its marked neighbour. False if interrupted.
Task<bool> Tree::bypass(Op& op, const Page& page, const Page& dead) {
  Page after = page;
  after.left = page.left.pointing_to(dead.left.target());
  after.low = dead.low;
  after.low_check = dead.low_check;
  uint64_t occupied = page.occupied();
  for_each_bit(dead.occupied(),
               [&](uint32_t i) { after.add(dead.cell(i), occupied, memory_.random()); });
  const Swap swap = co_await relink(op, page, after);
  if (swap.outcome == Swap::kWon) {
    ++memory_.stats().page_merges;
    pages_.retire(dead.held());
    memory_.scheduler().spawn_background(
        disown(dead.list(), dead.level() + 1, Child{dead.high, dead.self}));
    if (after.serves(page.list(), page.level())) thinned(after, after.count());
  }
  co_return swap.decided();
}

Task<> Tree::disown(List list, uint8_t level, Child child) {
  Op op = memory_.begin(Urgency::kSoon);
  Page parent;
  const Lookup lookup = co_await fetch(op, list, level, child.high, parent);
  if (lookup != Lookup::kFound) co_return;
  for (uint32_t i = 0; i < parent.capacity(); ++i) {
    if (parent.cell(i) != Cell::of(child)) continue;
    erase(op, parent.spot(i));
    parent.set(i, Cell());
  }
  cache_.remember(parent);
  thinned(parent, parent.count());
}

}  // namespace farlist
