// Making and splitting pages. It runs in the background, and may be dropped at any step: a search
// that meets a half-done change completes it, and the sweep frees what is left over.
#include <algorithm>
#include <bit>

#include "index/page_access.h"
#include "index/tree.h"
#include "slots/slot_access.h"

namespace farlist {
namespace {

// Cuts just below the key that crowded the page, within limits. Orders arrive at the end of a price
// level, so what lies below them will not grow, and can move to a page that is nearly full.
size_t cut_position(size_t below_key, size_t cells) {
  return std::clamp(below_key, std::max<size_t>(1, cells / 4), std::max<size_t>(1, cells * 3 / 4));
}

}  // namespace

// Claims a page and lays it out, as the only one of its level. Nothing is written yet.
Task<std::optional<Page>> Tree::new_page(Op& op, List list, uint8_t level) {
  const std::optional<Held> block = co_await pages_.take_if_handy();
  if (!block) co_return std::nullopt;
  op.era = std::min(op.era, block->claim.era());  // E3
  co_return Page{.owner = Owner(list, level, block->claim),
                 .high = Key::max(),
                 .claim = block->claim,
                 .cells = {},
                 .self = block->pointer};
}

Task<bool> Tree::write(Op& op, const Page& page) {
  Round round(memory_, op);
  round.write(Page::word(page.self, 0), page.words().first(Slot::kClaimWord));
  round.write(Page::word(page.self, Page::kLowWord), page.words().subspan(Page::kLowWord));
  co_return co_await round.run();
}

// Flags or retires a new page, by how the swap that was to link it ended. True if it was linked.
bool Tree::conclude(const Op& op, const Page& fresh, Swap::Outcome outcome) {
  if (outcome == Swap::kWon) flag(memory_, op, Page::word(fresh.self, 0), fresh.owner);
  if (outcome == Swap::kLost || outcome == Swap::kInterrupted) pages_.retire(fresh.held());
  return outcome == Swap::kWon;
}

// Gives the list its first page, or a new top one. False if there is no point in trying again.
Task<bool> Tree::plant(Op& op, List list, uint8_t level) {
  const Root root = cache_.root(list);
  const bool fits = root.page() ? root.level() + 1 == level : level == 0;
  if (!fits || level > Root::kHighestLevel) co_return false;
  std::optional<Page> top = co_await new_page(op, list, level);
  if (!top) co_return false;
  if (level != 0) top->set(0, Cell::of(Child{Key::max(), root.page()}));
  Swap swap{Swap::kInterrupted};
  if (co_await write(op, *top)) {
    swap = co_await memory_.swap(op, slot_word(head_of(list), Slot::kRootWord), root.word(),
                                 root.changed_to(top->self, level).word());
  }
  conclude(op, *top, swap.outcome);
  co_return true;
}

// Swaps the page's link. If that wins, the rest of `after` is applied with the second step, which
// also reads the page back into it.
Task<Swap> Tree::relink(Op& op, const Page& before, Page& after) {
  const Link desired = after.left;
  const auto apply = [&](Round* round, uint64_t on_mirror) {
    if (on_mirror != desired.word()) return;
    const Route route = memory_.homes().route(before.self.home());
    for (const bool primary : {true, false}) {
      Chain chain = primary ? round->primary(route) : round->mirror(route);
      chain.write(Page::word(before.self, Page::kLowCheckWord).offset, after.low_check);
      chain.write(Page::word(before.self, Page::kLowWord).offset, after.low_words());
      change_cells(chain, before, after);
    }
    read_page(*round, after);
  };
  co_return co_await memory_.swap(op, Page::word(before.self, Slot::kLinkWord), before.left.word(),
                                  desired.word(), Memory::Rider(apply));
}

Task<> Tree::relieve(List list, uint8_t level, Key key) {
  Op op = memory_.begin();
  pages_.stock_up();
  Page page;
  const Lookup lookup = co_await fetch(op, list, level, key, page);
  if (lookup != Lookup::kFound) co_return;
  bool changed = false;
  if (page.count() > mergeable(level)) changed = co_await split(op, page, key);
  const uint64_t nobody = 0;
  if (!changed) memory_.advise(op, Page::word(page.self, Page::kSplitWord), std::span(&nobody, 1));
}

Task<bool> Tree::split(Op& op, const Page& page, Key key) {
  if (page.left.marked() || !reshaping_.insert(page.self.bits()).second) co_return false;
  const Urgency urgency = std::exchange(op.urgency, Urgency::kNow);
  const bool changed = co_await move_lower_part(op, page, key);
  op.urgency = urgency;
  reshaping_.erase(page.self.bits());
  co_return changed;
}

// True if the page has changed, by this split or by a rival's.
Task<bool> Tree::move_lower_part(Op& op, const Page& page, Key key) {
  std::optional<Cut> cut;
  if (page.level() == 0) cut = co_await cut_leaf(op, page, key);
  if (page.level() != 0) cut = cut_branch(page, key);
  if (!cut || !page.covers(cut->fence) || cut->fence == page.high) co_return false;
  std::optional<Page> lower = co_await new_page(op, page.list(), page.level());
  if (!lower) co_return false;

  lower->high = cut->fence;
  lower->set_left(Link(page.left.target()), page.low);
  Page upper = page;
  upper.set_left(page.left.pointing_to(lower->self), cut->fence);
  const uint64_t all = (uint64_t{1} << page.capacity()) - 1;
  for_each_bit(all & ~page.occupied(), [&](uint32_t stray) { upper.set(stray, Cell()); });
  uint32_t filled = 0;
  for (const uint32_t index : cut->moved) {
    if (!lower->holds(page.cell(index))) lower->set(filled++, page.cell(index));
    upper.set(index, Cell());
  }
  Swap swap{Swap::kInterrupted};
  if (co_await write(op, *lower)) swap = co_await relink(op, page, upper);
  if (conclude(op, *lower, swap.outcome)) {
    ++memory_.stats().page_splits;
    adopt(*lower);
    co_await forward_strays(op, upper, *lower);
  }
  co_return swap.decided();
}

// Cells for the lower part may have arrived between the reading of the page and its split.
Task<> Tree::forward_strays(Op& op, const Page& upper, const Page& lower) {
  if (!upper.is(lower.list(), lower.level())) co_return;
  Page strays = lower;
  strays.cells = upper.cells;
  Page after = lower;
  uint64_t occupied = lower.occupied();
  for_each_bit(strays.occupied() & ~upper.occupied(), [&](uint32_t i) {
    if (!after.holds(upper.cell(i))) after.add(upper.cell(i), occupied, memory_.random());
    erase(op, upper.spot(i));
  });
  if (after.cells != lower.cells) co_await store_all(op, lower, after);
}

Tree::Cut Tree::cut_branch(const Page& page, Key key) {
  Page::Indexes cells = page.sorted();
  const auto below =
      std::ranges::count_if(cells, [&](auto i) { return page.child(i)->high < key; });
  cells.resize(cut_position(below, cells.size()));
  return {page.child(cells.back())->high, cells};
}

// A fence is a whole key, which only the entries know, so this reads those at the cut: one, unless
// sketches are tied.
Task<std::optional<Tree::Cut>> Tree::cut_leaf(Op& op, const Page& page, Key key) {
  const Page::Indexes cells = page.sorted();
  const auto prefix = [&](uint32_t i) { return page.hint(i).prefix(); };
  const size_t below = std::ranges::lower_bound(cells, prefix_of(key), {}, prefix) - cells.begin();
  const size_t position = cut_position(below, cells.size());
  const auto tied = std::ranges::equal_range(cells, prefix(cells[position - 1]), {}, prefix);

  struct Candidate {
    uint8_t index;
    Slot slot;
  };
  std::vector<Candidate> candidates;
  for (const uint8_t index : tied) candidates.push_back({index, {.self = page.hint(index).slot()}});
  Round round(memory_, op);
  for (Candidate& candidate : candidates) read_hinted(memory_, round, candidate.slot);
  if (!co_await round.run()) co_return std::nullopt;
  std::erase_if(candidates, [&](const Candidate& candidate) {
    const Slot& slot = candidate.slot;
    if (slot.intact() && page.covers(slot.key) && prefix_of(slot.key) == prefix(candidate.index)) {
      return false;
    }
    erase(op, page.spot(candidate.index));
    return true;
  });
  if (candidates.empty()) co_return std::nullopt;

  std::ranges::sort(candidates, {}, [](const Candidate& candidate) { return candidate.slot.key; });
  candidates.resize((candidates.size() + 1) / 2);
  Cut cut{candidates.back().slot.key, Page::Indexes(cells.begin(), tied.begin())};
  for (const Candidate& candidate : candidates) cut.moved.push_back(candidate.index);
  co_return cut;
}

void Tree::adopt(const Page& page) {
  memory_.scheduler().spawn_background(put(memory_.begin(), page.list(), page.level() + 1,
                                           page.high, Cell::of(Child{page.high, page.self}), true));
}

}  // namespace farlist
