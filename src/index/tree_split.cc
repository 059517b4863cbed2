// Making and splitting pages.
#include <algorithm>
#include <bit>

#include "index/fan_hint.h"
#include "index/page_access.h"
#include "index/tree.h"
#include "index/tuning.h"
#include "slots/slot_access.h"

namespace farlist {
namespace {

// Cuts just below the key that filled the page, within limits. Orders arrive at the end of a price
// level, so what lies below them will not grow, and can move to a page that is nearly full.
size_t cut_position(size_t below_key, size_t cells) {
  return std::clamp(below_key, std::max<size_t>(1, cells / 4), std::max<size_t>(1, cells * 3 / 4));
}

std::vector<Cell> cells_of(const Page& page, const Page::Indexes& indexes) {
  std::vector<Cell> cells;
  for (const uint32_t index : indexes) cells.push_back(page.cell(index));
  return cells;
}

// The keys that the hint in one cell stands for: that of an entry, or those of a fan.
struct Extent {
  uint8_t cell;
  Key first;
  Key last;
};

// Reads what some cells of a leaf lead to, and erases the hints that are stale. By rising key.
Task<std::vector<Extent>> read_extents(Attempt attempt, const Page& leaf,
                                       std::span<const uint8_t> cells) {
  std::vector<Slot> slots(cells.size());
  std::vector<std::unique_ptr<Fan>> fans(cells.size());
  Round round(attempt);
  for (size_t i = 0; i < cells.size(); ++i) {
    slots[i].self = leaf.hint(cells[i]).slot();
    if (!could_be_stone(attempt.memory(), slots[i].self)) continue;
    fans[i] = std::make_unique<Fan>(slots[i].self, 0, 1);
    round.read_array(*fans[i]);
  }
  read_hinted(round, slots);
  co_await round.run();

  std::vector<Extent> extents;
  for (size_t i = 0; i < cells.size(); ++i) {
    const Hint hint = leaf.hint(cells[i]);
    const Key key = slots[i].key;
    if (fans[i] && FanHint(hint).stands_for(*fans[i], leaf.list())) {
      const Slices slices = fans[i]->slices();
      const Key last = key_at(slices.base.price, offset_of(slices.end()) - 1);
      extents.push_back({cells[i], slices.key_of(FanHint(hint).first().stone()), last});
    } else if (slots[i].intact() && leaf.covers(key) && prefix_of(key) == hint.prefix()) {
      extents.push_back({cells[i], key, key});
    } else {
      erase_cell(attempt, leaf.cell_ref(cells[i]));
    }
  }
  std::ranges::sort(extents, {}, &Extent::first);
  co_return extents;
}

}  // namespace

// Gives the leaf's cells by rising key. Those that their prefixes do not tell from `entries` are
// read, and left out if they are stale. At a price of many digits that is all of a rush.
Task<std::vector<Tree::KeyedCell>> Tree::sort_among(Attempt attempt, const Page& leaf,
                                                    std::span<const Slot> entries) {
  const auto prefix_of_entry = [](const Slot& entry) { return prefix_of(entry.key); };
  std::vector<KeyedCell> cells;
  Page::Indexes tied;
  for (const uint8_t i : leaf.sorted()) {
    const Hint hint = leaf.hint(i);
    if (!FanHint::is_one(hint) &&
        std::ranges::binary_search(entries, hint.prefix(), {}, prefix_of_entry)) {
      tied.push_back(i);
    } else {
      cells.push_back({hint});
    }
  }
  const std::vector<Extent> extents = co_await read_extents(attempt, leaf, tied);
  for (const Extent& extent : extents) cells.push_back({leaf.hint(extent.cell), extent.first});
  std::ranges::stable_sort(cells, {}, [](const KeyedCell& cell) { return cell.hint.prefix(); });
  co_return cells;
}

// Claims a page and lays it out, as the only one of its level. Nothing is written yet.
//
// New entries go to the home of their leaf, so this also decides where a list lives. A small list
// stays in the home of its head, and the pages of a large one go anywhere. So do those of a rush,
// which could not wait three round trips for each.
Task<std::optional<Page>> Tree::new_page(Attempt attempt, List list, uint8_t level, Need need) {
  const HomeId own = head_of(list).home();
  std::optional<Held> block;
  const bool is_small =
      cache_.root(list).level() <= tuning::kHighestRootInOneHome && !queue_.has_a_rush(list);
  if (is_small && !locality_.is_crowded(own)) {
    block = co_await pages_.take_in(attempt, own, need);
  }
  if (!block && need == Need::kOptional) {
    block = co_await pages_.take_in(attempt, memory_.homes().draw_writable(), need);
  }
  if (!block && need == Need::kRequired) block = co_await pages_.take_if_handy();
  if (!block) co_return std::nullopt;
  Page page;
  page.owner = Owner(list, level, block->claim);
  page.high = Key::max();
  page.claim = block->claim;
  page.cells = {};
  page.self = block->pointer;
  co_return page;
}

Task<> Tree::write(Attempt attempt, std::span<const Page> pages) {
  Round round(attempt);
  for (const Page& page : pages) {
    FARLIST_CHECK(attempt.era() <= page.claim.era());  // E3
    round.write(Page::word(page.self, Page::kLowWord), page.words().subspan(Page::kLowWord));
    round.write_block(Page::word(page.self, 0), page.words().first(Slot::kClaimWord));
  }
  co_await round.run();
}

// Gives the list its first page, or a new top one. False if there is no point in trying again.
Task<bool> Tree::add_root(Attempt attempt, List list, uint8_t level, Need need) {
  const Root root = cache_.root(list);
  const bool fits = root.page() ? root.level() + 1 == level : level == 0;
  if (!fits || level > Root::kHighestLevel || root.is_of_no_list()) co_return false;
  std::optional<Page> top = co_await new_page(attempt, list, level, need);
  if (!top) co_return false;
  if (level != 0) top->set(0, Cell::of(Child{Key::max(), root.page()}));
  const Attempt as_claimed = attempt.in_era(std::min(attempt.era(), top->claim.era()));
  co_await write(as_claimed, std::span(&*top, 1));
  const bool won = co_await replace_root(as_claimed, list, root, root.changed_to(top->self, level));
  if (won) {
    set_linked_bit(memory_, as_claimed.era(), Urgency::kSoon, Page::word(top->self, 0), top->owner);
  } else {
    pages_.retire(top->held());
  }
  co_return true;
}

Task<> Tree::split_if_full(Attempt attempt, List list, uint8_t level, Key key) {
  Page page;
  const bool found = co_await fetch(attempt, list, level, key, page);
  if (!found) co_return;
  bool changed = false;
  if (page.count() > tuning::most_after_merge(level)) changed = co_await split(attempt, page, key);
  if (changed) co_return;
  const Address token = Page::word(page.self, Page::kSplitWord);
  memory_.post_hints(attempt.era(), Urgency::kNow, token.home,
                     [&](Chain&& chain) { chain.write(token.offset, 0); });
}

// Splits the page near `key`. Or, if `entries` are given, moves all up to the last of those into
// new leaves, which get their hints too, and leaves in `entries` those that got none. True if the
// page has changed, by this split or by a rival's.
Task<bool> Tree::split(Attempt attempt, const Page& page, Key key, std::span<const Slot>* entries) {
  return reshape(attempt, page, cut_and_move(attempt, page, key, entries));
}

// Awaits `change`, unless this client is splitting or merging the page already.
Task<bool> Tree::reshape(Attempt attempt, const Page& page, Task<bool> change) {
  if (page.left.marked() || !reshaping_.insert(page.self.bits()).second) co_return false;
  const Step<bool> changed = co_await attempt.run(std::move(change));
  reshaping_.erase(page.self.bits());
  if (!changed) co_await attempt.interrupt(changed.error());
  co_return *changed;
}

Task<bool> Tree::cut_and_move(Attempt attempt, const Page& page, Key key,
                              std::span<const Slot>* entries) {
  std::vector<Part> parts;
  if (entries != nullptr) {
    const std::vector<KeyedCell> cells = co_await sort_among(attempt, page, *entries);
    parts = cut_at_entries(page, cells, *entries);
  }
  if (parts.empty()) entries = nullptr;
  std::optional<Part> only;
  if (parts.empty() && page.level() == 0) only = co_await cut_leaf(attempt, page, key);
  if (parts.empty() && page.level() != 0) only = cut_branch(page, key);
  if (only && page.covers(only->high) && only->high != page.high) parts.push_back(*only);
  co_return co_await move_lower_parts(attempt, page, std::move(parts), entries);
}

// Each new page leads to the one before it, so one CAS links them all.
Task<bool> Tree::move_lower_parts(Attempt attempt, const Page& page, std::vector<Part> parts,
                                  std::span<const Slot>* entries) {
  std::vector<Page> lower;
  Page upper = page;
  Era era = attempt.era();
  pages_.expect(parts.size());
  for (const Part& part : parts) {
    std::optional<Page> made =
        co_await new_page(attempt, page.list(), page.level(), Need::kRequired);
    if (!made) break;
    made->high = part.high;
    made->set_left(Link(upper.left.target()), upper.low);
    upper.set_left(page.left.pointing_to(made->self), part.high);
    for (uint32_t filled = 0; const Cell& cell : part.cells) {
      if (!made->holds(cell)) made->set(filled++, cell);
    }
    era = std::min(era, made->claim.era());
    lower.push_back(*made);
  }
  if (lower.empty()) co_return false;
  const uint64_t staying = upper.occupied();
  for (uint32_t i = 0; i < page.capacity(); ++i) {
    const auto has_it = [&](const Page& made) { return made.holds(page.cell(i)); };
    if ((staying >> i & 1) == 0 || std::ranges::any_of(lower, has_it)) upper.set(i, Cell());
  }

  const Attempt as_claimed = attempt.in_era(era);
  co_await write(as_claimed, lower);
  Round round(as_claimed);
  const CasResult cas = co_await relink(round, page, upper);
  if (cas.outcome == CasResult::kLost) {
    for (const Page& made : lower) pages_.retire(made.held());
  }
  if (cas.outcome != CasResult::kWon) co_return true;
  memory_.stats().page_splits += lower.size();
  note_linked(era, lower);
  add_to_parent(lower);
  while (entries != nullptr && !entries->empty() && entries->front().key <= upper.low) {
    *entries = entries->subspan(1);
  }
  change_cells(round, page, upper);
  read_page(round, upper);
  co_await round.run();
  // The lowest page may have the end of the price before, where the hints of new fans arrive.
  if (lower.size() > 1) co_await forward_strays(as_claimed, page, upper, lower.front());
  co_await forward_strays(as_claimed, page, upper, lower.back());
  co_return true;
}

// The list may have been dropped long ago, and its quarantine be past looking for pages. These must
// then stay without their linked bits, so that the sweep frees them (X6).
void Tree::note_linked(Era era, const std::vector<Page>& pages) {
  // By the client's era, since a claim may be newer than the attempt.
  if (sightings_.rule_out_release(pages.front().list(), memory_.homes().era())) {
    return set_linked_bits(era, pages);
  }
  memory_.try_in_background(Urgency::kNow, era, [this, pages](Attempt attempt) {
    return set_linked_bits_if_list_lives(attempt, pages);
  });
}

Task<> Tree::set_linked_bits_if_list_lives(Attempt attempt, std::vector<Page> pages) {
  const Root root = co_await root_in_head(attempt, pages.front().list());
  if (!root.is_of_no_list()) set_linked_bits(attempt.era(), pages);
}

void Tree::set_linked_bits(Era era, std::span<const Page> pages) {
  for (const Page& page : pages) {
    set_linked_bit(memory_, era, Urgency::kNow, Page::word(page.self, 0), page.owner);
  }
}

// Moves to the `lower` page the cells of its range that were put into the `upper` one between the
// reading of that page, as `before`, and its split. Those whose prefixes would suit both go to
// both.
Task<> Tree::forward_strays(Attempt attempt, const Page& before, const Page& upper,
                            const Page& lower) {
  if (!upper.is(lower.list(), lower.level())) co_return;
  Page strays = lower;
  strays.cells = upper.cells;
  Page after = lower;
  uint64_t occupied = lower.occupied();
  const uint64_t staying = upper.occupied();
  for_each_bit(strays.occupied(), [&](uint32_t i) {
    const bool stays = (staying >> i & 1) != 0;
    if (stays && upper.cell(i) == before.cell(i)) return;
    if (!after.holds(upper.cell(i))) after.add(upper.cell(i), occupied, memory_.random());
    if (!stays) erase_cell(attempt, upper.cell_ref(i));
  });
  Round round(attempt);
  if (after.cells != lower.cells) change_cells(round, lower, after);
  co_await round.run();
}

Tree::Part Tree::cut_branch(const Page& page, Key key) {
  Page::Indexes cells = page.sorted();
  const auto below =
      std::ranges::count_if(cells, [&](auto i) { return page.child(i)->high < key; });
  cells.resize(cut_position(below, cells.size()));
  return {page.child(cells.back())->high, cells_of(page, cells)};
}

// Deals a leaf's hints, and those of `entries`, out to new leaves. Each ends with one of the
// entries, as only those have whole keys.
std::vector<Tree::Part> Tree::cut_at_entries(const Page& page, std::span<const KeyedCell> cells,
                                             std::span<const Slot> entries) const {
  std::vector<Part> parts;
  auto next = cells.begin();
  const auto first_beyond = [&](const Key& key) {
    return std::find_if(next, cells.end(), [&, prefix = prefix_of(key)](const KeyedCell& cell) {
      return cell.hint.prefix() > prefix || cell.key > key;
    });
  };
  // The fans of better prices get a leaf of their own, which the splits of this price leave alone.
  if (const int64_t price = entries.front().key.price; price != INT64_MIN) {
    const Key edge = key_at(price - 1, ~Offset{0});
    const auto end = first_beyond(edge);
    const auto is_of_a_fan = [](const KeyedCell& cell) { return FanHint::is_one(cell.hint); };
    if (page.covers(edge) && std::any_of(next, end, is_of_a_fan)) {
      parts.push_back({edge, {}});
      for (; next != end; ++next) parts.back().cells.push_back(Cell::of(next->hint));
    }
  }
  const size_t closed = parts.size();
  for (const Slot& entry : entries) {
    if (entry.key >= page.high) break;
    const auto beyond = first_beyond(entry.key);
    const size_t more = beyond - next + 1;
    if (more > page.capacity()) break;
    if (parts.size() == closed ||
        parts.back().cells.size() + more + room_in_new_leaves_ > tuning::kHintsOfANewLeaf) {
      if (parts.size() == tuning::kMostNewLeaves) break;
      parts.emplace_back();
    }
    for (; next != beyond; ++next) {
      // A fan that cannot be told from the entry by its prefix is probably still in use ahead of
      // it.
      const Hint hint = next->hint;
      if (FanHint::is_one(hint) && coarse(hint.bits) == coarse(prefix_of(entry.key))) continue;
      parts.back().cells.push_back(Cell::of(hint));
    }
    parts.back().cells.push_back(Cell::of(entry));
    parts.back().high = entry.key;
  }
  return parts;
}

// A page's `high` is a whole key, which only the entries and fans know. So this reads those at the
// cut: one, unless prefixes are tied.
Task<std::optional<Tree::Part>> Tree::cut_leaf(Attempt attempt, const Page& page, Key key) {
  const Page::Indexes cells = page.sorted();
  const auto prefix = [&](uint32_t i) { return coarse(page.hint(i).bits); };
  const KeyPrefix of_key = coarse(prefix_of(key));
  size_t below = std::ranges::lower_bound(cells, of_key, {}, prefix) - cells.begin();
  const bool key_is_tied = below != cells.size() && prefix(cells[below]) == of_key;
  const size_t position = cut_position(below + static_cast<size_t>(key_is_tied), cells.size());
  const auto tied = std::ranges::equal_range(cells, prefix(cells[position - 1]), {}, prefix);
  const std::vector<Extent> extents = co_await read_extents(attempt, page, tied);
  if (extents.empty()) co_return std::nullopt;

  if (prefix(tied.front()) == of_key) {
    below += std::ranges::lower_bound(extents, key, {}, &Extent::first) - extents.begin();
  }
  Page::Indexes moved(cells.begin(), tied.begin());
  const size_t wanted = cut_position(below, cells.size());
  Key high = extents.front().first;
  // A cut must not run through a fan, or the keys beyond it would not find the fan's hint.
  for (const Extent& extent : extents) {
    if (moved.size() >= wanted && extent.first > high) break;
    moved.push_back(extent.cell);
    high = std::max(high, std::min(page.high, extent.last));
  }
  for (const uint8_t cell : std::span(tied.end(), cells.end())) {
    const Hint hint = page.hint(cell);
    const KeyPrefix greatest =
        FanHint::is_one(hint) ? hint.bits | (kCoarseStep - 1) : hint.prefix();
    if (greatest < prefix_of(high)) moved.push_back(cell);
  }
  co_return Part{high, cells_of(page, moved)};
}

}  // namespace farlist
