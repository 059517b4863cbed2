// Merging pages.
#include "index/page_access.h"
#include "index/tree.h"
#include "index/tuning.h"

namespace farlist {
namespace {

// The cells that two neighbours keep when they merge, as bits. If the hints of two leaves do not
// fit, both are thinned evenly, since a search must follow every link of a stretch without any.
std::array<uint64_t, 2> cells_to_keep(const Page& left, const Page& right) {
  std::array<uint64_t, 2> kept{left.occupied(), right.occupied()};
  const uint32_t count = left.count() + right.count();
  if (right.level() != 0 || count <= right.capacity()) return kept;
  uint32_t rank = 0;
  for (size_t side = 0; side < kept.size(); ++side) {
    const Page& leaf = side == 0 ? left : right;
    for (const uint8_t cell : leaf.sorted()) {
      const bool stays = rank++ * right.capacity() % count < right.capacity();
      if (!stays) kept[side] &= ~(uint64_t{1} << cell);
    }
    kept[side] |= leaf.fan_cells();
  }
  return kept;
}

}  // namespace

void Tree::merge_if_sparse(List list, Pointer leaf, uint32_t occupied, bool leftmost) {
  if (!leftmost) return absorb_left_if_sparse(list, 0, leaf, occupied);
  // Fills empty the first leaf, and `first` looks in no other.
  if (occupied != 0 || cache_.root(list).level() == 0) return;
  if (!reshaping_.insert(leaf.bits()).second) return;
  memory_.scheduler().spawn_background(merge(list, 0, leaf, true));
}

void Tree::absorb_left_if_sparse(List list, uint8_t level, Pointer page, uint32_t occupied) {
  if (occupied > tuning::sparse_at(level)) return;
  // The neighbour may be too full, so not every cancel should go and look.
  if (occupied != 0 && !memory_.random().one_in(4)) return;
  if (!reshaping_.insert(page.bits()).second) return;
  memory_.scheduler().spawn_background(merge(list, level, page, false));
}

Task<> Tree::merge(List list, uint8_t level, Pointer sparse, bool leftmost) {
  const auto body = [=, this](Attempt attempt) {
    if (leftmost) return give_up_first_leaf(attempt, list, sparse);
    return absorb_left(attempt, list, level, sparse, tuning::most_after_merge(level), Fans::kStay);
  };
  const Urgency urgency = leftmost ? Urgency::kNow : Urgency::kSoon;
  std::ignore = co_await memory_.try_once(urgency, memory_.homes().era(), body);
  reshaping_.erase(sparse.bits());
}

Task<> Tree::give_up_first_leaf(Attempt attempt, List list, Pointer leaf) {
  Page page;
  page.self = leaf;
  co_await read(attempt, page);
  if (!page.serves(list, 0) || page.high == Key::max() || page.count() > 1) co_return;
  if (page.fan_cells() != 0) co_return;
  co_await merge_with_neighbour(attempt, page, page.capacity());
}

// Marks the left neighbour and then unlinks it, as for an entry, unless the two pages have more
// than `most_cells` in use. Cells for which `right` has no room are lost.
Task<> Tree::absorb_left(Attempt attempt, List list, uint8_t level, Pointer right,
                         uint32_t most_cells, Fans fans) {
  Page page;
  Page left;
  page.self = right;
  co_await read(attempt, page);
  if (!page.serves(list, level)) co_return;
  left.self = page.left.target();
  co_await read(attempt, left);
  if (!left.is(list, level)) co_return;

  attempt.operation().urgency = Urgency::kNow;
  if (!left.left.marked()) {
    if (page.count() != 0 && page.count() + left.count() > most_cells) co_return;
    // Every client that trades at a paved price remembers its last leaf.
    if (left.fan_cells() != 0 && fans == Fans::kStay) co_return;
    const VersionedCas mark{Page::word(left.self, Slot::kLinkWord), left.left.word(),
                            left.left.pointing_to(left.left.target(), Link::kAnonymous).word()};
    Round round(attempt);
    read_page(round, left);  // For the cells that have arrived since.
    const CasResult cas = co_await memory_.cas(round, mark);
    if (cas.outcome != CasResult::kWon || !left.is(list, level)) co_return;
    left.left = Link(mark.desired);
  }
  co_await unlink_page(attempt, page, left);
}

// Gives `page` the range and the cells of its marked neighbour.
Task<> Tree::unlink_page(Attempt attempt, const Page& page, const Page& marked) {
  Page after = page;
  after.left = page.left.pointing_to(marked.left.target());
  after.low = marked.low;
  after.low_check = marked.low_check;
  const std::array<uint64_t, 2> kept = cells_to_keep(marked, page);
  uint64_t occupied = kept[1];
  for_each_bit(page.occupied() & ~occupied, [&](uint32_t i) { after.set(i, Cell()); });
  for_each_bit(kept[0], [&](uint32_t i) { after.add(marked.cell(i), occupied, memory_.random()); });
  Round round(attempt);
  change_cells(round, page, after);  // Until the CAS wins, these lie outside the page's range.
  const CasResult cas = co_await relink(round, page, after);
  if (cas.outcome != CasResult::kWon) co_return;

  ++memory_.stats().page_merges;
  pages_.retire(marked.held());
  const auto remove = [this, list = page.list(), level = page.level() + 1,
                       child = Child{marked.high, marked.self}](Attempt attempt) {
    return remove_from_parent(attempt, list, level, child);
  };
  memory_.try_in_background(Urgency::kSoon, memory_.homes().era(), remove);
  if (!after.leftmost()) absorb_left_if_sparse(page.list(), page.level(), page.self, after.count());
}

Task<> Tree::remove_from_parent(Attempt attempt, List list, uint8_t level, Child child) {
  Page parent;
  const bool found = co_await fetch(attempt, list, level, child.high, parent);
  if (!found) co_return;
  for (uint32_t i = 0; i < parent.capacity(); ++i) {
    if (parent.cell(i) != Cell::of(child)) continue;
    erase_cell(attempt, parent.cell_ref(i));
    parent.set(i, Cell());
  }
  cache_.remember(parent);
  if (!parent.leftmost()) absorb_left_if_sparse(list, level, parent.self, parent.count());
}

}  // namespace farlist
