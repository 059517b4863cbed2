// Filling, splitting and merging pages. All of it runs in the background, and may be dropped at any
// step: a search that meets a half-done change completes it, and the sweep frees what is left over.
#include <algorithm>
#include <bit>

#include "list/slot_access.h"
#include "list/tree.h"

namespace farlist {
namespace {

constexpr int kPutTries = 10;
constexpr int kWaitsForSplit = 3;
constexpr Nanos kSplitRoundTrips = 8;

// A page splits before it is full, so that it has room for what arrives meanwhile.
constexpr uint32_t crowded(uint8_t level) { return Page::capacity(level) * 4 / 5; }
constexpr uint32_t sparse(uint8_t level) { return Page::capacity(level) / 5; }
constexpr uint32_t mergeable(uint8_t level) { return Page::capacity(level) * 3 / 5; }

// Cuts just below the key that crowded the page, within limits. Orders arrive at the end of a price
// level, so what lies below them will not grow, and can move to a page that is nearly full.
size_t cut_position(size_t below_key, size_t cells) {
  return std::clamp(below_key, std::max<size_t>(1, cells / 4), std::max<size_t>(1, cells * 3 / 4));
}

Address address_of(const Spot& spot) {
  return Page::word(spot.page, Page::kFirstCellWord + spot.index * Page::width(spot.level));
}

void change_cell(Chain& chain, const Spot& spot, const Cell& next) {
  for (uint32_t i = 0; i < Page::width(spot.level); ++i) {
    chain.cas(address_of(spot).word(i).offset, spot.cell.words[i], next.words[i]);
  }
}

void change_cells(Chain& chain, const Page& before, const Page& after) {
  for (uint32_t i = 0; i < before.capacity(); ++i) {
    if (before.cell(i) != after.cell(i)) change_cell(chain, before.spot(i), after.cell(i));
  }
}

}  // namespace

void Tree::erase(const Op& op, const Spot& spot) { post(op, spot, Cell()); }

void Tree::erase(Round& round, const Spot& spot, std::span<uint64_t> found) {
  const Route route = memory_.homes().route(spot.page.home());
  {
    Chain chain = round.primary(route, found.data());
    change_cell(chain, spot, Cell());
  }
  Chain chain = memory_.messenger().post(route.mirror(), round.era(), Urgency::kLater);
  change_cell(chain, spot, Cell());
}

bool Tree::post_at(const Op& op, const Spot& vacant, const Cell& cell, uint32_t occupied) {
  if (occupied + 1 >= crowded(0)) return false;
  post(op, vacant, cell);
  return true;
}

void Tree::post(const Op& op, const Spot& spot, const Cell& cell) {
  const Route route = memory_.homes().route(spot.page.home());
  const auto post_to = [&](const Copy& copy, Urgency urgency) {
    Chain chain = memory_.messenger().post(copy, op.era, urgency);
    change_cell(chain, spot, cell);
  };
  post_to(route.primary(), Urgency::kSoon);
  post_to(route.mirror(), Urgency::kLater);
}

// Of those who crowd a page, the same chain elects one to split it.
Task<Tree::Stored> Tree::store(Op& op, Spot spot, Cell cell, uint32_t occupied) {
  const Route route = memory_.homes().route(spot.page.home());
  const uint32_t width = Page::width(spot.level);
  const uint64_t token = Page::split_token(spot.left);
  const bool stands = occupied + 1 >= crowded(spot.level) && spot.split != token;
  std::array<uint64_t, 6> found{};
  Round round(memory_, op);
  {
    Chain chain = round.primary(route, found.data());
    change_cell(chain, spot, cell);
    chain.read(Page::word(spot.page, Slot::kLinkWord).offset);
    if (stands) chain.cas(Page::word(spot.page, Page::kSplitWord).offset, spot.split, token);
  }
  if (!co_await round.run()) co_return Stored();
  const bool taken = found[0] == spot.cell.words[0];
  if (taken) {
    memory_.messenger()
        .post(route.mirror(), op.era, Urgency::kLater)
        .write(address_of(spot).offset, std::span(cell.words).first(width));
  }
  const bool same_range = Link(found[width]) == spot.left;
  co_return Stored{taken && same_range, stands && same_range && found[width + 1] == spot.split};
}

Task<> Tree::put_at(Op op, List list, Key key, Cell cell, bool pressing, Spot vacant,
                    uint32_t occupied) {
  const Stored stored = co_await store(op, vacant, cell, occupied);
  if (stored.must_split) memory_.scheduler().chore(relieve(list, 0, key));
  if (!stored.in_place) co_await put(op, list, 0, key, cell, pressing);
}

Task<> Tree::put(Op op, List list, uint8_t level, Key key, Cell cell, bool pressing) {
  op.urgency = Urgency::kNow;  // A busy page changes too fast for anything less.
  Page page;
  for (int tries = 0, waits = 0; tries < kPutTries; ++tries) {
    const Result<void> ready = co_await memory_.recover(op);
    if (!ready) co_return;
    const Lookup lookup = co_await fetch(op, list, level, key, page);
    if (lookup == Lookup::kNoIndex) {
      if (!co_await plant(op, list, level)) co_return;
    }
    if (lookup != Lookup::kFound) continue;
    if (page.holds(cell)) co_return;

    const uint64_t occupied = page.occupied();
    const auto count = static_cast<uint32_t>(std::popcount(occupied));
    std::optional<uint32_t> index = page.vacancy(occupied, memory_.random());
    if (page.being_split() && count >= crowded(level) && (!pressing || !index)) {
      if (waits < kWaitsForSplit) {
        const Nanos pause = (kSplitRoundTrips << waits++) * memory_.pace().round_trip();
        co_await memory_.scheduler().sleep(pause);
        continue;
      }
      if (co_await split(op, page, key)) continue;  // Whoever undertook it has not done it.
    } else if (!index) {
      if (co_await split(op, page, key)) continue;
    }
    if (!index && level != 0) continue;
    // Out of pages. A sample of the entries still shortens every search.
    if (!index) index = memory_.random().below(page.capacity());
    const Stored stored = co_await store(op, page.spot(*index), cell, count);
    if (stored.must_split) memory_.scheduler().chore(relieve(list, level, key));
    if (stored.in_place) co_return;
  }
}

Task<bool> Tree::store_all(Op& op, const Page& before, const Page& after) {
  const Route route = memory_.homes().route(before.self.home());
  Round round(memory_, op);
  for (const bool primary : {true, false}) {
    Chain chain = primary ? round.primary(route) : round.mirror(route);
    change_cells(chain, before, after);
  }
  co_return co_await round.run();
}

// Whatever goes wrong, the next search that has to follow these entries' links tries again.
Task<> Tree::put_all(std::vector<Slot> entries) {
  const List list = entries.front().owner.list();
  std::span<const Slot> rest = entries;
  Page page;
  for (int idle = 0; !rest.empty() && idle < kWaitsForSplit;) {
    Op op = memory_.begin();
    const Lookup lookup = co_await fetch(op, list, 0, rest.front().key, page);
    if (lookup == Lookup::kNoIndex) co_await plant(op, list, 0);
    ++idle;
    if (lookup != Lookup::kFound) continue;

    Page after = page;
    uint64_t occupied = page.occupied();
    for (; !rest.empty() && page.covers(rest.front().key); rest = rest.subspan(1), idle = 0) {
      const Cell cell = Cell::of(rest.front());
      if (!page.holds(cell) && !after.add(cell, occupied, memory_.random())) break;
    }
    if (after.cells != page.cells) co_await store_all(op, page, after);
    if (after.count() >= crowded(0)) {
      co_await relieve(list, 0, rest.empty() ? entries.back().key : rest.front().key);
    }
  }
}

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
  if (!reshaping_.insert(page.self.bits()).second) co_return false;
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
  const auto sketch = [&](uint32_t i) { return page.hint(i).sketch(); };
  const size_t below = std::ranges::lower_bound(cells, sketch_of(key), {}, sketch) - cells.begin();
  const size_t position = cut_position(below, cells.size());
  const auto tied = std::ranges::equal_range(cells, sketch(cells[position - 1]), {}, sketch);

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
    if (slot.intact() && page.covers(slot.key) && sketch_of(slot.key) == sketch(candidate.index)) {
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
  memory_.scheduler().chore(put(memory_.begin(), page.list(), page.level() + 1, page.high,
                                Cell::of(Child{page.high, page.self}), true));
}

void Tree::thinned(const Page& page, uint32_t occupied) {
  if (page.leftmost() || occupied > sparse(page.level())) return;
  // The neighbour may be too full, so not every cancel should go and look.
  if (occupied != 0 && !memory_.random().one_in(4)) return;
  if (!reshaping_.insert(page.self.bits()).second) return;
  memory_.scheduler().chore(merge(page.list(), page.level(), page.self));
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
    memory_.scheduler().chore(disown(dead.list(), dead.level() + 1, Child{dead.high, dead.self}));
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
